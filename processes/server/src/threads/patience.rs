//! Whether sharing a thread pays for a lane. It goes by the waits that sharing causes, and not by
//! load: one caller can keep a thread half busy and never wait.

use std::time::Duration;

use onecopy_os::spin::LONGEST_TURN;
use onecopy_wire::Time;

/// About what a round gains on a core whose caches other lanes keep warm.
const GAIN: Duration = Duration::from_micros(2);
const MOST_DEBT: Duration = Duration::from_micros(300);
const SHORTEST_PAUSE: Duration = Duration::from_millis(8);
const LONGEST_PAUSE: Duration = Duration::from_millis(512);

/// How much more a carried lane has waited for the others than it has gained.
#[derive(Clone, Copy, Default)]
pub struct Debt(Duration);

impl Debt {
    /// Says whether the lane needs a thread to itself. One stall of the machine does not decide that.
    pub fn note_round(&mut self, waited: Duration) -> bool {
        self.0 = (self.0 + waited.min(LONGEST_TURN)).saturating_sub(GAIN);
        self.0 > MOST_DEBT
    }
}

/// When a lane that came back may be handed over again. Each try that fails costs some waits.
#[derive(Default)]
pub struct Backoff {
    pause: Duration,
    until: Time,
}

impl Backoff {
    pub fn until(&self) -> Time {
        self.until
    }

    pub fn note_stay(&mut self, from: Time, to: Time) {
        let has_paid = to - from > LONGEST_PAUSE;
        self.pause = if has_paid {
            Duration::ZERO
        } else {
            (2 * self.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
        };
        self.until = to + self.pause;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Duration = Duration::from_micros(20);

    fn goes_home(waits: impl Fn(u32) -> Duration) -> bool {
        let mut debt = Debt::default();
        (0..10_000).any(|round| debt.note_round(waits(round)))
    }

    #[test]
    fn a_lane_goes_home_for_frequent_waits_but_not_for_rare_ones_or_stalls() {
        let every = |period, wait: Duration| move |round| wait * u32::from(round % period == 0);
        assert!(goes_home(every(5, ROUND)));
        assert!(!goes_home(every(20, ROUND)));
        assert!(!goes_home(every(100, Duration::from_secs(1))));
    }

    #[test]
    fn tries_that_fail_take_little_of_the_time_and_one_that_pays_ends_the_pause() {
        let (mut backoff, stay) = (Backoff::default(), Duration::from_millis(5));
        (0..100).for_each(|_| backoff.note_stay(backoff.until(), backoff.until() + stay));
        assert!(backoff.until() - Time::ZERO > 50 * 100 * stay);

        let back = backoff.until() + 2 * LONGEST_PAUSE;
        backoff.note_stay(backoff.until(), back);
        assert_eq!(backoff.until(), back);
    }
}
