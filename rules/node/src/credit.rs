//! Keeps a call in the node, unsent, until its link has room for it.
//!
//! Only a request that moves a block needs room. Notices, answers and renewals never wait here.

use std::time::Duration;

use onecopy_protocol::timing::TICK;
use onecopy_wire::credit::{Direction, FlowId};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::{Failure, ToServer};
use onecopy_wire::{BlockAddr, Time};

use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, Operation};

/// While calls queue, a write is sent only if it has this part of its wait left, besides the time
/// that answers take. Otherwise its outcome might stay unknown.
const SPARE_PART: u32 = 7;
/// Each round trip takes this part off the memory of a slow one.
const FADING_PART: u32 = 4;

/// How long a link's writes take once they are sent.
#[derive(Default)]
pub(super) struct WriteTime {
    /// How long the slowest of the recent answers took, if the next took as long.
    slowest: Duration,
    /// When the last answer that counted for that came, and how long it took.
    sampled: (Time, Duration),
}

impl WriteTime {
    pub fn slowest(&self) -> Duration {
        self.slowest
    }

    /// A pause delays all that is in flight once, so only two slow round trips in turn predict a third.
    pub fn note(&mut self, sent: Time, now: Time) {
        let (came, before) = self.sampled;
        if sent >= came {
            self.sampled = (now, now - sent);
            self.slowest = before.min(now - sent).max(self.slowest - self.slowest / FADING_PART);
        }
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
        let Some(server) = primary.filter(|&it| self.is_too_late(it, first, io.now)) else {
            return false;
        };
        if first.counts_as_timeout() {
            self.link(server).note_timeout();
        }
        self.pop_waiter(addr, queue).fail(io, Failure::Unavailable);
        true
    }

    /// Whether the first waiter's request must wait for room. If so, it gets its place in line.
    pub(super) fn defer(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) -> bool {
        let direction = match queue.waiters[0].operation {
            Operation::Read | Operation::Scan | Operation::ReadAt(_) => Direction::In,
            Operation::Write { page: Some(_), .. } => Direction::Out,
            _ => return false,
        };
        if self.admit(io, server, direction, (queue.waiters[0].place, addr)) {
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
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        write: &Waiter<F::Page>,
    ) -> bool {
        !self.shard(self.shard_of(addr)).refuses_writes
            && !self.is_too_late(server, write, io.now)
            && self.admit(io, server, Direction::Out, (write.place, addr))
    }

    /// Sends deferred requests while there is room.
    pub(super) fn send_deferred(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        while let Some((direction, addr)) = self.link(server).flows.pop() {
            self.undefer(io, addr, direction);
        }
    }

    /// Call it at each tick, while the server is connected.
    pub(super) fn tell_demands(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        for (flow, demand) in self.link(server).flows.due_demands(io.now) {
            io.net.send_within(server, &ToServer::Demand(flow, demand), TICK);
        }
    }

    fn admit(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        direction: Direction,
        (place, addr): (u64, BlockAddr),
    ) -> bool {
        let (flows, flow) =
            (&mut self.link(server).flows, FlowId { volume: addr.volume(), direction });
        let may_go = flows.admit(flow, (place, addr), io.now);
        if !may_go && let Some(demand) = flows.sudden_demand(flow, io.now) {
            io.net.send(server, &ToServer::Demand(flow, demand));
        }
        may_go
    }

    /// Whether a write had better fail without effect than be sent. None does in the first half of
    /// its time.
    fn is_too_late(&mut self, server: ServerLane, waiter: &Waiter<F::Page>, now: Time) -> bool {
        let (link, waited) = (self.link(server), now - waiter.called);
        link.flows.has_waiters()
            && waiter.deadline < now + waited.min(waited / SPARE_PART + link.write_time.slowest)
            && matches!(waiter.operation, Operation::Write { .. })
            && !waiter.may_be_ordered()
    }

    fn undefer(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, direction: Direction) {
        // Its bytes would be sent in vain, so it waits with those that were turned away.
        let is_vain = direction == Direction::Out && self.shard(self.shard_of(addr)).refuses_writes;
        let Some(mut queue) = self.queues.remove(&addr) else { return };
        if queue.in_flight.is_none() && std::mem::take(&mut queue.is_deferred) && !is_vain {
            self.advance(io, addr, queue);
        } else {
            self.put_back(io, addr, queue);
        }
        self.tend_row(io, addr);
    }
}
