//! Lets a thread poll only while that pays.
//!
//! Waking a sleeping core takes longer than a whole RAM hit, so a loop polls for a bounded time
//! after real work. Between polls it yields, which lets many loops share a core. But a thread that
//! computes keeps a yielded core for its whole time slice, whereas a sleeper's wake-up would preempt
//! it. So after a yield that lasted long a thread rests from polling, for longer each time.

use std::cell::Cell;
use std::time::Duration;

use onecopy_wire::Time;

use crate::clock;

/// Another event loop gives the core back sooner than this. A time slice lasts longer.
const LONG_YIELD: Duration = Duration::from_millis(1);
const SHORTEST_REST: Duration = Duration::from_millis(4);
/// Beside a thread that always computes, one time slice is lost this often.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// A long yield this soon after a rest shows that the core is still crowded.
const PROBATION: Duration = Duration::from_millis(20);

thread_local!(static REST: Cell<Rest> = const { Cell::new(Rest::NONE) });

/// Whether this thread should poll now, or rather sleep.
pub fn pays(now: Time) -> bool {
    now >= REST.get().until
}

/// Offers the core to other threads between two polls. `now` must be a fresh reading.
pub fn give_way(now: Time) {
    std::thread::yield_now();
    REST.set(REST.get().after_yield(now, clock::now()));
}

#[derive(Clone, Copy)]
struct Rest {
    length: Duration,
    until: Time,
}

impl Rest {
    const NONE: Self = Self { length: SHORTEST_REST, until: Time::ZERO };

    fn after_yield(self, from: Time, to: Time) -> Self {
        if to - from < LONG_YIELD {
            return self;
        }
        let still_crowded = from - self.until < PROBATION;
        let length = if still_crowded { LONGEST_REST.min(self.length * 4) } else { SHORTEST_REST };
        Self { length, until: to + length }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_millis(4);
    const START: Time = Time(1_000_000_000);

    #[test]
    fn a_short_yield_starts_no_rest() {
        assert!(Rest::NONE.after_yield(START, START + LONG_YIELD / 2).until < START);
    }

    #[test]
    fn little_time_is_lost_to_a_thread_that_computes_and_it_is_forgotten_once_gone() {
        let (mut rest, mut now, mut lost) = (Rest::NONE, START, Duration::ZERO);
        while now - START < Duration::from_secs(10) {
            rest = rest.after_yield(now, now + SLICE);
            (now, lost) = (rest.until, lost + SLICE);
        }
        assert!(lost < Duration::from_millis(100), "{lost:?}");

        let later = now + PROBATION;
        assert_eq!(rest.after_yield(later, later + SLICE).length, SHORTEST_REST);
    }
}
