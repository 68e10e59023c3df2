//! A storage server's checksummed, crash-safe block store.
#![allow(unused_variables, clippy::todo)]

use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::time::Duration;

use onecopy_protocol::disk::{Disk, Loaded, ShardState, Stored, Ticket};
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, ShardId, Time, Version, VolumeId};

/// Why a store cannot open or go on.
#[derive(Debug, thiserror::Error)]
#[error("the store failed")]
pub struct StoreError;

/// How a store behaves.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// No read finishes sooner.
    pub read_latency: Duration,
    /// How many reads are served at once.
    pub queue_depth: usize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { read_latency: Duration::ZERO, queue_depth: 128 }
    }
}

/// A finished read. It owns its bytes, so the store can be used while they are.
pub struct FinishedRead {
    /// The tag given to [`Disk::read`].
    pub tag: u64,
}

impl FinishedRead {
    /// What was read.
    pub fn loaded(&self) -> Loaded<'_> {
        todo!()
    }
}

/// The store.
pub struct Store;

impl Store {
    /// Opens or creates the store in the existing directory `dir`. Blocks.
    pub fn open(dir: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        todo!()
    }
    /// Submits what was staged or asked for, and collects completions. Call it once each turn of
    /// the loop, with a fresh time. An error is fatal.
    pub fn poll(&mut self, now: Time) -> Result<(), StoreError> {
        todo!()
    }
    /// The highest durable ticket, as of the last poll.
    pub fn durable(&self) -> Ticket {
        todo!()
    }
    /// The next read that is due. Give it back with [`Self::recycle`].
    pub fn next_read(&mut self, now: Time) -> Option<FinishedRead> {
        todo!()
    }
    /// Takes back a read's buffer.
    pub fn recycle(&mut self, read: FinishedRead) {
        todo!()
    }
    /// When to call `poll` and `next_read` even if the descriptor stays quiet. May be in the past.
    pub fn deadline(&self) -> Option<Time> {
        todo!()
    }
    /// Whether a read or write is under way.
    pub fn is_busy(&self) -> bool {
        todo!()
    }
    /// The file system: "tmpfs", "ext4" and so on.
    pub fn device_kind(&self) -> &'static str {
        todo!()
    }
    /// Makes all that is staged durable. Blocks.
    pub fn close(self) -> Result<(), StoreError> {
        todo!()
    }
}

/// Signals each completion. Register it edge-triggered, as mio does, and never read it.
impl AsFd for Store {
    fn as_fd(&self) -> BorrowedFd<'_> {
        todo!()
    }
}

impl Disk for Store {
    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket {
        todo!()
    }
    fn publish(&mut self, ticket: Ticket) {
        todo!()
    }
    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        todo!()
    }
    fn state(&self, shard: ShardId) -> &ShardState {
        todo!()
    }
    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version {
        todo!()
    }
    fn digests(&self, shard: ShardId) -> Vec<u64> {
        todo!()
    }
    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored> {
        todo!()
    }
    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        todo!()
    }
    fn is_full(&self) -> bool {
        todo!()
    }
}

/// For tests: flips bits in the stored bytes of a block. Says whether the block has any.
pub fn damage_block(dir: &Path, addr: BlockAddr) -> Result<bool, StoreError> {
    todo!()
}
