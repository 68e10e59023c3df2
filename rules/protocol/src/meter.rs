//! The one measure of a disk or a link: its rate while it has work, and whether it always has some.
//!
//! A device with little work may seem slower than it is, as it could do more at once. So only the
//! rate of a saturated one tells how quick it can be.

use std::time::Duration;

use onecopy_wire::Time;

/// What a meter has seen fades to about a third in this time.
const MEMORY: Duration = Duration::from_millis(200);
/// The share of the time for which a saturated device has work.
const SATURATED: f64 = 0.9;

/// What a device has done since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// How many jobs it has ended.
    pub done: u64,
    /// For how long it had any.
    pub busy: Duration,
}

/// Counts the [`Work`] of a device that does not count its own.
#[derive(Clone, Copy, Debug, Default)]
pub struct Jobs {
    work: Work,
    open: usize,
    counted_until: Time,
}

impl Jobs {
    /// How many have begun and not ended.
    pub fn open(&self) -> usize {
        self.open
    }

    /// One more has begun.
    pub fn begin(&mut self, now: Time) {
        (self.work, self.counted_until) = (self.work(now), now);
        self.open += 1;
    }

    /// So many have ended.
    pub fn end(&mut self, now: Time, count: usize) {
        (self.work, self.counted_until) = (self.work(now), now);
        self.open = self.open.checked_sub(count).expect("a job ends once");
        self.work.done += count as u64;
    }

    /// The totals by now.
    pub fn work(&self, now: Time) -> Work {
        let more = if self.open > 0 { now - self.counted_until } else { Duration::ZERO };
        Work { busy: self.work.busy + more, ..self.work }
    }
}

/// Follows one device's [`Work`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    last: Option<(Time, Work)>,
    /// The busy time when it last ended a job.
    rated_until: Duration,
    /// Recent jobs, and the seconds that they took. These fade only while it is busy.
    recent: (f64, f64),
    utilization: f64,
}

impl Meter {
    /// Takes the device's totals. Call it at each tick.
    pub fn note(&mut self, now: Time, work: Work) {
        let Some((then, before)) = self.last.replace((now, work)) else {
            self.rated_until = work.busy;
            return;
        };
        if now > then {
            let share = work.busy.saturating_sub(before.busy).div_duration_f64(now - then);
            self.utilization += (share.min(1.0) - self.utilization) * (1.0 - kept(now - then));
        }
        // A device may end its jobs in batches, so their time counts only once they have ended.
        if work.done > before.done {
            let took = work.busy.saturating_sub(self.rated_until);
            let ((jobs, seconds), kept) = (self.recent, kept(took));
            let more = (work.done - before.done) as f64;
            self.recent = (jobs * kept + more, seconds * kept + took.as_secs_f64());
            self.rated_until = work.busy;
        }
    }

    /// Its jobs in a second of busy time, up to the last that it ended. `None` until it has ended one.
    pub fn rate(&self) -> Option<f64> {
        self.rate_after(Duration::ZERO)
    }

    /// The same, if it has since `spent` that long without ending any. A usual batch changes nothing.
    pub fn rate_after(&self, spent: Duration) -> Option<f64> {
        let (jobs, seconds) = (self.recent.0, self.recent.1.max(spent.as_secs_f64()));
        (seconds > 0.0).then(|| jobs / seconds)
    }

    /// For how long it has had work and ended none.
    pub fn stalled_for(&self) -> Duration {
        self.last.map_or(Duration::ZERO, |(_, work)| work.busy.saturating_sub(self.rated_until))
    }

    /// The share of the recent time for which it had work.
    pub fn utilization(&self) -> f64 {
        self.utilization
    }

    /// Whether it has had work nearly all the time, for about half a second.
    pub fn is_saturated(&self) -> bool {
        self.utilization >= SATURATED
    }
}

/// The part of the past that counts after this time.
fn kept(after: Duration) -> f64 {
    (-after.div_duration_f64(MEMORY)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::TICK;

    /// After four seconds of batches of 100 jobs, which begin every `gap` ticks and take `took`.
    fn after_batches(gap: u32, took: u32) -> Meter {
        let (mut jobs, mut meter) = (Jobs::default(), Meter::default());
        for tick in 0..160 {
            let now = Time::ZERO + TICK * tick;
            if tick >= took && (tick - took).is_multiple_of(gap) {
                jobs.end(now, 100);
            }
            if tick % gap == 0 {
                (0..100).for_each(|_| jobs.begin(now));
            }
            meter.note(now, jobs.work(now));
        }
        meter
    }

    #[test]
    fn idle_time_lowers_the_utilization_and_not_the_rate() {
        let [full, half] = [20, 40].map(|gap| after_batches(gap, 20));
        assert_eq!([full, half].map(|it| it.rate().map(f64::round)), [Some(200.0); 2]);
        assert!(full.is_saturated() && !half.is_saturated());
    }

    #[test]
    fn a_device_that_ends_nothing_has_no_rate() {
        let hung = after_batches(1000, 1000);
        assert_eq!((hung.rate(), hung.stalled_for()), (None, TICK * 159));
    }
}
