//! The pool on one thread, against a plain map.

use std::collections::BTreeMap;

use onecopy_node_rules::{Frame, Frames};
use onecopy_pool::{Page, Pool};
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ShardId, Time, Token, UNREAD, Version};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const LEASE: LeaseKey = LeaseKey { shard: ShardId(0), epoch: 1 };

fn leased_pool(capacity: usize) -> Pool {
    let mut pool = Pool::new(capacity, 1).unwrap();
    pool.set_lease(LEASE, Time(100));
    pool
}

fn frame(block: u64, version: u64) -> Frame {
    let (addr, version) = (BlockAddr(block), Version(version));
    Frame { addr, version, checksum: UNREAD, token: Token(block), lease: LEASE, is_proven: false }
}

fn install(pool: &mut Pool, frame: Frame) {
    if pool.occupied() == pool.capacity() {
        let victim = pool.victim();
        pool.remove(victim).unwrap();
    }
    let page = pool.page(&[frame.version.0 as u8; BLOCK_SIZE]);
    pool.install(frame, page);
}

fn hit(pool: &Pool, block: u64) -> Option<Page> {
    pool.hit(BlockAddr(block), Time(0)).map(|(_, page)| page)
}

#[test]
fn random_calls_agree_with_a_map_and_map_no_more_memory() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut pool = leased_pool(50);
    let buffers = pool.buffers();
    let mut model = BTreeMap::<BlockAddr, (Frame, u8)>::new();
    for step in 0..200_000 {
        let addr = BlockAddr(rng.random_range(0..120));
        if rng.random_bool(0.2) {
            let removed = pool.remove(addr).map(|(frame, _, hits)| (frame, hits));
            assert_eq!(removed, model.remove(&addr));
        } else if let Some((version, page)) = pool.hit(addr, Time(0)) {
            let (frame, hits) = model.get_mut(&addr).unwrap();
            assert_eq!((version, page[BLOCK_SIZE - 1]), (frame.version, version.0 as u8));
            *hits = hits.saturating_add(1);
        } else {
            if pool.occupied() == pool.capacity() {
                let victim = pool.victim();
                assert_eq!(pool.remove(victim).unwrap().0, model.remove(&victim).unwrap().0);
            }
            install(&mut pool, frame(addr.0, step));
            assert_eq!(model.insert(addr, (frame(addr.0, step), 0)), None);
        }
        assert_eq!(pool.occupied(), model.len());
    }
    let listed: BTreeMap<_, _> =
        (0..50).filter_map(|index| pool.frame_at(index)).map(|f| (f.addr, f)).collect();
    assert!(listed.values().eq(model.values().map(|(frame, _)| frame)));
    assert_eq!(pool.buffers(), buffers);
}

#[test]
fn a_frame_is_readable_only_under_its_own_live_lease() {
    let mut pool = leased_pool(1);
    install(&mut pool, frame(7, 1));
    assert!(pool.hit(BlockAddr(7), Time(99)).is_some());
    assert!(pool.hit(BlockAddr(7), Time(100)).is_none());
    pool.set_lease(LEASE, Time(200));
    assert!(pool.hit(BlockAddr(7), Time(100)).is_some());
    pool.set_lease(LeaseKey { epoch: 2, ..LEASE }, Time::NEVER);
    assert!(hit(&pool, 7).is_none());
    assert!(pool.get(BlockAddr(7)).is_some());
    assert_eq!(pool.remove(BlockAddr(7)).unwrap().2, 2, "a hidden frame is not hit");
}

#[test]
fn hit_counts_saturate_and_only_the_recent_one_is_reset() {
    let mut pool = leased_pool(1);
    install(&mut pool, frame(7, 1));
    (0..1000).for_each(|_| drop(hit(&pool, 7)));
    assert_eq!(pool.take_recent_hits(BlockAddr(7)), u8::MAX);
    hit(&pool, 7);
    assert_eq!(pool.take_recent_hits(BlockAddr(7)), 1);
    assert_eq!(pool.remove(BlockAddr(7)).unwrap().2, u8::MAX);
}

#[test]
fn pins_outlive_their_frames_and_the_pool() {
    let mut pool = leased_pool(4);
    let reader = pool.reader();
    let pin = |block| {
        install(&mut pool, frame(block, block));
        hit(&pool, block).unwrap()
    };
    let pins: Vec<Page> = (0..2000).map(pin).collect();
    drop(pool);
    assert!(reader.hit(BlockAddr(1999), Time(0)).is_none());
    drop(reader);
    assert!(
        pins.iter().zip(0..).all(|(page, block): (_, u64)| **page == [block as u8; BLOCK_SIZE])
    );
}

#[test]
fn one_page_can_fill_several_frames_and_another_pool() {
    let (mut pool, mut other) = (leased_pool(2), leased_pool(1));
    let page = pool.page(&[9; BLOCK_SIZE]);
    other.install(frame(3, 9), page.clone());
    pool.install(frame(1, 9), page.clone());
    pool.install(frame(2, 9), page);
    let (_, page, _) = pool.remove(BlockAddr(1)).unwrap();
    pool.install(frame(4, 9), page.unwrap());
    assert!(hit(&pool, 1).is_none());
    assert_eq!([hit(&pool, 2).unwrap()[0], hit(&pool, 4).unwrap()[0]], [9, 9]);
    drop(pool);
    assert_eq!(hit(&other, 3).unwrap()[0], 9);
}

#[test]
fn blocks_in_use_survive_a_stream_of_cold_ones() {
    let mut pool = leased_pool(100);
    (0..20).for_each(|block| install(&mut pool, frame(block, 1)));
    for cold in 1000..5000 {
        assert!(hit(&pool, cold % 20).is_some());
        install(&mut pool, frame(cold, 1));
    }
}

#[test]
fn a_pool_without_frames_still_lends_pages() {
    let mut pool = leased_pool(0);
    assert_eq!(pool.page(&[5; BLOCK_SIZE])[0], 5);
    assert!(hit(&pool, 0).is_none());
}

#[test]
fn an_impossible_size_is_an_error() {
    assert!(Pool::new(usize::MAX, 1).is_err());
}

#[test]
fn the_buffer_that_was_freed_last_is_filled_next_even_after_a_burst() {
    let mut pool = Pool::new(16, 1).unwrap();
    drop(Vec::from_iter((0..64).map(|_| pool.page(&[1; BLOCK_SIZE]))));
    let mut fill = || pool.page(&[2; BLOCK_SIZE]).as_ptr();
    let first = fill();
    assert!((0..100).all(|_| fill() == first));
}
