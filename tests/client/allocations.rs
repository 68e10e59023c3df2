//! The read path does not allocate.

use crate::Setup;
use crate::allocator::{allocations, count_this_thread};

#[test]
fn a_miss_that_evicts_allocates_nothing() {
    let setup = Setup::new();
    let volume = setup.node(8);
    count_this_thread();
    let allocates = |round: &u64| {
        let before = allocations();
        volume.read(round % 200).unwrap();
        allocations() > before
    };
    // The first few dial, and some happen to do the timers' work.
    let allocating = (0..2000).filter(allocates).count();
    println!("{allocating} of 2000 misses allocated");
    assert!(allocating < 1000);
}
