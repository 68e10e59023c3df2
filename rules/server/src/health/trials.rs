//! Counts a lane's reads, and makes some on trial while its disk is in doubt.
//!
//! A mirror reads little, so one failure proves nothing and none may follow. Each kind of read is
//! therefore tried until one succeeds, and for as long as the disk counts as failing. A suspect disk
//! goes on until it is proven. Each lane comes to its own verdict, and tries too while another's fail.
//!
//! Old blocks say nothing of new ones. So every error is followed by a write that is read back, and a
//! suspect disk, whose verdict a restart has forgotten, is not trusted with new blocks until some are.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::{REGIONS, mix};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Record;
use onecopy_wire::{Block, BlockAddr, Content, ShardId, Time, Version};

use super::failed_reads::ReadKind;
use crate::disk::{Cause, OwnFailures, Stored};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};

/// The time between trials of a disk that is known to fail.
const TRIAL_GAP: Duration = Duration::from_millis(50);
/// A disk that does not give a write back may have put it over another block, so it gets few.
const FAILED_WRITE_GAP: Duration = Duration::from_secs(1);
/// How many blocks of a region a trial chooses from.
const CHOICE: usize = 16;

#[derive(Default)]
pub(super) struct Trials {
    next: Time,
    made: u64,
    /// A block that the disk was to store, to write to a spare place and read back.
    specimen: Option<(ShardId, BlockAddr, Box<Block>)>,
    /// Nothing has been read back since it came, or since the last error.
    is_read_back_due: bool,
    last_written: Time,
    /// How many blocks this lane has read well.
    pub good_reads: u64,
    /// The same for all lanes, at the last trial.
    good_reads_seen: u64,
}

impl Cx<'_> {
    /// Counts a read that succeeded, or that failed and was of nothing known to be damaged.
    pub fn count_read(&mut self, kind: ReadKind, has_failed: bool) {
        if has_failed {
            self.note_failed_read();
        }
        self.judge_read(kind, has_failed);
        let trials = &mut self.host.health.device.trials;
        trials.good_reads += u64::from(!has_failed && kind != ReadKind::Bookkeeping);
        trials.is_read_back_due &= kind != ReadKind::ReadBack;
        trials.is_read_back_due |= has_failed;
    }

    /// Takes a read into the verdict, and not into the count that makes a disk suspect.
    pub fn judge_read(&mut self, kind: ReadKind, has_failed: bool) {
        let is_rereading = self.host.rereading.is_due(self.disk);
        let kind = if Guard::ReadsClearOwnKind.holds() { kind } else { ReadKind::Stored };
        if self.host.health.device.failed_reads.note(kind, has_failed, is_rereading) {
            match self.host.health.device.failed_reads.is_failing() {
                true => tracing::warn!("the disk fails most reads; leaving them to the partners"),
                false => tracing::info!("the disk reads well again"),
            }
            self.host.beat_all_now();
        }
    }

    /// Counts the reads that the store has seen fail. Its good ones are not told, so all together
    /// only begin the trials, which show how many fail.
    pub fn count_own_failures(&mut self) {
        let OwnFailures { blocks, bookkeeping } = self.disk.take_own_failures();
        self.host.counters.failed_reads += blocks;
        // Each record lies among many blocks, and mending it hides how far the damage goes.
        if bookkeeping > 0 && !self.disk.is_suspect() && Guard::DamagedDiskIsReread.holds() {
            self.want_rereading();
        }
        for (kind, count) in [(ReadKind::Stored, blocks), (ReadKind::Bookkeeping, bookkeeping)] {
            if count > 0 {
                (1..count).for_each(|_| self.note_failed_read());
                self.count_read(kind, true);
            }
        }
    }

    /// Keeps intact bytes that the disk is to store, for trials of whether it would give them back.
    pub fn keep_specimen(&mut self, shard: ShardId, addr: BlockAddr, content: Content<'_>) {
        let trials = &mut self.host.health.device.trials;
        trials.specimen = Some((shard, addr, Box::new(*content.bytes.0)));
        trials.is_read_back_due = true;
    }

    /// So that a disk can be cleared though no repair or write comes after its failure.
    pub fn keep_first_specimen(&mut self, shard: ShardId, record: &Record<'_>) {
        let specimen = &mut self.host.health.device.trials.specimen;
        if specimen.is_none()
            && let Record::Write { addr, content: Some(content), .. }
            | Record::Copy { addr, content: Some(content), .. } = *record
        {
            *specimen = content.is_intact().then(|| (shard, addr, Box::new(*content.bytes.0)));
        }
    }

    /// Whether the disk is suspect and has yet to show that it reads well, or has been seen to fail.
    pub fn is_on_trial(&self) -> bool {
        let reads = self.host.health.disk().reads();
        reads.is_failing()
            || reads.has_just_failed()
            || reads.failed_last(ReadKind::ReadBack)
            || self.host.health.fails_elsewhere
            || self.disk.is_suspect() && !reads.is_proven()
            || self.host.health.device.trials.is_read_back_due && self.can_try_specimen()
            || self.doubts_new_blocks()
    }

    /// Whether the disk is suspect, and its trials have yet to show that it gives new blocks back.
    pub fn doubts_new_blocks(&self) -> bool {
        self.is_untried_with_new_blocks() && self.can_try_specimen()
    }

    /// Whether a write that no mirror takes should be the next specimen.
    pub fn wants_specimen(&self) -> bool {
        self.is_on_trial() || self.is_untried_with_new_blocks()
    }

    fn is_untried_with_new_blocks(&self) -> bool {
        self.disk.is_suspect() && !self.host.health.disk().reads().gives_writes_back()
    }

    /// A disk with no room for it takes no caller's block either.
    fn can_try_specimen(&self) -> bool {
        self.host.health.device.trials.specimen.is_some()
            && self.disk.has_room()
            && Guard::ReadsClearOwnKind.holds()
    }

    /// Makes a read of each kind that is in doubt, if a trial is due.
    pub fn read_on_trial<'a>(&mut self, entries: impl Iterator<Item = &'a ShardEntry>) {
        if self.now < self.host.health.device.trials.next || !self.is_on_trial() {
            return;
        }
        let doubts_new_blocks = self.doubts_new_blocks();
        // Callers' reads go first, unless their writes wait for the trial.
        if !self.host.work.has_time() && !doubts_new_blocks {
            return;
        }
        let device = &mut self.host.health.device;
        let (reads, trials) = (&device.failed_reads, &mut device.trials);
        let is_undecided = !reads.is_failing()
            && (reads.has_just_failed()
                || reads.failed_last(ReadKind::ReadBack)
                || doubts_new_blocks);
        trials.next = if is_undecided { self.now } else { self.now + TRIAL_GAP };
        trials.made += 1;
        let (choice, doubts_bookkeeping) = (mix(trials.made), reads.doubts(ReadKind::Bookkeeping));
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| mix(choice ^ u64::from(entry.shard.0)));
        let sound = self.some_block(&entries, choice, None);
        let has_specimen = self.try_specimen(sound.is_none());
        let has_trial = match sound {
            Some(block) => {
                self.try_block(block, Purpose::Trial);
                true
            }
            None => self.go_by_other_blocks() || has_specimen || self.try_damaged(&entries, choice),
        };
        if !has_trial || doubts_bookkeeping {
            self.probe();
        }
    }

    /// A lane with no sound block counts the good reads of other lanes and of spare places as its own.
    fn go_by_other_blocks(&mut self) -> bool {
        let trials = &mut self.host.health.device.trials;
        let good_reads = trials.good_reads + self.host.siblings.good_reads();
        let has_read_some = std::mem::replace(&mut trials.good_reads_seen, good_reads) < good_reads;
        if has_read_some {
            self.judge_read(ReadKind::Stored, false);
        }
        has_read_some
    }

    /// A suspect disk's damaged blocks are all that a restart leaves of the evidence.
    fn try_damaged(&mut self, entries: &[&ShardEntry], choice: u64) -> bool {
        let is_wanted = self.disk.is_suspect() && Guard::ReadsClearOwnKind.holds();
        let damaged = is_wanted.then(|| self.some_block(entries, choice, Some(Cause::Unreadable)));
        let Some(it @ (entry, block)) = damaged.flatten() else { return false };
        self.try_block(it, Purpose::TrialOfDamaged);
        // Lost blocks never read and no repair brings a specimen, so nothing else could clear the disk.
        let device = &self.host.health.device;
        if device.reads().is_failing() && device.trials.specimen.is_none() {
            let bytes = std::array::from_fn(|at| mix(choice ^ at as u64) as u8);
            self.keep_specimen(entry.shard, block.addr, Content::of(&bytes));
        }
        true
    }

    fn try_block(&mut self, (entry, block): (&ShardEntry, Stored), purpose: Purpose) {
        let Stored { addr, version, .. } = block;
        self.load(Load::of(entry, addr, version, purpose));
    }

    /// Says whether there is one, and room for it.
    fn try_specimen(&mut self, lacks_sound_block: bool) -> bool {
        if !self.can_try_specimen() {
            return false;
        }
        let is_untried = self.is_untried_with_new_blocks();
        let (device, work) = (&mut self.host.health.device, &self.host.work);
        let (reads, trials) = (&device.failed_reads, &mut device.trials);
        let Some((shard, addr, bytes)) = trials.specimen.clone() else { return false };
        let is_wanted = lacks_sound_block
            || is_untried
            || trials.is_read_back_due
            || reads.doubts(ReadKind::ReadBack);
        let is_early = reads.fails_now()
            && reads.failed_last(ReadKind::ReadBack)
            && self.now - trials.last_written < FAILED_WRITE_GAP;
        let is_open =
            |it: &Load| matches!(it.purpose, Purpose::ReadBack { .. } | Purpose::TrialOfWrite);
        if is_wanted && !is_early && !work.is_loading(is_open) {
            trials.last_written = self.now;
            let (version, term) = (Version::ZERO, self.disk.state(shard).term);
            let tag =
                self.note_load(Load { shard, addr, version, term, purpose: Purpose::TrialOfWrite });
            self.disk.write_on_trial(shard, addr, Content::of(&bytes), tag);
        }
        true
    }

    /// One with bytes, that has that flaw or none.
    fn some_block<'a>(
        &self,
        entries: &[&'a ShardEntry],
        choice: u64,
        cause: Option<Cause>,
    ) -> Option<(&'a ShardEntry, Stored)> {
        entries.iter().find_map(|&entry| {
            let shard = entry.shard;
            let regions = (0..REGIONS).map(|step| (choice as usize % REGIONS + step) % REGIONS);
            let mut blocks = regions.flat_map(|it| self.disk.list(shard, it, BlockAddr(0), CHOICE));
            let cause_of = |addr| self.disk.condition(shard, addr).flaw.map(|it| it.cause);
            Some((entry, blocks.find(|it| !it.discarded && cause_of(it.addr) == cause)?))
        })
    }
}
