//! Block-sized buffers, the counted references to them, and links that a racing reader may follow.
//!
//! An arena unmaps nothing until it is dropped, so a pointer to a header is valid for as long as
//! the arena, even after its buffer was freed and used again. Every buffer in use keeps
//! its arena alive. A pin touches only its buffer or its thread's claim, so hits share few writes.

mod allocator;
mod claims;
mod header;
mod page;

use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::{io, iter};

pub(crate) use allocator::Allocator;
use allocator::Stock;
use claims::Claims;
pub(crate) use header::{Header, Label};
use memmap2::{Advice, MmapOptions, MmapRaw};
use onecopy_os::sync::Mutex;
use onecopy_wire::{BLOCK_SIZE, Block};
pub use page::Page;

use crate::striped::Padded;
use crate::sync::AtomicPtr;

/// A pointer to one of an arena's headers, or to none.
#[derive(Default)]
pub(crate) struct Link(AtomicPtr<Header>);

impl Link {
    pub(crate) fn get(&self) -> Option<&Header> {
        // SAFETY: a link is only ever set to a header of one arena, and lies either in that arena
        // or in an index that keeps it alive.
        unsafe { self.0.load(Acquire).as_ref() }
    }

    pub(crate) fn set(&self, header: Option<&Header>) {
        self.0.store(header.map_or(ptr::null_mut(), |h| ptr::from_ref(h).cast_mut()), Release);
    }

    fn take(&self) -> Option<NonNull<Header>> {
        NonNull::new(self.0.swap(ptr::null_mut(), AcqRel))
    }
}

/// One mapping, and a header for each of its buffers.
struct Chunk {
    _memory: MmapRaw,
    headers: Arc<[Header]>,
}

#[derive(Default)]
struct Chunks {
    all: Vec<Chunk>,
    /// The newest one's buffers from here on were never used, and take up no memory yet.
    touched: usize,
    buffers: usize,
    growth: usize,
}

impl Chunks {
    fn take_untouched(&mut self) -> Option<NonNull<Header>> {
        let header = self.all.last()?.headers.get(self.touched)?;
        self.touched += 1;
        Some(header.into())
    }

    fn take_or_grow(&mut self, arena: &Arc<Arena>) -> NonNull<Header> {
        self.take_untouched().unwrap_or_else(|| {
            // As with any allocation, nothing can go on if the system has no memory left.
            self.map(arena, self.growth).expect("out of memory for pages");
            self.take_untouched().expect("a chunk has buffers")
        })
    }

    fn map(&mut self, arena: &Arc<Arena>, buffers: usize) -> io::Result<()> {
        let length = buffers.checked_mul(BLOCK_SIZE).ok_or(io::ErrorKind::OutOfMemory)?;
        let memory = MmapRaw::from(MmapOptions::new().len(length).map_anon()?);
        memory.advise(Advice::DontDump)?;
        // A kernel without huge pages refuses, and is only slower for it.
        let _ = memory.advise(Advice::HugePage);
        let first = memory.as_mut_ptr().cast::<Block>();
        let headers =
            (0..buffers).map(|i| Header::new(Arc::as_ptr(arena), first.wrapping_add(i))).collect();
        self.all.push(Chunk { _memory: memory, headers });
        (self.touched, self.buffers) = (0, self.buffers + buffers);
        Ok(())
    }
}

/// The memory behind one node's pages.
pub(crate) struct Arena {
    chunks: Mutex<Chunks>,
    /// By lane.
    stocks: Box<[Padded<Stock>]>,
    claims: Claims,
}

impl Arena {
    fn new(lanes: usize, buffers: usize, growth: usize) -> io::Result<Arc<Self>> {
        let arena = Arc::new(Self {
            chunks: Mutex::new(Chunks { growth, ..Chunks::default() }),
            stocks: iter::repeat_with(Padded::default).take(lanes).collect(),
            claims: Claims::default(),
        });
        arena.chunks.lock().map(&arena, buffers)?;
        Ok(arena)
    }
}
