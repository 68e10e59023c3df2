//! The operations in flight, and who waits for each.

use std::mem;
use std::task::Waker;

use onecopy_protocol::node::{Grant, OpId, Outcome};
use onecopy_wire::ServerId;
use onecopy_wire::session::{Failure, Source};
use slab::Slab;
use smallvec::SmallVec;

use super::Recipient;
use crate::queue::has_hung_up;
use crate::{Counters, Error, Page, Response, Result};

/// The callers of ended operations, to be woken once the runtime is unlocked.
pub(crate) type Wakers = SmallVec<[Waker; 16]>;

struct Call {
    /// For errors.
    block: u64,
    is_write: bool,
    recipient: Recipient,
    grant: Option<Grant>,
}

#[derive(Default)]
pub(super) struct Calls {
    open: Slab<Call>,
    /// How many of them count against `max_in_flight`.
    pub taking_room: usize,
    pub failed_writes: u64,
    wakers: Wakers,
    /// The server that last turned the node away, and why, until it lets it in.
    pub refusal: Option<(ServerId, String)>,
    /// The node has been found to be a copy of another.
    pub is_copy: bool,
}

impl Calls {
    pub fn begin(&mut self, block: u64, is_write: bool, recipient: Recipient) -> OpId {
        self.taking_room += usize::from(recipient.takes_room);
        OpId(self.open.insert(Call { block, is_write, recipient, grant: None }) as u64)
    }

    /// How many of them are queues'.
    pub fn of_queues(&self) -> usize {
        self.open.len() - self.taking_room
    }

    pub fn note_grant(&mut self, op: OpId, grant: Grant) {
        self.open[op.0 as usize].grant = Some(grant);
    }

    pub fn has_hung_up(&self, op: OpId) -> bool {
        self.open[op.0 as usize].recipient.tied_to.as_deref().is_some_and(has_hung_up)
    }

    pub fn end(&mut self, op: OpId, outcome: Outcome<onecopy_pool::Page>, closed: bool) {
        let Call { block, is_write, recipient, grant } = self.open.remove(op.0 as usize);
        self.failed_writes += u64::from(is_write && matches!(outcome, Outcome::Failed(_)));
        self.taking_room -= usize::from(recipient.takes_room);
        let result = match (result_of(outcome, block, closed), &self.refusal) {
            (Err(Error::Failed { cause: Failure::Unavailable, .. }), Some((server, why))) => {
                Err(Error::Refused(format!("cannot use server {server}: {why}")))
            }
            (Err(Error::Closed), _) if self.is_copy => Err(Error::Cloned),
            (result, _) => result,
        };
        self.wakers.extend(recipient.deliver(result, grant));
    }

    pub fn has_writes(&self) -> bool {
        self.open.iter().any(|(_, call)| call.is_write)
    }

    pub fn take_wakers(&mut self) -> Wakers {
        mem::take(&mut self.wakers)
    }
}

fn result_of(outcome: Outcome<onecopy_pool::Page>, block: u64, closed: bool) -> Result<Response> {
    match outcome {
        Outcome::Read { page, version, source } => {
            Ok(Response::Read(Page { bytes: page, version, source }))
        }
        Outcome::Written(version) | Outcome::Claimed(version) | Outcome::Settled(version) => {
            Ok(Response::Written(version))
        }
        Outcome::Conflict(current) => Err(Error::Conflict { current }),
        Outcome::Failed(Failure::Unavailable) if closed => Err(Error::Closed),
        Outcome::Failed(cause) => Err(Error::Failed { block, cause }),
    }
}

pub(super) fn count<P>(counters: &mut Counters, outcome: &Outcome<P>) {
    *match outcome {
        Outcome::Read { source: Source::Local, .. } => &mut counters.local_hits,
        Outcome::Read { source: Source::Ram, .. } => &mut counters.ram_hits,
        Outcome::Read { source: Source::Peer, .. } => &mut counters.peer_hits,
        Outcome::Read { source: Source::Flash, .. } => &mut counters.flash_reads,
        Outcome::Claimed(_) | Outcome::Settled(_) => return,
        Outcome::Written(_) => &mut counters.writes,
        Outcome::Conflict(_) => &mut counters.conflicts,
        Outcome::Failed(_) => &mut counters.failures,
    } += 1;
}
