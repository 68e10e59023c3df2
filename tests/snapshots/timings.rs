//! What snapshots and clones cost. Their entries in `journal/` have the figures.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_client::{Placement, Source, Volume};
use onecopy_launch::{Spec, Threads};
use rand::seq::SliceRandom;

use crate::common::{StopOnDrop, TestCluster, fill, pattern};

const BLOCKS: u64 = 16_384;
/// Of each kind of call in a round.
const CALLS: usize = 500;

/// Every flush takes 500 µs and every read of flash 250 µs. Both volumes are written in full.
fn start() -> (TestCluster, [Volume; 2]) {
    let cluster = TestCluster::with(&Spec {
        servers: Some(3),
        ram: Some(64 << 20),
        flash_latency: Some(Duration::from_micros(250)),
        sync_latency: Some(Duration::from_micros(500)),
        threads: Some(Threads::Each(1)),
        ..Spec::default()
    });
    let client = cluster.client(0);
    let volumes = ["plain", "db"].map(|name| {
        cluster.onecopy(&format!("volume create {name} --size 128MiB")).ok();
        let volume = client.volume(name).unwrap();
        fill(&volume, 0..BLOCKS, 0, Placement::Uncached);
        volume
    });
    (cluster, volumes)
}

fn timed<T>(call: impl FnOnce() -> T) -> Duration {
    let began = Instant::now();
    call();
    began.elapsed()
}

fn summary(mut times: Vec<Duration>) -> String {
    times.sort();
    let [median, p99, most] =
        [500, 990, 1000].map(|it| times[(times.len() - 1) * it / 1000].as_micros());
    format!("{median}/{p99}/{most}")
}

/// Makes the call for each block, on the two volumes in turn.
fn compare(what: &str, volumes: &[Volume; 2], blocks: &[u64], call: impl Fn(&Volume, u64)) {
    let pairs =
        blocks.iter().map(|&block| volumes.each_ref().map(|it| timed(|| call(it, block))).into());
    let (plain, other) = pairs.unzip();
    println!("{what}: {} in the plain volume, {} in the other", summary(plain), summary(other));
}

#[test]
#[ignore = "a measurement"]
fn calls_with_100_snapshots_and_with_none() {
    let (cluster, volumes) = start();
    let (mut blocks, bytes) = (Vec::from_iter(0..BLOCKS), pattern(0, 1));
    blocks.shuffle(&mut rand::rng());
    (0..100).for_each(|it| _ = cluster.onecopy(&format!("snapshot create db@{it}")).ok());
    println!("median/p99/most in µs");
    for blocks in blocks.chunks(CALLS).take(3) {
        compare_calls(&volumes, blocks, &bytes);
    }
}

fn compare_calls(volumes: &[Volume; 2], blocks: &[u64], bytes: &[u8]) {
    // Two random blocks may be neighbours, and start a read-ahead.
    let read = |source| {
        move |it: &Volume, block| {
            assert!([source, Source::Ahead].contains(&it.scan(block).unwrap().source()));
        }
    };
    let write = |it: &Volume, block| _ = it.write_with(block, bytes, Placement::Evict).unwrap();
    compare("flash read", volumes, blocks, read(Source::Flash));
    compare("first write", volumes, blocks, write);
    compare("later write", volumes, blocks, write);
    compare("RAM hit", volumes, blocks, read(Source::Ram));
}

#[test]
#[ignore = "a measurement"]
fn calls_in_a_clone_and_in_a_plain_volume() {
    let (cluster, [plain, _]) = start();
    let (mut blocks, bytes) = (Vec::from_iter(0..BLOCKS), pattern(0, 1));
    blocks.shuffle(&mut rand::rng());
    let run = |line: &str| timed(|| cluster.onecopy(line).ok());
    cluster.onecopy("volume resize db --size 30TB").ok();
    run("snapshot create db@a");
    println!("median/p99/most in µs");
    let times = (0..30).map(|it| run(&format!("volume clone db@a clone-{it}")));
    println!("volume clone of 30 TB: {}", summary(times.collect()));
    println!("volume flatten of 128 MiB: {}", summary(vec![run("volume flatten clone-1")]));
    for (turn, blocks) in blocks.chunks(CALLS).take(6).enumerate() {
        println!("against a {} clone", ["thin", "flat"][turn % 2]);
        let clone = plain.client().volume(&format!("clone-{}", turn % 2)).unwrap();
        compare_calls(&[plain.clone(), clone], blocks, &bytes);
    }
}

#[test]
#[ignore = "a measurement"]
fn taking_and_deleting_under_four_writers() {
    let (cluster, [_, db]) = start();
    let under_writes = |what: &str, work: &dyn Fn() -> Vec<Duration>| {
        let stop = AtomicBool::new(false);
        let write = || {
            let (bytes, blocks) =
                (pattern(0, 1), std::iter::repeat_with(|| rand::random_range(0..BLOCKS)));
            let blocks = blocks.take_while(|_| !stop.load(SeqCst));
            Vec::from_iter(blocks.map(|it| timed(|| db.write(it, &bytes).unwrap())))
        };
        thread::scope(|scope| {
            let (writers, stop) = ([(); 4].map(|()| scope.spawn(write)), StopOnDrop(&stop));
            let times = summary(work());
            drop(stop);
            let writes = writers.into_iter().flat_map(|it| it.join().unwrap()).collect();
            println!("{what}: {times}, and writes meanwhile {}", summary(writes));
        });
    };
    let run = |line: String| timed(|| cluster.onecopy(&line).ok());
    cluster.onecopy("snapshot create db@old").ok();
    println!("median/p99/most in µs");
    for round in 0..3 {
        under_writes("volume list", &|| (0..30).map(|_| run("volume list".into())).collect());
        under_writes("create", &|| {
            (0..30).map(|it| run(format!("snapshot create db@{round}-{it}"))).collect()
        });
        fill(&db, 0..BLOCKS, 2, Placement::Uncached);
        under_writes("delete 128 MiB", &|| {
            vec![run(format!("snapshot delete db@{round}-29 --yes"))]
        });
    }
}
