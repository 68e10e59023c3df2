//! Decides when an event loop polls instead of sleeping.
//!
//! Waking a sleeping core takes longer than a whole RAM hit, so a loop polls for a bounded time
//! after real work. Between polls it yields, which lets many loops share a core. But a thread that
//! computes keeps a yielded core for its whole time slice, whereas a sleeper's wake-up would preempt
//! it. So a yield that lasts long turns polling off, for longer each time that it happens.

use std::time::Duration;

use onecopy_wire::Time;

/// Another event loop gives the core back sooner than this. A time slice lasts longer.
const LONG_YIELD: Duration = Duration::from_millis(1);
const SHORTEST_REST: Duration = Duration::from_millis(4);
/// Beside a thread that always computes, one time slice is lost this often.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// A long yield this soon after a rest shows that the core is still crowded.
const PROBATION: Duration = Duration::from_millis(20);

pub(crate) struct Spin {
    span: Duration,
    until: Time,
    rest: Duration,
    rest_until: Time,
}

impl Spin {
    pub fn new(span: Duration) -> Self {
        Self { span, until: Time::ZERO, rest: SHORTEST_REST, rest_until: Time::ZERO }
    }

    pub fn note_work(&mut self, now: Time) {
        self.until = now + self.span;
    }

    /// When to start polling for a deadline that a sleep would overshoot. Not after `now` if the
    /// loop should poll now.
    pub fn start(&self, now: Time, exact: Time) -> Time {
        if now < self.rest_until {
            exact
        } else if now < self.until {
            now
        } else {
            Time(exact.0.saturating_sub(self.span.as_nanos() as u64))
        }
    }

    pub fn note_yield(&mut self, from: Time, to: Time) {
        if to - from >= LONG_YIELD {
            let still_crowded = from - self.rest_until < PROBATION;
            self.rest = if still_crowded { LONGEST_REST.min(self.rest * 4) } else { SHORTEST_REST };
            self.rest_until = to + self.rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: Duration = Duration::from_micros(50);
    const SLICE: Duration = Duration::from_millis(4);
    const START: Time = Time(1_000_000_000);

    fn polls_after_work(spin: &mut Spin, now: Time) -> bool {
        spin.note_work(now);
        spin.start(now, Time::NEVER) <= now
    }

    #[test]
    fn polls_only_just_after_work_and_just_before_an_exact_deadline() {
        let mut spin = Spin::new(SPAN);
        assert!(polls_after_work(&mut spin, START));
        assert_eq!(spin.start(START + SPAN, START + SLICE) + SPAN, START + SLICE);
    }

    #[test]
    fn loses_little_time_to_a_thread_that_computes_and_polls_again_once_it_is_gone() {
        let (mut spin, mut now, mut lost) = (Spin::new(SPAN), START, Duration::ZERO);
        while now - START < Duration::from_secs(10) {
            if polls_after_work(&mut spin, now) {
                spin.note_yield(now, now + SLICE);
                (now, lost) = (now + SLICE, lost + SLICE);
            }
            now = now + SPAN;
        }
        assert!(lost < Duration::from_millis(100), "{lost:?}");

        now = now + LONGEST_REST + PROBATION;
        assert!(polls_after_work(&mut spin, now));
        spin.note_yield(now, now + SLICE);
        assert!(polls_after_work(&mut spin, now + SLICE + SHORTEST_REST));
    }
}
