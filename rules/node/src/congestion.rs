//! Tells that the way to a server is too narrow for what is sent on it.
//!
//! A socket takes megabytes before it refuses any, and reads would queue behind them all. But a RAM
//! hit is answered at once, so when not one is quick for a while, a queue is standing on the way.
//!
//! There are two ways to send less. Requests can share packets, which costs some waiting and comes
//! first. Evictions can go without their bytes, which costs the server's flash. A server
//! with no time to spare makes hits slow too, and reading flash would only add to its work.

use std::time::Duration;

use onecopy_wire::Time;

/// A hit is slow if it takes this much more than twice the quickest.
const SLACK: Duration = Duration::from_millis(2);
/// What a RAM hit should take. Beside more, the microseconds of an eviction are not worth a packet.
const QUICK_HIT: Duration = Duration::from_micros(100);
/// A queue stands once this many hits in a row were slow, over this long. A pause makes many slow
/// at one moment, and a busy machine a few in a row.
const SLOW_HITS: u32 = 32;
const SLOW_FOR: Duration = Duration::from_millis(50);
/// Sending less ends the signs of it, so they are remembered for this long.
const MEMORY: Duration = Duration::from_secs(2);
/// How long a server counts as saturated after it said so. It repeats that in half this time.
const SATURATED_FOR: Duration = Duration::from_millis(500);
/// The longest that a request waits for company, and the shortest wait that is worth a timer.
const MOST_PATIENCE: Duration = Duration::from_millis(4);
const LEAST_PATIENCE: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Congestion {
    quickest: Option<Duration>,
    /// When the present row of slow hits began, and its length.
    slow: Option<(Time, u32)>,
    until: Time,
    saturated_until: Time,
    /// A running mean of how much longer hits take than the quickest.
    queueing: Duration,
    last_hit: Time,
}

impl Congestion {
    pub fn note_hit(&mut self, sent: Time, now: Time) {
        let wait = now - sent;
        let quickest = self.quickest.map_or(wait, |quickest| quickest.min(wait));
        self.quickest = Some(quickest);
        self.queueing = (self.queueing * 15 + (wait - quickest).min(2 * MOST_PATIENCE)) / 16;
        self.last_hit = now;
        if wait < 2 * quickest + SLACK || now < self.saturated_until {
            self.slow = None;
            return;
        }
        let (since, count) = self.slow.get_or_insert((now, 0));
        *count = count.saturating_add(1);
        if *count >= SLOW_HITS && now - *since >= SLOW_FOR {
            self.until = now + MEMORY;
        }
    }

    /// The server says that it has no time to spare.
    pub fn note_saturated(&mut self, now: Time) {
        (self.saturated_until, self.until) = (now + SATURATED_FOR, Time::ZERO);
    }

    /// How long a request should wait for others to share its packet.
    ///
    /// That wait counts as queueing too, so only a part is taken, or it would keep itself alive. And it
    /// is a few idle round trips at most: on a quick network, slow hits mean a busy processor.
    pub fn patience(&self, now: Time) -> Duration {
        let most = (4 * self.quickest.unwrap_or_default()).min(MOST_PATIENCE);
        let patience = (self.queueing * 3 / 4).min(most);
        let is_due = patience >= LEAST_PATIENCE && now - self.last_hit < SLOW_FOR;
        if is_due { patience } else { Duration::ZERO }
    }

    /// Whether hits have lately met no queue to speak of.
    pub fn is_quick(&self) -> bool {
        self.quickest.is_some_and(|quickest| quickest + self.queueing < QUICK_HIT)
    }

    /// Whether they have lately queued for longer than they should take in all.
    pub fn is_crowded(&self) -> bool {
        self.queueing > QUICK_HIT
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
    fn a_queue_at_a_saturated_server_is_none() {
        let (mut congestion, now) = after(Duration::from_millis(1), |_| SLOW);
        congestion.note_saturated(now);
        let mut is_on_after = |hits: std::ops::Range<u32>| {
            hits.clone()
                .for_each(|hit| congestion.note_hit(now + SLOW * hit, now + SLOW * (hit + 1)));
            congestion.is_on(now + SLOW * hits.end)
        };
        assert!(!is_on_after(0..45) && is_on_after(45..100));
    }

    #[test]
    fn a_pause_or_a_queue_that_keeps_emptying_is_none() {
        let paused = after(Duration::ZERO, |_| SLOW);
        let bursty = after(SLOW, |hit| if hit % 20 == 0 { QUICK } else { SLOW });
        assert!([paused, bursty].iter().all(|(congestion, now)| !congestion.is_on(*now)));
    }

    #[test]
    fn requests_wait_for_company_only_while_a_queue_stands_on_a_long_way() {
        const FAR: Duration = Duration::from_millis(1);
        let (mut congestion, mut now) = (Congestion::default(), Time::ZERO);
        let mut patience_with = |queueing| {
            for _ in 0..1000 {
                let sent = now;
                now = now + congestion.patience(now) + FAR + queueing;
                congestion.note_hit(sent, now);
            }
            [now, now + SLOW_FOR].map(|at| congestion.patience(at))
        };
        assert_eq!(patience_with(Duration::ZERO), [Duration::ZERO; 2]);
        assert_eq!(patience_with(SLOW), [MOST_PATIENCE, Duration::ZERO]);
        assert_eq!(patience_with(Duration::ZERO), [Duration::ZERO; 2]);

        let (near, now) = after(Duration::from_millis(1), |_| SLOW);
        assert_eq!(near.patience(now), Duration::ZERO);
    }

    #[test]
    fn hits_are_quick_only_on_a_short_way_without_a_queue() {
        assert!(!Congestion::default().is_quick());
        assert!(after(SLOW, |hit| if hit == 500 { SLOW } else { QUICK }).0.is_quick());
        assert!(!after(SLOW, |_| 4 * QUICK).0.is_quick());
    }

    #[test]
    fn a_long_way_is_none() {
        let mut congestion = Congestion::default();
        let sent = |hit| Time::ZERO + SLOW * hit;
        (0..1000).for_each(|hit| congestion.note_hit(sent(hit), sent(hit + 3)));
        assert!(!congestion.is_on(sent(1003)));
    }
}
