//! Storing, reading and listing blocks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use onecopy_server_rules::disk::{
    Buffer, Condition, DiskBlocks, Given, Intact, ReadBack, RecordId, RegionSet, ShardState, Stored,
};
use onecopy_wire::block::REGIONS;
use onecopy_wire::peer::Record;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::space::Space;
use onecopy_wire::{BlockAddr, Checksum, Content, ShardId, Version, VolumeId};

use super::SimDisk;
use crate::check::{Promise, ensure};
use crate::model::image::Cell;

impl DiskBlocks for SimDisk {
    fn take_in(&mut self, content: Content<'_>) -> Option<Intact> {
        Intact::copy_of(content, Buffer::ZERO.into())
    }

    fn take_favoured(&mut self) -> Vec<BlockAddr> {
        let Some(all) = &mut self.favoured else { return Vec::new() };
        all.extract_if(.., |(lane, _)| *lane == self.lane).map(|(_, addr)| addr).collect()
    }

    fn favour(&mut self, shard: ShardId, _: BlockAddr) {
        self.check_owner(shard);
        self.was_hinted = true;
    }

    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> RecordId {
        let takes_room = matches!(record, Record::Write { content: Some(_), .. });
        self.doomed_writes.extend((takes_room && self.fails_plainly()).then_some(shard));
        let crowded = || "a write is staged without room".to_owned();
        self.judge(ensure(!takes_room || self.has_room(), Promise::Contract, crowded));
        if let Record::Write { addr, content: None, .. } = *record {
            let idle = || "a discard that frees nothing is staged without room".to_owned();
            self.judge(ensure(self.has_room_to_discard(shard, addr), Promise::Contract, idle));
        }
        if let Record::State { receipts: Some(receipts), complete: false, .. } = record {
            let adds = receipts.count() > self.state(shard).receipts.count();
            let overrun = || "a resync's receipts are staged without room".to_owned();
            self.judge(ensure(!(adds && self.full), Promise::Contract, overrun));
        }
        self.visible.shard_mut(shard).state.note(record);
        let (record, block) = match record.clone() {
            Record::Write { addr, version, id, content } => {
                let cell = Cell::of(version, content);
                let damaged = || format!("{version:?} is stored damaged");
                self.judge(ensure(cell.is_good(), Promise::Saved, damaged));
                self.note_applied(shard, addr, cell);
                (Record::Write { addr, version, id, content: None }, Some((addr, cell)))
            }
            Record::Copy { addr, version, content } => {
                let cell = Cell::of(version, content);
                (Record::Copy { addr, version, content: None }, Some((addr, cell)))
            }
            Record::Lost { addr, version, id } => {
                let cell = self.visible.shard(shard).cell(addr).missing_over(version);
                (Record::Lost { addr, version, id }, Some((addr, cell)))
            }
            Record::State { position, term, complete, receipts } => {
                self.applied.retain(|&(of, ..), _| complete || of != shard);
                (Record::State { position, term, complete, receipts }, None)
            }
        };
        self.stage_cell(shard, record, block)
    }

    fn stage_and_read_back(&mut self, shard: ShardId, record: &Record<'_>) -> RecordId {
        let record_id = self.stage(shard, record);
        let staged = self.unsynced.back_mut().expect("it was just staged");
        let written = staged.block.filter(|it| it.1.stamp.is_some() && !staged.is_read_back);
        staged.reads_back.extend(written.map(|(addr, cell)| (addr, cell.version)));
        record_id
    }

    fn read_back(&mut self, shard: ShardId, versions: &[Given]) -> RecordId {
        let (addr, version, content) = Default::default();
        let record_id = self.stage_cell(shard, Record::Copy { addr, version, content }, None);
        let staged = self.unsynced.back_mut().expect("it was just staged");
        staged.reads_back.extend(versions.iter().map(|it| it.0));
        record_id
    }

    fn take_read_backs(&mut self) -> Vec<(ShardId, Version, ReadBack)> {
        self.read_backs.extract_if(.., |it| self.table.lane_of(it.0) == self.lane).collect()
    }

    fn publish(&mut self, record_id: RecordId) {
        let staged = self.unpublished.remove(&record_id);
        let in_order = staged.is_some_and(|(_, addr, _)| {
            self.unpublished.range(..record_id).all(|(_, earlier)| earlier.1 != addr)
        });
        self.judge(ensure(in_order, Promise::Contract, || {
            format!("{record_id:?} is published twice, out of order or without a block: {staged:?}")
        }));
        if let Some((shard, addr, cell)) = staged {
            self.visible.shard_mut(shard).set(addr, cell);
        }
    }

    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        self.check_owner(shard);
        self.favoured.iter_mut().for_each(|all| all.push((self.lane, addr)));
        let cell = self.visible.shard(shard).cell(addr);
        self.start_read(addr, cell, tag);
    }

    fn note_committed(&mut self, shard: ShardId, versions: RangeInclusive<Version>) {
        self.release(shard, versions);
    }

    fn state(&self, shard: ShardId) -> &ShardState {
        self.states_read.update(|count| count + 1);
        &self.visible.shard(shard).state
    }

    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version {
        self.visible.shard(shard).cell(addr).version
    }

    fn digests(&self, shard: ShardId) -> Vec<u64> {
        let mut digests = vec![0; REGIONS];
        for (addr, cell) in self.visible.shard(shard).blocks() {
            digests[addr.region()] ^= addr.digest(cell.version);
        }
        digests
    }

    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored> {
        let blocks = self.visible.shard(shard).blocks().range(from..);
        blocks
            .filter(|(addr, _)| addr.region() == region)
            .map(|(&addr, cell)| Stored {
                addr,
                version: cell.version,
                discarded: cell.is_discarded(),
            })
            .take(limit)
            .collect()
    }

    fn list_after(
        &self,
        shard: ShardId,
        (region, from): (usize, BlockAddr),
        after: Version,
        limit: usize,
    ) -> Vec<Stored> {
        let all = self.list(shard, region, from, usize::MAX);
        all.into_iter().filter(|it| it.version > after).take(limit).collect()
    }

    fn regions_of(&self, shard: ShardId, volume: VolumeId) -> RegionSet {
        let blocks = self.visible.shard(shard).blocks().range(BlockAddr::new(volume, 0)..);
        let own = blocks.take_while(|(addr, _)| addr.volume() == volume);
        own.fold(RegionSet::NONE, |all, (addr, _)| all | RegionSet::of(addr.region()))
    }

    fn first_kept(&self, shard: ShardId, snapshots: &[Snapshot], block: u64) -> Option<BlockAddr> {
        let mut places = snapshots.iter().map(|it| BlockAddr::new(it.id, block));
        places.find(|&it| self.version(shard, it) != Version::ZERO)
    }

    fn blocks(&self, shard: ShardId) -> u64 {
        self.visible.shard(shard).with_bytes().count() as u64
    }

    fn blocks_by_volume(&self, shard: ShardId) -> Vec<(VolumeId, u64)> {
        let volumes = Vec::from_iter(self.visible.shard(shard).with_bytes().map(BlockAddr::volume));
        volumes.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u64)).collect()
    }

    fn checksum(&self, shard: ShardId, addr: BlockAddr) -> Option<Checksum> {
        let cell = self.visible.shard(shard).cell(addr);
        let stamp = cell.stamp.filter(|_| cell.condition == Condition::default())?;
        Some(Content::of(&stamp.block()).checksum)
    }

    fn volumes(&self) -> BTreeSet<VolumeId> {
        let own =
            self.visible.cells().into_iter().filter(|it| self.table.lane_of(it.0) == self.lane);
        own.map(|(_, addr, _)| addr.volume()).collect()
    }

    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        for (shard, addr, _) in self.visible.cells() {
            if is_deleted(addr.volume()) && self.table.lane_of(shard) == self.lane {
                self.visible.shard_mut(shard).set(addr, Cell::default());
                self.visible.shard_mut(shard).replaced.retain(|it| it.addr != addr);
            }
        }
    }

    fn is_full(&self) -> bool {
        self.full
    }

    fn is_nearly_full(&self) -> bool {
        self.full
    }

    fn space(&self) -> Space {
        Space::default()
    }

    fn has_room(&self) -> bool {
        self.reserve.is_none_or(|reserve| self.unsynced.len() < reserve)
    }

    fn has_room_to_discard(&self, shard: ShardId, addr: BlockAddr) -> bool {
        !self.full || self.reserve.is_none() || !self.visible.shard(shard).cell(addr).is_discarded()
    }
}
