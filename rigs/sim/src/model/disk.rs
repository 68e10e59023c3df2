//! A store that gives what the [`Disk`] contract promises and nothing more, and that reports a
//! server which breaks its side of that contract.

mod harm;
mod reads;
mod replaced;
mod unsealed;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use onecopy_server_rules::disk::{
    Buffer, Condition, Disk, Flaw, Intact, OwnFailures, RereadPlace, SUSPECT_AFTER, ScrubPlace,
    ShardState, Stored, Ticket, Torn,
};
use onecopy_wire::block::REGIONS;
use onecopy_wire::inspect::Damage;
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::peer::Record;
use onecopy_wire::space::Space;
use onecopy_wire::{BlockAddr, Checksum, Content, LaneId, ServerId, ShardId, Version, VolumeId};
use rustc_hash::FxHashMap;

use super::image::{Cell, Harm, Image};
use crate::check::{Promise, Verdict, ensure};
use crate::damage::Unreliability;
use crate::stamp::Stamp;

struct Staged {
    shard: ShardId,
    /// The record without its bytes.
    record: Record<'static>,
    block: Option<(BlockAddr, Cell)>,
    /// Whether what the block was is kept.
    may_be_undone: bool,
    /// Its bytes have been written and read back already.
    is_read_back: bool,
    /// Commits that were noted after it, and become durable with it.
    releases: Vec<(ShardId, RangeInclusive<Version>)>,
    /// Conditions that were noted after it, and become durable with it.
    notes: Vec<(ShardId, BlockAddr, Condition)>,
}

/// A write that has just been flushed, and that the disk may turn out to have lost.
pub struct Landing {
    pub addr: BlockAddr,
    /// Its version, if it has freed a good copy of that.
    pub has_moved: Option<Version>,
}

#[derive(Default)]
pub struct SimDisk {
    /// What a power cut would leave at the least.
    pub durable: Image,
    pub full: bool,
    pub lacks_barriers: bool,
    pub unreliability: Unreliability,
    /// Those that it has stored since it began to fail new blocks.
    pub new_blocks: BTreeSet<BlockAddr>,
    /// The writes with bytes that the latest sync ended with.
    pub last_writes: Vec<(ShardId, Torn)>,
    /// What the store reports as torn.
    pub torn: Vec<(ShardId, Torn)>,
    /// Writes that are being undone, each with the record that makes the note of that durable.
    undoing: Vec<(Ticket, ShardId, Torn)>,
    /// Sealed writes whose commit it may have forgotten, as the power failed before it noted that.
    pub unnoted: Vec<(ShardId, Torn)>,
    /// For the checks to take: good copies that no newer bytes replaced, and reads that failed.
    pub given_up: Vec<(BlockAddr, Version)>,
    pub failed_reads: Vec<(BlockAddr, Version)>,
    /// Likewise, the shards for which it has taken a write while it plainly fails.
    pub doomed_writes: Vec<ShardId>,
    /// Likewise, the versions that have given way to a missing version at an earlier one.
    pub undone: Vec<Torn>,
    /// For the faults to take: the latest sync's writes, and how many spare ones went astray.
    pub landings: Vec<Landing>,
    pub strays: usize,
    /// The block whose spare bytes have just been read back.
    pub spare: Option<(BlockAddr, Checksum)>,
    /// Those that wait for their writes, until the process ends.
    pub kept_spares: Vec<(BlockAddr, Checksum)>,
    /// The reads that are of spare bytes.
    spare_reads: BTreeMap<(LaneId, u64), (ShardId, Checksum)>,
    /// The damaged blocks that it has read while suspect. Only their trials may make bytes up.
    tried_as_suspect: BTreeSet<BlockAddr>,
    /// It has no room while this many records are not durable.
    pub reserve: Option<usize>,
    /// If it has a flash cache, the blocks that have earned a place there by a read.
    pub favoured: Option<Vec<(LaneId, BlockAddr)>>,
    /// For the host to take: a partner has named a block for that cache.
    pub was_hinted: bool,
    pub commits: onecopy_server_rules::disk::Commits,
    pub read_meter: reads::ReadMeter,
    /// The lane that is using it.
    pub lane: LaneId,
    table: LaneTable,
    /// The lanes that have noted that it needs rereading.
    rereading: BTreeSet<LaneId>,
    /// The staged states and the published blocks.
    visible: Image,
    unsynced: VecDeque<Staged>,
    unsealed: Option<unsealed::Unsealed>,
    /// The last record whose seal the server waits for.
    pub awaited_seal: Ticket,
    unpublished: BTreeMap<Ticket, (ShardId, BlockAddr, Cell)>,
    last_ticket: Ticket,
    /// As the server last said.
    committed: FxHashMap<ShardId, Version>,
    reads: FxHashMap<(LaneId, u64), (BlockAddr, Cell)>,
    /// The tags of reads that the host has yet to schedule.
    pub new_reads: Vec<(LaneId, u64)>,
    /// The writes staged since their shard's history was last replaced.
    applied: FxHashMap<(ShardId, Stamp), Version>,
    /// The first misuse, for the host to report.
    pub verdict: Option<Verdict>,
}

impl SimDisk {
    pub fn holding(image: Image) -> Self {
        Self { visible: image.clone(), durable: image, ..Self::default() }
    }

    /// Gives each shard to a lane.
    pub fn open_for(&mut self, table: LaneTable) {
        self.rereading = table.lanes().filter(|_| self.durable.needs_rereading).collect();
        self.table = table;
    }

    /// How many staged records are not durable yet.
    pub fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    /// Whether a resync has staged something that is not durable yet.
    pub fn is_resyncing(&self) -> bool {
        self.unsynced.iter().any(|staged| !matches!(staged.record, Record::Write { .. }))
    }

    pub fn unpublished(&self) -> usize {
        self.unpublished.len()
    }

    /// The ticket of the `count`th record that is not durable yet.
    pub fn ticket_after(&self, count: usize) -> Ticket {
        Ticket(self.last_ticket.0 - (self.unsynced.len() - count) as u64)
    }

    /// Makes the records up to `ticket` durable, and tells which blocks that changed.
    pub fn sync(&mut self, ticket: Ticket) -> Vec<BlockAddr> {
        let count = (ticket.0 - self.ticket_after(0).0) as usize;
        let mut changed = Vec::new();
        self.landings.clear();
        if count > 0 {
            self.last_writes.clear();
        }
        for staged in Vec::from_iter(self.unsynced.drain(..count)) {
            let Staged { shard, record, block, may_be_undone, is_read_back, releases, notes } =
                staged;
            let image = self.durable.shard_mut(shard);
            image.state.note(&record);
            if let Some((addr, cell)) = block {
                let old = image.set(addr, cell);
                let ended = image.note_replaced(addr, cell, may_be_undone.then_some(old));
                let mut freed = ended.iter().map(|it| it.cell).chain([old]);
                let has_moved = cell.is_good()
                    && cell.stamp.is_some()
                    && freed.any(|it| it.version == cell.version && it.is_good());
                let landing = Landing { addr, has_moved: has_moved.then_some(cell.version) };
                self.landings.extend((!is_read_back).then_some(landing));
                self.give_up(ended);
                if old.is_good() && old.stamp.is_some() && cell.version <= old.version {
                    self.given_up.push((addr, old.version));
                }
                let torn = Torn { addr, version: cell.version, replaced: old.version };
                let has_bytes = matches!(record, Record::Write { .. }) && cell.stamp.is_some();
                match has_bytes {
                    true => self.last_writes.push((shard, torn)),
                    false => self.last_writes.clear(),
                }
                self.new_blocks.extend((self.unreliability.fails_new_blocks > 0.0).then_some(addr));
                changed.push(addr);
            }
            for (shard, versions) in releases {
                self.release_durably(shard, &versions);
            }
            for (shard, addr, condition) in notes {
                self.durable.shard_mut(shard).update(addr, |cell| cell.condition = condition);
            }
        }
        changed
    }

    /// Keeps only the first `survivors` of the unsynced records, and opens the store again.
    pub fn crash(&mut self, survivors: usize) {
        self.sync(self.ticket_after(survivors));
        self.tear_what_is_left_to_undo();
        let durable = std::mem::take(&mut self.durable);
        let mut applied = std::mem::take(&mut self.applied);
        applied.retain(|&(shard, _), version| {
            durable.shard(shard).state.complete_position().is_some_and(|held| *version <= held)
        });
        let (full, unreliability, torn) = (self.full, self.unreliability, self.torn.clone());
        let unnoted = std::mem::take(&mut self.unnoted);
        let failed_reads = std::mem::take(&mut self.failed_reads);
        let given_up = std::mem::take(&mut self.given_up);
        *self = Self {
            new_blocks: std::mem::take(&mut self.new_blocks),
            full,
            torn,
            unnoted,
            unreliability,
            applied,
            given_up,
            failed_reads,
            ..Self::holding(durable)
        };
    }

    fn tear_what_is_left_to_undo(&mut self) {
        let (durable, mut left) = (self.ticket_after(0), BTreeMap::new());
        for &(_, shard, write) in self.undoing.iter().filter(|it| it.0 <= durable) {
            let version = self.durable.shard(shard).cell(write.addr).version;
            let version = left.entry(write.addr).or_insert(version);
            if *version == write.version {
                *version = write.replaced;
                self.torn.push((shard, write));
            }
        }
    }

    /// Whether a good copy of this version waits for a sync.
    pub fn is_syncing(&self, addr: BlockAddr, version: Version) -> bool {
        let mut blocks = self.unsynced.iter().filter_map(|it| it.block);
        blocks.any(|(at, cell)| at == addr && cell.version == version && cell.is_good())
    }

    fn stage_cell(
        &mut self,
        shard: ShardId,
        record: Record<'static>,
        block: Option<(BlockAddr, Cell)>,
    ) -> Ticket {
        self.check_owner(shard);
        self.last_ticket.0 += 1;
        self.awaited_seal = self.last_ticket;
        let may_be_undone = block.is_some_and(|(addr, cell)| self.keep_replaced(shard, addr, cell));
        if let Some((addr, cell)) = block {
            // A write that is undone may be applied again.
            let old = self.visible.shard(shard).cell(addr);
            if let Some(stamp) = old.stamp.filter(|_| cell.version < old.version) {
                self.applied.remove(&(shard, stamp));
                // A missing version has the stamp of another version than its own.
                self.applied.retain(|key, version| (key.0, *version) != (shard, old.version));
            }
            self.unpublished.insert(self.last_ticket, (shard, addr, cell));
        }
        let (releases, notes) = Default::default();
        let is_read_back = matches!(record, Record::Copy { addr, .. } if self.spare.take().is_some_and(|it| it.0 == addr));
        self.unsynced.push_back(Staged {
            shard,
            record,
            block,
            may_be_undone,
            is_read_back,
            releases,
            notes,
        });
        self.last_ticket
    }

    fn note_condition(&mut self, shard: ShardId, addr: BlockAddr, condition: Condition) {
        let is_settled = !self.visible.shard(shard).cell(addr).is_discarded()
            && self.unpublished.values().all(|it| it.1 != addr);
        self.judge(ensure(is_settled, Promise::Contract, || {
            format!("{addr:?} gets {condition:?} while it is discarded or being written")
        }));
        self.visible.shard_mut(shard).update(addr, |cell| cell.condition = condition);
        match self.unsynced.back_mut() {
            Some(last) => last.notes.push((shard, addr, condition)),
            None => self.durable.shard_mut(shard).update(addr, |cell| cell.condition = condition),
        }
    }

    fn start_read(&mut self, addr: BlockAddr, cell: Cell, tag: u64) {
        let fresh = self.reads.insert((self.lane, tag), (addr, cell)).is_none();
        self.judge(ensure(fresh, Promise::Contract, || format!("two reads have the tag {tag}")));
        self.new_reads.push((self.lane, tag));
    }

    fn write_spare(
        &mut self,
        (shard, addr): (ShardId, BlockAddr),
        cell: Cell,
        it: Content<'_>,
        tag: u64,
    ) {
        self.check_owner(shard);
        let is_fine = cell.is_good() && it.is_intact() && self.has_room();
        let refusal = || format!("a spare copy of {addr:?} is damaged, or has no room");
        self.spare_reads.insert((self.lane, tag), (shard, it.checksum));
        self.judge(ensure(is_fine, Promise::Contract, refusal));
        self.start_read(addr, cell, tag);
    }

    fn check_owner(&mut self, shard: ShardId) {
        let (lane, owner) = (self.lane, self.table.lane_of(shard));
        self.judge(ensure(lane == owner, Promise::Contract, || {
            format!("lane {lane} uses shard {shard}, which lane {owner} has")
        }));
    }

    fn judge(&mut self, verdict: Verdict) {
        if verdict.is_err() {
            self.verdict.get_or_insert(verdict);
        }
    }

    fn note_applied(&mut self, shard: ShardId, Cell { version, stamp, .. }: Cell) {
        let earlier = stamp.and_then(|stamp| self.applied.insert((shard, stamp), version));
        self.judge(ensure(earlier.is_none(), Promise::Once, || {
            format!("{stamp:?} is applied at {earlier:?} and again at {version:?}")
        }));
    }
}

impl Disk for SimDisk {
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

    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket {
        let takes_room = matches!(record, Record::Write { content: Some(_), .. });
        self.doomed_writes.extend((takes_room && self.fails_plainly()).then_some(shard));
        let crowded = || "a write is staged without room".to_owned();
        self.judge(ensure(!takes_room || self.has_room(), Promise::Contract, crowded));
        if let Record::Write { addr, content: None, .. } = *record {
            let idle = || "a discard that frees nothing is staged without room".to_owned();
            self.judge(ensure(self.has_room_to_discard(shard, addr), Promise::Contract, idle));
        }
        if let Record::Mark { receipts: Some(receipts), complete: false, .. } = record {
            let adds = receipts.count() > self.state(shard).receipts.count();
            let overrun = || "a resync's receipts are staged without room".to_owned();
            self.judge(ensure(!(adds && self.full), Promise::Contract, overrun));
        }
        self.visible.shard_mut(shard).state.note(record);
        let has_spare = match *record {
            Record::Write { addr, content: Some(it), .. } => {
                self.kept_spares.extract_if(.., |kept| *kept == (addr, it.checksum)).count() > 0
            }
            _ => false,
        };
        let (record, block) = match record.clone() {
            Record::Write { addr, version, id, content } => {
                let cell = Cell::of(version, content);
                let damaged = || format!("{version:?} is stored damaged");
                self.judge(ensure(cell.is_good(), Promise::Saved, damaged));
                self.note_applied(shard, cell);
                (Record::Write { addr, version, id, content: None }, Some((addr, cell)))
            }
            Record::Copy { addr, version, content } => {
                let cell = Cell::of(version, content);
                (Record::Copy { addr, version, content: None }, Some((addr, cell)))
            }
            Record::Mark { position, term, complete, receipts } => {
                self.applied.retain(|&(of, _), _| complete || of != shard);
                (Record::Mark { position, term, complete, receipts }, None)
            }
        };
        let ticket = self.stage_cell(shard, record, block);
        self.unsynced.back_mut().expect("it was just staged").is_read_back |= has_spare;
        ticket
    }

    fn stage_missing(&mut self, shard: ShardId, addr: BlockAddr, version: Version) -> Ticket {
        let old = self.visible.shard(shard).cell(addr);
        let undone = Torn { addr, version: old.version, replaced: version };
        self.undone.extend((version < old.version).then_some(undone));
        let cell = old.missing_over(version);
        self.stage_cell(shard, Record::Copy { addr, version, content: None }, Some((addr, cell)))
    }

    fn publish(&mut self, ticket: Ticket) {
        let staged = self.unpublished.remove(&ticket);
        let in_order = staged.is_some_and(|(_, addr, _)| {
            self.unpublished.range(..ticket).all(|(_, earlier)| earlier.1 != addr)
        });
        self.judge(ensure(in_order, Promise::Contract, || {
            format!("{ticket:?} is published twice, out of order or without a block: {staged:?}")
        }));
        if let Some((shard, addr, cell)) = staged {
            self.visible.shard_mut(shard).set(addr, cell);
        }
    }

    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        self.check_owner(shard);
        self.favoured.iter_mut().for_each(|all| all.push((self.lane, addr)));
        let cell = self.visible.shard(shard).cell(addr);
        if self.is_suspect() && cell.condition.flaw.is_some() {
            self.tried_as_suspect.insert(addr);
        }
        self.start_read(addr, cell, tag);
    }

    fn note_committed(&mut self, shard: ShardId, versions: RangeInclusive<Version>) {
        self.release(shard, versions);
    }

    fn replaced(&self, shard: ShardId, addr: BlockAddr, version: Version) -> Option<Condition> {
        self.find_replaced(shard, addr, version).map(|cell| cell.condition)
    }

    fn read_replaced(&mut self, shard: ShardId, addr: BlockAddr, version: Version, tag: u64) {
        self.start_read(addr, self.find_replaced(shard, addr, version).expect("it is kept"), tag);
    }

    fn write_and_read_back(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64) {
        self.write_spare((shard, addr), Cell::of(Version::ZERO, Some(it)), it, tag);
    }

    fn write_on_trial(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64) {
        if Stamp::of(it.bytes.0).is_some() || !self.tried_as_suspect.contains(&addr) {
            return self.write_and_read_back(shard, addr, it, tag);
        }
        let made_up = Cell { stamp: Some(Stamp::DIRTY), ..Cell::default() };
        self.write_spare((shard, addr), made_up, it, tag);
    }

    fn keep_spare(&mut self) {
        self.kept_spares.push(self.spare.take().expect("a good result is handled"));
    }

    fn has_spare(&self, addr: BlockAddr, checksum: Checksum) -> bool {
        self.kept_spares.contains(&(addr, checksum))
    }

    fn free_spare(&mut self, addr: BlockAddr, checksum: Checksum) {
        self.kept_spares.retain(|&it| it != (addr, checksum));
    }

    fn probe(&mut self, tag: u64) {
        let cell = Cell { stamp: Some(Stamp::DIRTY), ..Cell::default() };
        self.reads.insert((self.lane, tag), (BlockAddr::default(), cell));
        self.new_reads.push((self.lane, tag));
    }

    fn state(&self, shard: ShardId) -> &ShardState {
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

    fn blocks(&self, shard: ShardId) -> u64 {
        self.visible.shard(shard).with_bytes().count() as u64
    }

    fn blocks_by_volume(&self, shard: ShardId) -> Vec<(VolumeId, u64)> {
        let volumes = Vec::from_iter(self.visible.shard(shard).with_bytes().map(BlockAddr::volume));
        volumes.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u64)).collect()
    }

    fn torn(&self, shard: ShardId) -> Vec<Torn> {
        Vec::from_iter(self.torn.iter().filter(|it| it.0 == shard).map(|it| it.1))
    }

    fn left_out(&self, shard: ShardId) -> Option<Version> {
        let (kept, reached) = self.durable.shard(shard).left_out?;
        (kept == self.state(shard).position).then_some(reached)
    }

    fn note_undoing(&mut self, shard: ShardId, writes: &[Torn]) {
        let next = Ticket(self.last_ticket.0 + 1);
        self.undoing.extend(writes.iter().map(|&write| (next, shard, write)));
    }

    fn uncommitted(&self, shard: ShardId) -> Vec<Torn> {
        let kept = self.visible.shard(shard).replaced.iter().filter_map(|it| {
            Some(Torn { addr: it.addr, version: it.until?, replaced: it.cell.version })
        });
        kept.chain(self.unnoted.iter().filter(|it| it.0 == shard).map(|it| it.1)).collect()
    }

    fn has_barriers(&self) -> bool {
        !self.lacks_barriers
    }

    fn partner_in_format_1(&self, shard: ShardId) -> Option<ServerId> {
        self.durable.shard(shard).partner_in_format_1
    }

    fn was_converted(&self, shard: ShardId) -> bool {
        self.durable.shard(shard).was_converted
    }

    fn checksum(&self, shard: ShardId, addr: BlockAddr) -> Option<Checksum> {
        let cell = self.visible.shard(shard).cell(addr);
        let stamp = cell.stamp.filter(|_| cell.condition == Condition::default())?;
        Some(Content::of(&stamp.block()).checksum)
    }

    fn note_failed_read(&mut self) -> bool {
        self.durable.failed_reads += 1;
        self.durable.failed_reads == SUSPECT_AFTER
    }

    fn take_own_failures(&mut self) -> OwnFailures {
        OwnFailures { blocks: 0, bookkeeping: std::mem::take(&mut self.read_meter.failed_checks) }
    }

    fn is_suspect(&self) -> bool {
        self.durable.failed_reads >= SUSPECT_AFTER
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
