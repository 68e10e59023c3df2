//! What a read of the simulated disk comes to.

use std::fmt;
use std::time::Duration;

use onecopy_protocol::meter::Jobs;
use onecopy_server_rules::disk::{Commits, Loaded, Queueing, SUSPECT_AFTER, Service};
use onecopy_wire::{Block, BlockAddr, Content, LaneId, Time, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use super::SimDisk;
use crate::check::{Promise, ensure};
use crate::damage::{Fate, Unreliability};
use crate::dice::Dice;
use crate::model::image::{Cell, Harm};
use crate::stamp::Stamp;

pub struct Read {
    addr: BlockAddr,
    cell: Cell,
    is_unreadable: bool,
    bytes: Option<Block>,
}

/// A device that fails every read says so at once.
const QUICK_ERROR: Duration = Duration::from_micros(20);
/// The time between two reads of the store's own bookkeeping.
const CHECK_GAP: Duration = Duration::from_secs(1);

/// By so many failures a server has had its fill of every kind of read.
const PLAINLY_FAILING: u32 = 64;

/// What the device has read, as the store counts it. An unwritten block takes no device.
#[derive(Default)]
pub struct ReadMeter {
    jobs: Jobs,
    open: FxHashSet<(LaneId, u64)>,
    totals: Service,
    /// When a device that does one read at a time has ended all that it has.
    free_at: Time,
    next_check: Time,
    pub failed_checks: u64,
    /// For each lane, its failed reads of blocks that were not known to be damaged, since a good one.
    pub(super) failures_in_a_row: FxHashMap<LaneId, u32>,
    /// The open reads of copies that a write has replaced.
    pub(super) kept_reads: FxHashSet<(LaneId, u64)>,
    failed_kept: FxHashSet<(BlockAddr, Version)>,
}

impl SimDisk {
    /// How long a read takes that would `usually` take so long. With `serial`, the device does one at
    /// a time, each in that time.
    pub fn time_read(
        &mut self,
        now: Time,
        tag: (LaneId, u64),
        usually: Duration,
        serial: Option<Duration>,
    ) -> Duration {
        let meter = &mut self.read_meter;
        if self.reads.get(&tag).is_none_or(|(_, it)| it.stamp.is_none() || it.is_barred()) {
            return usually;
        }
        meter.jobs.begin(now);
        meter.open.insert(tag);
        let Unreliability { fails_reads, fails_blocks, .. } = self.unreliability;
        match serial {
            None => usually,
            Some(_) if fails_reads.max(fails_blocks) == 1.0 => QUICK_ERROR,
            Some(each) => {
                meter.free_at = meter.free_at.max(now) + each;
                meter.free_at - now
            }
        }
    }

    /// When the reads that are queued now will have ended. No repair speeds them up.
    pub fn queue_ends_at(&self) -> Time {
        self.read_meter.free_at
    }

    /// The store reads its own bookkeeping now and then, and so meets a device that is dead.
    pub fn check_bookkeeping(&mut self, now: Time) {
        if now >= self.read_meter.next_check {
            let is_counted = self.read_meter.failed_checks < SUSPECT_AFTER.into();
            self.judge(ensure(is_counted, Promise::Saved, || {
                "the store's own failed reads are not counted".into()
            }));
            self.read_meter.next_check = now + CHECK_GAP;
            self.read_meter.failed_checks += u64::from(self.unreliability.fails_reads == 1.0);
        }
    }

    /// Whether it gives no new block back, and the lane that uses it has been shown so many times.
    pub fn fails_plainly(&self) -> bool {
        let Unreliability { fails_reads, fails_blocks, fails_new_blocks, .. } = self.unreliability;
        fails_reads.max(fails_blocks).max(fails_new_blocks) == 1.0
            && self.read_meter.failures_in_a_row.get(&self.lane) >= Some(&PLAINLY_FAILING)
    }

    pub fn queueing(&self, lane: LaneId) -> Queueing {
        let is_open = self.read_meter.open.iter().any(|it| it.0 == lane);
        Queueing {
            service: [Service { is_open, ..self.read_meter.totals }, Service::default()],
            commits: [self.commits, Commits::default()],
            ..Queueing::default()
        }
    }

    pub fn finish_read(&mut self, now: Time, dice: &mut Dice, tag: (LaneId, u64)) -> Read {
        let (read, meter) = (self.outcome(dice, tag), &mut self.read_meter);
        if meter.open.remove(&tag) {
            meter.jobs.end(now, 1);
            let (totals, is_good) =
                (&mut meter.totals, !read.is_unreadable && read.bytes.is_some());
            *if is_good { &mut totals.reads } else { &mut totals.failed } += 1;
            (totals.answered, totals.busy) = (totals.answered + 1, meter.jobs.work(now).busy);
        }
        read
    }

    fn outcome(&mut self, dice: &mut Dice, tag: (LaneId, u64)) -> Read {
        let (addr, mut cell) = self.reads.remove(&tag).unwrap_or_default();
        let is_spare = self.spare_reads.contains_key(&tag);
        let is_new = is_spare || self.new_blocks.contains(&addr);
        let is_probe = cell.stamp == Some(Stamp::DIRTY) && !is_spare;
        if let Some((shard, checksum)) = self.spare_reads.remove(&tag) {
            cell.version = self.visible.shard(shard).cell(addr).version;
            let fate = self.unreliability.fate_of_write(dice);
            self.strays += usize::from(fate == Fate::Misdirected);
            cell.harm = (fate != Fate::Landed).then_some(Harm::Rotted);
            self.failed_reads.extend(cell.harm.map(|_| (addr, cell.version)));
            self.spare = cell.harm.is_none().then_some((addr, checksum));
        }
        let has_slot = cell.stamp.is_some() && !cell.is_barred();
        let fails = has_slot
            && (dice.chance(self.unreliability.fails_reads)
                || !is_probe && self.unreliability.fails_block(dice, is_new));
        // A kept copy has no flaw to show that it has failed before, and one bad copy is no verdict.
        let is_known = self.read_meter.kept_reads.remove(&tag)
            && fails
            && !self.read_meter.failed_kept.insert((addr, cell.version));
        self.failed_reads.extend(fails.then_some((addr, cell.version)));
        let is_unreadable = fails || has_slot && cell.harm == Some(Harm::BadSector);
        if has_slot && !is_probe && (is_spare || cell.condition.flaw.is_none()) {
            let count = self.read_meter.failures_in_a_row.entry(tag.0).or_default();
            let is_good = !is_unreadable && (is_new || self.unreliability.fails_new_blocks == 0.0);
            *count = if is_good { 0 } else { *count + u32::from(fails && !is_known) };
        }
        Read { addr, cell, is_unreadable, bytes: cell.checked_bytes() }
    }
}

impl Read {
    pub fn loaded(&self) -> Loaded<'_> {
        match &self.bytes {
            _ if self.is_unreadable => Loaded::Unreadable,
            Some(bytes) => Loaded::Data(Content::of(bytes)),
            None if self.cell.is_discarded() => Loaded::Zeros,
            None => Loaded::Damaged,
        }
    }
}

impl fmt::Debug for Read {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {:?}: {:?}", self.addr, self.cell, self.loaded())
    }
}
