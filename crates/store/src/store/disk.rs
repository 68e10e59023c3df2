//! The store as the protocol sees it. These calls only touch memory.

use std::borrow::Cow;

use onecopy_protocol::disk::{Disk, ShardState, Stored, Ticket};
use onecopy_wire::block::REGIONS;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{BlockAddr, Content, ShardId, Version, VolumeId, crc32c};

use super::Store;
use crate::catalog::Staged;
use crate::fault::Fault;
use crate::format::{Body, Entry, Location, Place};
use crate::index::Cursor;

impl Store {
    fn stage_block(
        &mut self,
        shard: ShardId,
        (addr, version): (BlockAddr, Version),
        content: Option<Content<'_>>,
        id: Option<WriteId>,
    ) {
        let body = match content.filter(|_| version != Version::ZERO) {
            None => Body::Zeros,
            // If it were stored, recovery would take its whole commit for torn.
            Some(content) if !content.is_intact() => Body::Spoiled,
            Some(Content { bytes, .. }) => {
                let slot = self.space.take();
                self.journal.add_block(slot, bytes.0);
                Body::At(Location { slot, checksum: crc32c(bytes.0) })
            }
        };
        let (place, commit) = (Place { version, body }, self.journal.open_commit());
        self.journal.add_entry(&Entry::Block { shard, addr, place, id });
        self.catalog.stage(self.staged, Staged { shard, addr, place, commit });
    }
}

impl Disk for Store {
    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket {
        self.staged.0 += 1;
        let state = self.catalog.states.entry(shard).or_default();
        state.note(record);
        match *record {
            Record::Write { addr, version, id, content } => {
                self.stage_block(shard, (addr, version), content, Some(id));
            }
            Record::Copy { addr, version, content } => {
                self.stage_block(shard, (addr, version), content, None);
            }
            Record::Mark { .. } => {
                self.journal.add_entry(&Entry::State { shard, state: Cow::Borrowed(state) });
            }
        }
        if self.journal.is_open_group_full() {
            self.close_group();
        }
        self.staged
    }

    fn publish(&mut self, ticket: Ticket) {
        if let Some(block) = self.catalog.unstage(ticket)
            && let Some(old) =
                self.catalog.index.replace(block.shard, block.addr, block.place).slot()
        {
            self.space.retire(old, block.commit);
        }
    }

    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        let place = self.catalog.index.get(shard, addr);
        match (place.slot(), place.slot().and_then(|slot| self.journal.unwritten(slot))) {
            (Some(slot), None) => {
                self.space.pin(slot);
                self.reads.add_stored(tag, place.body, slot);
            }
            (_, bytes) => self.reads.add_known(tag, place.body, bytes),
        }
    }

    fn state(&self, shard: ShardId) -> &ShardState {
        self.catalog.states.get(&shard).unwrap_or(&self.blank)
    }

    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version {
        self.catalog.index.get(shard, addr).version
    }

    fn digests(&self, shard: ShardId) -> Vec<u64> {
        self.catalog.index.digests(shard)
    }

    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored> {
        let from = Cursor { shard, region: region.min(REGIONS), addr: from };
        let stored = |(addr, Place { version, body })| Stored {
            addr,
            version,
            discarded: body == Body::Zeros,
        };
        self.catalog.index.region(from).map(stored).take(limit).collect()
    }

    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        for volume in self.catalog.volumes().into_iter().filter(|&volume| is_deleted(volume)) {
            // Without this entry, a restart would find two blocks in a slot that was reused.
            self.journal.add_entry(&Entry::Dropped(volume));
            for slot in self.catalog.drop_volume(volume).filter_map(Place::slot) {
                self.space.retire(slot, self.journal.open_commit());
            }
        }
    }

    fn is_full(&self) -> bool {
        self.growth.refused && self.space.is_short() || self.fault == Some(Fault::Full)
    }

    fn has_room(&self) -> bool {
        self.space.has_room()
    }
}
