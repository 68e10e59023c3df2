//! One device, judged by its own good work. Work that is open or has failed counts as time spent.

use std::time::Duration;

use onecopy_protocol::meter::Work;
use onecopy_wire::Time;
use onecopy_wire::health::{Rate, Resource, Shortfall};

use super::rates::Throughput;
use crate::disk::{Commits, Service};

#[derive(Clone, Copy, Default)]
pub(super) struct Tier {
    pub reads: Throughput,
    pub blocks: Throughput,
    /// In thousandths, as a sick device ends less than one a second.
    commits: Throughput,
    /// For how long it has owed this lane a read, and answered none of any lane.
    pub silence: Duration,
    /// As of the last tick.
    totals: (Service, Commits),
    /// A read has failed since the last good one.
    has_failed: bool,
    /// The time spent since the last good read, and on the commit that is open.
    reading: Duration,
    committing: Duration,
}

impl Tier {
    /// Takes the device's totals, and the age of the oldest work that waits for its reads.
    pub fn note_reads(&mut self, tick @ (_, run): (Time, Duration), it: Service, wait: Duration) {
        let before = std::mem::replace(&mut self.totals.0, it);
        let is_fruitless = it.reads == before.reads;
        self.has_failed = is_fruitless && (self.has_failed || it.failed > before.failed);
        count_while(it.is_open && it.answered == before.answered, &mut self.silence, run);
        count_while(self.has_failed || it.is_open && is_fruitless, &mut self.reading, run);
        self.reads.note(tick, Work { done: it.reads, busy: it.busy }, self.reading, wait);
    }

    /// The same, of its commits.
    pub fn note_commits(&mut self, tick @ (_, run): (Time, Duration), it: Commits, wait: Duration) {
        let before = std::mem::replace(&mut self.totals.1, it);
        count_while(it.is_open && it.count == before.count, &mut self.committing, run);
        for (meter, done) in [(&mut self.blocks, it.blocks), (&mut self.commits, 1000 * it.count)] {
            meter.note(tick, Work { done, busy: it.busy }, self.committing, wait);
        }
    }

    /// Commits go one at a time, so the open one bounds their rate.
    pub fn commit_rate(&self) -> Rate {
        let (rate, most) = (self.commits.report(), 1000.0 / self.committing.as_secs_f64());
        Rate { saturated: rate.saturated.map(|it| it.min(most as u32)), ..rate }
    }

    /// A sound device writes few blocks if it is sent few, and ends few commits if they are large.
    /// So a partner's is sick only if it falls short in both.
    pub fn shortfall_in_writes(
        &self,
        [blocks, commits]: [Rate; 2],
        is_overdue: bool,
    ) -> Option<Shortfall> {
        let are_few = commits.saturated.is_none_or(|it| !self.commits.excuses(it));
        self.blocks.shortfall_of(Resource::Writes, blocks, is_overdue).filter(|_| are_few)
    }

    pub fn nears_saturation(&self) -> bool {
        self.reads.nears_saturation() || self.blocks.nears_saturation()
    }
}

fn count_while(goes_on: bool, time: &mut Duration, run: Duration) {
    *time = if goes_on { *time + run } else { Duration::ZERO };
}
