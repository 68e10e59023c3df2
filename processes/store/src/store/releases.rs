//! Lets go of replaced versions once the writes over them have committed.
//!
//! The journal must say so before their slots are used again. That entry goes with the next commit
//! that has records, so that a write never waits for it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use onecopy_wire::{ShardId, Time, Version};

use super::Store;
use crate::device::Slot;
use crate::format::Entry;
use crate::shared::SEAL_DELAY;

/// After this long with no such commit, the entry gets one of its own.
const RELEASE_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Releases {
    /// As the server last said.
    committed: BTreeMap<ShardId, Version>,
    /// What the journal has yet to hear.
    due: BTreeMap<ShardId, RangeInclusive<Version>>,
    /// The first poll that found any.
    due_since: Option<Time>,
    has_released: bool,
    /// Kept for its memory.
    freed: Vec<Slot>,
}

impl Releases {
    pub fn is_committed(&self, shard: ShardId, version: Version) -> bool {
        version <= self.committed.get(&shard).copied().unwrap_or_default()
    }
}

impl Store {
    pub(crate) fn note_committed(&mut self, shard: ShardId, committed: RangeInclusive<Version>) {
        self.releases.committed.insert(shard, *committed.end());
        if self.catalog.replaced.has_shard(shard) {
            self.releases.due.insert(shard, committed);
        } else {
            self.releases.due.remove(&shard);
        }
    }

    pub(super) fn release_deadline(&self) -> Option<Time> {
        let delay = if self.shared.is_full.get() { SEAL_DELAY } else { RELEASE_DELAY };
        let Releases { due, due_since, .. } = &self.releases;
        (!due.is_empty()).then(|| due_since.map_or(Time::ZERO, |since| since + delay))
    }

    /// Call it before the lane asks for a commit.
    pub(super) fn release_if_due(&mut self, now: Time) {
        let Releases { due, due_since, .. } = &mut self.releases;
        *due_since = (!due.is_empty()).then(|| due_since.unwrap_or(now));
        if self.release_deadline().is_some_and(|deadline| self.has_added || deadline <= now) {
            self.release_replaced();
        }
    }

    pub(super) fn release_replaced(&mut self) {
        self.releases.due_since = None;
        let mut freed = std::mem::take(&mut self.releases.freed);
        while let Some((shard, committed)) = self.releases.due.pop_first() {
            let (from, to) = (committed.start().0, committed.end().0);
            if self.catalog.replaced.release(shard, committed, |slot| freed.push(slot)) {
                let entry = Entry::Committed { shard: shard.into(), from, to };
                let commit = self.change_unsealed(|state, lane| state.add_entry(lane, &entry));
                freed.drain(..).for_each(|slot| self.slots.retire(slot, commit));
                self.releases.has_released = true;
            }
        }
        self.releases.freed = freed;
        self.review_inherited();
    }

    /// Whether it has let go of any version since the last call.
    pub(crate) fn take_has_released(&mut self) -> bool {
        std::mem::take(&mut self.releases.has_released)
    }
}
