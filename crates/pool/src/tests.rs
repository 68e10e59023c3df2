//! Pins, leases and buffers that pass between lanes, under shuttle's schedules.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_node_rules::{Frame, Frames};
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ShardId, Time, Token, UNREAD, Version};
use shuttle::thread;

use crate::sync::AtomicU64;
use crate::{Page, Pool};

const SCHEDULES: usize = 500;

fn explore(run: fn()) {
    let mut config = shuttle::Config::new();
    // Blocks are built on the stack.
    config.stack_size = 1 << 20;
    let random = shuttle::scheduler::RandomScheduler::new(SCHEDULES);
    shuttle::Runner::new(random, config.clone()).run(run);
    shuttle::Runner::new(shuttle::scheduler::PctScheduler::new(3, SCHEDULES), config).run(run);
}

fn lease(epoch: u32) -> LeaseKey {
    LeaseKey { shard: ShardId(0), epoch }
}

fn pools(lanes: usize, capacity: usize) -> Vec<Pool> {
    let mut pools = Pool::in_lanes(lanes, capacity, 1).unwrap();
    pools.iter_mut().for_each(|pool| pool.set_lease(lease(1), Time::NEVER));
    pools
}

/// Its bytes are all `version`.
fn install(pool: &mut Pool, block: u64, version: u8) {
    let (addr, token, page) = (BlockAddr(block), Token(0), pool.page(&[version; BLOCK_SIZE]));
    let (version, lease) = (Version(version.into()), lease(1));
    pool.install(Frame { addr, version, checksum: UNREAD, token, lease, is_proven: false }, page);
}

fn assert_holds(page: &Page, version: Version) {
    assert_eq!([page[0], page[BLOCK_SIZE - 1]], [version.0 as u8; 2], "a pinned page changed");
}

/// A lane replaces a frame that has had `hits`, again and again, so its buffers are used anew.
fn replace_under_readers(hits: usize) {
    let mut pool = pools(1, 1).remove(0);
    install(&mut pool, 0, 1);
    (0..hits).for_each(|_| drop(pool.hit(BlockAddr(0), Time::ZERO)));
    let newest = Arc::new(AtomicU64::new(1));
    let readers = [(); 2].map(|()| {
        let (reader, newest) = (pool.reader(), Arc::clone(&newest));
        thread::spawn(move || {
            let floor = newest.load(SeqCst);
            let hit = reader.hit(BlockAddr(0), Time::ZERO);
            hit.inspect(|(version, _)| assert!(version.0 >= floor, "it was removed before"))
        })
    });
    for version in 2..5 {
        pool.remove(BlockAddr(0));
        newest.store(version.into(), SeqCst);
        install(&mut pool, 0, version);
    }
    let pins = readers.map(|reader| reader.join().unwrap());
    let reused = [(); 4].map(|()| pool.page(&[0; BLOCK_SIZE]));
    drop((pool, reused));
    pins.iter().flatten().for_each(|(version, page)| assert_holds(page, *version));
}

#[test]
fn a_pin_keeps_its_bytes_whenever_the_frame_goes() {
    explore(|| replace_under_readers(0));
}

#[test]
fn so_does_a_claim_on_a_hot_frame() {
    explore(|| replace_under_readers(255));
}

#[test]
fn no_epoch_is_seen_with_the_deadline_of_another() {
    explore(|| {
        let mut pool = pools(1, 1).remove(0);
        pool.set_lease(lease(1), Time(1));
        install(&mut pool, 0, 1);
        let reader = pool.reader();
        let hit = thread::spawn(move || reader.hit(BlockAddr(0), Time(5)));
        pool.set_lease(lease(2), Time::NEVER);
        assert!(hit.join().unwrap().is_none());
    });
}

#[test]
fn lanes_that_take_each_others_free_buffers_never_get_the_same() {
    explore(|| {
        let mut pools = pools(3, 0);
        let buffers = pools[0].buffers();
        // All are used, and some are then freed by another thread than their lane's.
        let mut held = Vec::from_iter((0..buffers).map(|_| pools[0].page(&[9; BLOCK_SIZE])));
        let freed = held.split_off(buffers - 2);
        held.truncate(buffers - 8);
        let freer = thread::spawn(move || drop(freed));
        let takers = Vec::from_iter((1..).zip(pools).map(|(byte, mut pool)| {
            thread::spawn(move || {
                drop(pool.page(&[0; BLOCK_SIZE]));
                (byte, [(); 2].map(|()| pool.page(&[byte; BLOCK_SIZE])))
            })
        }));
        freer.join().unwrap();
        let taken = Vec::from_iter(takers.into_iter().map(|taker| taker.join().unwrap()));
        for (byte, pages) in &taken {
            pages.iter().for_each(|page| assert_holds(page, Version((*byte).into())));
        }
        held.iter().for_each(|page| assert_holds(page, Version(9)));
    });
}
