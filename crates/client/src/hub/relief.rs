//! Decides when the background thread takes lanes off the hands of busy callers.
//!
//! A caller with work for several lanes offers all but the first to other threads. While that work
//! fills much of the time, the background thread polls for the offers. It does not look at the
//! sockets for that, so batches stay as large, and a lone call, which offers nothing, crosses no
//! thread. See journal/a-nodes-second-thread.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_pool::Padded;
use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;

/// The shares of the time, in work that threads can divide, from which relief begins and lasts.
const BEGINS_AT: f64 = 0.4;
const LASTS_AT: f64 = 0.25;
/// A core is spare while other threads take no more than this part of it.
const OTHERS_PART: u32 = 4;
/// What they may take beyond that at first, and at most. So a crowded core is left at once, and
/// one that has long been spare outlasts a stall.
const FIRST_SLACK: Duration = Duration::from_micros(200);
const MOST_SLACK: Duration = Duration::from_millis(20);
/// How long it stays away from a crowded core.
const REST: Duration = Duration::from_millis(250);

/// The time that threads have spent on lanes that were due together.
#[derive(Default)]
pub(super) struct DivisibleWork(Padded<AtomicU64>);

impl DivisibleWork {
    pub fn add(&self, time: Duration) {
        self.0.0.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    fn take(&self) -> Duration {
        Duration::from_nanos(self.0.0.swap(0, Relaxed))
    }
}

/// The background thread's own.
#[derive(Default)]
pub(super) struct Relief {
    measured_since: Time,
    rests_until: Time,
    /// While it relieves the callers: how much more of its core others may take.
    slack: Option<Duration>,
}

impl Relief {
    pub fn is_wanted(&mut self, now: Time, work: &DivisibleWork) -> bool {
        let elapsed = now - self.measured_since;
        if elapsed >= TICK {
            let share = work.take().div_duration_f64(elapsed);
            self.measured_since = now;
            self.slack = match self.slack {
                Some(slack) => (share >= LASTS_AT).then_some(slack),
                None => (share >= BEGINS_AT && now >= self.rests_until).then_some(FIRST_SLACK),
            };
        }
        self.slack.is_some()
    }

    /// It has relieved the callers from `began` until `now`, but others had its core for `lost`.
    pub fn note_stint(&mut self, (began, now): (Time, Time), lost: Duration) {
        let earned = (now - began) / OTHERS_PART;
        self.slack = self.slack.and_then(|it| (it + earned).min(MOST_SLACK).checked_sub(lost));
        if self.slack.is_none() {
            self.rests_until = now + REST;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STINT: Duration = Duration::from_micros(100);

    #[derive(Default)]
    struct Thread {
        relief: Relief,
        work: DivisibleWork,
        now: Time,
    }

    impl Thread {
        /// The share of a second in which it relieves callers that are so `busy`, if others take
        /// so much of its core.
        fn relieves(&mut self, busy: f64, others: f64) -> f64 {
            let stints = (0..10_000).filter(|_| {
                let (began, is_wanted) = (self.now, self.relief.is_wanted(self.now, &self.work));
                self.work.add(STINT.mul_f64(busy));
                self.now = began + STINT;
                if is_wanted {
                    self.relief.note_stint((began, self.now), STINT.mul_f64(others));
                }
                is_wanted
            });
            stints.count() as f64 / 10_000.0
        }
    }

    #[test]
    fn it_begins_with_a_heavy_load_lasts_through_a_middling_one_and_ends_with_a_light_one() {
        let mut thread = Thread::default();
        assert_eq!(thread.relieves(0.3, 0.0), 0.0);
        assert!(thread.relieves(0.6, 0.0) > 0.9);
        assert_eq!(thread.relieves(0.3, 0.1), 1.0);
        assert!(thread.relieves(0.1, 0.0) < 0.06);
    }

    #[test]
    fn it_stays_off_a_core_that_others_want_and_returns_when_they_have_left() {
        let mut thread = Thread::default();
        assert!(thread.relieves(0.9, 0.6) < 0.005);
        assert!(thread.relieves(0.9, 0.0) > 0.7);
        assert!(thread.relieves(0.9, 0.6) < 0.1);
    }

    #[test]
    fn one_stall_does_not_end_it() {
        let mut thread = Thread::default();
        thread.relieves(0.9, 0.0);
        let began = thread.now;
        thread.now = began + MOST_SLACK / 2;
        thread.relief.note_stint((began, thread.now), MOST_SLACK / 2);
        assert_eq!(thread.relieves(0.9, 0.0), 1.0);
    }
}
