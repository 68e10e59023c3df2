//! The heap of a program that keeps blocks in buffers that are aligned for direct I/O.
//!
//! The C library finds no room for an aligned buffer where one has just been, and small things then
//! settle between the holes. So these buffers come from a pool of their own, which never shrinks.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;

use onecopy_wire::BLOCK_SIZE;

use crate::sync::Mutex;

const PAGE: usize = 4096;
/// A block behind the counts of an `Arc`.
const BUFFER: Layout = layout_of(1);
/// The pool grows by so many at once.
const BUFFERS_IN_SLAB: usize = 32;

const fn layout_of(buffers: usize) -> Layout {
    match Layout::from_size_align(buffers * (PAGE + BLOCK_SIZE), PAGE) {
        Ok(layout) => layout,
        Err(_) => panic!("a page is a power of two"),
    }
}

/// Has long buffers mapped by themselves, so that their memory goes back when they are freed.
///
/// The C library would stop that once the first of them is freed. Small, lasting things then settle
/// between them, and a server keeps the memory of every backlog that it has had.
pub fn map_long_buffers() {
    // SAFETY: these only set limits, under the allocator's own lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10);
        // The heap's end would otherwise go back and forth with each round's buffers.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
    }
}

/// The system's allocator, with that pool. It is not for a process that forks and goes on.
pub struct Heap(Mutex<FreeList>);

/// The buffer that was freed last, or null. Each begins with the address of the next.
struct FreeList(*mut u8);

// SAFETY: nothing but the list refers to its buffers.
unsafe impl Send for FreeList {}

impl Heap {
    /// With an empty pool.
    #[allow(clippy::new_without_default, reason = "only a static holds one")]
    pub const fn new() -> Self {
        Self(Mutex::new(FreeList(ptr::null_mut())))
    }

    fn take_buffer(&self) -> *mut u8 {
        let mut free = self.0.lock();
        if free.0.is_null() {
            // SAFETY: its size is not zero.
            let slab = unsafe { System.alloc(layout_of(BUFFERS_IN_SLAB)) };
            if slab.is_null() {
                return slab;
            }
            // SAFETY: each lies in the slab, apart from the others.
            (0..BUFFERS_IN_SLAB).for_each(|at| unsafe { free.push(slab.add(at * BUFFER.size())) });
        }
        let buffer = free.0;
        // SAFETY: `push` has written that address.
        free.0 = unsafe { buffer.cast::<*mut u8>().read() };
        buffer
    }
}

impl FreeList {
    /// # Safety
    ///
    /// `buffer` has the layout of one, and nothing else refers to it.
    unsafe fn push(&mut self, buffer: *mut u8) {
        // SAFETY: it is ours, and is aligned.
        unsafe { buffer.cast::<*mut u8>().write(self.0) };
        self.0 = buffer;
    }
}

// SAFETY: the layout alone says whose a piece of memory is, and no piece changes hands in place.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        if layout == BUFFER { self.take_buffer() } else { unsafe { System.alloc(layout) } }
    }

    #[inline]
    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: the caller gives it up, with the layout that it was taken with.
        unsafe {
            if layout == BUFFER {
                self.0.lock().push(memory)
            } else {
                System.dealloc(memory, layout)
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            if layout.align() == PAGE {
                Plain(self).alloc_zeroed(layout)
            } else {
                System.alloc_zeroed(layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match layout.align() {
                PAGE => Plain(self).realloc(memory, layout, size),
                _ => System.realloc(memory, layout, size),
            }
        }
    }
}

/// Does everything by taking and freeing, as the trait's own methods do.
struct Plain<'a>(&'a Heap);

// SAFETY: it only passes calls on.
unsafe impl GlobalAlloc for Plain<'_> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: the same.
        unsafe { self.0.dealloc(memory, layout) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn buffers_lie_apart_and_are_used_again_and_keep_their_bytes_when_they_grow() {
        let heap = Heap::new();
        // SAFETY: each piece is used within its layout, and freed once.
        unsafe {
            let take = || BTreeSet::from_iter((0..2 * BUFFERS_IN_SLAB).map(|_| heap.alloc(BUFFER)));
            let first = take();
            let mut gaps = first.iter().zip(first.iter().skip(1)).map(|(a, b)| b.addr() - a.addr());
            assert!(gaps.all(|gap| gap >= BUFFER.size() && gap % PAGE == 0));
            first.iter().for_each(|it| it.write_bytes(7, BUFFER.size()));
            first.iter().for_each(|&it| heap.dealloc(it, BUFFER));

            let zeroed = heap.alloc_zeroed(BUFFER);
            assert_eq!([zeroed.read(), zeroed.add(BUFFER.size() - 1).read()], [0, 0]);
            zeroed.write(9);
            let grown = heap.realloc(zeroed, BUFFER, layout_of(2).size());
            assert_eq!(grown.read(), 9);
            heap.dealloc(grown, layout_of(2));
            assert_eq!(take(), first);
        }
    }
}
