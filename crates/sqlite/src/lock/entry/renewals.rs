//! Lets one write renew all of a process's readers, as hundreds of their own would saturate the block.
//!
//! A reader posts a wish for its next beat, and whichever finds no renewal under way stores them all.
//! A beat is stored after it was wished for, so its holder may trust its entry from the wish on.

use std::sync::{Arc, OnceLock, Weak};

use onecopy_client::{Client, Version};
use onecopy_os::clock;
use onecopy_os::fork::Origin;
use onecopy_os::slots::Slots;
use onecopy_os::sync::Mutex;
use onecopy_wire::{Time, VolumeId};

use super::{HEARTBEAT, LockEntry};
use crate::control::{Control, Holder, Level};
use crate::error::Result;

/// Fewer holders each renew their own entry.
const CROWD: usize = 8;

/// Each with its client's address, and its volume.
type Databases = Vec<((usize, VolumeId), Weak<Renewals>)>;

/// By process, as a forked child may find its parent's locked.
static RENEWALS: Slots<Mutex<Databases>> = Slots::new();

/// What the connections to one database share.
#[derive(Default)]
pub struct Renewals {
    wishes: Mutex<Vec<Arc<Wish>>>,
    under_way: Mutex<()>,
}

pub(super) struct Wish {
    id: u64,
    beat: u64,
    made: Time,
    /// The write that has stored it, or `None` if it was not.
    grant: OnceLock<Option<Arc<(Control, Version)>>>,
}

impl Renewals {
    pub fn of(client: &Arc<Client>, volume: VolumeId) -> Arc<Self> {
        let key = (Arc::as_ptr(client).addr(), volume);
        let mut all = RENEWALS.find_or_take(Origin::here().number() as usize).value.lock();
        all.retain(|(_, renewals)| renewals.strong_count() > 0);
        let found = all.iter().filter(|it| it.0 == key).find_map(|it| it.1.upgrade());
        found.unwrap_or_else(|| {
            let new = Arc::default();
            all.push((key, Arc::downgrade(&new)));
            new
        })
    }
}

impl Wish {
    /// An entry that its connection has written since has a later beat, and is left as it is.
    pub fn apply_to(&self, holder: &mut Holder) {
        if holder.id == self.id && holder.level == Level::Shared {
            holder.beat = holder.beat.max(self.beat);
        }
    }
}

impl LockEntry {
    /// Call it often while the lock is held. It renews the entry when that is due.
    pub(in crate::lock) fn show_life(&mut self) -> Result<()> {
        let now = clock::now();
        // After a write whose outcome is unknown, only one of its own can tell how the files are.
        let may_share = self.control.holders.len() >= CROWD
            && self.written != Time::ZERO
            && self.stored().is_some_and(|it| it.level == Level::Shared);
        if !may_share {
            self.wish = None;
            let is_due = now - self.written > HEARTBEAT || self.has_stale_surplus();
            return if is_due { self.renew() } else { Ok(()) };
        }
        // All come due at the same moments.
        let period = |at: Time| (at - Time::ZERO).as_nanos() / HEARTBEAT.as_nanos();
        if self.wish.is_none() && period(now) > period(self.written) {
            self.beat += 1;
            let wish = Wish { id: self.id, beat: self.beat, made: now, grant: OnceLock::new() };
            self.renewals.wishes.lock().push(Arc::clone(self.wish.insert(Arc::new(wish))));
        }
        let Some(wish) = self.wish.clone() else { return Ok(()) };
        match wish.grant.get() {
            Some(Some(grant)) => self.take_grant(wish.made, grant),
            // It finds out for itself what is wrong.
            Some(None) => return self.renew(),
            None => return self.renew_all(),
        }
        Ok(())
    }

    /// As after a write of its own. A snapshot that began at older files could lie behind the ring's tail.
    fn take_grant(&mut self, wished: Time, (control, version): &(Control, Version)) {
        (self.written, self.wish) = (wished, None);
        self.last_sound = (!control.has_hot_journal()).then_some(control.files);
        if *version > self.version {
            (self.control, self.version) = (control.clone(), *version);
        }
    }

    fn renew_all(&mut self) -> Result<()> {
        let renewals = Arc::clone(&self.renewals);
        let Some(_under_way) = renewals.under_way.try_lock() else { return Ok(()) };
        self.granting = std::mem::take(&mut *renewals.wishes.lock());
        let renewed = self.renew();
        let grant = Arc::new((self.control.clone(), self.version));
        for wish in std::mem::take(&mut self.granting) {
            let is_its = |it: &Holder| (it.id, it.beat) == (wish.id, wish.beat);
            let is_stored = renewed.is_ok() && self.control.holders.iter().any(is_its);
            wish.grant.get_or_init(|| is_stored.then(|| Arc::clone(&grant)));
        }
        renewed
    }
}
