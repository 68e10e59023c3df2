//! Counts the allocations of chosen threads. It is a module of only the test binaries that need it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

thread_local!(static IS_COUNTED: Cell<bool> = const { Cell::new(false) });
static COUNTS_LANES: AtomicBool = AtomicBool::new(false);
static ALLOCATIONS: AtomicU64 = AtomicU64::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let is_counted = IS_COUNTED.get() || COUNTS_LANES.load(Relaxed) && is_lane();
        ALLOCATIONS.fetch_add(is_counted.into(), Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// One thread of a binary may call this.
pub fn count_this_thread() {
    IS_COUNTED.set(true);
}

/// Also counts those of the lanes of any server in this process.
#[allow(dead_code, reason = "not every test binary runs a server")]
pub fn count_lanes() {
    COUNTS_LANES.store(true, Relaxed);
}

/// It asks the kernel, as the standard library may allocate.
fn is_lane() -> bool {
    let mut name = [0u8; 16];
    // SAFETY: a thread's name takes 16 bytes at most.
    unsafe { libc::prctl(libc::PR_GET_NAME, name.as_mut_ptr()) };
    name.starts_with(b"lane-")
}

/// How many the counted threads have made since.
pub fn allocations() -> u64 {
    ALLOCATIONS.load(Relaxed)
}
