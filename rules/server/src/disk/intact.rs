//! A written block's one buffer: filled and checked once, then shared by the primary and its store.

use std::ptr;
use std::sync::Arc;

use onecopy_wire::{BLOCK_SIZE, Block, Bytes, Checksum, Content, copy};

/// A block's bytes, aligned for direct I/O.
#[derive(Clone)]
#[repr(C, align(4096))]
pub struct Buffer(pub Block);

impl Buffer {
    /// All zeros.
    pub const ZERO: Self = Self([0; BLOCK_SIZE]);
}

/// Bytes that matched their checksum, and cannot change.
#[derive(Clone)]
pub struct Intact {
    checksum: Checksum,
    buffer: Arc<Buffer>,
}

impl Intact {
    /// Copies `content` into `buffer`, and checks the copy.
    pub fn copy_of(content: Content<'_>, mut buffer: Arc<Buffer>) -> Option<Self> {
        copy::fill(&mut Arc::make_mut(&mut buffer).0, content.bytes.0);
        Some(Self { checksum: content.checksum, buffer }).filter(|it| it.content().is_intact())
    }

    /// As a record or a message holds it.
    pub fn content(&self) -> Content<'_> {
        Content { checksum: self.checksum, bytes: Bytes(&self.buffer.0) }
    }

    /// Whether `content` is this very buffer's, and so needs no check.
    pub fn is_source_of(&self, content: Content<'_>) -> bool {
        ptr::eq(content.bytes.0, &self.buffer.0) && content.checksum == self.checksum
    }

    /// For the device.
    pub fn into_buffer(self) -> Arc<Buffer> {
        self.buffer
    }
}
