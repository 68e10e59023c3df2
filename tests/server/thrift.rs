//! What a server does not spend: allocations on a RAM hit, memory on discards, and CPU time while it is idle.

use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_client::{Placement, Request};
use onecopy_server::run_until;
use onecopy_wire::inspect::Task;

use crate::allocator::{allocations, count_lanes, count_this_thread};
use crate::common::process::resident_memory_kib;
use crate::common::{PATIENCE, TestCluster, eventually, pattern, server};
use crate::{FIRST, assert_serves, status};

#[test]
fn ram_hits_and_evictions_allocate_nothing() {
    const BLOCKS: u64 = 512;
    let mut cluster = TestCluster::start(2);
    cluster.kill(server(0));
    let (file, data) = (cluster.file().clone(), cluster.data_dir(server(0)).to_owned());
    let (stop, stopper) = UnixStream::pair().unwrap();
    let counted = thread::spawn(move || {
        count_this_thread();
        count_lanes();
        run_until(&file, FIRST, &data, stop)
    });
    eventually("it answers", || status(cluster.file(), FIRST).is_ok());
    cluster.settle();
    cluster.onecopy("volume create cycled --size 64MiB --compression").ok();
    let volume = cluster.client(1 << 20).volume("cycled").unwrap();
    for block in 0..BLOCKS {
        volume.write(block, &pattern(block, 0)).unwrap();
    }

    let before = allocations();
    eventually("the heartbeats' allocations are seen", || allocations() > before);

    // Heartbeats and leases do allocate, so look for a lap that none falls into.
    let hits = || status(cluster.file(), FIRST).unwrap().counters.ram_hits;
    eventually("a lap of RAM hits has allocated nothing", || {
        let hits_before = hits();
        // The server allocates as it ends that query's connection, which is after it has answered.
        thread::sleep(Duration::from_millis(10));
        let before = allocations();
        volume.read_many(0..BLOCKS).unwrap();
        allocations() == before && hits() > hits_before + BLOCKS / 8
    });
    drop((volume, stopper));
    counted.join().unwrap().unwrap();
}

#[test]
#[ignore = "writes 600,000 blocks"]
fn rounds_of_scattered_writes_and_discards_barely_grow_a_server() {
    const BLOCKS: u64 = 100_000;
    const STEP: u64 = 16;
    const DEPTH: usize = 64;
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create thin --size 1TiB").ok();
    let (volume, bytes) = (cluster.client(0).volume("thin").unwrap(), pattern(0, 0));
    let mut queue = volume.client().queue(DEPTH).unwrap();
    let resident = [0, 1, 2, 3, 4, 5].map(|round| {
        let range = round * 10_000_000..round * 10_000_000 + BLOCKS * STEP;
        let mut blocks = range.clone().step_by(STEP as usize).peekable();
        while blocks.peek().is_some() || queue.in_flight() > 0 {
            for block in blocks.by_ref().take(DEPTH - queue.in_flight()) {
                let write = Request::Write(block, &bytes, Placement::Uncached.into());
                queue.submit(&volume, block, write).unwrap();
            }
            queue.wait(PATIENCE).expect("the writes go on ending").result.unwrap();
        }
        volume.discard_range(range).unwrap();
        resident_memory_kib(cluster.pid(server(0)).unwrap())
    });
    println!("{resident:?} KiB");
    assert!(resident[5] < resident[0] + (20 << 10), "it grew by 20 MiB or more");
}

#[test]
fn an_idle_server_with_a_node_connected_does_not_poll() {
    let cluster = TestCluster::start(2);
    assert_serves(&cluster, "idle");
    let volume = cluster.client(1 << 20).volume("idle").unwrap();
    volume.read_many(0..64).unwrap();
    eventually("the work of its start has ended", || {
        let background = status(cluster.file(), FIRST).unwrap().background;
        // The scrub spreads its regions over days.
        Task::ALL.iter().zip(background).all(|(&task, it)| task == Task::Scrub || it.left == 0)
    });

    let used = || Duration::from_micros(status(cluster.file(), FIRST).unwrap().cpu_micros);
    let (started, before) = (Instant::now(), used());
    thread::sleep(Duration::from_secs(1));
    let used = used() - before;
    assert!(used < started.elapsed() / 10, "{used:?}");
}
