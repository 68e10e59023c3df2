//! Bounds the blocks that are on their way to and from one server.
//!
//! Renewals, recalls and notices share a stream with the blocks. So the window follows how long
//! renewals queue, which no disk has a part in. What does not fit waits here, unsent, in the order
//! of the calls.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::{Action, Failure};
use onecopy_wire::{BlockAddr, Time};

use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, Operation};

/// Requests in flight each way.
const FIRST_SIZE: usize = 128;
const LEAST_SIZE: usize = 4;
const MOST_SIZE: usize = 1024;
/// With less queueing the window may grow, and with more than the second it shrinks.
const PROMPT: Duration = Duration::from_millis(25);
const QUEUED: Duration = Duration::from_millis(100);
/// Round trips that stay long for this time, with the least window, are the route's and no queue's.
const NEW_ROUTE: Duration = Duration::from_secs(2);
/// While calls queue, a write is sent only if it has this part of its wait left, besides the time
/// that answers take. Otherwise its outcome might stay unknown.
const SPARE_PART: u32 = 7;
/// Each round trip takes this part off the memory of a slow one.
const FADING_PART: u32 = 4;

/// The way that a request's block travels.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    In,
    Out,
}

impl Direction {
    pub fn of_action(action: &Action<'_>) -> Option<Self> {
        match action {
            Action::Read | Action::Scan | Action::Fetch { .. } => Some(Self::In),
            Action::Write(write) => write.content.map(|_| Self::Out),
            _ => None,
        }
    }

    fn of_operation<P>(operation: &Operation<P>) -> Option<Self> {
        match operation {
            Operation::Read | Operation::Scan => Some(Self::In),
            Operation::Write { page, .. } => page.as_ref().map(|_| Self::Out),
            Operation::Claim | Operation::Settle | Operation::Turn { .. } | Operation::Confirm => {
                None
            }
        }
    }
}

#[derive(Default)]
struct Flow {
    in_flight: usize,
    /// By their places, with since when. An entry whose call no longer waits counts for nothing.
    deferred: BTreeMap<u64, (BlockAddr, Time)>,
}

pub(super) struct Window {
    size: usize,
    flows: [Flow; 2],
    quickest: Duration,
    /// How long the slowest of the recent answers took, if the next took as long.
    slowest: Duration,
    /// When the last answer that counted for that came, and how long it took.
    sampled: (Time, Duration),
    shrunk: Time,
    /// Since when the least window has not ended the queueing, and the quickest round trip since.
    slow: Option<(Time, Duration)>,
    /// It has taken a longer route for granted, and been full ever since. Doing so again would let
    /// nodes that share a narrow link take each other's queues for the route, without end.
    has_rebased: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: FIRST_SIZE,
            flows: Default::default(),
            quickest: Duration::MAX,
            slowest: Duration::ZERO,
            sampled: (Time::ZERO, Duration::ZERO),
            shrunk: Time::ZERO,
            slow: None,
            has_rebased: false,
        }
    }
}

impl Window {
    pub fn in_flight(&mut self, direction: Direction) -> &mut usize {
        &mut self.flows[direction as usize].in_flight
    }

    pub fn is_limiting(&self) -> bool {
        self.flows.iter().any(|flow| !flow.deferred.is_empty())
    }

    /// The longest that any in line has waited for room.
    pub fn longest_wait(&self, now: Time) -> Duration {
        let waiting = self.flows.iter().flat_map(|flow| flow.deferred.values());
        waiting.map(|&(_, since)| now - since).max().unwrap_or_default()
    }

    /// Reads ahead leave a quarter to those that are waited for, and never wait themselves.
    pub fn has_room_ahead(&self) -> bool {
        !self.is_limiting() && 4 * self.flows[Direction::In as usize].in_flight < 3 * self.size
    }

    /// A pause delays all that is in flight once, so only two slow round trips in turn predict a third.
    pub fn note_delay(&mut self, sent: Time, now: Time) {
        let (came, before) = self.sampled;
        if sent >= came {
            self.sampled = (now, now - sent);
            self.slowest = before.min(now - sent).max(self.slowest - self.slowest / FADING_PART);
        }
    }

    pub fn note_reply(&mut self, round_trip: Duration) {
        if self.queueing(round_trip) < PROMPT && self.is_limiting() {
            self.size = (self.size + 1).min(MOST_SIZE);
        }
    }

    pub fn note_renewal(&mut self, asked: Time, now: Time) {
        self.follow_route(now - asked, now);
        let queueing = self.queueing(now - asked);
        if queueing > QUEUED && asked >= self.shrunk {
            let divisor = if queueing > 2 * QUEUED { 4 } else { 2 };
            (self.size, self.shrunk) = ((self.size / divisor).max(LEAST_SIZE), now);
        } else if queueing < PROMPT && self.is_limiting() {
            self.size = (2 * self.size).min(MOST_SIZE);
        }
    }

    fn follow_route(&mut self, round_trip: Duration, now: Time) {
        self.has_rebased &= self.is_limiting();
        if self.size > LEAST_SIZE || self.has_rebased {
            self.slow = None;
        } else if let (since, quickest) = *self.slow.get_or_insert((now, round_trip))
            && now - since >= NEW_ROUTE
        {
            (self.quickest, self.slow, self.has_rebased) = (quickest, None, true);
        }
    }

    fn queueing(&mut self, round_trip: Duration) -> Duration {
        self.quickest = self.quickest.min(round_trip);
        self.slow = (self.slow.filter(|_| round_trip >= self.quickest + PROMPT))
            .map(|(since, quickest)| (since, quickest.min(round_trip)));
        round_trip - self.quickest
    }

    /// Each reply is a chance to send more, so one request may always be in flight.
    fn has_room(&self, direction: Direction, is_backed_up: impl FnOnce() -> bool) -> bool {
        match self.flows[direction as usize].in_flight {
            0 => true,
            count => count < self.size && !(direction == Direction::Out && is_backed_up()),
        }
    }

    /// Whether a write had better fail without effect than be sent. None does in the first half of
    /// its time.
    fn is_too_late<P>(&self, waiter: &Waiter<P>, now: Time) -> bool {
        let waited = now - waiter.called;
        self.is_limiting()
            && waiter.deadline < now + waited.min(waited / SPARE_PART + self.slowest)
            && matches!(waiter.operation, Operation::Write { .. })
            && !waiter.may_be_ordered()
    }

    /// Whether there is room for a call, and no earlier one waits. If not, it is put in line.
    fn admit(
        &mut self,
        direction: Direction,
        (place, addr): (u64, BlockAddr),
        now: Time,
        is_backed_up: impl FnOnce() -> bool,
    ) -> bool {
        let first = self.flows[direction as usize].deferred.keys().next();
        let may_go = first.is_none_or(|&it| place <= it) && self.has_room(direction, is_backed_up);
        let line = &mut self.flows[direction as usize].deferred;
        if may_go {
            line.remove(&place);
        } else {
            line.entry(place).or_insert((addr, now));
        }
        may_go
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Fails the first waiter, if it is a write that is too late to be sent. Says whether it did.
    pub(super) fn fail_if_too_late(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) -> bool {
        let Some(first) = queue.waiters.first().filter(|it| it.called < io.now) else {
            return false;
        };
        let primary = self.shard(self.shard_of(addr)).primary();
        let is_too_late = primary.is_some_and(|it| self.link(it).window.is_too_late(first, io.now));
        if is_too_late {
            self.pop_waiter(addr, queue).fail(io, Failure::Unavailable);
        }
        is_too_late
    }

    /// Whether the first waiter's request must wait for room. If so, it gets its place in line.
    pub(super) fn defer(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) -> bool {
        let direction = Direction::of_operation(&queue.waiters[0].operation);
        let Some(direction) = direction else { return false };
        let (window, call) = (&mut self.link(server).window, (queue.waiters[0].place, addr));
        if window.admit(direction, call, io.now, || io.net.is_backed_up(server)) {
            return false;
        }
        queue.is_deferred = true;
        // Otherwise a hit could pass a write that waits.
        self.drop_frame(io, addr);
        true
    }

    /// Whether a write may be sent behind its block's earlier ones. If there is no room, it waits
    /// in line too. One that is too late fails once those have ended.
    pub(super) fn has_room_to_follow(
        &mut self,
        io: &Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        write: &Waiter<F::Page>,
    ) -> bool {
        let is_busy = self.busy_shards.contains(&self.shard_of(addr));
        let window = &mut self.link(server).window;
        !is_busy
            && !window.is_too_late(write, io.now)
            && window
                .admit(Direction::Out, (write.place, addr), io.now, || io.net.is_backed_up(server))
    }

    /// Sends deferred requests while there is room.
    pub(super) fn send_deferred(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        for direction in [Direction::In, Direction::Out] {
            while let window = &mut self.link(server).window
                && window.has_room(direction, || io.net.is_backed_up(server))
                && let Some((_, (addr, _))) = window.flows[direction as usize].deferred.pop_first()
            {
                self.undefer(io, addr, direction);
            }
        }
    }

    fn undefer(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, direction: Direction) {
        let shard = self.shard_of(addr);
        let Some(queue) = self.queues.get_mut(&addr) else { return };
        if queue.in_flight.is_some() {
            let queue = self.queues.remove(&addr).expect("it was just used");
            self.put_back(io, addr, queue);
            return self.tend_row(io, addr);
        }
        if !std::mem::take(&mut queue.is_deferred) {
            return;
        }
        // Its bytes would be sent in vain, so it waits with those that were turned away.
        if direction == Direction::Out && self.busy_shards.contains(&shard) {
            return;
        }
        let queue = self.queues.remove(&addr).expect("it was just used");
        self.advance(io, addr, queue);
        self.tend_row(io, addr);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size after a while on a full link that carries a block in `per_block`.
    fn settled_size(idle_round_trip: Duration, per_block: Duration) -> usize {
        size_after_change(idle_round_trip, idle_round_trip, per_block)
    }

    fn size_after_change(first: Duration, idle_round_trip: Duration, per_block: Duration) -> usize {
        let (mut window, mut now) = (Window::default(), Time::ZERO);
        window.flows[0].deferred.insert(0, (BlockAddr(0), now));
        window.note_reply(first);
        for _ in 0..50 {
            let asked = now;
            now = now + idle_round_trip.max(per_block * window.size as u32);
            window.note_renewal(asked, now);
        }
        window.size
    }

    #[test]
    fn a_narrow_link_gets_a_small_window_and_a_long_one_does_not() {
        let (near, far) = (Duration::from_micros(100), Duration::from_millis(300));
        let (wide, narrow) = (Duration::from_micros(5), Duration::from_millis(8));
        assert_eq!([near, far].map(|it| settled_size(it, wide)), [MOST_SIZE; 2]);
        assert!(narrow * settled_size(near, narrow) as u32 <= QUEUED);
    }

    #[test]
    fn the_window_opens_again_after_the_route_has_grown() {
        let [near, far, wide] = [100, 200_000, 5].map(Duration::from_micros);
        assert_eq!(size_after_change(near, far, wide), MOST_SIZE);
    }

    #[test]
    fn nodes_that_share_a_narrow_link_do_not_take_its_queue_for_the_route() {
        let (per_block, mut now) = (Duration::from_millis(4), Time::ZERO);
        let mut windows: [Window; 8] = Default::default();
        for window in &mut windows {
            window.flows[0].deferred.insert(0, (BlockAddr(0), now));
            window.note_reply(per_block);
        }
        let round_trip = |all: &[Window]| per_block * all.iter().map(|it| it.size as u32).sum();
        for round in 0..4000 {
            let asked = now;
            now = now + round_trip(&windows);
            windows[round % 8].note_renewal(asked, now);
            assert!(round < 100 || now - asked < 3 * QUEUED, "{:?}", now - asked);
        }
    }
}
