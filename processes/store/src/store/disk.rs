//! One tier's part in the methods of [`onecopy_server_rules::disk::Disk`]. They only touch memory.

use onecopy_server_rules::disk::{Condition, RecordId, ShardState, Stored, Torn};
use onecopy_wire::block::REGIONS;
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use super::{Filling, Store};
use crate::catalog::torn_entry;
use crate::fault::Fault;
use crate::format::{Body, Entry, Location, Place, Sum, head_slots};
use crate::index::Cursor;
use crate::journal::receipt_bytes;
use crate::reads::{Owner, Request};

/// How a block shows in a listing, if it does.
pub fn listed((addr, place): (BlockAddr, Place)) -> Option<Stored> {
    let discarded = place.body == Body::Empty && place.flaw.is_none();
    (place.version != Version::ZERO).then_some(Stored { addr, version: place.version, discarded })
}

impl Store {
    /// The published blocks of a region at or above `from`, erased ones included.
    pub(crate) fn region(
        &self,
        shard: ShardId,
        region: usize,
        from: BlockAddr,
    ) -> impl Iterator<Item = (BlockAddr, Place)> {
        self.catalog.index.region(Cursor { shard, region: region.min(REGIONS), addr: from })
    }

    pub(crate) fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> RecordId {
        let state = self.catalog.states.entry(shard).or_default();
        self.receipt_bytes -= receipt_bytes([&*state]);
        let replaces_receipts = matches!(record, Record::State { receipts: Some(_), .. });
        let earlier = replaces_receipts.then(|| std::mem::take(&mut state.receipts));
        state.note(record);
        self.receipt_bytes += receipt_bytes([&*state]);
        let (addr, version, id, content) = match *record {
            Record::Write { addr, version, id, content } => (addr, version, Some(id), content),
            Record::Copy { addr, version, content } => (addr, version, None, content),
            Record::Lost { addr, version, id } => {
                let lost = Filling::Missing { is_lost: true };
                return self.stage_block(shard, (addr, version), lost, Some(id), false);
            }
            Record::State { .. } => {
                let entry = Entry::of_state(shard, state, earlier.as_ref());
                return self.stage_entry(&entry);
            }
        };
        let spare = content.filter(|_| id.is_none()).and_then(|it| self.spares.take(addr, it));
        let filling = spare.map_or_else(|| self.filling(version, content), Filling::Spare);
        let keeps = self.may_be_undone(shard, addr, version);
        self.stage_block(shard, (addr, version), filling, id, keeps)
    }

    pub(crate) fn publish(&mut self, record_id: RecordId) {
        if let Some(block) = self.catalog.unstage(record_id)
            && let Some(old) =
                self.catalog.index.replace(block.shard, block.addr, block.place).slot()
            && ![block.place.slot(), block.kept_slot].contains(&Some(old))
        {
            self.slots.retire(old, block.commit);
        }
    }

    pub(crate) fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        self.read_for(Owner::Caller, shard, addr, tag);
    }

    pub(crate) fn replaced(
        &self,
        shard: ShardId,
        addr: BlockAddr,
        version: Version,
    ) -> Option<Condition> {
        self.catalog.replaced.find(shard, addr, version).map(Place::condition)
    }

    pub(crate) fn replaced_versions(
        &self,
        shard: ShardId,
        addr: BlockAddr,
    ) -> impl Iterator<Item = Version> {
        self.catalog.replaced.versions(shard, addr)
    }

    pub(crate) fn uncommitted(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (BlockAddr, Place, Version)> {
        self.catalog.replaced.uncommitted(shard)
    }

    pub(crate) fn read_replaced(
        &mut self,
        shard: ShardId,
        addr: BlockAddr,
        version: Version,
        tag: u64,
    ) {
        self.read_replaced_for(Owner::Caller, shard, (addr, version), tag);
    }

    pub(crate) fn read_replaced_for(
        &mut self,
        owner: Owner,
        shard: ShardId,
        (addr, version): (BlockAddr, Version),
        tag: u64,
    ) {
        let place = self.catalog.replaced.find(shard, addr, version).expect("it is kept");
        self.start_read(Request { owner, shard, addr, place }, tag);
    }

    pub(crate) fn probe(&mut self, tag: u64) {
        let slot = head_slots(tag)[0];
        let place = Place::sound(Version::ZERO, Body::At(Location { slot, sum: Sum::Checksum(0) }));
        let request = Request { owner: Owner::Probe, shard: ShardId(0), addr: BlockAddr(0), place };
        self.slots.pin(slot);
        self.reads.add_stored(tag, request, slot);
    }

    pub(crate) fn state(&self, shard: ShardId) -> &ShardState {
        self.catalog.states.get(&shard).unwrap_or(&self.blank)
    }

    pub(crate) fn list(
        &self,
        shard: ShardId,
        region: usize,
        from: BlockAddr,
        limit: usize,
    ) -> Vec<Stored> {
        self.region(shard, region, from).filter_map(listed).take(limit).collect()
    }

    pub(crate) fn stage_missing(
        &mut self,
        shard: ShardId,
        addr: BlockAddr,
        version: Version,
    ) -> RecordId {
        self.stage_block(shard, (addr, version), Filling::Missing { is_lost: false }, None, false)
    }

    /// No compaction need repeat these entries, as none ends before the records that follow are durable.
    pub(crate) fn note_undoing(&mut self, shard: ShardId, writes: &[Torn]) {
        writes.iter().for_each(|&write| _ = self.add_entry(&torn_entry(shard, write)));
    }

    pub(crate) fn needs_rereading(&self) -> bool {
        self.needs_rereading
    }

    pub(crate) fn set_needs_rereading(&mut self, is_needed: bool) {
        self.needs_rereading = is_needed;
        self.change_unsealed(|state, lane| state.set_needs_rereading(lane, is_needed));
    }

    pub(crate) fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        for volume in self.catalog.volumes().into_iter().filter(|&volume| is_deleted(volume)) {
            // Without this entry, a restart would find two blocks in a slot that was reused.
            self.dropped_in = self.add_entry(&Entry::Dropped { volume: volume.0 });
            for slot in self.catalog.drop_volume(volume) {
                self.slots.retire(slot, self.dropped_in);
            }
            for slot in self.catalog.aside.remove_volume(volume) {
                self.slots.unpin_in(slot, self.dropped_in);
            }
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.shared.is_full.get() || self.fault == Some(Fault::Full)
    }

    /// Whether the journal may take entries that free nothing.
    pub(crate) fn has_room_for_entries(&self) -> bool {
        !self.is_full() || self.shared.with(|state| state.space.has_room_for_upkeep())
    }

    pub(crate) fn has_room(&self) -> bool {
        self.shared.has_room.get()
    }
}
