//! A database node. (Signatures only: the bodies follow.)
#![allow(unused_variables, missing_docs, dead_code)]

mod error;
mod options;
mod request;

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::Duration;

pub use error::{Error, Result};
pub use onecopy_cluster::ClusterFile;
pub use onecopy_protocol::server::Population;
pub use onecopy_wire::session::{Failure, Placement, Source};
pub use onecopy_wire::{BLOCK_SIZE, Block, NodeId, Version, VolumeId};
pub use options::{Driver, Options};
pub use request::{Page, Request, Response, WriteOptions};

/// Totals since the client connected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Counters {
    pub local_hits: u64,
    pub ram_hits: u64,
    pub peer_hits: u64,
    pub flash_reads: u64,
    pub writes: u64,
    pub conflicts: u64,
    pub failures: u64,
    /// Eviction notices sent.
    pub evictions: u64,
    /// Those of them that carried the block.
    pub shipped_evictions: u64,
    pub recalls: u64,
    pub disconnections: u64,
}

/// Closes when its last clone, volume and queue are dropped.
#[derive(Clone, Debug)]
pub struct Client {}
impl Client {
    pub fn connect(file: &ClusterFile, options: Options) -> Result<Self> {
        todo!()
    }
    pub fn id(&self) -> NodeId {
        todo!()
    }
    pub fn volume(&self, name: &str) -> Result<Volume> {
        todo!()
    }
    /// `depth` (1 to 16384) bounds the operations submitted and not yet collected.
    pub fn queue(&self, depth: usize) -> Result<Queue> {
        todo!()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }
    pub fn cached_blocks(&self) -> usize {
        todo!()
    }
    pub fn close(&self) {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Volume {}
impl Volume {
    pub fn id(&self) -> VolumeId {
        todo!()
    }
    pub fn name(&self) -> &str {
        todo!()
    }
    /// Its size now; zero once deleted.
    pub fn blocks(&self) -> u64 {
        todo!()
    }
    pub fn client(&self) -> &Client {
        todo!()
    }
    /// A hit in the own pool, or nothing. Never waits.
    pub fn cached(&self, block: u64) -> Option<Page> {
        todo!()
    }
    pub fn read(&self, block: u64) -> Result<Page> {
        todo!()
    }
    pub fn scan(&self, block: u64) -> Result<Page> {
        todo!()
    }
    pub fn write(&self, block: u64, bytes: &[u8]) -> Result<Version> {
        todo!()
    }
    pub fn write_if(&self, block: u64, bytes: &[u8], version: Version) -> Result<Version> {
        todo!()
    }
    /// `options` may be a `Placement`.
    pub fn write_with(
        &self,
        block: u64,
        bytes: &[u8],
        options: impl Into<WriteOptions>,
    ) -> Result<Version> {
        todo!()
    }
    pub fn discard(&self, block: u64) -> Result<Version> {
        todo!()
    }
    /// Also past the volume's end, for a shrink.
    pub fn discard_range(&self, blocks: Range<u64>) -> Result<()> {
        todo!()
    }
    pub fn read_many(&self, blocks: impl IntoIterator<Item = u64>) -> Result<Vec<Page>> {
        todo!()
    }
    pub fn write_many<'a>(
        &self,
        writes: impl IntoIterator<Item = (u64, &'a [u8])>,
        placement: Placement,
    ) -> Result<Vec<Version>> {
        todo!()
    }
    pub fn batch<'a>(
        &self,
        requests: impl IntoIterator<Item = Request<'a>>,
    ) -> Vec<Result<Response>> {
        todo!()
    }
    pub fn prefetch(&self, blocks: impl IntoIterator<Item = u64>) -> usize {
        todo!()
    }
    pub fn evict(&self, block: u64) {
        todo!()
    }
    // Every call that waits has an `_async` twin like these.
    pub async fn read_async(&self, block: u64) -> Result<Page> {
        todo!()
    }
    pub async fn write_async(&self, block: u64, bytes: &[u8]) -> Result<Version> {
        todo!()
    }
}

#[derive(Debug)]
pub struct Completion {
    pub tag: u64,
    pub result: Result<Response>,
}

/// Many operations in flight from one thread, which also does their I/O in `poll` and `wait`.
#[derive(Debug)]
pub struct Queue {}
impl Queue {
    /// Never blocks. It is sent by the next `poll`, `wait` or `flush`. Fails only with `QueueFull`
    /// or `ForeignVolume`; everything else, hits and bad input too, comes as a completion.
    pub fn submit(&mut self, volume: &Volume, tag: u64, request: Request<'_>) -> Result<()> {
        todo!()
    }
    pub fn flush(&mut self) {
        todo!()
    }
    /// Sends, receives without waiting, and gives the next completion.
    pub fn poll(&mut self) -> Option<Completion> {
        todo!()
    }
    /// As `poll`, but waits (polling, then asleep) for up to `timeout`, even with nothing in flight.
    pub fn wait(&mut self, timeout: Duration) -> Option<Completion> {
        todo!()
    }
    /// Submitted and not yet collected.
    pub fn in_flight(&self) -> usize {
        todo!()
    }
    pub fn is_full(&self) -> bool {
        todo!()
    }
    /// For poll(2) or epoll: once `poll` has given `None`, sleep until this is readable.
    pub fn descriptor(&mut self) -> Result<BorrowedFd<'_>> {
        todo!()
    }
}
