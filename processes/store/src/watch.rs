//! Notices another program that cuts an open store's file short, or copies a backup over it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use onecopy_os::random;

use crate::device::{Buffer, Slot, load};
use crate::format::{Copies, Head, Label, head_slots};
use crate::shared::Shared;

/// Compares a store's file with what the store has put there. Damage to one slot passes: that is
/// the scrub's business.
pub struct Watch {
    store: Weak<Shared>,
    path: PathBuf,
    /// The file never shrinks.
    slots: Slot,
    /// `None` if the disk had no room for one.
    canary: Option<Canary>,
}

/// Two slots that only the watch writes, once for each look that finds a new commit. A busy store
/// replaces a backup's heads long before a look, and these stay as the backup had them.
struct Canary {
    slots: Copies,
    /// Random, so that no other start's canary has it.
    token: u64,
    /// The commit that they were written after, and their bytes. `None` if that write failed.
    written: Option<(u64, Arc<Buffer>)>,
}

impl Watch {
    /// Call it before the first poll, while no commit is under way. Blocks.
    pub(crate) fn new(store: &Arc<Shared>) -> Self {
        let slots = store.with(|state| state.has_room().then(|| state.space.take_apart()));
        let canary = slots.map(|slots| Canary { slots, token: random::number(), written: None });
        let mut watch =
            Self { store: Arc::downgrade(store), path: store.path.clone(), slots: 0, canary };
        watch.has_gone_back();
        watch
    }

    /// The store's file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the file has lost something that the store wrote, while that was open. It blocks.
    pub fn has_gone_back(&mut self) -> bool {
        let Some(store) = self.store.upgrade() else { return false };
        let (commit, label, has_failed) = store.with(|state| {
            (state.journal.durable_commit(), state.journal.label(), state.failure.is_some())
        });
        let slots = store.device.slots().unwrap_or(self.slots);
        if slots < self.slots
            || has_older_head(&store, commit, label)
            || self.canary.as_ref().is_some_and(|canary| canary.is_replaced(&store))
        {
            return true;
        }
        self.slots = slots;
        self.canary.iter_mut().filter(|_| !has_failed).for_each(|it| it.renew(&store, commit));
        false
    }
}

/// Whether an earlier head is in both of the places where `commit` put its own.
fn has_older_head(store: &Shared, commit: u64, label: Label) -> bool {
    let head_in = |slot| Head::decode(&*load(&*store.device, slot).ok()?);
    let is_older = |head: Head| head.label != label || head.commit < commit;
    head_slots(commit).into_iter().all(|slot| head_in(slot).is_some_and(is_older))
}

impl Canary {
    fn is_replaced(&self, store: &Shared) -> bool {
        let Some((_, bytes)) = &self.written else { return false };
        let differs = |&slot: &Slot| load(&*store.device, slot).is_ok_and(|it| it.0 != bytes.0);
        self.slots.iter().all(differs)
    }

    fn renew(&mut self, store: &Shared, commit: u64) {
        if self.written.as_ref().is_some_and(|(last, _)| *last == commit) {
            return;
        }
        let mut bytes = Arc::new(Buffer::ZERO);
        let words = [self.token, commit].map(u64::to_le_bytes);
        Arc::make_mut(&mut bytes).0[..16].copy_from_slice(words.as_flattened());
        let outcome = store.device.write(&self.slots.map(|slot| (slot, Arc::clone(&bytes))));
        self.written = outcome.ok().map(|()| (commit, bytes));
    }
}
