//! What can be asked of a block, and what comes back.

use std::ops::Deref;

use onecopy_wire::session::{Placement, Source};
use onecopy_wire::{Block, Version};

use crate::Result;

/// How to write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteOptions {
    /// Where the block's one cached copy is left.
    pub placement: Placement,
    /// Write only if the block is at this version, or else fail with [`crate::Error::Conflict`].
    pub if_version: Option<Version>,
}

impl WriteOptions {
    /// A conditional write that keeps the block in the cache.
    pub fn only_at(version: Version) -> Self {
        Self { placement: Placement::Keep, if_version: Some(version) }
    }
}

impl From<Placement> for WriteOptions {
    fn from(placement: Placement) -> Self {
        Self { placement, if_version: None }
    }
}

/// One operation on the block with this number.
#[derive(Clone, Copy)]
pub enum Request<'a> {
    /// See [`crate::Volume::read`].
    Read(u64),
    /// See [`crate::Volume::scan`].
    Scan(u64),
    /// See [`crate::Volume::write_with`]. The bytes are copied when it is submitted.
    Write(u64, &'a [u8], WriteOptions),
    /// See [`crate::Volume::discard`].
    Discard(u64),
    /// Discards a block if it is at this version, or else fails with [`crate::Error::Conflict`].
    DiscardIf(u64, Version),
}

/// What a [`Request`] got.
#[derive(Clone, Debug)]
pub enum Response {
    /// The block that a read or scan asked for.
    Read(Page),
    /// The version at which a write or discard committed.
    Written(Version),
}

impl Response {
    /// The version read or written.
    pub fn version(&self) -> Version {
        match self {
            Self::Read(page) => page.version,
            Self::Written(version) => *version,
        }
    }

    /// The page, if this answers a read or a scan.
    pub fn into_page(self) -> Option<Page> {
        match self {
            Self::Read(page) => Some(page),
            Self::Written(_) => None,
        }
    }
}

/// The end of an operation that was submitted to a [`crate::Queue`].
#[derive(Debug)]
pub struct Completion {
    /// The caller's name for the operation.
    pub tag: u64,
    /// How it ended.
    pub result: Result<Response>,
}

/// One version of a block, pinned in memory. It derefs to the bytes, which never change.
///
/// Holding it delays nobody: the block can still be evicted, recalled or overwritten.
#[derive(Clone, Debug)]
pub struct Page {
    pub(crate) bytes: onecopy_pool::Page,
    pub(crate) version: Version,
    pub(crate) source: Source,
}

impl Page {
    /// The version read. [`Version::ZERO`] if the block was never written.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The tier that answered.
    pub fn source(&self) -> Source {
        self.source
    }
}

impl Deref for Page {
    type Target = Block;

    #[inline]
    fn deref(&self) -> &Block {
        &self.bytes
    }
}

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &**self
    }
}
