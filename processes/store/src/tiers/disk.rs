//! The tiers as the server's rules see them. These calls only touch memory.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use onecopy_server_rules::disk::{
    Condition, DiskBlocks, DiskHealth, DiskRepair, Flaw, Given, Intact, OwnFailures, ReadBack,
    RecordId, RegionSet, RereadPlace, SUSPECT_AFTER, ScrubPlace, ShardState, Stored, Torn,
};
use onecopy_wire::inspect::Damage;
use onecopy_wire::peer::Record;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::space::Space;
use onecopy_wire::{BlockAddr, Checksum, Content, ServerId, ShardId, Version, VolumeId};

use super::Tiers;
use super::view::first_kept;
use crate::Store;
use crate::format::{Place, Sum};
use crate::index::Cursor;
use crate::store::{Amendment, listed};

impl Tiers {
    pub(super) fn place(&self, shard: ShardId, addr: BlockAddr) -> Place {
        match &self.backing {
            Some(backing) => backing.view(&self.flash).place(shard, addr),
            None => self.flash.place(shard, addr),
        }
    }

    fn amend(&mut self, shard: ShardId, addr: BlockAddr, amendment: Amendment) {
        match &mut self.backing {
            Some(backing) => backing.amend(&mut self.flash, shard, addr, amendment),
            None => self.flash.amend(shard, addr, amendment),
        }
    }
}

impl DiskBlocks for Tiers {
    fn take_in(&mut self, content: Content<'_>) -> Option<Intact> {
        self.flash.take_in(content)
    }

    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> RecordId {
        match &mut self.backing {
            Some(backing) => backing.stage(&mut self.flash, shard, record),
            None => self.flash.stage(shard, record),
        }
    }

    fn stage_and_read_back(&mut self, shard: ShardId, record: &Record<'_>) -> RecordId {
        self.flash.read_backs.is_wanted = true;
        let record_id = self.stage(shard, record);
        self.flash.read_backs.is_wanted = false;
        record_id
    }

    fn read_back(&mut self, shard: ShardId, versions: &[Given]) -> RecordId {
        let record_id = self.flash.read_back(shard, versions);
        self.backing.iter_mut().for_each(|backing| backing.note_staged(record_id, None));
        record_id
    }

    fn take_read_backs(&mut self) -> Vec<(ShardId, Version, ReadBack)> {
        self.flash.take_read_backs()
    }

    fn publish(&mut self, record_id: RecordId) {
        match &mut self.backing {
            Some(backing) => backing.publish(&mut self.flash, record_id),
            None => self.flash.publish(record_id),
        }
    }

    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        match &mut self.backing {
            Some(backing) => backing.read(&mut self.flash, shard, addr, tag),
            None => self.flash.read(shard, addr, tag),
        }
    }

    fn note_committed(&mut self, shard: ShardId, versions: RangeInclusive<Version>) {
        self.flash.note_committed(shard, versions);
    }

    fn state(&self, shard: ShardId) -> &ShardState {
        self.flash.state(shard)
    }

    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version {
        self.place(shard, addr).version
    }

    fn digests(&self, shard: ShardId) -> Vec<u64> {
        match &self.backing {
            Some(backing) => backing.shadows.digests(backing.view(&self.flash), shard),
            None => self.flash.index().digests(shard),
        }
    }

    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored> {
        match &self.backing {
            Some(backing) => backing.view(&self.flash).list(shard, region, from, limit),
            None => self.flash.list(shard, region, from, limit),
        }
    }

    fn list_after(
        &self,
        shard: ShardId,
        (region, from): (usize, BlockAddr),
        after: Version,
        limit: usize,
    ) -> Vec<Stored> {
        let from = Cursor { shard, region, addr: from };
        match &self.backing {
            Some(backing) => backing.view(&self.flash).list_after(from, after, limit),
            None => self
                .flash
                .index()
                .region_after(from, after)
                .filter_map(listed)
                .take(limit)
                .collect(),
        }
    }

    fn regions_of(&self, shard: ShardId, volume: VolumeId) -> RegionSet {
        self.stores().fold(RegionSet::NONE, |all, it| all | it.index().regions_of(shard, volume))
    }

    fn first_kept(&self, shard: ShardId, snapshots: &[Snapshot], block: u64) -> Option<BlockAddr> {
        let has_version = |addr| self.version(shard, addr) != Version::ZERO;
        self.stores().filter_map(|it| first_kept(it, (shard, block), snapshots, has_version)).min()
    }

    fn checksum(&self, shard: ShardId, addr: BlockAddr) -> Option<Checksum> {
        let place = self.place(shard, addr);
        match place.location().filter(|_| place.flaw.is_none())?.sum {
            Sum::Checksum(sum) => Some(Checksum(sum)),
            Sum::Crc(_) => None,
        }
    }

    fn blocks(&self, shard: ShardId) -> u64 {
        self.tally(shard).blocks as u64
    }

    fn blocks_by_volume(&self, shard: ShardId) -> Vec<(VolumeId, u64)> {
        self.count_by_volume(shard)
    }

    fn volumes(&self) -> BTreeSet<VolumeId> {
        self.stores().flat_map(Store::volumes).collect()
    }

    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        if let Some(backing) = &mut self.backing {
            backing.drop_volumes(&self.flash, is_deleted);
        }
        self.flash.drop_volumes(is_deleted);
    }

    fn is_full(&self) -> bool {
        self.flash.is_full() || self.backing.as_ref().is_some_and(|it| it.disk.is_full())
    }

    fn is_nearly_full(&self) -> bool {
        self.is_full() || self.lowest().shared.is_nearly_full.get()
    }

    fn space(&self) -> Space {
        self.lowest().shared.with(|state| state.space.figures())
    }

    fn has_room(&self) -> bool {
        self.flash.has_room()
    }

    fn has_room_to_discard(&self, shard: ShardId, addr: BlockAddr) -> bool {
        self.flash.has_room_for_entries() || self.flash.place(shard, addr).slot().is_some()
    }

    fn take_favoured(&mut self) -> Vec<BlockAddr> {
        let favoured = self.backing.as_mut().map(|it| std::mem::take(&mut it.promotions.favoured));
        favoured.unwrap_or_default()
    }

    fn favour(&mut self, shard: ShardId, addr: BlockAddr) {
        if let Some(backing) = &mut self.backing {
            backing.favour(shard, addr);
        }
    }
}

impl DiskRepair for Tiers {
    fn read_to_check(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        match &mut self.backing {
            Some(backing) => backing.read_to_check(&mut self.flash, shard, addr, tag),
            None => self.flash.read(shard, addr, tag),
        }
    }

    fn replaced(&self, shard: ShardId, addr: BlockAddr, version: Version) -> Option<Condition> {
        let below = || {
            let place = self.backing.as_ref()?.disk.place(shard, addr);
            let is_shadowed = !self.flash.place(shard, addr).is_unwritten();
            let is_kept =
                version != Version::ZERO && place.version == version && !place.is_barred();
            (is_shadowed && is_kept).then(|| place.condition())
        };
        self.flash.replaced(shard, addr, version).or_else(below)
    }

    fn read_replaced(&mut self, shard: ShardId, addr: BlockAddr, version: Version, tag: u64) {
        match &mut self.backing {
            Some(backing) if self.flash.replaced(shard, addr, version).is_none() => {
                backing.read_shadowed(shard, addr, tag);
            }
            _ => self.flash.read_replaced(shard, addr, version, tag),
        }
    }

    fn write_and_read_back(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64) {
        self.flash.write_and_read_back(shard, addr, it, tag);
    }

    fn stage_missing(&mut self, shard: ShardId, addr: BlockAddr, version: Version) -> RecordId {
        if let Some(backing) = &mut self.backing {
            backing.note_change(&mut self.flash, shard, None);
        }
        let record_id = self.flash.stage_missing(shard, addr, version);
        if let Some(backing) = &mut self.backing {
            backing.note_staged(record_id, Some((shard, addr, false)));
        }
        record_id
    }

    fn condition(&self, shard: ShardId, addr: BlockAddr) -> Condition {
        self.place(shard, addr).condition()
    }

    fn set_flaw(&mut self, shard: ShardId, addr: BlockAddr, flaw: Option<Flaw>) {
        self.amend(shard, addr, Amendment::Flaw(flaw));
    }

    fn confirm(&mut self, shard: ShardId, addr: BlockAddr, checksum: Checksum) {
        self.amend(shard, addr, Amendment::Confirm(checksum));
    }

    fn damaged(&self, shard: ShardId, after: Option<BlockAddr>, limit: usize) -> Vec<BlockAddr> {
        match &self.backing {
            Some(backing) => backing.view(&self.flash).damaged(shard, after, limit),
            None => self.flash.index().damaged(shard, after).take(limit).collect(),
        }
    }

    fn damage(&self, shard: ShardId) -> Damage {
        self.tally(shard).into()
    }

    fn torn(&self, shard: ShardId) -> Vec<Torn> {
        match &self.backing {
            Some(backing) => backing.torn.get(&shard).cloned().unwrap_or_default(),
            None => self.flash.torn().iter().filter(|it| it.0 == shard).map(|it| it.1).collect(),
        }
    }

    fn left_out(&self, shard: ShardId) -> Option<Version> {
        self.flash.left_out(shard, self.state(shard).position)
    }

    fn note_undoing(&mut self, shard: ShardId, writes: &[Torn]) {
        self.flash.note_undoing(shard, writes);
    }

    fn uncommitted(&self, shard: ShardId) -> Vec<Torn> {
        let kept = self.flash.uncommitted(shard).map(|(addr, place, version)| {
            let below = self.backing.as_ref().filter(|_| place.is_unwritten());
            let replaced = below.map_or(place, |it| it.disk.place(shard, addr)).version;
            Torn { addr, version, replaced }
        });
        kept.collect()
    }

    fn has_barriers(&self) -> bool {
        self.flash.has_barriers()
    }

    fn may_keep_barriers(&self) -> bool {
        self.health.may_keep_barriers()
    }

    fn partner_in_format_1(&self, shard: ShardId) -> Option<ServerId> {
        self.health.partner_in_format_1(shard)
    }

    fn was_converted(&self, shard: ShardId) -> bool {
        self.health.was_converted(shard)
    }

    fn scrub_place(&self, shard: ShardId) -> ScrubPlace {
        self.health.scrub_places().get(&shard).copied().unwrap_or_default()
    }

    fn set_scrub_place(&mut self, shard: ShardId, place: ScrubPlace) {
        self.health.scrub_places().insert(shard, place);
    }

    fn reread_place(&self, shard: ShardId) -> RereadPlace {
        self.health.reread_places().get(&shard).copied().unwrap_or_default()
    }

    fn set_reread_place(&mut self, shard: ShardId, place: RereadPlace) {
        self.health.reread_places().insert(shard, place);
    }

    fn outdate_passes_before(&mut self, pass: u32) {
        self.health.outdate_passes_before(pass);
    }

    fn needs_rereading(&self) -> bool {
        self.flash.needs_rereading()
    }

    fn set_needs_rereading(&mut self, is_needed: bool) {
        self.flash.set_needs_rereading(is_needed);
    }
}

impl DiskHealth for Tiers {
    fn probe(&mut self, tag: u64) {
        // The disk behind flash holds most blocks, so it is the one to doubt.
        self.backing.as_mut().map_or(&mut self.flash, |backing| &mut backing.disk).probe(tag);
    }

    fn note_failed_read(&mut self) -> bool {
        self.health.note_failed_read()
    }

    fn blame_salvage(&mut self) -> bool {
        self.needs_rereading() && self.health.take_stale_slot()
    }

    fn take_own_failures(&mut self) -> OwnFailures {
        OwnFailures {
            blocks: self.backing.as_mut().map_or(0, |it| std::mem::take(&mut it.failed_reads)),
            bookkeeping: self.stores().map(Store::take_failed_checks).sum(),
        }
    }

    fn is_suspect(&self) -> bool {
        self.health.failed_reads() >= SUSPECT_AFTER
    }
}
