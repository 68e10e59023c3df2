//! Readers on many threads against an owner that never rests.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_node_rules::{Frame, Frames};
use onecopy_pool::{Pool, Reader};
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::{BLOCK_SIZE, Block, BlockAddr, ShardId, Time, Token, UNREAD, Version};

fn lease(epoch: u32) -> LeaseKey {
    LeaseKey { shard: ShardId(0), epoch }
}

fn content(block: u64, version: u64) -> Block {
    [(block * 31 + version) as u8; BLOCK_SIZE]
}

fn replace(pool: &mut Pool, block: u64, version: u64, epoch: u32) {
    let addr = BlockAddr(block);
    pool.remove(addr);
    let page = pool.page(&content(block, version));
    let frame = Frame {
        is_proven: false,
        addr,
        version: Version(version),
        checksum: UNREAD,
        token: Token(0),
        lease: lease(epoch),
    };
    pool.install(frame, page);
}

/// Calls `step` with 1, 2, 3… while four threads each run a reader, and counts their hits.
fn race<R: FnMut(&Reader) -> bool>(
    mut pool: Pool,
    mut step: impl FnMut(&mut Pool, u64),
    new_reader: impl Fn() -> R + Sync,
) -> usize {
    let (handle, stop) = (pool.reader(), AtomicBool::new(false));
    let read = || {
        let mut read = new_reader();
        (0..).take_while(|_| !stop.load(SeqCst)).filter(|_: &u64| read(&handle)).count()
    };
    thread::scope(|scope| {
        let readers = [(); 4].map(|()| scope.spawn(read));
        let end = Instant::now() + Duration::from_secs(1);
        (1..).take_while(|_| Instant::now() < end).for_each(|round| step(&mut pool, round));
        stop.store(true, SeqCst);
        readers.into_iter().map(|reader| reader.join().unwrap()).sum()
    })
}

#[test]
fn a_hit_is_its_own_block_whole_and_never_one_removed_before_it() {
    replace_under_readers(0);
}

#[test]
fn a_hit_on_a_hot_frame_is_as_safe_though_the_frame_does_not_count_it() {
    replace_under_readers(255);
}

/// The owner hits each new frame `warmth` times itself.
fn replace_under_readers(warmth: usize) {
    const BLOCKS: u64 = 4;
    let mut pool = Pool::new(BLOCKS as usize, 1).unwrap();
    pool.set_lease(lease(1), Time::NEVER);
    let newest = &[const { AtomicU64::new(0) }; BLOCKS as usize];
    let step = |pool: &mut Pool, version| {
        let block = version % BLOCKS;
        pool.remove(BlockAddr(block));
        newest[block as usize].store(version, SeqCst);
        replace(pool, block, version, 1);
        (0..warmth).for_each(|_| drop(pool.hit(BlockAddr(block), Time(0))));
    };
    let new_reader = || {
        let (mut block, mut pins) = (0, VecDeque::new());
        move |reader: &Reader| {
            block = (block + 1) % BLOCKS;
            let floor = newest[block as usize].load(SeqCst);
            let Some((version, page)) = reader.hit(BlockAddr(block), Time(0)) else { return false };
            assert!(version.0 >= floor && version.0 % BLOCKS == block);
            pins.push_back((block, version, page));
            if pins.len() > 2 + warmth / 32 {
                let (block, version, page) = pins.pop_front().unwrap();
                assert!(*page == content(block, version.0), "a pinned page changed");
            }
            true
        }
    };
    assert!(race(pool, step, new_reader) > 0);
}

#[test]
fn no_hit_that_starts_after_a_lease_ended_succeeds() {
    let ended = &AtomicU64::new(0);
    let step = |pool: &mut Pool, epoch| {
        pool.set_lease(lease(epoch as u32), Time::ZERO);
        ended.store(epoch - 1, SeqCst);
        pool.set_lease(lease(epoch as u32), Time::NEVER);
        replace(pool, 0, epoch, epoch as u32);
    };
    let read = |reader: &Reader| {
        let ended = ended.load(SeqCst);
        let hit = reader.hit(BlockAddr(0), Time(0));
        hit.inspect(|(epoch, _)| assert!(epoch.0 > ended)).is_some()
    };
    assert!(race(Pool::new(1, 1).unwrap(), step, || read) > 0);
}

#[test]
fn an_epoch_never_borrows_the_deadline_of_the_one_before_or_after() {
    // Frames belong to even epochs, which are never live. The odd ones around them always are.
    let step = |pool: &mut Pool, round| {
        let epoch = 2 * round as u32;
        replace(pool, 0, round, epoch);
        pool.set_lease(lease(epoch), Time(1));
        pool.set_lease(lease(epoch + 1), Time::NEVER);
    };
    let read = |reader: &Reader| reader.hit(BlockAddr(0), Time(5)).is_some();
    assert_eq!(race(Pool::new(1, 1).unwrap(), step, || read), 0);
}

#[test]
fn pins_on_a_hot_frame_outlive_it_and_its_pool_and_leak_no_buffer() {
    let mut pool = Pool::new(1, 1).unwrap();
    pool.set_lease(lease(1), Time::NEVER);
    let (buffers, mut pins) = (pool.buffers(), VecDeque::new());
    for version in 1..1000 {
        replace(&mut pool, 0, version, 1);
        let mut hits = (0..300).map(|_| pool.hit(BlockAddr(0), Time(0)).unwrap());
        pins.extend(hits.nth(299));
        if pins.len() > 4 {
            let (version, page) = pins.pop_front().unwrap();
            assert!(*page == content(0, version.0), "a pinned page changed");
        }
    }
    assert_eq!(pool.buffers(), buffers);
    drop(pool);
    assert!(pins.iter().all(|(version, page)| **page == content(0, version.0)));
}
