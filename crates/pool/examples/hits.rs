//! Times hits in the pool against the two usual locked designs, for several numbers of threads.
//!
//! `cargo run --release -p onecopy-pool --example hits`

use std::hint::black_box;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_node_rules::{Frame, Frames};
use onecopy_pool::Pool;
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::block::mix;
use onecopy_wire::{Block, BlockAddr, ShardId, Time, Token, UNREAD, Version, ZERO_BLOCK};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

const FRAMES: u64 = 1 << 16;
const RUN: Duration = Duration::from_millis(300);

/// A hash table of counted pages, cut into parts with a lock each.
struct Locked(Vec<Part>);

#[derive(Default)]
#[repr(align(128))]
struct Part(RwLock<FxHashMap<u64, Arc<Block>>>);

impl Locked {
    fn full(parts: usize) -> Self {
        let table = Self((0..parts).map(|_| Part::default()).collect());
        for block in 0..FRAMES {
            table.part(block).write().insert(block, Arc::new(ZERO_BLOCK));
        }
        table
    }

    fn part(&self, block: u64) -> &RwLock<FxHashMap<u64, Arc<Block>>> {
        &self.0[mix(block) as usize & (self.0.len() - 1)].0
    }

    fn hit(&self, block: u64) -> Option<Arc<Block>> {
        self.part(block).read().get(&block).cloned()
    }
}

fn full_pool() -> Pool {
    let mut pool = Pool::new(FRAMES as usize, 1).expect("memory for the pool");
    let lease = LeaseKey { shard: ShardId(0), epoch: 1 };
    pool.set_lease(lease, Time::NEVER);
    for block in 0..FRAMES {
        let (addr, token) = (BlockAddr(block), Token(block));
        let page = pool.page(&ZERO_BLOCK);
        pool.install(
            Frame {
                addr,
                version: Version::ZERO,
                checksum: UNREAD,
                token,
                lease,
                is_proven: false,
            },
            page,
        );
    }
    pool
}

/// Nanoseconds for one hit, as each of `threads` sees it while all hit `blocks` at random.
fn time<P>(threads: u64, blocks: u64, hit: impl Fn(u64) -> Option<P> + Sync) -> f64 {
    let work = |thread: u64| {
        let (start, mut count) = (Instant::now(), 0);
        while start.elapsed() < RUN {
            for step in count..count + 1024 {
                black_box(hit(mix(thread << 48 | step) & (blocks - 1)).expect("it is cached"));
            }
            count += 1024;
        }
        start.elapsed().as_nanos() as f64 / count as f64
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|it| scope.spawn(move || work(it))).collect();
        workers.into_iter().map(|it| it.join().expect("no panic")).sum::<f64>() / threads as f64
    })
}

fn main() {
    let (pool, one_lock, many_locks) = (full_pool(), Locked::full(1), Locked::full(128));
    let reader = pool.reader();
    println!("ns a hit\n| blocks | threads | one lock | 128 locks | the pool |");
    for blocks in [FRAMES, 1] {
        for threads in [1, 2, 4, 8] {
            println!(
                "| {blocks} | {threads} | {:.0} | {:.0} | {:.0} |",
                time(threads, blocks, |block| one_lock.hit(block)),
                time(threads, blocks, |block| many_locks.hit(block)),
                time(threads, blocks, |block| reader.hit(BlockAddr(block), Time::ZERO)),
            );
        }
    }
}
