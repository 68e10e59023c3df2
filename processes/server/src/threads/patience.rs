//! Whether sharing a thread pays for a lane. It goes by the waits that sharing causes, and not by
//! load: one caller can keep a thread half busy and never wait.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_os::spin::LONGEST_TURN;

/// About what a round gains on a core whose caches other lanes keep warm.
const GAIN: Duration = Duration::from_micros(2);
const MOST_DEBT: Duration = Duration::from_micros(300);
const SKIPPED_CHANCES: u8 = 32;
/// A lane with more rounds of work than this for each chance is too busy ever to try.
pub const ROUNDS_PER_CHANCE: u32 = 64;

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

/// Keeps a lane that was sent home from trying again at once, since each try that fails costs some
/// waits. It counts chances and not time, as those come the sooner the lighter the load is.
#[derive(Default)]
pub struct Backoff(AtomicU8);

impl Backoff {
    pub fn start(&self) {
        self.0.store(SKIPPED_CHANCES, Relaxed);
    }

    /// The lane has had [`ROUNDS_PER_CHANCE`] more rounds of work.
    pub fn prolong(&self) {
        self.0.store(SKIPPED_CHANCES.min(self.0.load(Relaxed) + 1), Relaxed);
    }

    /// Says whether to let a chance to hand the lane over go by.
    pub fn skips(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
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
    fn a_lane_tries_again_only_once_its_chances_outrun_its_work() {
        let backoff = Backoff::default();
        backoff.start();
        for _ in 0..1000 {
            assert!(backoff.skips());
            backoff.prolong();
        }
        assert_eq!((0..1000).take_while(|_| backoff.skips()).count(), usize::from(SKIPPED_CHANCES));
    }

    #[test]
    fn a_lane_goes_home_for_frequent_waits_but_not_for_rare_ones_or_stalls() {
        let every = |period, wait: Duration| move |round| wait * u32::from(round % period == 0);
        assert!(goes_home(every(5, ROUND)));
        assert!(!goes_home(every(20, ROUND)));
        assert!(!goes_home(every(100, Duration::from_secs(1))));
    }
}
