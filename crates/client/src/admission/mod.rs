//! Lets operations into the lanes, at once or when their turn comes.
//!
//! There is one queue for the whole node. While it is empty, an operation takes no lock here.
//! A volume that has nothing in it passes it, so that it does not wait for another's bulk load.

mod long_calls;
mod remainder;
mod room;
mod waiting;

use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use onecopy_node_rules::Operation;
use onecopy_os::clock;
use onecopy_wire::map::Volumes;
use onecopy_wire::{Block, BlockAddr, Time};
pub(crate) use remainder::{Remainder, convert};
pub(crate) use room::{Place, Places, Room};
pub(crate) use waiting::{Pending, is_write, needs_size};
use waiting::{Waiting, is_past_end};

use crate::recipient::Recipient;

/// A write with less than this share of its time left is not sent, as its outcome would be unknown.
const LAST_SHARE: u32 = 8;

/// What has left the queue.
pub(crate) enum Verdict {
    /// It has a place, and the deadline in its recipient.
    Start(Pending),
    TurnDown(Pending),
}

pub(crate) struct Admission {
    waiting: Waiting,
    timeout: Duration,
    /// Has the volumes fetched. Dropping it ends the thread that does that. `None` once closed.
    size_bell: Option<SyncSender<()>>,
}

impl Admission {
    /// `size_bell` is rung when the volumes should be fetched for [`Self::confirm_sizes`].
    pub fn new(timeout: Duration, size_bell: SyncSender<()>) -> Self {
        Self { waiting: Waiting::default(), timeout, size_bell: Some(size_bell) }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes a place for an operation, unless it must wait.
    pub fn lets_pass<P>(
        &self,
        (room, volumes): (&Room, &Volumes),
        addr: BlockAddr,
        operation: &Operation<P>,
        recipient: &mut Recipient,
    ) -> bool {
        if self.waiting.has(addr) || is_past_end(volumes, addr, operation) {
            return false;
        }
        let is_full = self.waiting.wants_room();
        if (!is_full || recipient.place == Place::OfQueue) && room.take(recipient.place) {
            return true;
        }
        let passes =
            is_full && !self.waiting.has_volume(addr.volume()) && room.take(Place::Passing);
        if passes {
            recipient.place = Place::Passing;
        }
        passes
    }

    pub fn push(&mut self, addr: BlockAddr, operation: Operation<&Block>, recipient: Recipient) {
        let operation = convert(operation, |bytes| Arc::new(*bytes));
        self.waiting.push(Pending { addr, operation, recipient }, clock::now() + self.timeout);
    }

    /// Queues the rest of a long call.
    pub fn push_remainder(&mut self, remainder: Remainder) {
        self.waiting.push_remainder(remainder, clock::now() + self.timeout);
    }

    /// Whether some write has yet to start.
    pub fn has_writes(&self) -> bool {
        self.waiting.has_writes()
    }

    /// When [`Self::admit`] must next be called.
    pub fn next_deadline(&self) -> Time {
        self.waiting.next_deadline()
    }

    /// If some operation waits for a volume's size, what to pass to [`Self::confirm_sizes`].
    pub fn unconfirmed(&self) -> Option<u64> {
        self.waiting.unconfirmed()
    }

    /// The coordinators have answered, or failed to, a question that followed `unconfirmed`.
    pub fn confirm_sizes(&mut self, unconfirmed: u64) {
        self.waiting.confirm_sizes(unconfirmed);
    }

    /// Fails all that waits, at the next [`Self::admit`].
    pub fn fail_all(&mut self) {
        self.waiting.expire(Time::NEVER);
    }

    /// The same, and all that comes later.
    pub fn close(&mut self) {
        self.size_bell = None;
    }

    /// Lets waiting operations go, in order, while there is room.
    pub fn admit(&mut self, (room, volumes): (&Room, &Volumes), mut pass: impl FnMut(Verdict)) {
        let now = clock::now();
        self.waiting.expire(if self.size_bell.is_some() { now } else { Time::NEVER });
        let refill = (room.max_in_flight, now + self.timeout);
        while room.has_some()
            && let Some((mut pending, deadline)) = self.waiting.pop(volumes, refill)
        {
            let is_risky = is_write(&pending.operation) && pending.recipient.deadline.is_none();
            if is_risky && deadline - now < self.timeout / LAST_SHARE {
                pass(Verdict::TurnDown(pending));
            } else {
                room.take_anyway(&pending.recipient);
                pending.recipient.deadline = Some(deadline);
                pass(Verdict::Start(pending));
            }
        }
        self.waiting.failed.drain(..).map(Verdict::TurnDown).for_each(pass);
        if let Some(bell) = self.size_bell.as_ref().filter(|_| self.unconfirmed().is_some()) {
            // If it is full, a confirmation has yet to start, and will cover these.
            let _ = bell.try_send(());
        }
    }
}
