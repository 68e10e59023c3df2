//! A volume, and the calls on it that never wait.

mod asynchronous;
mod blocking;
mod calls;
mod history;
mod settle;
mod snapshot;
mod update;

use std::num::NonZeroU8;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use onecopy_node_rules::Operation;
use onecopy_wire::session::{Failure, Placement, Source};
use onecopy_wire::{Block, BlockAddr, Time, VolumeId};
pub use update::{Change, Updated};

use crate::catalog::Watch;
use crate::hub::{Hub, LaneSet};
use crate::limit::Limit;
use crate::recipient::Recipient;
use crate::{Client, Error, Page, Recording, Request, Response, Result, WriteOptions};

/// An array of blocks, read and written through its client's cache. Clones are cheap.
///
/// Each block is linearizable: a read returns the latest write that was acknowledged to any node.
/// After a rollback of the volume, every call fails with [`Error::RolledBack`]: open it again.
/// One that was opened as `VOLUME@NAME` is a snapshot. It can only be read, and is never cached.
#[derive(Clone, Debug)]
pub struct Volume {
    client: Client,
    id: VolumeId,
    /// The id by which its blocks find their shards.
    root: VolumeId,
    name: Arc<str>,
    watch: Arc<Watch>,
    recording: Option<Recording>,
    limit: Limit,
    files: NonZeroU8,
    origin: Option<snapshot::Origin>,
}

/// A request after the steps that need no lock.
pub(crate) enum Prepared<'a> {
    /// A hit, or bad input.
    Done(Result<Response>),
    ForRuntime(BlockAddr, Operation<&'a Block>),
}

impl Volume {
    pub(crate) fn new(client: Client, id: VolumeId, name: &str) -> Self {
        let watch = client.0.hub.common.catalog.lock().watch(id);
        let (limit, files) = (Limit::default(), NonZeroU8::MIN);
        let root = client.0.hub.shares.sharding.root_of(id).unwrap_or(id);
        Self {
            client,
            id,
            root,
            name: name.into(),
            watch,
            recording: None,
            limit,
            files,
            origin: None,
        }
    }

    /// The same volume, for a caller whose `files` take its stripes of 16 blocks in turn.
    /// Read-ahead then follows a run from a stripe to the next of the same file.
    pub fn interleaved(&self, files: NonZeroU8) -> Self {
        Self { files, ..self.clone() }
    }

    /// The same volume, with every read, scan and write through it added to a trace, hits too.
    pub fn recorded(&self, recording: &Recording) -> Self {
        Self { recording: Some(recording.clone()), ..self.clone() }
    }

    /// The same volume, with `timeout` for each call through it, in place of the node's. It counts
    /// from the call's start, and covers all of a batch or a range.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { limit: Limit::Timeout(timeout), ..self.clone() }
    }

    /// The same volume, with one deadline for all calls through it. After that only hits succeed.
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { limit: Limit::Deadline(deadline), ..self.clone() }
    }

    /// That of a call which starts now, if it has one of its own.
    pub(crate) fn deadline(&self) -> Option<Time> {
        self.limit.deadline()
    }

    /// Its id. A later volume of the same name has another.
    pub fn id(&self) -> VolumeId {
        self.id
    }

    /// Its name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its size in blocks, as the node last heard. Zero once it is deleted or rolled back.
    pub fn blocks(&self) -> u64 {
        if self.hub().is_inherited() { 0 } else { self.watch.blocks() }
    }

    /// The node that it was opened through.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Reads a block if the node's own cache can answer at once.
    #[inline]
    pub fn cached(&self, block: u64) -> Option<Page> {
        self.hit(block).inspect(|_| self.record(Request::Read(block)))
    }

    #[inline]
    fn hit(&self, block: u64) -> Option<Page> {
        if self.hub().is_inherited() {
            return None;
        }
        let (addr, shared) = (self.addr(block)?, &*self.client.0);
        let pool = &shared.pools[addr.within(self.root).shard(shared.pools.len()).0 as usize];
        let (version, bytes) = pool.hit(addr, shared.common.lease_clock.now())?;
        // A deleted volume has no blocks. A lease may have been extended since the node heard.
        if block >= self.watch.blocks() {
            return None;
        }
        self.client.0.hits.mine().fetch_add(1, Relaxed);
        Some(Page { bytes, version, source: Source::Local })
    }

    /// Ask it after the lease, which may have been extended since the node heard.
    #[inline]
    pub(crate) fn is_deleted(&self) -> bool {
        self.watch.is_deleted()
    }

    /// Starts reading blocks into the cache, and tells how many it took. It stops at the volume's end,
    /// and rather than wait for room among the operations in flight. Errors are left for the real read to meet.
    pub fn prefetch(&self, blocks: impl IntoIterator<Item = u64>) -> usize {
        let hub = self.hub();
        let (mut taken, recipient) =
            (0, self.in_history(Recipient::of_prefetch().by(self.deadline())));
        let mut unsent = LaneSet::default();
        for addr in
            blocks.into_iter().map_while(|block| self.addr(block).filter(|_| !self.is_snapshot()))
        {
            let start = || hub.prefetch((&self.watch, addr), recipient.clone());
            let Some(lane) = (!hub.is_inherited()).then(start).flatten() else { break };
            unsent |= lane;
            taken += 1;
        }
        hub.send(unsent);
        taken
    }

    /// Evicts a block now, if it is cached, and so offers it to storage RAM.
    pub fn evict(&self, block: u64) {
        let hub = self.hub();
        if let Some(addr) = self.addr(block).filter(|_| !hub.is_inherited()) {
            hub.with_lane(hub.shares.index_of(addr), |it| {
                it.drive(|node, io| node.evict(io, addr))
            });
            hub.send_soon();
        }
    }

    /// Says that the caller will not write `block` again after its [`Error::Conflict`]. Other writers
    /// of a contested block otherwise wait up to 32 ms for that second try.
    pub fn concede(&self, block: u64) {
        let hub = self.hub();
        if let Some(addr) = self.addr(block).filter(|_| !hub.is_inherited()) {
            hub.with_lane(hub.shares.index_of(addr), |it| {
                it.drive(|node, io| node.concede(io, addr));
                it.flush();
            });
        }
    }

    /// See [`Hub::submit`].
    pub(crate) fn submit(
        &self,
        addr: BlockAddr,
        operation: Operation<&Block>,
        recipient: Recipient,
    ) -> LaneSet {
        self.hub().submit((&self.watch, addr), operation, self.in_history(recipient))
    }

    /// The same, and a read may be part of a run. A batch's reads are not: it says what it wants.
    pub(crate) fn submit_alone(
        &self,
        addr: BlockAddr,
        operation: Operation<&Block>,
        recipient: Recipient,
    ) -> LaneSet {
        let is_scan = matches!(operation, Operation::Scan);
        let is_read = is_scan || matches!(operation, Operation::Read);
        let mut lanes = self.submit(addr, operation, recipient);
        if is_read {
            lanes |= self.hub().note_miss((addr, self.watch.blocks()), self.files, is_scan);
        }
        lanes
    }

    pub(crate) fn prepare<'a>(&self, request: Request<'a>) -> Prepared<'a> {
        if self.hub().is_inherited() {
            return Prepared::Done(Err(Error::Inherited));
        }
        self.record(request);
        if let Request::Read(block) | Request::Scan(block) = request
            && let Some(page) = self.hit(block)
        {
            return Prepared::Done(Ok(Response::Read(page)));
        }
        match self.validate(request) {
            Ok((addr, operation)) => Prepared::ForRuntime(addr, operation),
            Err(error) => Prepared::Done(Err(error)),
        }
    }

    #[inline]
    fn record(&self, request: Request<'_>) {
        let Some(recording) = &self.recording else { return };
        let (op, block) = match request {
            Request::Read(block) => ('R', block),
            Request::Scan(block) => ('S', block),
            Request::Write(block, ..) => ('W', block),
            Request::Discard(_) | Request::DiscardIf(..) => return,
        };
        if self.addr(block).is_some() {
            recording.note(op, block);
        }
    }

    fn validate<'a>(&self, request: Request<'a>) -> Result<(BlockAddr, Operation<&'a Block>)> {
        if let Some(origin) = self.origin {
            return self.validate_at(origin, request);
        }
        let discard = |if_version| Operation::Write {
            page: None,
            if_version,
            placement: Placement::Uncached,
        };
        let (block, operation) = match request {
            Request::Read(block) => (block, Operation::Read),
            Request::Scan(block) => (block, Operation::Scan),
            Request::Write(block, bytes, WriteOptions { placement, if_version }) => {
                let page = Some(bytes.try_into().map_err(|_| Error::WrongLength(bytes.len()))?);
                (block, Operation::Write { page, if_version, placement })
            }
            Request::Discard(block) => (block, discard(None)),
            Request::DiscardIf(block, version) => (block, discard(Some(version))),
        };
        Ok((self.addr(block).ok_or_else(|| self.out_of_range(block))?, operation))
    }

    fn out_of_range(&self, block: u64) -> Error {
        Error::Failed { block, cause: Failure::OutOfRange { blocks: self.blocks() } }
    }

    /// `None` if no volume could be that large.
    #[inline]
    fn addr(&self, block: u64) -> Option<BlockAddr> {
        (block < BlockAddr::MAX_BLOCKS).then(|| BlockAddr::new(self.id, block))
    }

    pub(crate) fn hub(&self) -> &Hub {
        &self.client.0.hub
    }
}
