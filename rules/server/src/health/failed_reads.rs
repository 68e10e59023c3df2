//! Tells a disk that has some damaged blocks from one that fails most of its reads.
//!
//! A mirror reads little, so one failure proves nothing and none may follow. Other blocks are
//! therefore read on trial until one succeeds, and for as long as the disk counts as failing.
//! Each lane comes to its own verdict, and makes trials too while another lane's reads fail.

use std::time::Duration;

use onecopy_wire::block::{REGIONS, mix};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ShardId, Time};

use crate::disk::{Loaded, OwnFailures, Stored};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};

/// A disk counts as failing from the first of these many failures in 32 reads, down to the second.
const FAILING_FROM: u32 = 24;
const SOUND_FROM: u32 = 8;
/// The time between trials of a disk that is known to fail.
const TRIAL_GAP: Duration = Duration::from_millis(50);
/// How many blocks of a region a trial chooses from.
const CHOICE: usize = 16;

#[derive(Default)]
pub(crate) struct FailedReads {
    /// A bit for each read that failed, the latest lowest.
    latest: u32,
    fails_now: bool,
    is_failing: bool,
    next_trial: Time,
    trials: u64,
}

impl FailedReads {
    /// Says whether the disk has begun or ceased to count as failing.
    fn note(&mut self, has_failed: bool, is_rereading: bool) -> bool {
        self.latest = self.latest << 1 | u32::from(has_failed);
        let limit = if self.fails_now { SOUND_FROM + 1 } else { FAILING_FROM };
        self.fails_now = self.latest.count_ones() >= limit;
        let is_failing = self.fails_now || self.is_failing && is_rereading;
        std::mem::replace(&mut self.is_failing, is_failing) != is_failing
    }

    /// Whether most of the latest reads have failed.
    pub fn fails_now(&self) -> bool {
        self.fails_now
    }

    /// It fails now, or did during the rereading that is under way. Good and bad stretches of one
    /// disk would otherwise send its shards back and forth.
    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    /// Whether a block that keeps failing is at fault itself, and not the whole disk.
    pub fn reads_others(&self) -> bool {
        !self.fails_now && self.latest & 1 == 0
    }

    /// A number to choose a block by, if a trial is due. `fails_elsewhere`: for another lane.
    fn take_trial(&mut self, now: Time, fails_elsewhere: bool) -> Option<u64> {
        let has_failed = self.latest & 1 == 1;
        if !(self.is_failing || has_failed || fails_elsewhere) || now < self.next_trial {
            return None;
        }
        self.next_trial = if has_failed && !self.is_failing { now } else { now + TRIAL_GAP };
        self.trials += 1;
        Some(mix(self.trials))
    }
}

impl Cx<'_> {
    /// Counts a read of a block that was not known to be damaged, or one that succeeded.
    pub fn count_read(&mut self, loaded: Loaded<'_>) {
        let has_failed = loaded.content().is_none();
        if has_failed {
            self.note_failed_read();
        }
        let is_rereading = self.host.rereading.is_due(self.disk);
        if self.host.health.device.failed_reads.note(has_failed, is_rereading) {
            match self.host.health.device.failed_reads.is_failing {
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
        if blocks + bookkeeping > 0 {
            (1..blocks + bookkeeping).for_each(|_| self.note_failed_read());
            self.count_read(Loaded::Unreadable);
        }
    }

    /// Reads some block that is not known to be damaged, if a trial is due.
    pub fn read_on_trial<'a>(&mut self, entries: impl Iterator<Item = &'a ShardEntry>) {
        let (reads, elsewhere) =
            (&mut self.host.health.device.failed_reads, self.host.siblings.disk());
        let Some(choice) = reads.take_trial(self.now, elsewhere.fails_reads) else { return };
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| mix(choice ^ u64::from(entry.shard.0)));
        let sound = |entry: &&'a ShardEntry| Some((*entry, self.sound_block(entry.shard, choice)?));
        if let Some((entry, Stored { addr, version, .. })) = entries.iter().find_map(sound) {
            let load = Load { addr, version, term: entry.term, purpose: Purpose::Trial };
            self.load(entry.shard, load);
        } else {
            // With no block to try, only the bookkeeping tells bad sectors from a dead disk.
            self.probe();
        }
    }

    fn sound_block(&self, shard: ShardId, choice: u64) -> Option<Stored> {
        let regions = (0..REGIONS).map(|step| (choice as usize % REGIONS + step) % REGIONS);
        let mut blocks = regions.flat_map(|it| self.disk.list(shard, it, BlockAddr(0), CHOICE));
        blocks.find(|it| !it.discarded && self.disk.condition(shard, it.addr).flaw.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn good_and_bad_stretches_of_one_rereading_change_the_verdict_once() {
        let mut reads = FailedReads::default();
        let changes = (0..400).filter(|read| reads.note(read / 40 % 2 == 0, true)).count();
        assert_eq!((changes, reads.is_failing, reads.fails_now), (1, true, false));
        assert!(reads.note(false, false) && !reads.is_failing);
    }
}
