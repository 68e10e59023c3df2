//! Finds a block's frame: a fixed array of buckets, chained through the buffers' headers.

use std::iter;
use std::sync::Arc;

use onecopy_wire::BlockAddr;
use onecopy_wire::block::mix;

use crate::arena::{Arena, Header, Link};

/// Only the pool's owner changes it. A reader that races with a change may be led into another
/// chain, and so miss a frame that is there or find one that no longer is.
pub(crate) struct Index {
    buckets: Box<[Link]>,
    /// Keeps what the buckets point to alive.
    _arena: Arc<Arena>,
}

impl Index {
    pub(crate) fn new(buckets: usize, arena: Arc<Arena>) -> Self {
        let buckets = iter::repeat_with(Link::default).take(buckets.max(1)).collect();
        Self { buckets, _arena: arena }
    }

    #[inline]
    fn bucket(&self, addr: BlockAddr) -> &Link {
        &self.buckets[((u128::from(mix(addr.0)) * self.buckets.len() as u128) >> 64) as usize]
    }

    /// The link that points to the block's header, and that header.
    #[inline]
    fn locate(&self, addr: BlockAddr) -> Option<(&Link, &Header)> {
        let mut link = self.bucket(addr);
        loop {
            let header = link.get()?;
            if header.label().addr == addr {
                return Some((link, header));
            }
            link = &header.next;
        }
    }

    #[inline]
    pub(crate) fn find(&self, addr: BlockAddr) -> Option<&Header> {
        self.locate(addr).map(|(_, header)| header)
    }

    /// Adds a labelled header, which must be of this index's arena.
    pub(crate) fn insert(&self, header: &Header) {
        let bucket = self.bucket(header.label().addr);
        header.next.set(bucket.get());
        bucket.set(Some(header));
    }

    pub(crate) fn remove(&self, addr: BlockAddr) -> Option<&Header> {
        let (link, header) = self.locate(addr)?;
        link.set(header.next.get());
        Some(header)
    }
}
