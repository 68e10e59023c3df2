//! Damaged blocks, and writes that may be undone.

use onecopy_server_rules::disk::{
    Condition, DiskBlocks, DiskRepair, Flaw, RecordId, RereadPlace, ScrubPlace, Torn,
};
use onecopy_wire::inspect::Damage;
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, Checksum, Content, ServerId, ShardId, Version};

use super::SimDisk;
use crate::check::{Promise, ensure};
use crate::model::image::{Cell, Harm};
use crate::stamp::Stamp;

impl DiskRepair for SimDisk {
    fn stage_missing(&mut self, shard: ShardId, addr: BlockAddr, version: Version) -> RecordId {
        let old = self.visible.shard(shard).cell(addr);
        let undone = Torn { addr, version: old.version, replaced: version };
        self.undone.extend((version < old.version).then_some(undone));
        self.made_missing.push((addr, version));
        let cell = old.missing_over(version);
        self.stage_cell(shard, Record::Copy { addr, version, content: None }, Some((addr, cell)))
    }

    fn replaced(&self, shard: ShardId, addr: BlockAddr, version: Version) -> Option<Condition> {
        self.find_replaced(shard, addr, version).map(|cell| cell.condition)
    }

    fn read_replaced(&mut self, shard: ShardId, addr: BlockAddr, version: Version, tag: u64) {
        self.read_meter.kept_reads.insert((self.lane, tag));
        self.start_read(addr, self.find_replaced(shard, addr, version).expect("it is kept"), tag);
    }

    fn write_and_read_back(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64) {
        let cell = match addr == BlockAddr::default() {
            true => Cell { stamp: Some(Stamp::DIRTY), ..Cell::default() },
            false => Cell::of(Version::ZERO, Some(it)),
        };
        self.write_spare((shard, addr), cell, it, tag);
    }

    fn condition(&self, shard: ShardId, addr: BlockAddr) -> Condition {
        self.visible.shard(shard).cell(addr).condition
    }

    fn set_flaw(&mut self, shard: ShardId, addr: BlockAddr, flaw: Option<Flaw>) {
        self.note_condition(shard, addr, Condition { flaw, ..self.condition(shard, addr) });
    }

    fn confirm(&mut self, shard: ShardId, addr: BlockAddr, _: Checksum) {
        let cell = self.visible.shard(shard).cell(addr);
        let is_wrong = matches!(cell.harm, Some(Harm::Replaced(_)));
        self.judge(ensure(!is_wrong, Promise::Fresh, || {
            format!("{addr:?} is confirmed: {cell:?}")
        }));
        self.note_condition(shard, addr, Condition { is_unconfirmed: false, ..cell.condition });
    }

    fn damaged(&self, shard: ShardId, after: Option<BlockAddr>, limit: usize) -> Vec<BlockAddr> {
        let damaged = self.visible.shard(shard).damaged().iter().copied();
        damaged.filter(|&addr| Some(addr) > after).take(limit).collect()
    }

    fn damage(&self, shard: ShardId) -> Damage {
        self.visible.shard(shard).damage()
    }

    fn torn(&self, shard: ShardId) -> Vec<Torn> {
        Vec::from_iter(self.torn.iter().filter(|it| it.0 == shard).map(|it| it.1))
    }

    fn left_out(&self, shard: ShardId) -> Option<Version> {
        let (kept, reached) = self.durable.shard(shard).left_out?;
        (kept == self.state(shard).position).then_some(reached)
    }

    fn note_undoing(&mut self, shard: ShardId, writes: &[Torn]) {
        let next = RecordId(self.last_record_id.0 + 1);
        self.undoing.extend(writes.iter().map(|&write| (next, shard, write)));
    }

    fn uncommitted(&self, shard: ShardId) -> Vec<Torn> {
        let all = &self.visible.shard(shard).replaced;
        let is_filled = |of| all.iter().any(|it| it.cell.is_missing() && (it.addr, it.until) == of);
        let listed =
            all.iter().filter(|it| it.cell.is_missing() || !is_filled((it.addr, it.until)));
        let kept = listed.filter_map(|it| {
            Some(Torn { addr: it.addr, version: it.until?, replaced: it.cell.version })
        });
        kept.chain(self.unnoted.iter().filter(|it| it.0 == shard).map(|it| it.1)).collect()
    }

    fn has_barriers(&self) -> bool {
        !self.lacks_barriers
    }

    fn may_keep_barriers(&self) -> bool {
        self.keeps_barriers
    }

    fn partner_in_format_1(&self, shard: ShardId) -> Option<ServerId> {
        self.durable.shard(shard).partner_in_format_1
    }

    fn was_converted(&self, shard: ShardId) -> bool {
        self.durable.shard(shard).was_converted
    }

    fn scrub_place(&self, shard: ShardId) -> ScrubPlace {
        self.durable.scrub_places.get(&shard).copied().unwrap_or_default()
    }

    fn set_scrub_place(&mut self, shard: ShardId, place: ScrubPlace) {
        self.durable.scrub_places.insert(shard, place);
    }

    fn reread_place(&self, shard: ShardId) -> RereadPlace {
        self.durable.reread_places.get(&shard).copied().unwrap_or_default()
    }

    /// No stop here is in good order.
    fn set_reread_place(&mut self, shard: ShardId, place: RereadPlace) {
        self.durable.reread_places.insert(shard, RereadPlace { pass: 0, ..place });
    }

    fn outdate_passes_before(&mut self, _: u32) {}

    fn needs_rereading(&self) -> bool {
        self.rereading.contains(&self.lane)
    }

    fn set_needs_rereading(&mut self, is_needed: bool) {
        match is_needed {
            true => self.rereading.insert(self.lane),
            false => self.rereading.remove(&self.lane),
        };
        self.durable.needs_rereading = !self.rereading.is_empty();
    }
}
