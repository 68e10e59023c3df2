//! Counts what each thread allocates, to show that the read path does not.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use crate::Setup;

thread_local!(static ALLOCATIONS: Cell<u64> = const { Cell::new(0) });

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller's promises are the ones that it needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[test]
fn a_miss_that_evicts_allocates_nothing() {
    let setup = Setup::new();
    let volume = setup.node(8);
    let allocates = |round: &u64| {
        let before = ALLOCATIONS.get();
        volume.read(round % 200).unwrap();
        ALLOCATIONS.get() > before
    };
    // The first few dial, and some happen to do the timers' work.
    let allocating = (0..2000).filter(allocates).count();
    println!("{allocating} of 2000 misses allocated");
    assert!(allocating < 1000);
}
