//! Tells that the way to a server is too narrow for what is sent on it.
//!
//! A socket takes megabytes before it refuses any, and reads would queue behind them all. But a RAM
//! hit is answered at once, so when not one is quick for a while, a queue is standing on the way.

use std::time::Duration;

use onecopy_wire::Time;

/// A hit is slow if it takes this much more than twice the quickest.
const SLACK: Duration = Duration::from_millis(2);
/// A queue stands once this many hits in a row were slow, over this long. A pause makes many slow
/// at one moment, and a busy machine a few in a row.
const SLOW_HITS: u32 = 32;
const SLOW_FOR: Duration = Duration::from_millis(50);
/// Sending less ends the signs of it, so they are remembered for this long.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Congestion {
    quickest: Option<Duration>,
    /// When the present row of slow hits began, and its length.
    slow: Option<(Time, u32)>,
    until: Time,
}

impl Congestion {
    pub fn note_hit(&mut self, sent: Time, now: Time) {
        let wait = now - sent;
        let quickest = self.quickest.map_or(wait, |quickest| quickest.min(wait));
        self.quickest = Some(quickest);
        if wait < 2 * quickest + SLACK {
            self.slow = None;
            return;
        }
        let (since, count) = self.slow.get_or_insert((now, 0));
        *count = count.saturating_add(1);
        if *count >= SLOW_HITS && now - *since >= SLOW_FOR {
            self.until = now + MEMORY;
        }
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Duration = Duration::from_micros(50);
    const SLOW: Duration = Duration::from_millis(10);

    /// After a quick hit, 1,000 that are `gap` apart.
    fn after(gap: Duration, wait: impl Fn(u32) -> Duration) -> (Congestion, Time) {
        let (mut congestion, mut sent) = (Congestion::default(), Time::ZERO);
        for wait in [QUICK].into_iter().chain((0..1000).map(wait)) {
            sent = sent + gap;
            congestion.note_hit(sent, sent + wait);
        }
        (congestion, sent + SLOW)
    }

    #[test]
    fn a_standing_queue_is_noticed_and_later_forgotten() {
        let (congestion, now) = after(Duration::from_millis(1), |_| SLOW);
        assert!(congestion.is_on(now) && !congestion.is_on(now + MEMORY));
    }

    #[test]
    fn a_pause_or_a_queue_that_keeps_emptying_is_none() {
        let paused = after(Duration::ZERO, |_| SLOW);
        let bursty = after(SLOW, |hit| if hit % 20 == 0 { QUICK } else { SLOW });
        assert!([paused, bursty].iter().all(|(congestion, now)| !congestion.is_on(*now)));
    }

    #[test]
    fn a_long_way_is_none() {
        let mut congestion = Congestion::default();
        let sent = |hit| Time::ZERO + SLOW * hit;
        (0..1000).for_each(|hit| congestion.note_hit(sent(hit), sent(hit + 3)));
        assert!(!congestion.is_on(sent(1003)));
    }
}
