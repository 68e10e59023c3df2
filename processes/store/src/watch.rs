//! Notices another program that cuts an open store's file short, or copies a backup over it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use onecopy_os::random;

use crate::device::{Buffer, Slot, load};
use crate::format::{Copies, Head, Label, head_slots};
use crate::shared::Shared;

/// For this many looks, half a canary may be the work of a copy that has yet to reach the rest.
const LONGEST_DOUBT: u32 = 40;
/// A mark with no more wrong bits is damaged. Any other bytes differ from it in about 64.
const MOST_FLIPPED: u32 = 16;

/// Compares a store's file with what the store has put there. Damage to one slot passes: that is
/// the scrub's business.
pub struct Watch {
    store: Weak<Shared>,
    path: PathBuf,
    /// The file never shrinks.
    slots: Slot,
    /// A look writes only the first, so one stays to show a copy that came between its read and its
    /// write. There are none if the disk had no room.
    canaries: Vec<Canary>,
    /// How many looks in a row have found half a canary.
    doubts: u32,
}

/// Two slots that only the watch writes, at a look that finds a new commit. A busy store
/// replaces a backup's heads long before a look, and these stay as the backup had them.
struct Canary {
    slots: Copies,
    /// The commit that they were written after, and the random mark that they begin with. `None`
    /// if that write failed, or the disk did not give it back.
    written: Option<(u64, u128)>,
}

impl Watch {
    /// Call it before the first poll, while no commit is under way. Blocks.
    pub(crate) fn new(store: &Arc<Shared>) -> Self {
        let commit = store.with(|state| state.journal.trusted_commit());
        let make = |_| {
            let slots = store.with(|state| state.has_room().then(|| state.space.take_apart()))?;
            let mut canary = Canary { slots, written: None };
            canary.renew(store, commit);
            Some(canary)
        };
        let (canaries, path) = (Vec::from_iter((0..2).filter_map(make)), store.path.clone());
        let slots = store.device.slots().unwrap_or(0);
        Self { store: Arc::downgrade(store), path, slots, canaries, doubts: 0 }
    }

    /// The store's file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the file has lost something that the store wrote, while that was open. It blocks.
    pub fn has_gone_back(&mut self) -> bool {
        let Some(store) = self.store.upgrade() else { return false };
        let (commit, label, has_failed) = store.with(|state| {
            (state.journal.trusted_commit(), state.journal.label(), state.failure.is_some())
        });
        let slots = store.device.slots().unwrap_or(self.slots);
        let replaced = self.canaries.iter().map(|it| it.replaced_slots(&store)).max().unwrap_or(0);
        if slots < self.slots || has_older_head(&store, commit, label) || replaced == 2 {
            return true;
        }
        self.slots = slots;
        self.doubts = if replaced == 0 { 0 } else { self.doubts.saturating_add(1) };
        let is_due = !self.canaries.iter().any(|it| it.is_written_after(commit));
        if is_due && !has_failed && !(1..=LONGEST_DOUBT).contains(&self.doubts) {
            self.canaries.iter_mut().take(1).for_each(|it| it.renew(&store, commit));
            self.canaries.reverse();
        }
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
    fn replaced_slots(&self, store: &Shared) -> usize {
        let Some((_, mark)) = self.written else { return 0 };
        let lacks_mark = |bytes: &Buffer| {
            let found = u128::from_le_bytes(*bytes.0.first_chunk().expect("a slot is longer"));
            (found ^ mark).count_ones() > MOST_FLIPPED
        };
        let read = self.slots.iter().filter_map(|&slot| load(&*store.device, slot).ok());
        read.filter(|it| lacks_mark(it)).count()
    }

    fn is_written_after(&self, commit: u64) -> bool {
        self.written.as_ref().is_some_and(|(last, _)| *last == commit)
    }

    fn renew(&mut self, store: &Shared, commit: u64) {
        let mut bytes = Arc::new(Buffer::ZERO);
        let mark = u128::from(random::number()) << 64 | u128::from(random::number());
        Arc::make_mut(&mut bytes).0[..16].copy_from_slice(&mark.to_le_bytes());
        let outcome = store.device.write(&self.slots.map(|slot| (slot, Arc::clone(&bytes))));
        self.written = outcome.ok().map(|()| (commit, mark));
        // One fault of the disk can spoil or lose both, as they are written together.
        if self.replaced_slots(store) > 0 {
            self.written = None;
        }
    }
}
