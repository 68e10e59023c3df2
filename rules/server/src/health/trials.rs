//! Counts a lane's reads, and makes some on trial while its disk is in doubt.
//!
//! A mirror reads little, so one failure proves nothing and none may follow. Each kind of read is
//! therefore tried until one succeeds, and for as long as the disk counts as failing. A suspect disk
//! goes on until it is proven. Each lane comes to its own verdict, and tries too while another's fail.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::{REGIONS, mix};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{Block, BlockAddr, Content, Time};

use super::failed_reads::ReadKind;
use crate::disk::{OwnFailures, Stored};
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
    /// The last bytes that the disk was to store as a repair, or did not give back.
    specimen: Option<Box<Block>>,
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
        let is_good_block = !has_failed && kind != ReadKind::Bookkeeping;
        self.host.health.device.trials.good_reads += u64::from(is_good_block);
    }

    /// Takes a read into the verdict, and not into the count that makes a disk suspect.
    fn judge_read(&mut self, kind: ReadKind, has_failed: bool) {
        let is_rereading = self.host.rereading.is_due(self.disk);
        let kind = if Guard::ReadsClearOwnKind.holds() { kind } else { ReadKind::Stored };
        if self.host.health.device.failed_reads.note(kind, has_failed, is_rereading) {
            match self.host.health.device.failed_reads.has_failed_in_pass() {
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

    /// Keeps intact bytes for trials, as a disk may spoil only some kinds.
    pub fn keep_specimen(&mut self, content: Content<'_>) {
        self.host.health.device.trials.specimen = Some(Box::new(*content.bytes.0));
    }

    /// Whether more reads by this lane could change the disk's state.
    fn needs_evidence(&self) -> bool {
        let reads = self.host.health.disk().reads();
        reads.has_failed_in_pass()
            || reads.has_just_failed()
            || reads.failed_last(ReadKind::ReadBack)
            || self.host.health.elsewhere.fails_reads
            || self.disk.is_suspect() && !reads.is_proven()
    }

    /// Makes a read of each kind that is in doubt, if a trial is due.
    pub fn read_on_trial<'a>(&mut self, entries: impl Iterator<Item = &'a ShardEntry>) {
        let is_due = self.now >= self.host.health.device.trials.next && self.needs_evidence();
        if !is_due || !self.host.work.has_time() {
            return;
        }
        let device = &mut self.host.health.device;
        let (reads, trials) = (&device.failed_reads, &mut device.trials);
        let is_undecided = !reads.has_failed_in_pass()
            && (reads.has_just_failed() || reads.failed_last(ReadKind::ReadBack));
        trials.next = if is_undecided { self.now } else { self.now + TRIAL_GAP };
        trials.made += 1;
        let (choice, doubts_bookkeeping) = (mix(trials.made), reads.doubts(ReadKind::Bookkeeping));
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| mix(choice ^ u64::from(entry.shard.0)));
        let sound = self.some_block(&entries, choice);
        let has_written = entries.first().is_some_and(|it| self.try_write(it, sound.is_none()));
        let has_trial = match sound {
            Some((entry, Stored { addr, version, .. })) => {
                self.load(Load::of(entry, addr, version, Purpose::Trial));
                true
            }
            None => self.go_by_other_blocks() || has_written,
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

    /// Writes to a spare place, if only that can clear the disk. Says whether it is tried that way.
    fn try_write(&mut self, entry: &ShardEntry, lacks_sound_block: bool) -> bool {
        let (device, work) = (&mut self.host.health.device, &self.host.work);
        let (reads, trials) = (&device.failed_reads, &mut device.trials);
        let is_wanted = reads.doubts(ReadKind::ReadBack) || lacks_sound_block;
        if !is_wanted || !self.disk.has_room() || !Guard::ReadsClearOwnKind.holds() {
            return false;
        }
        let is_early = reads.fails_now()
            && reads.failed_last(ReadKind::ReadBack)
            && self.now - trials.last_written < FAILED_WRITE_GAP;
        let is_open =
            |it: &Load| matches!(it.purpose, Purpose::ReadBack { .. } | Purpose::TrialOfWrite);
        if !is_early && !work.is_loading(is_open) {
            trials.last_written = self.now;
            let made_up = || Box::new(std::array::from_fn(|at| mix(trials.made ^ at as u64) as u8));
            let bytes = trials.specimen.clone().unwrap_or_else(made_up);
            let (addr, version) = Default::default();
            let tag = self.note_load(Load::of(entry, addr, version, Purpose::TrialOfWrite));
            self.disk.write_and_read_back(entry.shard, addr, Content::of(&bytes), tag);
        }
        true
    }

    /// One with bytes, and no flaw.
    fn some_block<'a>(
        &self,
        entries: &[&'a ShardEntry],
        choice: u64,
    ) -> Option<(&'a ShardEntry, Stored)> {
        entries.iter().find_map(|&entry| {
            let shard = entry.shard;
            let regions = (0..REGIONS).map(|step| (choice as usize % REGIONS + step) % REGIONS);
            let mut blocks = regions.flat_map(|it| self.disk.list(shard, it, BlockAddr(0), CHOICE));
            let is_sound = |addr| self.disk.condition(shard, addr).flaw.is_none();
            Some((entry, blocks.find(|it| !it.discarded && is_sound(it.addr))?))
        })
    }
}
