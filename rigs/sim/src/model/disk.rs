//! A store that gives what the `Disk` contract promises and nothing more, and that reports a
//! server which breaks its side of that contract.

mod blocks;
mod harm;
mod health;
mod in_flight;
mod read_backs;
mod reads;
mod repair;
mod replaced;
mod unsealed;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use onecopy_server_rules::disk::{Condition, DiskBlocks, ReadBack, RecordId, Torn};
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, Checksum, Content, LaneId, ShardId, Version, VolumeId};
use rustc_hash::FxHashMap;

pub use self::read_backs::LOST;
use super::image::{Cell, Image};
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
    /// The versions that its commit reads back.
    reads_back: Vec<(BlockAddr, Version)>,
    /// Commits that were noted after it, and become durable with it.
    releases: Vec<(ShardId, RangeInclusive<Version>)>,
    /// Conditions that were noted after it, and become durable with it.
    notes: Vec<(ShardId, BlockAddr, Condition)>,
}

/// A write that has just been flushed, and that the disk may turn out to have lost.
pub struct Landing {
    pub addr: BlockAddr,
    pub version: Version,
    /// Its version, if it has freed a good copy of that.
    pub has_moved: Option<Version>,
    /// It is only an entry of the journal. The version's bytes, if any, are among those kept.
    pub is_missing: bool,
}

#[derive(Default)]
pub struct SimDisk {
    /// What a power cut would leave at the least.
    pub durable: Image,
    pub full: bool,
    /// How often a shard's state has been looked up, as each review of a primary does.
    pub states_read: std::cell::Cell<u64>,
    pub lacks_barriers: bool,
    pub keeps_barriers: bool,
    pub may_hold_snapshots: bool,
    pub unreliability: Unreliability,
    /// Those that it has stored since it began to fail new blocks.
    pub new_blocks: BTreeSet<BlockAddr>,
    /// The writes with bytes that the latest sync ended with.
    pub last_writes: Vec<(ShardId, Torn)>,
    /// A block of its last commit is wrong, so that stays in doubt until the next start.
    pub looks_torn: bool,
    /// What the store reports as torn.
    pub torn: Vec<(ShardId, Torn)>,
    /// Writes that are being undone, each with the record that makes the note of that durable.
    undoing: Vec<(RecordId, ShardId, Torn)>,
    /// Sealed writes whose commit it may have forgotten, as the power failed before it noted that.
    pub unnoted: Vec<(ShardId, Torn)>,
    /// For the checks to take: good copies that no newer bytes replaced, and reads that failed.
    pub given_up: Vec<(BlockAddr, Version)>,
    pub failed_reads: Vec<(BlockAddr, Version)>,
    pub made_missing: Vec<(BlockAddr, Version)>,
    /// Likewise, the shards for which it has taken a write while it plainly fails.
    pub doomed_writes: Vec<ShardId>,
    /// Likewise, the versions that have given way to a missing version at an earlier one.
    pub undone: Vec<Torn>,
    /// For the faults to take: the latest sync's writes, and how many spare ones went astray.
    pub landings: Vec<Landing>,
    pub strays: usize,
    /// Likewise, the versions that were read back and stayed spoiled, some of which have just landed.
    pub left_spoiled: Vec<(BlockAddr, Version, Option<Landing>)>,
    /// The versions that it has lost as it wrote them, until they commit.
    pub lost_writes: Vec<(ShardId, BlockAddr, Version)>,
    /// For the checks to take: those that have committed since.
    pub lost_commits: Vec<(BlockAddr, Version)>,
    /// What the latest sync has yet to read back, and the results that the lanes have yet to take.
    due_read_backs: Vec<(ShardId, BlockAddr, Version)>,
    read_backs: Vec<(ShardId, Version, ReadBack)>,
    /// The block whose spare bytes have just been read back.
    pub spare: Option<(BlockAddr, Checksum)>,
    /// The reads that are of spare bytes.
    spare_reads: BTreeMap<(LaneId, u64), (ShardId, Checksum)>,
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
    pub in_flight: VecDeque<in_flight::InFlight>,
    unsealed: VecDeque<unsealed::Unsealed>,
    /// The last record whose seal the server waits for.
    pub awaited_seal: RecordId,
    unpublished: BTreeMap<RecordId, (ShardId, BlockAddr, Cell)>,
    last_record_id: RecordId,
    /// As the server last said.
    committed: FxHashMap<ShardId, Version>,
    reads: FxHashMap<(LaneId, u64), (BlockAddr, Cell)>,
    /// The tags of reads that the host has yet to schedule.
    pub new_reads: Vec<(LaneId, u64)>,
    /// The writes staged since their shard's history was last replaced.
    applied: FxHashMap<(ShardId, Option<VolumeId>, Stamp), Version>,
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

    /// Each of a shard's blocks as it was last staged, published or not.
    pub fn last_staged(&self, shard: ShardId) -> BTreeMap<BlockAddr, Cell> {
        let mut cells = self.visible.shard(shard).blocks().clone();
        cells.extend(self.unpublished.values().filter(|it| it.0 == shard).map(|it| (it.1, it.2)));
        cells
    }

    pub fn unpublished(&self) -> usize {
        self.unpublished.len()
    }

    /// The record id of the `count`th record that is not durable yet.
    pub fn record_id_after(&self, count: usize) -> RecordId {
        RecordId(self.last_record_id.0 - (self.unsynced.len() - count) as u64)
    }

    /// Makes the records up to `record_id` durable, and tells which blocks that changed.
    pub fn sync(&mut self, record_id: RecordId) -> Vec<BlockAddr> {
        let count = (record_id.0 - self.record_id_after(0).0) as usize;
        let mut changed = Vec::new();
        self.landings.clear();
        if count > 0 {
            self.last_writes.clear();
        }
        for staged in Vec::from_iter(self.unsynced.drain(..count)) {
            let Staged {
                shard, record, block, may_be_undone, is_read_back, releases, notes, ..
            } = staged;
            self.due_read_backs.extend(staged.reads_back.iter().map(|it| (shard, it.0, it.1)));
            let image = self.durable.shard_mut(shard);
            image.state.note(&record);
            if let Some((addr, cell)) = block {
                let old = image.set(addr, cell);
                let ended = image.note_replaced(addr, cell, may_be_undone.then_some(old));
                let mut freed = ended.iter().map(|it| it.cell).chain([old]);
                let has_moved = cell.is_good()
                    && cell.stamp.is_some()
                    && freed.any(|it| it.version == cell.version && it.is_good());
                let landing = Landing {
                    addr,
                    version: cell.version,
                    has_moved: has_moved.then_some(cell.version),
                    is_missing: cell.is_missing(),
                };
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
        self.sync(self.record_id_after(survivors));
        self.tear_what_is_left_to_undo();
        let durable = std::mem::take(&mut self.durable);
        let mut applied = std::mem::take(&mut self.applied);
        applied.retain(|&(shard, ..), version| {
            durable.shard(shard).state.complete_position().is_some_and(|held| *version <= held)
        });
        let (full, unreliability, torn) = (self.full, self.unreliability, self.torn.clone());
        let unnoted = std::mem::take(&mut self.unnoted);
        let failed_reads = std::mem::take(&mut self.failed_reads);
        let given_up = std::mem::take(&mut self.given_up);
        self.unsealed.retain(|_| self.looks_torn);
        *self = Self {
            looks_torn: self.looks_torn,
            unsealed: std::mem::take(&mut self.unsealed),
            new_blocks: std::mem::take(&mut self.new_blocks),
            keeps_barriers: self.keeps_barriers,
            may_hold_snapshots: self.may_hold_snapshots,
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
        let (durable, mut left) = (self.record_id_after(0), BTreeMap::new());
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
    ) -> RecordId {
        self.check_owner(shard);
        self.last_record_id.0 += 1;
        self.awaited_seal = self.last_record_id;
        let may_be_undone = block.is_some_and(|(addr, cell)| self.keep_replaced(shard, addr, cell));
        if let Some((addr, cell)) = block {
            // A write that is undone may be applied again.
            let old = self.visible.shard(shard).cell(addr);
            if let Some(stamp) = old.stamp.filter(|_| cell.version < old.version) {
                self.applied.remove(&(shard, self.scope_of(addr), stamp));
                // A missing version has the stamp of another version than its own.
                self.applied.retain(|key, version| (key.0, *version) != (shard, old.version));
            }
            self.unpublished.insert(self.last_record_id, (shard, addr, cell));
        }
        let (reads_back, releases, notes) = Default::default();
        let is_read_back = matches!(record, Record::Copy { addr, .. } if self.spare.take().is_some_and(|it| it.0 == addr));
        self.unsynced.push_back(Staged {
            shard,
            record,
            block,
            may_be_undone,
            is_read_back,
            reads_back,
            releases,
            notes,
        });
        self.last_record_id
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

    /// A write is applied once in a shard, except that a snapshot keeps its bytes under another id.
    fn scope_of(&self, addr: BlockAddr) -> Option<VolumeId> {
        self.may_hold_snapshots.then(|| addr.volume())
    }

    fn note_applied(&mut self, shard: ShardId, addr: BlockAddr, Cell { version, stamp, .. }: Cell) {
        let scope = self.scope_of(addr);
        let earlier = stamp.and_then(|stamp| self.applied.insert((shard, scope, stamp), version));
        self.judge(ensure(earlier.is_none(), Promise::Once, || {
            format!("{stamp:?} is applied at {earlier:?} and again at {version:?}")
        }));
    }
}
