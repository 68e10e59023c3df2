//! The operations in flight, and who waits for each.

use std::mem;
use std::task::Waker;

use onecopy_node_rules::{Grant, OpId, Outcome};
use onecopy_wire::session::{Failure, Source};
use onecopy_wire::{Version, VolumeId};
use slab::Slab;
use smallvec::SmallVec;

use super::Common;
use crate::admission::Places;
use crate::catalog::History;
use crate::mailbox::Delivery;
use crate::queue::has_hung_up;
use crate::recipient::{Destination, Recipient};
use crate::{Completion, Counters, Error, Page, Response, Result};

/// The callers of ended operations, to be woken once the lane is unlocked.
pub(crate) type Wakers = SmallVec<[Waker; 16]>;

struct Call {
    /// For errors.
    block: u64,
    is_write: bool,
    /// The volume, if it is a discard.
    discards: Option<VolumeId>,
    has_place: bool,
    recipient: Recipient,
    grant: Option<Grant>,
}

#[derive(Default)]
pub(super) struct Calls {
    open: Slab<Call>,
    pub failed_writes: u64,
    /// The takes of queues that their engine has dropped.
    pub uncollected: Vec<Delivery>,
    wakers: Wakers,
    /// Those that have been given up since the last round.
    freed: Places,
}

impl Calls {
    /// One that is only to be turned down may have no place among the operations in flight.
    pub fn begin(
        &mut self,
        (block, is_write): (u64, bool),
        recipient: Recipient,
        has_place: bool,
    ) -> OpId {
        OpId(self.open.insert(Call {
            block,
            is_write,
            discards: None,
            has_place,
            recipient,
            grant: None,
        }) as u64)
    }

    pub fn note_discard(&mut self, op: OpId, volume: VolumeId) {
        self.open[op.0 as usize].discards = Some(volume);
    }

    pub fn note_grant(&mut self, op: OpId, grant: Grant) {
        self.open[op.0 as usize].grant = Some(grant);
    }

    pub fn is_tied(&self, op: OpId) -> bool {
        self.open[op.0 as usize].recipient.tied_to.is_some()
    }

    pub fn has_hung_up(&self, op: OpId) -> bool {
        self.open[op.0 as usize].recipient.tied_to.as_deref().is_some_and(has_hung_up)
    }

    pub fn is_unwanted(&self, op: OpId) -> bool {
        self.open[op.0 as usize].recipient.is_unwanted()
    }

    pub fn end(
        &mut self,
        op: OpId,
        outcome: Outcome<onecopy_pool::Page>,
        (common, closed): (&Common, bool),
    ) {
        let Call { block, is_write, discards, has_place, recipient, grant } =
            self.open.remove(op.0 as usize);
        let is_missed = is_write && !recipient.is_unwanted();
        self.failed_writes += u64::from(is_missed && matches!(outcome, Outcome::Failed(_)));
        if has_place {
            self.freed.add(&recipient);
        }
        if let (Outcome::Turn { update, .. }, Destination::Mailbox(mailbox)) =
            (&outcome, &recipient.to)
        {
            mailbox.leave_update(*update);
        }
        let result = result_of(outcome, block, closed)
            .map_err(|error| explain(error, (discards, recipient.history), common));
        match &recipient.to {
            Destination::Mailbox(mailbox) if grant.is_some() && !is_write => {
                let completion = Completion { tag: recipient.tag, result };
                match mailbox.offer_take(Delivery { completion, grant, is_take: true }) {
                    Ok(waker) => self.wakers.extend(waker),
                    Err(take) => self.uncollected.push(*take),
                }
            }
            _ => self.wakers.extend(recipient.deliver(result, grant)),
        }
    }

    pub fn has_writes(&self) -> bool {
        self.open.iter().any(|(_, call)| call.is_write)
    }

    pub fn end_round(&mut self) -> (Wakers, Places) {
        (mem::take(&mut self.wakers), mem::take(&mut self.freed))
    }
}

fn explain(
    error: Error,
    (discards, history): (Option<VolumeId>, Option<History>),
    common: &Common,
) -> Error {
    let rolled_back = || {
        let catalog = common.catalog.lock();
        catalog.volumes().name_of(history.filter(|it| it.has_ended(catalog.volumes()))?.volume)
    };
    match error {
        // The write may be in the snapshot that the volume went back to, or have outlasted the loss.
        error if error.is_outcome_unknown() => error,
        Error::Failed { .. } if common.has_ended_at_loss() => Error::LossAccepted,
        Error::Failed { .. } if let Some(name) = rolled_back() => Error::RolledBack(name),
        Error::Failed { block, cause: Failure::DiskFull } if let Some(volume) = discards => {
            let catalog = common.catalog.lock();
            let oldest = catalog.volumes().snapshots_of(volume).first();
            let oldest = oldest.and_then(|it| catalog.volumes().name_of(it.id));
            oldest.map_or(error, |oldest| Error::NoRoomToKeep { block, oldest })
        }
        Error::Failed { cause: Failure::Unavailable, .. } => match &common.refusals.lock().last {
            Some((server, why)) => Error::Refused(format!("cannot use server {server}: {why}")),
            None => error,
        },
        Error::Closed => common.why_closed(),
        error => error,
    }
}

fn result_of(outcome: Outcome<onecopy_pool::Page>, block: u64, closed: bool) -> Result<Response> {
    match outcome {
        Outcome::Read { page, version, source } => {
            Ok(Response::Read(Page { bytes: page, version, source }))
        }
        Outcome::Turn { page, update } => {
            let version = update.version().unwrap_or(Version::UNKNOWN);
            Ok(Response::Read(Page { bytes: page, version, source: Source::Local }))
        }
        Outcome::Written(version)
        | Outcome::Claimed(version)
        | Outcome::Settled(version)
        | Outcome::Unchanged(version) => Ok(Response::Written(version)),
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
        Outcome::Read { source: Source::Ahead, .. } => &mut counters.read_ahead_hits,
        Outcome::Claimed(_)
        | Outcome::Settled(_)
        | Outcome::Turn { .. }
        | Outcome::Unchanged(_) => return,
        Outcome::Written(_) => &mut counters.writes,
        Outcome::Conflict(_) => &mut counters.conflicts,
        Outcome::Failed(_) => &mut counters.failures,
    } += 1;
}
