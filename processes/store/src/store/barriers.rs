//! Notes when no write of an earlier release is in doubt any more. See [`Entry::Barriers`].

use onecopy_wire::{ShardId, Version};

use super::Store;
use crate::format::Entry;

impl Store {
    pub(crate) fn has_barriers(&self) -> bool {
        self.shared.with(|state| state.facts.has_barriers)
    }

    /// Blocks. Call it at a start, before the store is dealt to its lanes.
    pub(crate) fn note_barriers(&mut self) {
        if self.has_barriers() {
            return;
        }
        let in_doubt = |shard| Some((shard, self.last_in_doubt(shard, Version(u64::MAX))?));
        self.catalog.inherited = self.shards().filter_map(in_doubt).collect();
        let count = self.catalog.inherited.len();
        self.shared.with(|state| state.shards_in_doubt = count);
        if self.settle_shards(0) {
            self.flush();
        }
    }

    /// Call it after writes have committed.
    pub(super) fn review_inherited(&mut self) {
        let mut inherited = std::mem::take(&mut self.catalog.inherited);
        let is_settled = |&shard: &_, last: &mut _| self.last_in_doubt(shard, *last).is_none();
        let settled = inherited.extract_if(.., is_settled).count();
        self.catalog.inherited = inherited;
        if settled > 0 {
            self.settle_shards(settled);
        }
    }

    /// The last of the shard's writes up to `bound` that could still be undone.
    fn last_in_doubt(&self, shard: ShardId, bound: Version) -> Option<Version> {
        let torn = self.catalog.torn.iter().filter(|(of, write)| {
            let is_current = self.place(shard, write.addr).version == write.version;
            *of == shard && (is_current || self.is_undecided(shard, write.addr))
        });
        let uncommitted = self.uncommitted(shard).map(|(.., version)| version);
        torn.map(|(_, write)| write.version).chain(uncommitted).filter(|&it| it <= bound).max()
    }

    /// Says whether it added the entry. Without room, that is left to the next start.
    fn settle_shards(&mut self, count: usize) -> bool {
        let is_due = self.shared.with(|state| {
            state.shards_in_doubt -= count;
            let is_due = state.shards_in_doubt == 0 && state.space.has_room_for_upkeep();
            state.facts.has_barriers |= is_due;
            is_due
        });
        if is_due {
            self.add_entry(&Entry::Barriers);
        }
        is_due
    }
}
