//! Replays a `node,op,block` trace through one cache, and compares the pool's misses with those of
//! FIFO and exact LRU. The cache holds 2.56% of the blocks touched, and then 12.8%.
//!
//! `cargo run --release -p onecopy-pool --example replacement < TRACE.csv`

use std::collections::BTreeMap;
use std::io;

use onecopy_pool::Pool;
use onecopy_protocol::copies::LeaseKey;
use onecopy_protocol::node::{Frame, Frames};
use onecopy_wire::{BlockAddr, ShardId, Time, Token, Version, ZERO_BLOCK};
use rustc_hash::{FxHashMap, FxHashSet};

fn pool_misses(trace: &[u64], frames: usize) -> usize {
    let mut pool = Pool::new(frames, 1).expect("memory for the pool");
    let lease = LeaseKey { shard: ShardId(0), epoch: 1 };
    pool.set_lease(lease, Time::NEVER);
    let mut misses = 0;
    for addr in trace.iter().copied().map(BlockAddr) {
        if pool.hit(addr, Time::ZERO).is_none() {
            misses += 1;
            if pool.occupied() == frames {
                let victim = pool.victim();
                pool.remove(victim);
            }
            let frame = Frame { addr, version: Version::ZERO, checksum: 0, token: Token(0), lease };
            let page = pool.page(&ZERO_BLOCK);
            pool.install(frame, page);
        }
    }
    misses
}

/// LRU if a hit `renews` a block's place in the queue, or else FIFO.
fn queue_misses(trace: &[u64], frames: usize, renews: bool) -> usize {
    let (mut queue, mut places, mut misses) = (BTreeMap::new(), FxHashMap::default(), 0);
    for (now, block) in trace.iter().enumerate() {
        match places.get(block) {
            Some(place) if renews => drop(queue.remove(place)),
            Some(_) => continue,
            None => misses += 1,
        }
        queue.insert(now, block);
        places.insert(block, now);
        if queue.len() > frames {
            places.remove(queue.pop_first().expect("it is full").1);
        }
    }
    misses
}

fn main() -> io::Result<()> {
    let text = io::read_to_string(io::stdin())?;
    let block_of = |line: &str| line.rsplit(',').next()?.trim().parse().ok();
    let trace: Vec<u64> = text.lines().filter_map(block_of).collect();
    let blocks = FxHashSet::from_iter(&trace).len();
    let share = |misses: usize| 100.0 * misses as f64 / trace.len() as f64;
    println!("% of accesses that miss\n| frames | FIFO | LRU | the pool |");
    for frames in [blocks * 256 / 10_000, blocks * 128 / 1000].map(|frames| frames.max(1)) {
        let [fifo, lru] = [false, true].map(|renews| share(queue_misses(&trace, frames, renews)));
        println!("| {frames} | {fifo:.1} | {lru:.1} | {:.1} |", share(pool_misses(&trace, frames)));
    }
    Ok(())
}
