//! A lane's part in having blocks read back inside a commit.

use std::sync::Arc;

use onecopy_server_rules::disk::{Given, ReadBack, RecordId};
use onecopy_wire::{ShardId, Version};

use super::Store;
use crate::device::{Buffer, Slot};
use crate::format::{Entry, Location, Sum};
use crate::journal::NewBlock;

#[derive(Default)]
pub struct ReadBacks {
    /// Whether a block that is staged now is read back.
    pub is_wanted: bool,
    /// How many results the lane has yet to take.
    open: usize,
}

/// Only an entry starts a commit, and this one's range is empty.
pub fn idle_entry(shard: ShardId) -> Entry {
    Entry::Committed { shard: shard.into(), from: 1, to: 0 }
}

impl Store {
    /// What the journal needs to read a block back, once that has a slot.
    pub(super) fn new_block(
        &mut self,
        (shard, version): (ShardId, Version),
        bytes: Arc<Buffer>,
    ) -> impl FnOnce(Slot) -> NewBlock + use<> {
        self.read_backs.open += 1;
        let (lane, found) = (self.lane, ReadBack::Spoiled);
        move |slot| NewBlock { lane, shard, version, write: (slot, bytes), found }
    }

    pub(crate) fn read_back(&mut self, shard: ShardId, versions: &[Given]) -> RecordId {
        let mut blocks = Vec::new();
        for &((addr, version), ref bytes) in versions {
            let last = Some(self.last_place(shard, addr)).filter(|it| it.version == version);
            let place = last.or_else(|| self.catalog.replaced.find(shard, addr, version));
            let place = place.filter(|it| !it.is_barred()).and_then(|it| it.location());
            let sum = Sum::Checksum(bytes.content().checksum.0);
            if let Some(Location { slot, .. }) = place.filter(|it| it.sum == sum) {
                blocks.push(self.new_block((shard, version), bytes.clone().into_buffer())(slot));
            }
        }
        let slots = Vec::from_iter(blocks.iter().map(|it| it.write.0));
        let commit = self.change(|state, lane| {
            state.journal.read_earlier_back(blocks);
            state.add_entry(lane, &idle_entry(shard))
        });
        // That commit may write them again, so no other block may take one first.
        slots.into_iter().for_each(|slot| self.slots.pin_until(slot, commit));
        self.next_record_id(commit)
    }

    /// It takes the shared lock only if some are due.
    pub(crate) fn take_read_backs(&mut self) -> Vec<(ShardId, Version, ReadBack)> {
        if self.read_backs.open == 0 {
            return Vec::new();
        }
        let own: Vec<_> = self.shared.with(|state| {
            state.journal.blocks_read.extract_if(.., |it| it.lane == self.lane).collect()
        });
        self.read_backs.open -= own.len();
        own.into_iter().map(|it| (it.shard, it.version, it.found)).collect()
    }
}
