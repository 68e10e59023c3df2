//! Hands out an arena's buffers to one lane.

use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::{io, iter};

use onecopy_wire::Block;

use super::{Arena, Header, Link, Page};
use crate::sync::AtomicUsize;

/// One lane's free buffers. A list is only ever taken whole, which avoids ABA.
#[derive(Default)]
pub(super) struct Stock {
    /// Any thread pushes the buffers that the lane had handed out.
    freed: Link,
    /// Only the lane's allocator puts a list here.
    ready: Link,
    /// The allocator and its buffers in use. Together they hold one count of the arena.
    holders: AtomicUsize,
}

impl Stock {
    fn take_all(&self) -> Option<NonNull<Header>> {
        let take = |list: &Link| list.get().and_then(|_| list.take());
        take(&self.ready).or_else(|| take(&self.freed))
    }

    pub fn push_freed(&self, header: &Header) {
        let new = ptr::from_ref(header).cast_mut();
        let link = |head| {
            header.next.0.store(head, Release);
            Some(new)
        };
        let _ = self.freed.0.fetch_update(Release, Acquire, link);
    }
}

/// Gives up a hold on a lane's stock.
///
/// # Safety
/// The caller has one, and does not use the arena afterwards unless something else keeps it alive.
pub(super) unsafe fn release(arena: *const Arena, lane: usize) {
    // SAFETY: the hold keeps the arena alive until here.
    if unsafe { &*arena }.stocks[lane].0.holders.fetch_sub(1, AcqRel) == 1 {
        // SAFETY: this takes over the count that `Allocator::for_lanes` made for the stock.
        drop(unsafe { Arc::from_raw(arena) });
    }
}

/// Prefers its lane's most recently freed buffers, since those are in the CPU's cache.
pub(crate) struct Allocator {
    arena: Arc<Arena>,
    lane: usize,
}

impl Allocator {
    /// One for each lane, of an arena that maps `buffers` now and `growth` more whenever all are in use.
    pub(crate) fn for_lanes(lanes: usize, buffers: usize, growth: usize) -> io::Result<Vec<Self>> {
        let arena = Arena::new(lanes, buffers, growth)?;
        let open = |(lane, arena): (usize, Arc<Arena>)| {
            arena.stocks[lane].0.holders.store(1, Relaxed);
            let _ = Arc::into_raw(Arc::clone(&arena));
            Self { arena, lane }
        };
        Ok(iter::repeat_n(arena, lanes).enumerate().map(open).collect())
    }

    pub(crate) fn arena(&self) -> Arc<Arena> {
        Arc::clone(&self.arena)
    }

    /// How many buffers are mapped, for all lanes.
    pub(crate) fn buffers(&self) -> usize {
        self.arena.chunks.lock().buffers
    }

    pub(crate) fn owns(&self, page: &Page) -> bool {
        ptr::eq(page.header().arena, &*self.arena)
    }

    /// Copies `bytes` into a free buffer.
    pub(crate) fn page(&mut self, bytes: &Block) -> Page {
        let header = self.take_own().unwrap_or_else(|| self.take_elsewhere());
        self.stock().holders.fetch_add(1, Relaxed);
        // SAFETY: the buffer is free and on no list, and now has a hold on this lane's stock.
        unsafe { Page::fill(header, self.lane, bytes) }
    }

    /// Takes the buffer that was freed last. Those freed with it come next, and then the older ones.
    fn take_own(&self) -> Option<NonNull<Header>> {
        let Stock { freed, ready, .. } = self.stock();
        let Some(first) = freed.get().and_then(|_| freed.take()) else {
            return self.take_from(self.lane);
        };
        // SAFETY: a list holds only this arena's headers.
        let rest = unsafe { first.as_ref() }.next.get();
        if let Some(last) = iter::successors(rest, |it| it.next.get()).last() {
            // SAFETY: as above.
            last.next.set(ready.take().map(|it| unsafe { it.as_ref() }));
            ready.set(rest);
        }
        Some(first)
    }

    /// Its own stock is empty. Lanes that took each other's few spares would do so for ever, so
    /// that comes only before more memory is mapped.
    #[cold]
    fn take_elsewhere(&self) -> NonNull<Header> {
        let untouched = self.arena.chunks.lock().take_untouched();
        untouched
            .or_else(|| (0..self.arena.stocks.len()).find_map(|lane| self.take_from(lane)))
            .unwrap_or_else(|| self.arena.chunks.lock().take_or_grow(&self.arena))
    }

    /// Takes one of a lane's free buffers, and keeps the rest of its list ready.
    fn take_from(&self, lane: usize) -> Option<NonNull<Header>> {
        let first = self.arena.stocks[lane].0.take_all()?;
        // SAFETY: a list holds only this arena's headers.
        self.stock().ready.set(unsafe { first.as_ref() }.next.get());
        Some(first)
    }

    fn stock(&self) -> &Stock {
        &self.arena.stocks[self.lane].0
    }
}

impl Drop for Allocator {
    fn drop(&mut self) {
        // SAFETY: it has had a hold since it was made, and its own count outlives this.
        unsafe { release(Arc::as_ptr(&self.arena), self.lane) }
    }
}
