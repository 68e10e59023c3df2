//! Reads and writes many blocks at once, past storage RAM.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use onecopy_client::{
    BLOCK_SIZE, EngineQueue, EngineRequest, EngineVolume, Error, Failure, Placement,
};
use onecopy_postgres_channel::{Fork, PageId};
use onecopy_wire::ZERO_BLOCK;

use crate::attachment::STORAGE_TIMEOUT;
use crate::space::{Full, Space};

/// Requests that one [`Blocks`] has under way.
const DEPTH: usize = 256;

/// What the agent keeps in forks of its own, which are in a tablespace that PostgreSQL lacks.
#[derive(Clone, Copy)]
pub enum Area {
    Wal = 1,
    Listings = 2,
    Contents = 3,
}

impl Area {
    pub const fn fork(self, relation: u32) -> Fork {
        Fork { tablespace: 0, database: self as u32, relation, number: 0 }
    }
}

/// What was read of some blocks.
#[derive(Default)]
pub struct Salvage {
    pub bytes: Vec<u8>,
    /// The indexes of those that have no good copy. Their bytes are zeros.
    pub lost: BTreeMap<usize, Error>,
}

impl Salvage {
    fn whole(mut self) -> Result<Vec<u8>> {
        self.lost.pop_first().map_or(Ok(self.bytes), |(_, error)| Err(error.into()))
    }
}

/// One thread's way to the volume.
pub struct Blocks {
    pub volume: EngineVolume,
    pub space: Space,
    queue: EngineQueue,
}

impl Blocks {
    pub fn new(volume: &EngineVolume, space: &Space) -> Result<Self> {
        Ok(Self { queue: volume.queue(DEPTH)?, volume: volume.clone(), space: space.clone() })
    }

    pub fn locate(&self, fork: Fork, block: u32) -> Result<u64> {
        self.space.placement().block_of(PageId { fork, block })
    }

    /// Makes a fork this long at least. Nothing can go on without it, so it waits for room.
    pub fn reserve(&self, fork: Fork, size: u32) -> Result<()> {
        let mut has_warned = false;
        while self.space.length(fork) < size {
            match self.space.resize(fork, self.space.length(fork), size) {
                Err(error) if error.is::<Full>() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        crate::log(format_args!("commits and checkpoints wait, as {error}"));
                    }
                    thread::sleep(Duration::from_millis(100));
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Starts the write of a block, which it pads with zeros.
    pub fn write(&mut self, block: u64, bytes: &[u8]) -> Result<()> {
        if self.queue.is_full() {
            self.collect()?;
        }
        let mut padded = ZERO_BLOCK;
        padded[..bytes.len()].copy_from_slice(bytes);
        Ok(self
            .queue
            .submit(0, EngineRequest::Write(block, &padded, Placement::Uncached.into()))?)
    }

    /// Starts the writes that spread `bytes` over these blocks of a fork.
    pub fn write_fork(
        &mut self,
        fork: Fork,
        blocks: impl IntoIterator<Item = u32>,
        bytes: &[u8],
    ) -> Result<()> {
        let mut parts = bytes.chunks(BLOCK_SIZE).zip(blocks);
        parts.try_for_each(|(part, block)| self.write(self.locate(fork, block)?, part))
    }

    /// Returns once all writes are durable.
    pub fn sync(&mut self) -> Result<()> {
        (0..self.queue.in_flight()).try_for_each(|_| self.collect())
    }

    pub fn read(&mut self, blocks: impl IntoIterator<Item = u64>) -> Result<Vec<u8>> {
        self.gather(&Vec::from_iter(blocks))?.whole()
    }

    pub fn read_fork(
        &mut self,
        fork: Fork,
        blocks: impl IntoIterator<Item = u32>,
    ) -> Result<Vec<u8>> {
        self.salvage_fork(fork, blocks)?.whole()
    }

    pub fn salvage_fork(
        &mut self,
        fork: Fork,
        blocks: impl IntoIterator<Item = u32>,
    ) -> Result<Salvage> {
        let located = blocks.into_iter().map(|block| self.locate(fork, block));
        self.gather(&located.collect::<Result<Vec<_>>>()?)
    }

    fn gather(&mut self, blocks: &[u64]) -> Result<Salvage> {
        self.sync()?;
        let mut lost = BTreeMap::new();
        let (mut bytes, mut unsent) = (vec![0; blocks.len() * BLOCK_SIZE], (0..).zip(blocks));
        for _ in blocks {
            for (index, &block) in unsent.by_ref().take(DEPTH - self.queue.in_flight()) {
                self.queue.submit(index, EngineRequest::ReadUncached(block))?;
            }
            let done = self.queue.wait(STORAGE_TIMEOUT).context("no answer")?;
            let index = done.tag as usize;
            match done.result {
                Err(it @ Error::Failed { cause: Failure::Corrupt, .. }) => {
                    _ = lost.insert(index, it)
                }
                read => {
                    let page = read?.page.expect("a read gives a page");
                    bytes[index * BLOCK_SIZE..][..BLOCK_SIZE].copy_from_slice(&page[..]);
                }
            }
        }
        Ok(Salvage { bytes, lost })
    }

    fn collect(&mut self) -> Result<()> {
        self.queue.wait(STORAGE_TIMEOUT).context("no answer")?.result?;
        Ok(())
    }
}
