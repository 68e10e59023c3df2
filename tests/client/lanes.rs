//! A node in several lanes is still one node.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use onecopy_client::{BLOCK_SIZE, Options, Placement, Request, Source, Volume};
use onecopy_inspect::{Holder, audit, locate};
use onecopy_wire::BlockAddr;

use crate::common::{PATIENCE, StopOnDrop, eventually, server};
use crate::{BLOCKS, Setup, counter, value_of};

const FRAMES: u64 = 64;

/// The test cluster's three servers have six lanes together.
fn node(setup: &Setup, lanes: usize) -> Volume {
    let cache = FRAMES * BLOCK_SIZE as u64;
    setup.node_with(Options { cache, lanes: Some(lanes), ..Options::default() })
}

fn is_cached_after_a_read(volume: &Volume, blocks: &[u64]) -> bool {
    let hits = blocks.iter().filter(|&&it| volume.read(it).unwrap().source() == Source::Local);
    hits.count() == blocks.len()
}

#[test]
fn it_has_no_more_lanes_than_it_is_allowed_or_than_the_servers_have() {
    let setup = Setup::new();
    assert_eq!([1, 2, 3].map(|most| node(&setup, most).client().lanes()), [1, 2, 3]);
    // A server that is slow to tell its lanes is taken to have three, or one.
    eventually("all servers tell in time", || node(&setup, 32).client().lanes() == 6);
}

#[test]
fn its_cache_holds_any_blocks_that_fit_and_no_more() {
    let setup = Setup::new();
    let volume = node(&setup, 3);
    let shards = setup.control.map().unwrap().shards.len();
    let shard_of = |block| BlockAddr::new(volume.id(), block).shard(shards);
    let mut by_shard = Vec::from_iter(0..BLOCKS);
    by_shard.sort_by_key(|&block| shard_of(block));
    let spread = Vec::from_iter((0..BLOCKS).step_by((BLOCKS / FRAMES) as usize));
    let count = FRAMES as usize;
    for blocks in [&spread, &by_shard[..count], &by_shard[by_shard.len() - count..], &spread] {
        eventually("all of them hit", || is_cached_after_a_read(&volume, blocks));
        eventually("it is full", || volume.client().cached_blocks() == count);
    }
}

#[test]
fn tools_see_one_node_with_all_its_lanes_blocks() {
    let setup = Setup::new();
    let volume = node(&setup, 3);
    let blocks = Vec::from_iter((0..BLOCKS).step_by((BLOCKS / FRAMES) as usize));
    eventually("all of them hit", || is_cached_after_a_read(&volume, &blocks));
    eventually("the audit finds them all", || {
        let audit = audit(setup.cluster.file());
        audit.is_clean() && (audit.database_nodes, audit.copies) == (1, FRAMES)
    });
    for &block in blocks.iter().take(16) {
        eventually("it is in the node", || {
            let found = locate(setup.cluster.file(), BlockAddr::new(volume.id(), block));
            let holders = found.copies.iter().map(|copy| copy.node.clone());
            holders.eq([Holder::Database(volume.client().id().to_string())])
        });
    }
}

/// Keeps writes and reads of its own blocks in flight, and checks each read against the last write.
fn write_and_read(volume: &Volume, blocks: &[u64], stop: &AtomicBool) {
    let (_stop, mut queue) = (StopOnDrop(stop), volume.client().queue(2 * blocks.len()).unwrap());
    for round in (1..).take_while(|_| !stop.load(SeqCst)) {
        let placement = [Placement::Keep, Placement::Evict][round as usize % 2];
        for &block in blocks {
            let bytes = counter(round);
            queue.submit(volume, block, Request::Write(block, &bytes, placement.into())).unwrap();
        }
        while queue.in_flight() > 0 {
            let done = queue.wait(PATIENCE).expect("every call ends");
            match done.result.unwrap().into_page() {
                Some(page) => assert_eq!(value_of(&page), round, "block {}", done.tag),
                None => queue.submit(volume, done.tag, Request::Read(done.tag)).unwrap(),
            }
        }
    }
}

#[test]
fn many_threads_read_their_writes_while_servers_fail_and_come_back() {
    read_writes_while_servers_fail(24, 11);
}

/// Where a core is spare, the background thread serves some of its lanes.
#[test]
fn one_busy_thread_reads_its_writes_while_servers_fail_and_come_back() {
    read_writes_while_servers_fail(1, 2);
}

/// The threads share one block in each `stride`.
fn read_writes_while_servers_fail(threads: u64, stride: usize) {
    let (mut setup, stop) = (Setup::new(), &AtomicBool::new(false));
    let volume = &node(&setup, 6);
    let await_writes = || {
        let goal = volume.client().counters().writes + 600;
        eventually("the writes go on", || {
            assert!(!stop.load(SeqCst), "a thread failed");
            volume.client().counters().writes >= goal
        });
    };
    thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        for thread in 0..threads {
            let blocks = Vec::from_iter((thread..BLOCKS).step_by(threads as usize * stride));
            scope.spawn(move || write_and_read(volume, &blocks, stop));
        }
        await_writes();
        setup.cluster.kill(server(0));
        await_writes();
        setup.cluster.restart(server(0)).unwrap();
        setup.cluster.settle();
        setup.cluster.freeze(server(1)).unwrap();
        await_writes();
        setup.cluster.thaw(server(1)).unwrap();
        setup.cluster.settle();
        await_writes();
    });
    setup.cluster.assert_audit_is_clean();
    eventually("it is within its size", || volume.client().cached_blocks() <= FRAMES as usize);
}
