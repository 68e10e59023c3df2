//! Bounds the blocks that are on the way to and from one server.
//!
//! Only a node sees a queue in the network. Its renewals share a stream with the blocks and wait
//! for no disk, so the window is what the way carries in a short time, by their round trip.

use std::time::Duration;

use onecopy_wire::Time;

/// Requests in flight each way.
const FIRST_SIZE: f32 = 128.0;
const LEAST_SIZE: f32 = 2.0;
const MOST_SIZE: f32 = 1024.0;
/// The queue that a link bears, and how much more for each doubling of the line behind its window.
/// So links that share a way divide it by the lengths of their lines, and calls wait alike in all.
const QUEUE_TIME: Duration = Duration::from_millis(30);
const PER_DOUBLING: Duration = Duration::from_millis(10);
/// Round trips that stay long for this time, with the least window, are the route's and no queue's.
const NEW_ROUTE: Duration = Duration::from_secs(2);

pub(super) struct Window {
    size: f32,
    quickest: Duration,
    resized: Time,
    /// Since when the least window has not ended the queueing, and the quickest round trip since.
    slow: Option<(Time, Duration)>,
    /// It has taken a longer route for granted, and been full ever since. Doing so again would let
    /// nodes that share a narrow link take each other's queues for the route, without end.
    has_rebased: bool,
}

impl Default for Window {
    fn default() -> Self {
        let (resized, slow, has_rebased) = Default::default();
        Self { size: FIRST_SIZE, quickest: Duration::MAX, resized, slow, has_rebased }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn note_round_trip(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
    }

    /// A request took this long while others waited. A long time may be the disk's, and says nothing.
    pub fn note_reply(&mut self, took: Duration) {
        if took.saturating_sub(self.quickest) < QUEUE_TIME / 2 {
            self.size = (self.size + 1.0).min(MOST_SIZE);
        }
    }

    /// `sent` is how many requests are in flight, and `waiting` how many have yet to be sent.
    pub fn note_renewal(&mut self, asked: Time, now: Time, (sent, waiting): (usize, usize)) {
        let borne = QUEUE_TIME + PER_DOUBLING.mul_f32((1.0 + waiting as f32 / self.size).log2());
        self.has_rebased &= waiting > 0;
        self.follow_route(now - asked, borne, now);
        let fits = match now - asked {
            took if took < self.quickest + borne / 2 => 2.0,
            took => (self.quickest + borne).div_duration_f32(took).max(0.25),
        };
        // A window that is hardly used has neither made the queue nor earned more.
        if asked >= self.resized && (waiting > 0 || sent as f32 > self.size * fits) {
            (self.size, self.resized) = ((self.size * fits).clamp(LEAST_SIZE, MOST_SIZE), now);
        }
    }

    fn follow_route(&mut self, round_trip: Duration, borne: Duration, now: Time) {
        self.note_round_trip(round_trip);
        if self.size > LEAST_SIZE || self.has_rebased || round_trip < self.quickest + borne {
            self.slow = None;
            return;
        }
        let (since, quickest) = self.slow.get_or_insert((now, round_trip));
        *quickest = round_trip.min(*quickest);
        if now - *since >= NEW_ROUTE {
            (self.quickest, self.has_rebased) = (*quickest, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: (usize, usize) = (100, 100);

    /// The size after a while on a full link that carries a block in `per_block`.
    fn settled_size(idle_round_trip: Duration, per_block: Duration) -> usize {
        size_after_change(idle_round_trip, idle_round_trip, per_block)
    }

    fn size_after_change(first: Duration, idle_round_trip: Duration, per_block: Duration) -> usize {
        let (mut window, mut now) = (Window::default(), Time::ZERO);
        window.note_round_trip(first);
        for _ in 0..50 {
            let asked = now;
            now = now + idle_round_trip.max(per_block * window.size as u32);
            window.note_renewal(asked, now, FULL);
        }
        window.size()
    }

    #[test]
    fn a_narrow_link_gets_a_small_window_and_a_long_one_does_not() {
        let (near, far) = (Duration::from_micros(100), Duration::from_millis(300));
        let (wide, narrow) = (Duration::from_micros(5), Duration::from_millis(8));
        assert_eq!([near, far].map(|it| settled_size(it, wide)), [MOST_SIZE as usize; 2]);
        assert!(narrow * settled_size(near, narrow) as u32 <= Duration::from_millis(100));
    }

    #[test]
    fn the_window_opens_again_after_the_route_has_grown() {
        let [near, far, wide] = [100, 200_000, 5].map(Duration::from_micros);
        assert_eq!(size_after_change(near, far, wide), MOST_SIZE as usize);
    }

    #[test]
    fn nodes_that_share_a_narrow_link_do_not_take_its_queue_for_the_route() {
        let (per_block, mut now) = (Duration::from_millis(4), Time::ZERO);
        let mut windows: [Window; 8] = Default::default();
        windows.iter_mut().for_each(|window| window.note_round_trip(per_block));
        let round_trip = |all: &[Window]| per_block * all.iter().map(|it| it.size as u32).sum();
        for round in 0..4000 {
            let asked = now;
            now = now + round_trip(&windows);
            windows[round % 8].note_renewal(asked, now, FULL);
            assert!(round < 100 || now - asked < Duration::from_millis(300), "{:?}", now - asked);
        }
    }
}
