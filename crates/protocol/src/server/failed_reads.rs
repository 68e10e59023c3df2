//! Tells a disk that has some damaged blocks from one that fails most of its reads.
//!
//! A mirror reads little, so one failure proves nothing and none may follow. Other blocks are
//! therefore read on trial until one succeeds, and for as long as the disk counts as failing.

use std::time::Duration;

use onecopy_wire::block::{REGIONS, mix};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, Time};

use super::device::{Load, Purpose};
use super::host::Cx;

/// A disk counts as failing from the first of these many failures in 32 reads, down to the second.
const FAILING_FROM: u32 = 24;
const SOUND_FROM: u32 = 8;
/// The time between trials of a disk that is known to fail.
const TRIAL_GAP: Duration = Duration::from_millis(50);
/// How many blocks of a region a trial chooses from.
const CHOICE: usize = 16;

#[derive(Default)]
pub(super) struct FailedReads {
    /// A bit for each read that failed, the latest lowest.
    latest: u32,
    pub is_failing: bool,
    next_trial: Time,
    trials: u64,
}

impl FailedReads {
    /// Says whether the disk has begun or ceased to count as failing.
    pub fn note(&mut self, has_failed: bool) -> bool {
        self.latest = self.latest << 1 | u32::from(has_failed);
        let limit = if self.is_failing { SOUND_FROM + 1 } else { FAILING_FROM };
        let is_failing = self.latest.count_ones() >= limit;
        std::mem::replace(&mut self.is_failing, is_failing) != is_failing
    }

    /// A number to choose a block by, if a trial is due.
    pub fn take_trial(&mut self, now: Time) -> Option<usize> {
        if !self.is_failing && self.latest & 1 == 0 || now < self.next_trial {
            return None;
        }
        self.next_trial = if self.is_failing { now + TRIAL_GAP } else { now };
        self.trials += 1;
        Some(mix(self.trials) as usize)
    }
}

impl Cx<'_> {
    /// Reads some block of the shard that is not known to be damaged.
    pub fn read_on_trial(&mut self, entry: &ShardEntry, choice: usize) {
        let shard = entry.shard;
        let regions = (0..REGIONS).map(|step| (choice % REGIONS + step) % REGIONS);
        let mut blocks = regions.flat_map(|it| self.disk.list(shard, it, BlockAddr(0), CHOICE));
        let sound =
            blocks.find(|it| !it.discarded && self.disk.condition(shard, it.addr).flaw.is_none());
        if let Some(block) = sound.filter(|_| self.host.device.has_time()) {
            let (addr, version) = (block.addr, block.version);
            self.load(shard, Load { addr, version, term: entry.term, purpose: Purpose::Trial });
        }
    }
}
