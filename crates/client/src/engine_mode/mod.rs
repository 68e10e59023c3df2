//! The library's second mode, for an engine that owns its buffers.
//!
//! It is the pool mode's node and driver over a register of grants in place of the pool.

mod attach;
mod callback;
mod coordinators;
mod queue;
mod reopening;
mod shared_queue;
mod sharers;
mod types;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use attach::Attached;
pub use onecopy_node_rules::Grant;
use onecopy_node_rules::Operation;
use onecopy_pool::Checker;
use onecopy_wire::Time;
use onecopy_wire::session::Reason;
pub use queue::EngineQueue;
pub use shared_queue::SharedQueue;
pub use types::{
    Access, Answer, EngineCompletion, EngineOptions, EngineRequest, Eviction, Lease, OnRecall,
};

use crate::mailbox::{Delivery, Mailbox};
use crate::runtime::{Job, Runtime};
use crate::volume::Prepared;
use crate::{Block, Counters, NodeId, Request, Result, Volume, WriteOptions};

/// One volume, on a node of its own whose cache is the engine's buffers. Clones are cheap, and any
/// thread may call it. Requests for one block take effect in the order submitted.
#[derive(Clone)]
pub struct EngineVolume {
    /// Is dropped first, which waits for a callback that may be using the rest.
    _callback: Option<Arc<callback::Callback>>,
    volume: Volume,
    checker: Checker,
    /// What is left to give up: nothing with shared access, or after a detach.
    attached: Option<Arc<Attached>>,
}

impl EngineVolume {
    /// The same engine, for calls and queues with a timeout of their own. See [`Volume::with_timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { volume: self.volume.with_timeout(timeout), ..self.clone() }
    }

    /// See [`Volume::with_deadline`].
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { volume: self.volume.with_deadline(deadline), ..self.clone() }
    }

    /// Reads a block into a buffer that the engine will keep, and takes it out of storage RAM.
    pub fn take(&self, block: u64, buffer: &mut Block) -> Result<Answer> {
        self.fetch(EngineRequest::Take(block), buffer)
    }

    /// As `take` without the bytes, for a buffer that the engine fills itself.
    pub fn claim(&self, block: u64) -> Result<Answer> {
        self.call(EngineRequest::Claim(block))
    }

    /// Reads a block for one use, and leaves its copy in storage RAM where it is. If the
    /// engine holds the block, that grant ends.
    pub fn read_uncached(&self, block: u64, buffer: &mut Block) -> Result<Answer> {
        self.fetch(EngineRequest::ReadUncached(block), buffer)
    }

    /// Writes a block durably, and ends its grant. `Placement::Keep` (the block is in a buffer)
    /// gives a new grant, `Evict` puts it in storage RAM, and `Uncached` suits a bulk load.
    pub fn write(
        &self,
        block: u64,
        bytes: &[u8],
        options: impl Into<WriteOptions>,
    ) -> Result<Answer> {
        self.call(EngineRequest::Write(block, bytes, options.into()))
    }

    /// Gives a clean buffer up, once the engine can no longer find it, so that it lands in storage
    /// RAM. Never waits. Bytes that are not the stored version are refused there, which is routine.
    /// Tells whether the grant was still current.
    pub fn evict(&self, grant: Grant, bytes: &Block, eviction: Eviction) -> bool {
        let reason = match eviction {
            Eviction::Normal => Reason::Evicted,
            Eviction::Ring => Reason::Scanned,
        };
        self.give_up(grant, reason, Some(bytes))
    }

    /// As `evict`, but nothing lands in storage RAM.
    pub fn release(&self, grant: Grant) -> bool {
        self.give_up(grant, Reason::Unwanted, None)
    }

    /// Makes the blocks read as zeros, and ends their grants. One request for each block.
    pub fn discard_range(&self, blocks: Range<u64>) -> Result<()> {
        self.volume.discard_range(blocks).map_err(|error| self.explain(error))
    }

    /// See [`Volume::settle`]. A write that commits meanwhile ends its block's grant, as any does.
    /// Attaching has the same effect.
    pub fn settle(&self) -> Result<()> {
        self.volume.settle().map_err(|error| self.explain(error))
    }

    /// With shared access: whether the grant's buffer may answer a read that began before this
    /// call. If not, take the block again. No lock and no system call.
    pub fn holds(&self, grant: Grant) -> bool {
        let hub = self.volume.hub();
        !hub.is_inherited()
            && self.checker.holds(grant, hub.common.lease_clock.now())
            && !self.volume.is_deleted()
            // A shrink recalls no block of zeros.
            && self.checker.block_of(grant).is_some_and(|it| it.block() < self.volume.blocks())
    }

    /// When attached: whether any buffer may be trusted. No lock and no system call. After
    /// `Lease::Ended`, requests fail with `Error::Superseded` or `Error::Closed`.
    pub fn lease(&self) -> Lease {
        let now = self.volume.hub().common.lease_clock.now();
        match self.volume.hub().trusted_until() {
            Some(until) if now < until => Lease::Live(until - Time::ZERO),
            Some(_) => Lease::Lapsed,
            None => Lease::Ended,
        }
    }

    /// Whether an operator has accepted a loss since it opened, so that some blocks may have gone
    /// back. No lock and no system call.
    pub fn has_heard_of_loss(&self) -> bool {
        self.volume.hub().common.has_heard_of_loss()
    }

    /// Makes a queue for up to `depth` requests (1 to 16,384).
    pub fn queue(&self, depth: usize) -> Result<EngineQueue> {
        let queue = self.volume.client().queue(depth)?;
        let _uncollected = Uncollected(self.clone(), queue.mailbox.clone());
        Ok(EngineQueue { _uncollected, engine: self.clone(), queue })
    }

    /// The volume's size in blocks.
    pub fn blocks(&self) -> u64 {
        self.volume.blocks()
    }

    /// What `where` and `audit` call this engine.
    pub fn id(&self) -> NodeId {
        self.volume.client().id()
    }

    /// What it has done so far.
    pub fn counters(&self) -> Counters {
        self.volume.client().counters()
    }

    /// Ends every grant and the lease, on every clone, and leaves the volume attached.
    pub fn close(&self) {
        self.volume.client().close();
    }

    fn fetch(&self, request: EngineRequest<'_>, buffer: &mut Block) -> Result<Answer> {
        self.call(request).inspect(|answer| answer.page.iter().for_each(|page| *buffer = **page))
    }

    fn call(&self, request: EngineRequest<'_>) -> Result<Answer> {
        let delivery = self.volume.hub().block_on(self.volume.deliver(self.prepare(request)));
        self.completion(delivery).result
    }

    fn prepare<'a>(&self, request: EngineRequest<'a>) -> Prepared<'a> {
        let prepared = self.volume.prepare(match request {
            EngineRequest::Take(block) | EngineRequest::Claim(block) => Request::Read(block),
            EngineRequest::ReadUncached(block) => Request::Scan(block),
            EngineRequest::Write(block, bytes, options) => Request::Write(block, bytes, options),
            EngineRequest::Discard(block) => Request::Discard(block),
            EngineRequest::DiscardIf(block, version) => Request::DiscardIf(block, version),
        });
        match (request, prepared) {
            // The address is that of the live volume's block.
            (EngineRequest::Claim(_), _) if let Err(error) = self.volume.refuse_snapshot() => {
                Prepared::Done(Err(error))
            }
            (EngineRequest::Claim(_), Prepared::ForRuntime(addr, _)) => {
                Prepared::ForRuntime(addr, Operation::Claim)
            }
            (_, prepared) => prepared,
        }
    }

    fn completion(&self, Delivery { completion, grant, .. }: Delivery) -> EngineCompletion {
        let result = match completion.result {
            Ok(it) => Ok(Answer { version: it.version(), grant, page: it.into_page() }),
            Err(error) => Err(self.explain(error)),
        };
        EngineCompletion { tag: completion.tag, result }
    }

    fn give_up(&self, grant: Grant, reason: Reason, bytes: Option<&Block>) -> bool {
        let hub = self.volume.hub();
        let is_open = !hub.is_inherited() && !hub.common.is_closed();
        let block = self.checker.block_of(grant).filter(|_| is_open);
        let Some(lane) = block.map(|addr| hub.shares.index_of(addr)) else { return false };
        let at_once =
            |it: &mut Runtime| it.drive(|node, io| node.give_up(io, grant, reason, bytes));
        if let Some(was_current) = hub.with_free_lane(lane, at_once) {
            hub.send_soon();
            return was_current == Some(true);
        }
        // A copy costs far less than waiting out the system calls of the lane's holder.
        let was_current = self.checker.give_up(grant);
        if was_current {
            hub.leave(lane, Job::GiveUp(grant, reason, bytes.map(|it| Box::new(*it))));
        }
        was_current
    }
}

/// When dropped, gives back the takes in a queue's mailbox, and those that are yet to arrive.
struct Uncollected(EngineVolume, Mailbox);

impl Drop for Uncollected {
    fn drop(&mut self) {
        let hub = self.0.volume.hub();
        if hub.is_inherited() {
            return;
        }
        for take in self.1.refuse_takes() {
            let block = take.grant.and_then(|grant| self.0.checker.block_of(grant));
            if let Some(addr) = block.filter(|_| !hub.common.is_closed()) {
                hub.leave(hub.shares.index_of(addr), Job::Uncollected(Box::new(take)));
            }
        }
    }
}

impl fmt::Debug for EngineVolume {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "EngineVolume({})", self.volume.name())
    }
}
