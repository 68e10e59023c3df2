//! How much longer a call to the coordinators may go on.
//!
//! Only the time in which this process runs counts. One that was paused has not given the
//! coordinators a chance to answer, and must not report that they are down.

use std::time::{Duration, Instant};

/// The longest that a call waits before it looks at its patience again.
const STEP: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(crate) struct Patience {
    left: Duration,
    looked: Instant,
    /// The pauses so far.
    forgiven: Duration,
}

impl Patience {
    pub fn new(timeout: Duration) -> Self {
        Self { left: timeout, looked: Instant::now(), forgiven: Duration::ZERO }
    }

    pub fn left(&mut self) -> Duration {
        self.next_wait();
        self.left
    }

    /// How long the next wait may be, or `None` once the time is up.
    pub fn next_wait(&mut self) -> Option<Duration> {
        self.next_wait_at(Instant::now())
    }

    /// Whether the call has lasted longer than its timeout, by the clock.
    pub fn has_overrun(&mut self) -> bool {
        self.left() < self.forgiven
    }

    /// Runs `work`, whose time does not count.
    pub fn aside<T>(&mut self, work: impl FnOnce() -> T) -> T {
        self.next_wait();
        let result = work();
        self.looked = Instant::now();
        result
    }

    fn next_wait_at(&mut self, now: Instant) -> Option<Duration> {
        // A busy machine makes a step somewhat late. Whatever goes beyond that was a pause.
        let elapsed = now - std::mem::replace(&mut self.looked, now);
        let spent = elapsed.min(2 * STEP);
        self.forgiven += elapsed - spent;
        self.left = self.left.saturating_sub(spent);
        (!self.left.is_zero()).then(|| self.left.min(STEP))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a call goes on waiting, if its process first stands still for `pause`.
    fn waits_after(pause: Duration) -> Duration {
        let mut patience = Patience::new(Duration::from_secs(10));
        let woke = patience.looked + pause;
        let mut now = woke;
        while let Some(wait) = patience.next_wait_at(now) {
            now += wait;
        }
        now - woke
    }

    #[test]
    fn it_lasts_as_long_as_the_timeout() {
        assert_eq!(waits_after(Duration::ZERO), Duration::from_secs(10));
    }

    #[test]
    fn only_a_pause_that_passes_the_timeout_is_an_overrun() {
        for (seconds, has_overrun) in [(5, false), (11, true)] {
            let mut patience = Patience::new(Duration::from_secs(10));
            patience.next_wait_at(patience.looked + Duration::from_secs(seconds));
            assert_eq!(patience.has_overrun(), has_overrun);
        }
    }

    #[test]
    fn a_pause_does_not_use_it_up() {
        assert_eq!(waits_after(Duration::from_secs(60)), Duration::from_millis(9800));
    }
}
