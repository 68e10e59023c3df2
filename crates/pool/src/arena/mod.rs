//! Block-sized buffers, the counted references to them, and links that a racing reader may follow.
//!
//! An arena unmaps nothing until it is dropped, so a pointer to a header is valid for as long as
//! the arena, even after its buffer was freed and used again. Every buffer in use holds one count
//! of its arena. A pin touches only its buffer or its thread's claim, so hits share few writes.

mod claims;
mod header;
mod page;

use std::io;
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use claims::Claims;
pub(crate) use header::{Header, Label};
use memmap2::{Advice, MmapOptions, MmapRaw};
use onecopy_os::sync::Mutex;
use onecopy_wire::{BLOCK_SIZE, Block};
pub use page::Page;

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
}

/// One mapping, and a header for each of its buffers.
struct Chunk {
    _memory: MmapRaw,
    _headers: Arc<[Header]>,
}

/// The memory behind one pool's pages.
#[derive(Default)]
pub(crate) struct Arena {
    chunks: Mutex<Vec<Chunk>>,
    /// Freed buffers. Any thread pushes, and the allocator takes all at once, which avoids ABA.
    freed: Link,
    claims: Claims,
}

impl Arena {
    fn push_freed(&self, header: &Header) {
        let new = ptr::from_ref(header).cast_mut();
        let link = |head| {
            header.next.0.store(head, Release);
            Some(new)
        };
        let _ = self.freed.0.fetch_update(Release, Acquire, link);
    }
}

/// Hands out an arena's buffers, the most recently freed first, since those are in the CPU's cache.
pub(crate) struct Allocator {
    arena: Arc<Arena>,
    /// Freed buffers that were taken from the arena.
    ready: Link,
    /// The newest chunk. Buffers from `touched` on were never used, and take up no memory yet.
    newest: Arc<[Header]>,
    touched: usize,
    buffers: usize,
    growth: usize,
}

impl Allocator {
    /// Maps `buffers` now, and `growth` more whenever all are in use.
    pub(crate) fn new(buffers: usize, growth: usize) -> io::Result<Self> {
        let arena = Arc::default();
        let newest = map_chunk(&arena, buffers)?;
        Ok(Self { arena, ready: Link::default(), newest, touched: 0, buffers, growth })
    }

    pub(crate) fn arena(&self) -> Arc<Arena> {
        Arc::clone(&self.arena)
    }

    /// How many buffers are mapped.
    pub(crate) fn buffers(&self) -> usize {
        self.buffers
    }

    pub(crate) fn owns(&self, page: &Page) -> bool {
        ptr::eq(page.header().arena, &*self.arena)
    }

    /// Copies `bytes` into a free buffer.
    pub(crate) fn page(&mut self, bytes: &Block) -> Page {
        let header = self.take_freed().unwrap_or_else(|| self.take_untouched());
        // The page gives this count back when its buffer is freed.
        let _ = Arc::into_raw(self.arena());
        // SAFETY: the buffer is free and on no list, and now holds a count of its arena.
        unsafe { Page::fill(header, bytes) }
    }

    fn take_freed(&mut self) -> Option<NonNull<Header>> {
        if self.ready.get().is_none() {
            self.ready.0.store(self.arena.freed.0.swap(ptr::null_mut(), Acquire), Relaxed);
        }
        let header = self.ready.get()?;
        self.ready.set(header.next.get());
        Some(header.into())
    }

    fn take_untouched(&mut self) -> NonNull<Header> {
        if self.touched == self.newest.len() {
            // As with any allocation, nothing can go on if the system has no memory left.
            self.newest = map_chunk(&self.arena, self.growth).expect("out of memory for pages");
            self.touched = 0;
            self.buffers += self.growth;
        }
        self.touched += 1;
        NonNull::from(&self.newest[self.touched - 1])
    }
}

fn map_chunk(arena: &Arc<Arena>, buffers: usize) -> io::Result<Arc<[Header]>> {
    let length = buffers.checked_mul(BLOCK_SIZE).ok_or(io::ErrorKind::OutOfMemory)?;
    let memory = MmapRaw::from(MmapOptions::new().len(length).map_anon()?);
    memory.advise(Advice::DontDump)?;
    // A kernel without huge pages refuses, and is only slower for it.
    let _ = memory.advise(Advice::HugePage);
    let first = memory.as_mut_ptr().cast::<Block>();
    let headers: Arc<[Header]> =
        (0..buffers).map(|i| Header::new(Arc::as_ptr(arena), first.wrapping_add(i))).collect();
    arena.chunks.lock().push(Chunk { _memory: memory, _headers: Arc::clone(&headers) });
    Ok(headers)
}
