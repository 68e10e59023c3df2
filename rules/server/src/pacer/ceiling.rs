//! The operator's limit on background work, `resync_rate`. By default there is none.

use std::time::Duration;

use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;
use onecopy_wire::inspect::Task;

use super::Pacer;
use crate::lane::host::Cx;

/// Work that has run out waits until this many blocks have accrued.
const SLICE: f64 = 4.0;

/// Each has the whole rate, so that none holds up another.
#[derive(Clone, Copy)]
pub(crate) enum Capped {
    /// Resyncs and checks.
    Copying,
    /// Searches for damaged blocks, which have no end if those are lost.
    Repairing,
    Rereading,
}

/// Whether a lane draws on each. Those that do share it equally.
pub(crate) type CeilingUse = [bool; 3];

impl Capped {
    pub(super) fn of(task: Task) -> Option<Self> {
        match task {
            Task::Resync | Task::Check => Some(Self::Copying),
            Task::Reread => Some(Self::Rereading),
            Task::Scrub | Task::Warm => None,
        }
    }
}

/// Blocks accrue evenly, up to a tick's worth.
#[derive(Default)]
pub(super) struct Ceiling {
    /// A debt carries over.
    blocks: f64,
    counted: Time,
}

impl Ceiling {
    fn held_until(&mut self, now: Time, blocks_per_s: u32) -> Option<Time> {
        let (rate, passed) = (f64::from(blocks_per_s), now - self.counted);
        self.blocks = (self.blocks + rate * passed.as_secs_f64()).min(rate * TICK.as_secs_f64());
        self.counted = now;
        (self.blocks <= 0.0).then(|| now + Duration::from_secs_f64((SLICE - self.blocks) / rate))
    }
}

impl Pacer {
    pub fn spend(&mut self, capped: Capped, blocks: f64) {
        self.ceilings[capped as usize].blocks -= blocks;
    }

    pub fn ceiling_use(&self, now: Time) -> CeilingUse {
        self.ceilings.each_ref().map(|it| it.counted > Time::ZERO && now - it.counted < 2 * TICK)
    }

    /// How many blocks it may spend now, rounded up.
    pub(super) fn accrued(&self, capped: Capped) -> usize {
        self.ceilings[capped as usize].blocks.ceil() as usize
    }
}

impl Cx<'_> {
    /// Until when such work must wait, if it must.
    pub fn held_until(&mut self, capped: Capped) -> Option<Time> {
        let others = self.host.siblings.fresh().filter(|it| it.ceiling_use[capped as usize]);
        let rate = self.host.settings.resync_blocks_per_s.div_ceil(1 + others.count() as u32);
        self.host.pacer.ceilings[capped as usize].held_until(self.now, rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_goes_on_at_the_rate_in_small_slices() {
        const RATE: u32 = 8192;
        let (mut ceiling, mut now, mut slices) = (Ceiling::default(), Time::ZERO, vec![0]);
        while now < Time::ZERO + Duration::from_secs(1) {
            if let Some(until) = ceiling.held_until(now, RATE) {
                now = until;
                slices.push(0);
            } else {
                ceiling.blocks -= 1.0;
                *slices.last_mut().unwrap() += 1;
            }
        }
        assert!(slices.iter().all(|&blocks| f64::from(blocks) <= SLICE + 1.0));
        assert!(slices.iter().sum::<u32>().abs_diff(RATE) <= RATE / 100);
    }
}
