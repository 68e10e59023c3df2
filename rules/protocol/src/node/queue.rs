//! The callers who wait for one block, and the one request that is in flight for them.

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::Failure;
use onecopy_wire::{Checksum, Time, Version};
use smallvec::SmallVec;

use super::checks::Check;
use super::window::Direction;
use super::{OpId, Operation};

pub(super) struct Waiter<P> {
    pub op: OpId,
    pub operation: Operation<P>,
    pub deadline: Time,
    /// Set when a write is first sent.
    pub write: Option<SentWrite>,
    /// Set while a reader's check is in flight.
    pub check: Option<Box<Check<P>>>,
}

/// What every attempt at a write has in common.
#[derive(Clone, Copy)]
pub(super) struct SentWrite {
    pub number: u64,
    pub moment: u32,
    pub checksum: Checksum,
    /// A version that the shard had reached before the first attempt.
    pub after: Version,
    /// Attempts that a primary may have ordered.
    pub open_attempts: u32,
}

impl<P> Waiter<P> {
    pub fn is_reader(&self) -> bool {
        matches!(self.operation, Operation::Read | Operation::Scan)
    }

    /// What to tell the caller when giving up because of `cause`.
    pub fn failure(&self, cause: Failure) -> Failure {
        match self.write {
            Some(write) if write.open_attempts > 0 => Failure::OutcomeUnknown,
            _ => cause,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct InFlight {
    pub id: u64,
    pub server: ServerLane,
    pub sent: Time,
    /// How many of the first waiters it is for. Those behind them asked too late for its answer.
    pub covers: usize,
    pub is_reclaim: bool,
    pub direction: Option<Direction>,
}

pub(super) struct Queue<P> {
    pub waiters: SmallVec<[Waiter<P>; 1]>,
    pub in_flight: Option<InFlight>,
    /// Its request waits for room in its link's window.
    pub is_deferred: bool,
}

impl<P> Default for Queue<P> {
    fn default() -> Self {
        Self { waiters: SmallVec::new(), in_flight: None, is_deferred: false }
    }
}

impl<P> Queue<P> {
    /// How many waiters at the front only read.
    pub fn readers(&self) -> usize {
        self.waiters.iter().take_while(|waiter| waiter.is_reader()).count()
    }

    pub fn pop_first(&mut self) -> Waiter<P> {
        self.remove(0)
    }

    /// Its request stays in flight.
    pub fn remove(&mut self, at: usize) -> Waiter<P> {
        if let Some(request) = self.in_flight.as_mut().filter(|it| at < it.covers) {
            request.covers -= 1;
        }
        self.waiters.remove(at)
    }

    pub fn is_idle(&self) -> bool {
        self.waiters.is_empty() && self.in_flight.is_none()
    }
}
