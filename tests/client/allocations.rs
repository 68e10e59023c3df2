//! The read path does not allocate.

use std::hint::black_box;
use std::time::Instant;

use onecopy_client::{Placement, Source};
use onecopy_protocol::timing::TICK;

use crate::allocator::{allocations, count_this_thread};
use crate::common::{eventually, fill};
use crate::{Setup, cache};

const BLOCKS: u64 = 64;
const MISSES: u128 = 20_000;
/// A caller also runs the node's timers. In a tick, that is the tick itself and a renewal at most.
const TIMERS_A_TICK: u128 = 2;

fn allocates(work: impl FnOnce()) -> bool {
    let before = allocations();
    work();
    allocations() > before
}

#[test]
fn a_hit_and_a_miss_that_evicts_allocate_nothing() {
    let setup = Setup::new();
    let volume = setup.node(8);
    fill(&volume, 0..BLOCKS, 1, Placement::Evict);
    count_this_thread();
    assert!(allocates(|| drop(black_box(Box::new(0)))), "allocations are not being counted");

    let mut blocks = (0..BLOCKS).cycle();
    let mut miss_allocates = || loop {
        let (block, mut source) = (blocks.next().unwrap(), Source::Local);
        let has_allocated = allocates(|| source = volume.read(block).unwrap().source());
        if source != Source::Local {
            break has_allocated;
        }
    };
    eventually("a whole lap allocates nothing", || (0..BLOCKS).all(|_| !miss_allocates()));

    let (evictions, began) = (volume.client().counters().evictions, Instant::now());
    let allocating = (0..MISSES).filter(|_| miss_allocates()).count() as u128;
    let ticks = began.elapsed().as_nanos() / TICK.as_nanos() + 2;
    println!("{allocating} of {MISSES} misses allocated, in {ticks} ticks");
    assert!(allocating <= ticks * TIMERS_A_TICK);
    assert!(u128::from(volume.client().counters().evictions - evictions) > MISSES / 2);

    cache(&volume, 0);
    assert!(!allocates(|| (0..10_000).for_each(|_| drop(volume.cached(0)))));
}
