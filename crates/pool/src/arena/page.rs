//! The counted reference to a buffer.

use std::fmt;
use std::ops::Deref;
use std::ptr::NonNull;

use onecopy_wire::{Block, copy};

use super::claims::Claim;
use super::{Arena, Header, allocator};

/// A pin on one block's immutable bytes. Cloning it copies nothing, and it may outlive its pool.
pub struct Page {
    header: NonNull<Header>,
    /// Holds the pin, if the header does not count it.
    claim: Option<NonNull<Claim>>,
}

// SAFETY: a page gives only shared access to bytes that do not change, and its count is atomic.
unsafe impl Send for Page {}
// SAFETY: as above.
unsafe impl Sync for Page {}

impl Page {
    /// # Safety
    /// The buffer must be free and on no list, and have a hold on the stock of `lane`.
    pub(super) unsafe fn fill(header: NonNull<Header>, lane: usize, bytes: &Block) -> Self {
        let page = Self { header, claim: None };
        // SAFETY: the buffer is mapped, and nobody can pin it until it is opened.
        copy::fill(unsafe { &mut *page.header().bytes }, bytes);
        page.header().pin_first(lane);
        page
    }

    /// Pins whichever frame is open at `header` just now, and counts a hit on it.
    #[inline]
    pub(crate) fn hit(header: &Header) -> Option<Self> {
        if header.is_open_and_hot()
            && let Some(claim) = Self::arena_of(header).claims.stake(header)
        {
            let page = Self { header: header.into(), claim: Some(claim.into()) };
            if header.is_open_and_hot() {
                return Some(page);
            }
        }
        header.pin_if_open().then(|| Self { header: header.into(), claim: None })
    }

    /// Stops hits on this page's frame, and tells how many there were.
    pub(crate) fn close(&self) -> u8 {
        let hits = self.header().close();
        if hits == u8::MAX {
            Self::arena_of(self.header()).claims.count(self.header());
        }
        hits
    }

    #[inline]
    fn arena_of(header: &Header) -> &Arena {
        // SAFETY: a header lies in its arena.
        unsafe { &*header.arena }
    }

    #[inline]
    pub(crate) fn header(&self) -> &Header {
        // SAFETY: a pinned buffer keeps its arena alive.
        unsafe { self.header.as_ref() }
    }

    #[cold]
    fn free(&mut self) {
        let (arena, lane) = (self.header().arena, self.header().lane());
        Self::arena_of(self.header()).stocks[lane].0.push_freed(self.header());
        // SAFETY: the buffer has had this hold since it was filled.
        unsafe { allocator::release(arena, lane) }
    }
}

impl Deref for Page {
    type Target = Block;

    #[inline]
    fn deref(&self) -> &Block {
        // SAFETY: the bytes were written before the first pin, and are not again until the last.
        unsafe { &*self.header().bytes }
    }
}

impl Clone for Page {
    #[inline]
    fn clone(&self) -> Self {
        self.header().pin_again();
        Self { header: self.header, claim: None }
    }
}

impl Drop for Page {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: a claim lies in the arena, which the frame's pin or the counted one keeps alive.
        let counted = self.claim.is_none_or(|claim| unsafe { claim.as_ref() }.release());
        if counted && self.header().unpin() {
            self.free();
        }
    }
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Page(..)")
    }
}
