//! More work than a link can carry costs time, and never an error or the link.

#[path = "../common/mod.rs"]
mod common;
mod narrow;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use common::{PATIENCE, StopOnDrop, TestCluster, assert_holds, eventually, fill, pattern, server};
use narrow::Narrow;
use onecopy_client::{
    Client, ClusterFile, Error, Options, Placement, Queue, Request, Response, Volume, WriteOptions,
};
use onecopy_cluster::Control;
use onecopy_launch::Spec;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ServerId, Version};

const DEPTH: usize = 16_384;
const FIRST: ServerId = ServerId(0);

/// A volume on a node with no cache, whose calls do not run out of time on a slow machine.
fn open(file: &ClusterFile) -> Volume {
    let options = Options { cache: 0, timeout: 3 * PATIENCE, ..Options::default() };
    Client::connect(file, options).unwrap().volume("data").unwrap()
}

/// Makes the volume, and gives `count` of its blocks whose primary is [`FIRST`].
fn blocks_of_first(cluster: &TestCluster, count: usize) -> Vec<u64> {
    let control = Control::new(cluster.file());
    control.set_compression(&control.create_volume("data", 1 << 20).unwrap(), true).unwrap();
    let (id, shards) = (open(cluster.file()).id(), control.map().unwrap().shards);
    let shard = |block| shards[BlockAddr::new(id, block).shard(shards.len()).0 as usize];
    (0..).filter(|&block| shard(block).home[0] == FIRST).take(count).collect()
}

/// Submits one request for each block before it collects any, and gives each block's result.
fn flood(
    volume: &Volume,
    blocks: &[u64],
    submit: impl Fn(&mut Queue, u64) -> Result<(), Error>,
) -> Vec<(u64, Result<Response, Error>)> {
    let queues = blocks.chunks(DEPTH).map(|share| {
        let mut queue = volume.client().queue(DEPTH).unwrap();
        share.iter().for_each(|&block| submit(&mut queue, block).unwrap());
        queue
    });
    let mut results = Vec::new();
    for mut queue in Vec::from_iter(queues) {
        while queue.in_flight() > 0 {
            let completion = queue.wait(PATIENCE).expect("the calls go on ending");
            results.push((completion.tag, completion.result));
        }
    }
    results
}

#[test]
fn queues_full_of_writes_cross_a_narrow_link_once() {
    let cluster = TestCluster::start(2);
    let blocks = blocks_of_first(&cluster, 4 * DEPTH);
    let narrow = Narrow::new(cluster.file(), None, 100_000_000);
    let volume = open(&narrow.file);
    volume.settle().unwrap();
    // The others carry their bytes and then fail their condition, which spares the disks.
    let is_stored = |block: u64| block.is_multiple_of(64);
    let filler = pattern(0, 0);
    let results = flood(&volume, &blocks, |queue, block| {
        let own = is_stored(block).then(|| pattern(block, 1));
        let request = match &own {
            Some(bytes) => Request::Write(block, bytes, Placement::Evict.into()),
            None => Request::Write(block, &filler, WriteOptions::only_at(Version(1))),
        };
        queue.submit(&volume, block, request)
    });
    for (block, result) in results {
        match result {
            Ok(_) if is_stored(block) => assert_holds(&volume, block..block + 1, 1),
            Err(Error::Conflict { .. }) if !is_stored(block) => {}
            other => panic!("block {block}: {other:?}"),
        }
    }
    assert_eq!(volume.client().counters().disconnections, 0);
    let (carried, once) = (narrow.carried(), (blocks.len() * BLOCK_SIZE) as u64);
    assert!(carried < once * 3 / 2, "{carried} bytes were carried for {once}");
}

#[test]
fn a_queue_full_of_reads_from_slow_flash_crosses_a_narrow_link() {
    let latency = Some(Duration::from_millis(20));
    let spec =
        Spec { servers: Some(2), ram: Some(1 << 20), flash_latency: latency, ..Spec::default() };
    let cluster = TestCluster::with(&spec);
    let blocks = blocks_of_first(&cluster, 7000);
    let direct = open(cluster.file());
    for run in blocks.chunk_by(|a, b| a + 1 == *b) {
        fill(&direct, run[0]..run[0] + run.len() as u64, 1, Placement::Evict);
    }
    let volume = open(&Narrow::new(cluster.file(), None, 10_000_000).file);
    let scan = |queue: &mut Queue, block| queue.submit(&volume, block, Request::Scan(block));
    for (block, result) in flood(&volume, &blocks, scan) {
        assert!(result.unwrap().into_page().unwrap()[..] == pattern(block, 1), "block {block}");
    }
    assert_eq!(volume.client().counters().disconnections, 0);
}

#[test]
fn writes_that_outrun_the_link_to_the_mirror_leave_room_for_heartbeats() {
    let mut cluster = TestCluster::start(2);
    let narrow = Narrow::new(cluster.file(), Some(FIRST), 4_000_000);
    let path = cluster.dir().join("narrow.toml");
    narrow.file.save(&path).unwrap();
    cluster.set_cluster_file(server(FIRST.0), path);
    cluster.terminate(server(FIRST.0)).unwrap();
    cluster.restart(server(FIRST.0)).unwrap();
    cluster.settle();
    let (blocks, done) = (blocks_of_first(&cluster, 3072), AtomicBool::new(false));
    let revisions = || {
        let shards = Control::new(cluster.file()).map().unwrap().shards;
        Vec::from_iter(shards.iter().map(|it| it.revision))
    };
    let (before, file) = (revisions(), cluster.file());
    thread::scope(|scope| {
        let _stop = StopOnDrop(&done);
        for share in blocks.chunks(256) {
            scope.spawn(|| keep_writing(&open(file), share, &done));
        }
        eventually("the link is busy", || narrow.carried() > 4 << 20);
        // A new node is answered only once a heartbeat has told the mirror of it.
        eventually("a heartbeat waits behind under a third of the 24 MiB of writes", || {
            let (newcomer, start) = (open(file), narrow.carried());
            newcomer.scan(blocks[0]).unwrap();
            narrow.carried() - start < 8 << 20
        });
    });
    assert_eq!(revisions(), before);
}

/// Writes the blocks again and again, and at the end checks them.
fn keep_writing(volume: &Volume, blocks: &[u64], done: &AtomicBool) {
    for round in 1.. {
        let results = flood(volume, blocks, |queue, block| {
            let (bytes, options) = (pattern(block, round), Placement::Evict.into());
            queue.submit(volume, block, Request::Write(block, &bytes, options))
        });
        results.into_iter().for_each(|(_, result)| drop(result.unwrap()));
        if done.load(Ordering::SeqCst) {
            return blocks.iter().for_each(|&it| assert_holds(volume, it..it + 1, round));
        }
    }
}

#[test]
fn a_disk_that_reads_far_slower_than_its_partners_is_dropped_once_its_queue_is_long() {
    let mut cluster =
        TestCluster::with(&Spec { servers: Some(2), ram: Some(1 << 20), ..Spec::default() });
    let path = cluster.dir().join("slow.toml");
    let mut slow = cluster.file().clone();
    // About 210 reads a second, which is not yet slow by itself.
    slow.flash_latency = Duration::from_millis(600);
    slow.save(&path).unwrap();
    let blocks = Vec::from_iter(0..=*blocks_of_first(&cluster, 2500).last().unwrap());
    let volume = open(cluster.file());
    fill(&volume, 0..blocks.len() as u64, 1, Placement::Uncached);
    cluster.set_cluster_file(server(FIRST.0), path);
    cluster.terminate(server(FIRST.0)).unwrap();
    cluster.restart(server(FIRST.0)).unwrap();
    cluster.settle();

    let terms = || {
        let shards = Control::new(cluster.file()).map().unwrap().shards;
        Vec::from_iter(shards.iter().map(|it| it.term))
    };
    let before = terms();
    let scan = |queue: &mut Queue, block| queue.submit(&volume, block, Request::Scan(block));
    eventually("its partner takes over", || {
        for (block, result) in flood(&volume, &blocks, scan) {
            assert!(result.unwrap().into_page().unwrap()[..] == pattern(block, 1), "block {block}");
        }
        terms() != before
    });
}

/// Floods `volume` with reads of `blocks` until `holds`.
fn read_until(volume: &Volume, blocks: &[u64], what: &str, holds: impl FnMut() -> bool) {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = StopOnDrop(&is_done);
        scope.spawn(|| {
            let mut queue = volume.client().queue(DEPTH).unwrap();
            let mut blocks = blocks.iter().cycle();
            while !is_done.load(Ordering::SeqCst) {
                for &block in blocks.by_ref().take(2048 - queue.in_flight()) {
                    queue.submit(volume, block, Request::Scan(block)).unwrap();
                }
                queue.wait(PATIENCE).expect("the calls go on ending").result.unwrap();
            }
        });
        eventually(what, holds);
    });
}

/// Stores blocks that [`FIRST`] leads, none of them next to another, so that none is read ahead.
fn stored_blocks_of_first(cluster: &TestCluster) -> Vec<u64> {
    let blocks = Vec::from_iter(blocks_of_first(cluster, 3 * 2048).into_iter().step_by(3));
    let volume = open(cluster.file());
    let results = flood(&volume, &blocks, |queue, block| {
        let bytes = pattern(block, 1);
        queue.submit(&volume, block, Request::Write(block, &bytes, Placement::Uncached.into()))
    });
    assert!(results.iter().all(|(_, result)| result.is_ok()));
    blocks
}

/// Disks that take 5 ms for a read, but for that of [`FIRST`], and blocks that it leads.
fn with_a_slow_disk(servers: u32) -> (TestCluster, Vec<u64>) {
    let (ram, flash_latency) = (Some(1 << 20), Some(Duration::from_millis(5)));
    let mut cluster =
        TestCluster::with(&Spec { servers: Some(servers), ram, flash_latency, ..Spec::default() });
    let blocks = stored_blocks_of_first(&cluster);
    // It still ends enough reads a second for its queue to be excused beside an equal.
    let (mut slow, path) = (cluster.file().clone(), cluster.dir().join("slow.toml"));
    slow.flash_latency = Duration::from_millis(600);
    slow.save(&path).unwrap();
    cluster.set_cluster_file(server(0), path);
    cluster.terminate(server(0)).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    (cluster, blocks)
}

#[test]
fn a_slow_disk_loses_its_shards_to_an_idle_partner() {
    let (cluster, blocks) = with_a_slow_disk(2);
    let control = Control::new(cluster.file());
    read_until(&open(cluster.file()), &blocks, "the slow disk leaves its shards", || {
        control.map().is_ok_and(|map| map.shards.iter().any(|it| !it.has_in_sync(FIRST)))
    });
}

/// It ends about 210 reads a second, and is asked for five thirds of that for 20 s.
#[test]
#[ignore = "times a failover, so it needs a quiet host"]
fn no_call_waits_over_5_s_for_a_slow_disk_beside_idle_partners() {
    const GAP: Duration = Duration::from_micros(1_000_000 / 350);
    let (cluster, blocks) = with_a_slow_disk(3);
    let volume = open(cluster.file());
    let (mut queue, began) = (volume.client().queue(DEPTH).unwrap(), Instant::now());
    let due = |call: u64| began + GAP * call as u32;
    let block = |call: u64| blocks[call as usize % blocks.len()];
    let (mut calls, mut longest) = ((0..20 * 350).peekable(), Duration::ZERO);
    while calls.peek().is_some() || queue.in_flight() > 0 {
        while let Some(call) = calls.next_if(|&it| due(it) <= Instant::now()) {
            queue.submit(&volume, call, Request::Scan(block(call))).unwrap();
        }
        if let Some(done) = queue.wait(GAP) {
            longest = longest.max(due(done.tag).elapsed());
            assert!(done.result.unwrap().into_page().unwrap()[..] == pattern(block(done.tag), 1));
        }
    }
    println!("the longest call took {longest:?}");
    assert!(longest <= Duration::from_secs(5), "a call waited too long");
}

#[test]
fn status_names_a_server_whose_link_is_too_narrow_for_its_calls() {
    let cluster = TestCluster::start(2);
    let blocks = stored_blocks_of_first(&cluster);
    let volume = open(&Narrow::new(cluster.file(), Some(ServerId(1)), 500_000).file);
    read_until(&volume, &blocks, "status warns of the queue", || {
        let warnings = onecopy_inspect::status(cluster.file()).warnings;
        warnings.iter().any(|it| it.code == "calls-queue" && it.cause.starts_with("server 0"))
    });
}

#[test]
fn status_is_degraded_for_as_long_as_calls_time_out() {
    let cluster = TestCluster::start(2);
    let blocks = stored_blocks_of_first(&cluster);
    let volume = open(&Narrow::new(cluster.file(), Some(ServerId(1)), 500_000).file);
    let hasty = volume.with_timeout(Duration::from_millis(600));
    eventually("status tells of the timeouts", || {
        flood(&hasty, &blocks, |queue, block| queue.submit(&hasty, block, Request::Scan(block)));
        let status = onecopy_inspect::status(cluster.file());
        let warns = status.warnings.iter().any(|it| it.code == "calls-time-out");
        assert!(!(warns && status.healthy));
        warns
    });
    eventually("it is healthy again", || onecopy_inspect::status(cluster.file()).healthy);
}
