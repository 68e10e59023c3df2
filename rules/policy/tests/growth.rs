//! Compression adds slots a few at a time, in a lane's own thread.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use onecopy_policy::RamPolicy;

static ALLOCATED: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.fetch_add(layout.size(), Ordering::Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

// At 192 GiB that would take so long that the lane loses its shards.
#[test]
fn one_more_slot_never_lays_out_all_the_others() {
    const SLOTS: usize = 1 << 18;
    let mut policy = RamPolicy::new(SLOTS);
    for slots in SLOTS + 1..2 * SLOTS {
        ALLOCATED.store(0, Ordering::Relaxed);
        policy.resize(slots);
        let bytes = ALLOCATED.load(Ordering::Relaxed);
        assert!(bytes < SLOTS, "{bytes} bytes were laid out anew for slot {slots}");
    }
}
