//! The calls as futures, for any executor.
//!
//! A call starts when it is first polled, and goes on whether or not it is polled again. Any may be
//! dropped. A write's outcome is then unknown: it may still commit, but never on a later write of
//! any node.

use std::ops::Range;

use onecopy_wire::Version;
use onecopy_wire::session::Placement;

use super::Volume;
use super::calls::Excess;
use crate::hub::cooperate;
use crate::{Page, Request, Response, Result, WriteOptions};

impl Volume {
    /// See [`Self::read`].
    pub async fn read_async(&self, block: u64) -> Result<Page> {
        match self.cached(block) {
            Some(page) => {
                cooperate().await;
                Ok(page)
            }
            None => self.hub().delegate(self.fetch(Request::Read(block))).await,
        }
    }

    /// See [`Self::scan`].
    pub async fn scan_async(&self, block: u64) -> Result<Page> {
        self.hub().delegate(self.fetch(Request::Scan(block))).await
    }

    /// See [`Self::write`].
    pub async fn write_async(&self, block: u64, bytes: &[u8]) -> Result<Version> {
        self.write_with_async(block, bytes, Placement::Keep).await
    }

    /// See [`Self::write_if`].
    pub async fn write_if_async(
        &self,
        block: u64,
        bytes: &[u8],
        version: Version,
    ) -> Result<Version> {
        self.write_with_async(block, bytes, WriteOptions::only_at(version)).await
    }

    /// See [`Self::write_with`].
    pub async fn write_with_async(
        &self,
        block: u64,
        bytes: &[u8],
        options: impl Into<WriteOptions>,
    ) -> Result<Version> {
        self.hub().delegate(self.store(Request::Write(block, bytes, options.into()))).await
    }

    /// See [`Self::discard`].
    pub async fn discard_async(&self, block: u64) -> Result<Version> {
        self.hub().delegate(self.store(Request::Discard(block))).await
    }

    /// See [`Self::discard_range`].
    pub async fn discard_range_async(&self, blocks: Range<u64>) -> Result<()> {
        self.hub().delegate(self.discard_all(blocks)).await
    }

    /// See [`Self::read_many`].
    pub async fn read_many_async(
        &self,
        blocks: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<Page>> {
        self.hub().delegate(self.fetch_all(blocks.into_iter(), Excess::Copied)).await
    }

    /// See [`Self::write_many`].
    pub async fn write_many_async<'a>(
        &self,
        writes: impl IntoIterator<Item = (u64, &'a [u8])>,
        placement: Placement,
    ) -> Result<Vec<Version>> {
        self.hub().delegate(self.store_all(writes.into_iter(), placement, Excess::Copied)).await
    }

    /// See [`Self::batch`].
    pub async fn batch_async<'a>(
        &self,
        requests: impl IntoIterator<Item = Request<'a>>,
    ) -> Vec<Result<Response>> {
        self.hub().delegate(self.all(requests, Excess::Copied)).await
    }
}
