//! Starts operations, at once or when their turn comes.

use std::ops::Deref;
use std::sync::Arc;

use onecopy_os::clock;
use onecopy_protocol::node::{NodeNet, Operation, Outcome};
use onecopy_wire::map::{MapUpdate, Volumes};
use onecopy_wire::session::Failure;
use onecopy_wire::{Block, BlockAddr, Time};

use super::remainder::{Remainder, convert};
use super::waiting::{Pending, is_past_end, is_write};
use super::{Recipient, Runtime};

/// A write with less than this share of its time left is not sent, as its outcome would be unknown.
const LAST_SHARE: u32 = 8;
/// The most operations of all queues that the node has at once. It looks at each in every tick.
const MAX_OF_QUEUES: usize = 16_384;

impl Runtime {
    /// Starts an operation, or queues it. Its request leaves with a later flush or turn.
    pub fn submit(&mut self, addr: BlockAddr, operation: Operation<&Block>, recipient: Recipient) {
        self.heed_clock();
        if self.world.closed || recipient.deadline.is_some_and(|it| it <= clock::now()) {
            return self.turn_down(addr, &operation, recipient);
        }
        let has_room = if recipient.takes_room { self.has_room() } else { self.has_queue_room() };
        if has_room
            && !self.waiting.has(addr)
            && !is_past_end(self.node.volumes(), addr, &operation)
        {
            let deadline = recipient.deadline;
            return self.start(addr, operation, recipient, deadline);
        }
        // Otherwise a hit would pass the write.
        if is_write(&operation)
            && self.node.frames().get(addr).is_some_and(|(_, page)| page.is_some())
        {
            self.node.evict(&mut self.world.io(), addr);
        }
        let operation = convert(operation, |bytes| Arc::new(*bytes));
        self.waiting.push(Pending { addr, operation, recipient }, clock::now() + self.timeout);
    }

    /// Queues the rest of a long call.
    pub fn submit_remainder(&mut self, remainder: Remainder) {
        self.waiting.push_remainder(remainder, clock::now() + self.timeout);
        if self.world.closed {
            self.fail_waiting(Time::NEVER);
        }
    }

    /// Whether a call that came now would not have to wait for room.
    pub fn has_room(&self) -> bool {
        self.world.calls.taking_room < self.max_in_flight && !self.waiting.wants_room()
    }

    fn has_queue_room(&self) -> bool {
        self.world.calls.of_queues() < MAX_OF_QUEUES
    }

    /// Whether some write has yet to end.
    pub fn has_writes(&self) -> bool {
        self.world.calls.has_writes() || self.waiting.has_writes()
    }

    /// How many writes have failed so far.
    pub fn failed_writes(&self) -> u64 {
        self.world.calls.failed_writes
    }

    /// If some operation waits for a volume's size, what to pass to [`Self::confirm_sizes`].
    pub fn unconfirmed(&self) -> Option<u64> {
        self.waiting.unconfirmed()
    }

    /// Takes in the coordinators' answer, if any, to a question that followed `unconfirmed`.
    pub fn confirm_sizes(&mut self, unconfirmed: u64, volumes: Option<Volumes>) {
        self.on_map(MapUpdate { volumes, ..MapUpdate::default() });
        self.waiting.confirm_sizes(unconfirmed);
    }

    /// Starts waiting operations while there is room.
    pub(super) fn admit(&mut self) {
        if self.waiting.is_empty() {
            return;
        }
        let now = clock::now();
        let refill = (self.max_in_flight, now + self.timeout);
        while self.world.calls.taking_room < self.max_in_flight
            && self.has_queue_room()
            && let Some((pending, deadline)) = self.waiting.pop(self.node.volumes(), refill)
        {
            let Pending { addr, operation, recipient } = pending;
            let is_risky = is_write(&operation) && recipient.deadline.is_none();
            if deadline <= now || is_risky && deadline - now < self.timeout / LAST_SHARE {
                self.turn_down(addr, &operation, recipient);
            } else {
                self.start(addr, operation, recipient, Some(deadline));
            }
        }
        self.report_failed();
        if let Some(bell) = self.size_bell.as_ref().filter(|_| self.unconfirmed().is_some()) {
            // If it is full, a confirmation has yet to start, and will cover these.
            let _ = bell.try_send(());
        }
    }

    /// Fails the waiting operations whose deadline is `by` or earlier.
    pub(super) fn fail_waiting(&mut self, by: Time) {
        self.waiting.expire(by);
        self.report_failed();
    }

    fn start(
        &mut self,
        addr: BlockAddr,
        operation: Operation<impl Deref<Target = Block>>,
        recipient: Recipient,
        deadline: Option<Time>,
    ) {
        let op = self.world.calls.begin(addr.block(), is_write(&operation), recipient);
        let operation = convert(operation, |bytes| self.node.page(&bytes));
        let io = &mut self.world.io();
        let deadline = deadline.unwrap_or(io.now + self.timeout);
        self.node.submit_by(io, op, addr, operation, deadline);
    }

    fn report_failed(&mut self) {
        for Pending { addr, operation, recipient } in std::mem::take(&mut self.waiting.failed) {
            self.turn_down(addr, &operation, recipient);
        }
    }

    fn turn_down<P>(&mut self, addr: BlockAddr, operation: &Operation<P>, recipient: Recipient) {
        let op = self.world.calls.begin(addr.block(), is_write(operation), recipient);
        self.world.complete(op, Outcome::Failed(Failure::Unavailable));
    }
}
