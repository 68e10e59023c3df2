//! The calls that block. The calling thread does its own I/O.

use std::ops::Range;

use onecopy_wire::Version;
use onecopy_wire::session::Placement;

use super::Volume;
use super::calls::Excess;
use crate::{Page, Request, Response, Result, WriteOptions};

impl Volume {
    /// Reads a block, and caches it unless other nodes need it more. An unwritten block is zeros.
    #[inline]
    pub fn read(&self, block: u64) -> Result<Page> {
        self.cached(block).map_or_else(|| self.miss(Request::Read(block)), Ok)
    }

    /// Reads a block and leaves its cached copy where it is, so a scan displaces nothing.
    #[inline]
    pub fn scan(&self, block: u64) -> Result<Page> {
        let request = Request::Scan(block);
        self.hit(block).inspect(|_| self.record(request)).map_or_else(|| self.miss(request), Ok)
    }

    fn miss(&self, request: Request<'_>) -> Result<Page> {
        self.hub().block_on(self.fetch(request))
    }

    /// Writes a block, and keeps it in the cache. It returns once the write is durable on every
    /// in-sync mirror and no older copy can be read.
    pub fn write(&self, block: u64, bytes: &[u8]) -> Result<Version> {
        self.write_with(block, bytes, Placement::Keep)
    }

    /// Writes a block if it is at `version`, or else fails with [`crate::Error::Conflict`].
    pub fn write_if(&self, block: u64, bytes: &[u8], version: Version) -> Result<Version> {
        self.write_with(block, bytes, WriteOptions::only_at(version))
    }

    /// Writes a block. `options` may be just a [`Placement`].
    pub fn write_with(
        &self,
        block: u64,
        bytes: &[u8],
        options: impl Into<WriteOptions>,
    ) -> Result<Version> {
        self.hub().block_on(self.store(Request::Write(block, bytes, options.into())))
    }

    /// Makes a block read as zeros, and frees its space. It may lie past the volume's end.
    /// A lost block stays lost, and fails it with [`crate::Failure::Corrupt`].
    pub fn discard(&self, block: u64) -> Result<Version> {
        self.hub().block_on(self.store(Request::Discard(block)))
    }

    /// Discards each block of a range, which may lie past the end of a volume that has shrunk.
    /// After an error, any part of it may be discarded.
    pub fn discard_range(&self, blocks: Range<u64>) -> Result<()> {
        self.hub().block_on(self.discard_all(blocks))
    }

    /// Reads blocks at once, and gives them in order, or else the first error.
    pub fn read_many(&self, blocks: impl IntoIterator<Item = u64>) -> Result<Vec<Page>> {
        self.hub().block_on(self.fetch_all(blocks.into_iter(), Excess::Kept))
    }

    /// Writes blocks at once, and gives their versions in order. Otherwise it gives the first
    /// unknown outcome, or else the first error. It is not atomic: [`Self::batch`] tells which
    /// succeeded.
    pub fn write_many<'a>(
        &self,
        writes: impl IntoIterator<Item = (u64, &'a [u8])>,
        placement: Placement,
    ) -> Result<Vec<Version>> {
        self.hub().block_on(self.store_all(writes.into_iter(), placement, Excess::Kept))
    }

    /// Runs any requests at once, and gives each one's result in order. Writes to one block commit
    /// in the order given. A read of it may see any of them, or none.
    pub fn batch<'a>(
        &self,
        requests: impl IntoIterator<Item = Request<'a>>,
    ) -> Vec<Result<Response>> {
        self.hub().block_on(self.all(requests, Excess::Kept))
    }
}
