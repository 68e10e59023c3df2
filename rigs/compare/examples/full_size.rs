//! Times one server with a large, full RAM and a large index: its memory, its restarts and its pauses.
//!
//! `cargo run --release -p onecopy-compare --example full_size -- target/release/onecopy DIR 48GiB 200`
//!
//! It and its partner each store so many million blocks. Those are zeros in the holes of a sparse
//! file, so reading one costs the device nothing. Each journal and its reserve take 110 bytes a block.
//! `DIR` must seem to have room for the blocks too, as a tmpfs with `size=0` does.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use onecopy_client::{
    Client, ClusterFile, Options, Placement, Request, Source, Volume, WriteOptions,
};
use onecopy_cluster::{Control, parse_size};
use onecopy_inspect::Status;
use onecopy_launch::{LocalCluster, Role, Spec, Threads};
use onecopy_net::admin::ServerClient;
use onecopy_store::Store;
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::inspect::Query;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ServerId, VolumeId};
use tempfile::TempDir;

const LARGE: ServerId = ServerId(0);
const SERVER: Role = Role::Server(LARGE);
/// Larkspur's nodes cache a ninth as much as its servers.
const RAM_PER_CACHE: u64 = 9;
/// As `init` makes it.
const SHARDS: u32 = 256;
const FILLERS: usize = 4;
const PARTNER: Role = Role::Server(ServerId(1));
const PATIENCE: Duration = Duration::from_secs(600);
/// A server of Larkspur's takes so many writes in 18 s.
const MISSED: usize = 50_000;
/// How long the server is watched after an event.
const AFTERMATH: Duration = Duration::from_secs(2);

type Condition = fn(&Status) -> bool;

#[derive(Parser)]
struct Arguments {
    onecopy: PathBuf,
    dir: PathBuf,
    #[arg(value_parser = parse_size)]
    ram: u64,
    millions: u64,
    #[arg(long, default_value_t = 8)]
    lanes: u32,
}

fn main() -> Result<()> {
    let Arguments { onecopy, dir, ram, millions, lanes } = Arguments::parse();
    let dir = TempDir::with_prefix_in("onecopy-full-size-", dir)?;
    let (small, threads) = (Some(u64::from(lanes) << 20), Some(Threads::Each(lanes)));
    let spec = Spec { servers: Some(2), ram: small, threads, ..Spec::default() };
    let mut cluster = LocalCluster::prepare(&onecopy, dir.path(), &spec)?;
    let (mut file, own_file) = (cluster.file().clone(), dir.path().join("large.toml"));
    file.shards = Some(SHARDS);
    cluster.set_file(file.clone())?;
    cluster.start_all()?;
    cluster.wait_until_settled(PATIENCE)?;
    let mut large = file.clone();
    large.ram = ram;
    large.save(&own_file)?;
    cluster.set_cluster_file(SERVER, own_file);
    let (stored, bare) = (millions * 1_000_000, memory(&cluster)? + ram);
    let cached = (ram + ram / RAM_PER_CACHE) / BLOCK_SIZE as u64;
    let blocks = create_volume(&mut cluster, stored, cached)?;
    let print_memory = |cluster: &LocalCluster| {
        println!("memory beyond `ram`: {:.2} GB", (memory(cluster)? - bare) as f64 / 1e9);
        anyhow::Ok(())
    };

    cluster.restart(PARTNER)?;
    come_back(&mut cluster, SERVER, "a start of both")?;
    print_memory(&cluster)?;
    let nodes = watch(&file, "filling", || fill(&file, &blocks, ram / RAM_PER_CACHE))?;
    let volume = open(&file, 256 * BLOCK_SIZE as u64)?;
    time_hits(&volume, &blocks)?;
    watch(&file, "idle", || Ok(()))?;
    audit(&file)?;
    print_memory(&cluster)?;
    watch(&file, "the nodes leave", || {
        nodes.into_iter().for_each(|node| node.client().close());
        Ok(())
    })?;
    let control = Control::new(&file);
    let other = control.create_volume("other", 1)?;
    watch(&file, "a volume is deleted", || Ok(control.delete_volume(&other)?))?;
    watch(&file, "writes", || write(&volume, stored))?;

    for (role, name) in [(PARTNER, "its partner's restart"), (SERVER, "its restart")] {
        let started = Instant::now();
        cluster.terminate(role)?;
        println!("the stop for {name}: {:.1?}", started.elapsed());
        write(&volume, stored)?;
        come_back(&mut cluster, role, name)?;
        print_memory(&cluster)?;
    }
    cluster.kill(SERVER);
    write(&volume, stored)?;
    come_back(&mut cluster, SERVER, "its crash")?;
    print_memory(&cluster)?;
    cluster.freeze(SERVER)?;
    thread::sleep(AFTERMATH);
    cluster.thaw(SERVER)?;
    watch(&file, "it is deposed", || Ok(cluster.wait_until_settled(PATIENCE)?)).map(drop)
}

/// Starts a server, and times each stage until the cluster is as before.
fn come_back(cluster: &mut LocalCluster, role: Role, name: &str) -> Result<()> {
    let (file, started) = (cluster.file().clone(), Instant::now());
    cluster.restart(role)?;
    cluster.wait_until(PATIENCE, |it| it.servers.iter().all(|server| server.pid.is_some()))?;
    println!("after {name}, open in {:.1?}", started.elapsed());
    let is_warm = |it: &Status| it.background.iter().all(|work| work.task != "warming");
    let stages: [(_, Condition); 4] = [
        ("in sync", |it| it.shards.unprotected.is_empty() && it.shards.not_serving.is_empty()),
        ("leading", |it| it.shards.displaced == 0),
        ("warm", is_warm),
        ("healthy", |it| it.settled),
    ];
    watch(&file, "  all that", || {
        stages.into_iter().try_for_each(|(stage, is_reached)| {
            let held = cluster.wait_until(PATIENCE, is_reached)?.servers[0].ram_blocks;
            print!("  {stage} at {:.1?} ({}k in RAM)", started.elapsed(), held / 1000);
            Ok(())
        })
    })
}

fn audit(file: &ClusterFile) -> Result<()> {
    let audit = watch(file, "an audit", || Ok(onecopy_inspect::audit(file)))?;
    println!("it saw {} copies", audit.copies);
    ensure!(audit.is_clean(), "{audit}");
    Ok(())
}

/// Stops the servers, and returns `cached` of the new volume's blocks, all led by the large server.
fn create_volume(cluster: &mut LocalCluster, stored: u64, cached: u64) -> Result<Vec<u64>> {
    let control = Control::new(cluster.file());
    let (volume, shards) = (control.create_volume("large", stored)?, control.map()?.shards);
    let (id, count) = (volume.id, shards.len());
    // Zeros would compress to nothing.
    control.set_compression(&volume, false)?;
    [SERVER, PARTNER].into_iter().try_for_each(|role| cluster.terminate(role))?;
    thread::scope(|scope| {
        let dirs = [SERVER, PARTNER].map(|role| cluster.data_dir(role));
        let fills =
            dirs.map(|it| scope.spawn(move || Store::fill_with_holes(it, id, stored, count)));
        fills.into_iter().try_for_each(|it| it.join().expect("no panic"))
    })?;
    let is_led =
        |&block: &u64| shards[BlockAddr::new(id, block).shard(count).0 as usize].home[0] == LARGE;
    let spread = (0..stored).step_by((stored / cached / 3).max(1) as usize);
    Ok(spread.filter(is_led).take(cached as usize).collect())
}

/// Writes blocks all over the volume.
fn write(volume: &Volume, stored: u64) -> Result<()> {
    let (mut queue, mut left) = (volume.client().queue(128)?, MISSED);
    let options = WriteOptions { placement: Placement::Uncached, ..WriteOptions::default() };
    while left > 0 || queue.in_flight() > 0 {
        if left == 0 || queue.is_full() {
            queue.wait(PATIENCE).context("no answer")?.result?;
        } else {
            let block = rand::random_range(0..stored);
            queue.submit(volume, 0, Request::Write(block, &[1; BLOCK_SIZE], options))?;
            left -= 1;
        }
    }
    Ok(())
}

fn open(file: &ClusterFile, cache: u64) -> Result<Volume> {
    Ok(Client::connect(file, Options { cache, ..Options::default() })?.volume("large")?)
}

/// Reads the blocks through nodes that together have `cache`, and returns those.
fn fill(file: &ClusterFile, blocks: &[u64], cache: u64) -> Result<Vec<Volume>> {
    let read = |share: &[u64]| {
        let volume = open(file, cache / FILLERS as u64)?;
        let mut queue = volume.client().queue(16)?;
        for &block in share {
            if queue.is_full() {
                queue.wait(PATIENCE).context("no answer")?.result?;
            }
            queue.submit(&volume, 0, Request::Read(block))?;
        }
        Ok(volume)
    };
    thread::scope(|scope| {
        let shares = blocks.chunks(blocks.len().div_ceil(FILLERS));
        let fillers: Vec<_> = shares.map(|share| scope.spawn(move || read(share))).collect();
        fillers.into_iter().map(|filler| filler.join().expect("no panic")).collect()
    })
}

/// One at a time, all over RAM.
fn time_hits(volume: &Volume, blocks: &[u64]) -> Result<()> {
    let mut waits = Vec::new();
    while waits.len() < 100_000 {
        let (block, started) = (blocks[rand::random_range(0..blocks.len())], Instant::now());
        if volume.read(block)?.source() == Source::Ram {
            waits.push(started.elapsed());
        }
    }
    waits.sort_unstable();
    let [p50, p99] = [50, 99].map(|share| waits[waits.len() * share / 100]);
    println!("RAM hits: p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

/// Prints how long `event` takes, and the longest that the server leaves a query waiting.
fn watch<T>(file: &ClusterFile, name: &str, event: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_over = AtomicBool::new(false);
    let probe = || {
        let (address, credential) = (&file.server(LARGE)?.address, file.client_credential()?);
        let mut server = ServerClient::connect(address.as_str(), LARGE, &credential, PATIENCE)?;
        // It has blocks of every shard, so every lane must answer.
        let addrs = (0..256).map(|it| BlockAddr::new(VolumeId(1), it * STRIPE_BLOCKS));
        let (query, mut longest) = (Query::Versions(addrs.collect()), Duration::ZERO);
        while !is_over.load(Relaxed) {
            let started = Instant::now();
            server.ask(&query)?;
            longest = longest.max(started.elapsed());
            thread::sleep(Duration::from_micros(200));
        }
        anyhow::Ok(longest)
    };
    thread::scope(|scope| {
        let (probe, started) = (scope.spawn(probe), Instant::now());
        let (outcome, took) = (event(), started.elapsed());
        thread::sleep(AFTERMATH);
        is_over.store(true, Relaxed);
        println!("{name}: {took:.1?}, longest pause {:.1?}", probe.join().expect("no panic")?);
        outcome
    })
}

/// The server's resident bytes.
fn memory(cluster: &LocalCluster) -> Result<u64> {
    let pid = cluster.pid(SERVER).context("the server has stopped")?;
    let statm = fs::read_to_string(format!("/proc/{pid}/statm"))?;
    Ok(statm.split(' ').nth(1).context("no resident size")?.parse::<u64>()? * 4096)
}
