//! The library's second mode, for an engine that owns its buffers.
#![allow(unused_variables, clippy::missing_panics_doc)]

mod types;

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::Duration;

pub use types::{
    Access, Answer, EngineCompletion, EngineOptions, EngineRequest, Eviction, Grant, Lease,
    OnRecall,
};

use crate::{Block, Client, ClusterFile, Result, WriteOptions};

/// One volume, on a node of its own whose cache is the engine's buffers. Clones are cheap, and any
/// thread may call it. Requests for one block take effect in the order submitted.
#[derive(Clone, Debug)]
pub struct EngineVolume {}

impl EngineVolume {
    /// Connects, and attaches unless access is shared. Attaching needs every shard to have a
    /// primary, and takes one lease (1.25 s). Fails with `Error::Attached` if it is refused.
    pub fn open(file: &ClusterFile, name: &str, options: EngineOptions) -> Result<Self> {
        todo!()
    }

    /// Reads a block into a buffer that the engine will keep, and takes it out of storage RAM.
    pub fn take(&self, block: u64, buffer: &mut Block) -> Result<Answer> {
        todo!()
    }

    /// As `take` without the bytes, for a buffer that the engine fills itself.
    pub fn claim(&self, block: u64) -> Result<Answer> {
        todo!()
    }

    /// Reads a block for one use, and leaves its copy in storage RAM where it is.
    pub fn read_uncached(&self, block: u64, buffer: &mut Block) -> Result<Answer> {
        todo!()
    }

    /// Writes a block durably, and ends its grant. `Placement::Keep` (the block is in a buffer)
    /// gives a new grant, `Evict` puts it in storage RAM, and `Uncached` suits a bulk load.
    pub fn write(
        &self,
        block: u64,
        bytes: &[u8],
        options: impl Into<WriteOptions>,
    ) -> Result<Answer> {
        todo!()
    }

    /// Gives a clean buffer up, once the engine can no longer find it, so that it lands in storage
    /// RAM. Never waits. Bytes that are not the stored version are refused there, which is routine.
    /// Tells whether the grant was still current.
    pub fn evict(&self, grant: Grant, bytes: &Block, eviction: Eviction) -> bool {
        todo!()
    }

    /// As `evict`, but nothing lands in storage RAM.
    pub fn release(&self, grant: Grant) -> bool {
        todo!()
    }

    /// Makes the blocks read as zeros, and ends their grants. One request for each block.
    pub fn discard_range(&self, blocks: Range<u64>) -> Result<()> {
        todo!()
    }

    /// With shared access: whether the grant's buffer may answer a read that began before this
    /// call. If not, take the block again. No lock and no system call.
    pub fn holds(&self, grant: Grant) -> bool {
        todo!()
    }

    /// When attached: whether any buffer may be trusted. No lock and no system call. After
    /// `Lease::Ended`, requests fail with `Error::Superseded` or `Error::Closed`.
    pub fn lease(&self) -> Lease {
        todo!()
    }

    /// Makes a queue for up to `depth` requests (1 to 16,384).
    pub fn queue(&self, depth: usize) -> Result<EngineQueue> {
        todo!()
    }

    /// The volume's size in blocks.
    pub fn blocks(&self) -> u64 {
        todo!()
    }

    /// The node, for its id and counters.
    pub fn client(&self) -> &Client {
        todo!()
    }

    /// Closes, and opens the volume to other nodes. Call it once every dirty buffer is written.
    /// Without it the volume stays attached, as after a crash, until another engine attaches.
    pub fn detach(&self) -> Result<()> {
        todo!()
    }
}

/// Many requests in flight from one thread. It works as [`crate::Queue`] does.
#[derive(Debug)]
pub struct EngineQueue {}

impl EngineQueue {
    /// Starts a request. Fails only with `Error::QueueFull`.
    pub fn submit(&mut self, tag: u64, request: EngineRequest<'_>) -> Result<()> {
        todo!()
    }

    /// Sends what was submitted.
    pub fn flush(&mut self) {}

    /// The next completion, if there is one. It does the I/O, and never waits.
    pub fn poll(&mut self) -> Option<EngineCompletion> {
        todo!()
    }

    /// The next completion, or `None` after `timeout`.
    pub fn wait(&mut self, timeout: Duration) -> Option<EngineCompletion> {
        todo!()
    }

    /// How many requests were submitted and not yet collected.
    pub fn in_flight(&self) -> usize {
        todo!()
    }

    /// Whether `submit` would be refused.
    pub fn is_full(&self) -> bool {
        todo!()
    }

    /// See [`crate::Queue::descriptor`].
    pub fn descriptor(&mut self) -> Result<BorrowedFd<'_>> {
        todo!()
    }
}
