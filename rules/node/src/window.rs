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
/// The most that it bears, and the longest delay that it tries to grow through.
const LONGEST_QUEUE: Duration = Duration::from_millis(170);
/// Longer round trips that last for this time, with the least window, are the route's and no queue's.
const NEW_ROUTE: Duration = Duration::from_secs(2);
/// A shorter delay is tried once it has lasted this long, and makes a new call wait as long.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// A trial is passed once so many resizes have left the round trip as it was.
const TRIAL_STEPS: u8 = 4;
/// A run of fewer round trips may be older than the others' answer to it.
const LEAST_RUN: u32 = 6;

pub(super) struct Window {
    size: f32,
    quickest: Duration,
    /// A delay that counts as the route's, as it did not grow with the window. A line alone would
    /// come to bear it with a window of a few blocks. It may yet be others' queue, so it is bounded.
    tolerated: Duration,
    /// How far the round trips had varied above that, before the window grew.
    jitter: Duration,
    /// While that is on trial: the resizes that are left. They are small, as it may be a queue.
    trial_steps: u8,
    /// When the last renewal was asked for, and how long after the one before.
    asked: (Time, Duration),
    /// The last round trips, the newest first.
    recent: [Duration; LEAST_RUN as usize],
    resized: Time,
    /// The round trips since the window last met no queue.
    delayed: Spell,
    /// Those since the least window has not ended the queueing.
    slow: Spell,
    /// It has taken a longer route for granted, and been full ever since. Doing so again would let
    /// nodes that share a narrow link take each other's queues for the route, without end.
    has_rebased: bool,
}

/// When a run of round trips began, and how many they are.
#[derive(Default)]
struct Spell(Option<(Time, u32)>);

impl Spell {
    /// Adds a round trip, or ends the run. Gives how long it has lasted.
    fn note(&mut self, goes_on: bool, now: Time) -> Duration {
        let (since, count) = self.0.unwrap_or((now, 0));
        self.0 = goes_on.then_some((since, count.saturating_add(1)));
        self.0.filter(|it| it.1 >= LEAST_RUN).map_or(Duration::ZERO, |_| now - since)
    }
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: FIRST_SIZE,
            quickest: Duration::MAX,
            tolerated: Duration::ZERO,
            jitter: Duration::ZERO,
            trial_steps: 0,
            asked: Default::default(),
            recent: Default::default(),
            resized: Time::ZERO,
            delayed: Spell::default(),
            slow: Spell::default(),
            has_rebased: false,
        }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn note_round_trip(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        self.tolerated = self.tolerated.min(took - self.quickest);
    }

    /// A request took this long while others waited. A long time may be the disk's, and says nothing.
    pub fn note_reply(&mut self, took: Duration) {
        if self.trial_steps == 0 && took.saturating_sub(self.route()) < QUEUE_TIME / 2 {
            self.size = (self.size + 1.0).min(MOST_SIZE);
        }
    }

    /// `sent` is how many requests are in flight, and `waiting` how many have yet to be sent.
    pub fn note_renewal(&mut self, asked: Time, now: Time, (sent, waiting): (usize, usize)) {
        let (took, rounds) = (now - asked, 1.0 + waiting as f32 / self.size);
        let borne = (QUEUE_TIME + PER_DOUBLING.mul_f32(rounds.log2())).min(LONGEST_QUEUE);
        self.has_rebased &= waiting > 0 && self.size < MOST_SIZE;
        self.note_round_trip(took);
        self.asked = (asked, asked - self.asked.0);
        self.recent.rotate_right(1);
        self.recent[0] = took;
        // One late answer may be a pause.
        let lasting = took.min(self.recent[1]).max(self.quickest);
        self.follow_route(took, lasting, now);
        self.judge_trial(took, lasting, asked);
        self.begin_trial(took, lasting, took.mul_f32(rounds), now);
        let borne = borne.saturating_sub(self.tolerated).max(QUEUE_TIME);
        let fits = match took < self.route() + borne / 2 && self.trial_steps == 0 {
            true => 2.0,
            false => (self.route() + borne).div_duration_f32(took).max(0.25),
        };
        // A window that is hardly used has neither made the queue nor earned more.
        if asked >= self.resized && (waiting > 0 || sent as f32 > self.size * fits) {
            (self.size, self.resized) = ((self.size * fits).clamp(LEAST_SIZE, MOST_SIZE), now);
        }
    }

    /// The round trip that counts as free of a queue.
    fn route(&self) -> Duration {
        self.quickest + self.tolerated + self.jitter.min(self.tolerated)
    }

    fn follow_route(&mut self, took: Duration, lasting: Duration, now: Time) {
        let is_slow = took >= self.quickest + LONGEST_QUEUE && self.size <= LEAST_SIZE;
        if self.slow.note(is_slow && !self.has_rebased, now) >= NEW_ROUTE {
            (self.quickest, self.tolerated, self.has_rebased) = (lasting, Duration::ZERO, true);
        }
    }

    /// `wait` is what a new call would take.
    fn begin_trial(&mut self, took: Duration, lasting: Duration, wait: Duration, now: Time) {
        let mut recent = self.recent;
        recent.sort_unstable();
        let [least, .., most] = recent;
        let jitter = self.wobble().min(most - least);
        let least = least.max(lasting.saturating_sub(jitter));
        if self.delayed.note(took >= self.route() + QUEUE_TIME / 2, now) >= LONG_WAIT
            && least < self.quickest + LONGEST_QUEUE
            && (wait >= LONG_WAIT || self.size <= LEAST_SIZE)
        {
            (self.tolerated, self.jitter) = (least.saturating_sub(self.quickest), jitter);
            self.trial_steps = TRIAL_STEPS;
            self.delayed = Spell::default();
        }
    }

    /// How far the recent round trips went against their trend. A queue that fills or drains has none.
    fn wobble(&self) -> Duration {
        // Between rarer renewals, other nodes have time to move it both ways.
        if self.asked.1 > LONG_WAIT / 2 {
            return Duration::ZERO;
        }
        let moves = |from: usize| {
            self.recent.windows(2).map(move |it| it[from].saturating_sub(it[1 - from]))
        };
        moves(0).sum::<Duration>().min(moves(1).sum())
    }

    fn judge_trial(&mut self, took: Duration, lasting: Duration, asked: Time) {
        let quick = self.route() + QUEUE_TIME / 2;
        if lasting >= quick && (self.trial_steps > 0 || lasting >= self.quickest + LONGEST_QUEUE) {
            (self.tolerated, self.trial_steps) = (Duration::ZERO, 0);
        } else if asked >= self.resized && took < quick {
            self.trial_steps = self.trial_steps.saturating_sub(1);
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
    fn long_lines_behind_a_narrow_link_raise_its_queue_only_so_far() {
        for (nodes, micros) in [(1, 4000), (8, 4000), (8, 200), (100, 65)] {
            let (per_block, mut now) = (Duration::from_micros(micros), Time::ZERO);
            let mut windows = Vec::from_iter((0..nodes).map(|_| Window::default()));
            windows.iter_mut().for_each(|window| window.note_round_trip(per_block));
            for round in 0..2000 {
                let took = per_block * windows.iter().map(|it| it.size as u32).sum();
                let asked = now + Duration::from_millis(100);
                now = asked + took;
                windows.iter_mut().for_each(|it| it.note_renewal(asked, now, (100, 10_000)));
                assert!(round < 20 || took < Duration::from_millis(250), "{took:?} with {nodes}");
            }
        }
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
