//! Bounds on what the reference clock showed when another host's clock showed a given time.

use onecopy_wire::Time;
use serde::{Deserialize, Serialize};

/// Two clocks' rates differ by at most one part in this many: twice what NTP may slew one.
const DRIFT_PARTS: u64 = 1000;
/// How many samples on each side of a moment are consulted. Any number gives true bounds.
const NEIGHBOURS: usize = 2;

/// One exchange: the reference clock was read between two readings of the local one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// Local, before the question left.
    pub sent: Time,
    /// The answer.
    pub reference: Time,
    /// Local, after the answer came.
    pub received: Time,
}

impl Sample {
    fn earliest(&self, local: Time) -> Time {
        let drift = local.0.abs_diff(self.received.0).div_ceil(DRIFT_PARTS);
        Time(self.reference.0.saturating_add(local.0).saturating_sub(self.received.0 + drift))
    }

    fn latest(&self, local: Time) -> Time {
        let drift = local.0.abs_diff(self.sent.0).div_ceil(DRIFT_PARTS);
        Time((self.reference.0 + drift).saturating_add(local.0).saturating_sub(self.sent.0))
    }
}

/// One host's clock. With no samples, it is the reference.
#[derive(Debug, Default)]
pub(crate) struct Clock {
    samples: Vec<Sample>,
}

impl Clock {
    /// `None` if the samples contradict each other, so that no bound can be trusted.
    pub fn measured(mut samples: Vec<Sample>) -> Option<Self> {
        samples.sort_unstable_by_key(|sample| sample.sent);
        let clock = Self { samples };
        let agrees = |sample: &Sample| clock.earliest(sample.sent) <= clock.latest(sample.sent);
        clock.samples.iter().all(agrees).then_some(clock)
    }

    /// The reference clock showed at least this at `local`.
    pub fn earliest(&self, local: Time) -> Time {
        self.near(local).iter().map(|sample| sample.earliest(local)).max().unwrap_or(local)
    }

    /// The reference clock showed at most this at `local`.
    pub fn latest(&self, local: Time) -> Time {
        self.near(local).iter().map(|sample| sample.latest(local)).min().unwrap_or(local)
    }

    fn near(&self, local: Time) -> &[Sample] {
        let next = self.samples.partition_point(|sample| sample.sent < local);
        &self.samples[next.saturating_sub(NEIGHBOURS)..self.samples.len().min(next + NEIGHBOURS)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    /// The reference is 500 s ahead and 0.05% fast. An exchange takes 1 ms, most of it one way.
    fn reference(local: u64) -> u64 {
        500 * SECOND + local + local / 2000
    }

    fn sample(sent: u64) -> Sample {
        let reference = Time(reference(sent + 900_000));
        Sample { sent: Time(sent), reference, received: Time(sent + 1_000_000) }
    }

    #[test]
    fn bounds_hold_the_true_time_and_widen_in_a_gap() {
        let clock = Clock::measured([1, 2, 3, 63].map(|s| sample(s * SECOND)).to_vec()).unwrap();
        for local in (0..70 * SECOND).step_by(SECOND as usize / 7).map(Time) {
            let truth = Time(reference(local.0));
            assert!(clock.earliest(local) <= truth && truth <= clock.latest(local));
        }
        let width = |local| (clock.latest(Time(local)) - clock.earliest(Time(local))).as_millis();
        assert_eq!(width(2 * SECOND), 1);
        assert!(width(33 * SECOND) >= 30);
    }

    #[test]
    fn a_clock_that_jumped_is_refused() {
        let jumped = Sample { reference: Time(SECOND), ..sample(2 * SECOND) };
        assert!(Clock::measured(vec![sample(SECOND), jumped]).is_none());
    }
}
