//! Times one server with a large, full RAM: its start, its hits, its bookkeeping and its pauses.
//!
//! `cargo run --release -p onecopy-compare --example full_size -- target/release/onecopy 64GiB`
//!
//! RAM is filled with unwritten blocks, which are cached like any others and take no disk.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use onecopy_client::{Client, ClusterFile, Options, Request, Source, Volume};
use onecopy_cluster::{Control, parse_size};
use onecopy_compare::CLUSTER_TIMEOUT;
use onecopy_launch::{LocalCluster, Role, Spec};
use onecopy_net::admin::ServerClient;
use onecopy_wire::inspect::Query;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ServerId};
use tempfile::TempDir;

const LARGE: ServerId = ServerId(0);
const SERVER: Role = Role::Server(LARGE);
/// Larkspur's nodes cache a ninth as much as its servers.
const RAM_PER_CACHE: u64 = 9;
const FILLERS: usize = 4;
/// How long the server is watched after an event.
const AFTERMATH: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Arguments {
    onecopy: PathBuf,
    #[arg(value_parser = parse_size)]
    ram: u64,
}

fn main() -> Result<()> {
    let Arguments { onecopy, ram } = Arguments::parse();
    let dir = TempDir::with_prefix_in("onecopy-full-size-", "/dev/shm")?;
    let spec = Spec { servers: Some(2), ram: Some(BLOCK_SIZE as u64), ..Spec::default() };
    let mut cluster = LocalCluster::start(&onecopy, dir.path(), &spec)?;
    let (file, own_file) = (cluster.file().clone(), dir.path().join("large.toml"));
    let mut large = file.clone();
    large.ram = ram;
    large.save(&own_file)?;
    cluster.set_cluster_file(SERVER, own_file);
    let small_memory = memory(&cluster)?;
    let started = Instant::now();
    cluster.restart(SERVER)?;
    cluster.wait_until_settled(CLUSTER_TIMEOUT)?;
    println!("start, resync and hand-back: {:.1?}", started.elapsed());

    let control = Control::new(&file);
    let blocks = create_volume(&control, (ram + ram / RAM_PER_CACHE) / BLOCK_SIZE as u64)?;
    let nodes = watch(&file, "filling", || fill(&file, &blocks, ram / RAM_PER_CACHE))?;
    let bookkeeping = memory(&cluster)? - small_memory - ram;
    println!("bookkeeping: {:.2}% of RAM", bookkeeping as f64 * 100.0 / ram as f64);
    time_hits(&open(&file, 256 * BLOCK_SIZE as u64)?, &blocks)?;

    watch(&file, "idle", || Ok(()))?;
    let audit = watch(&file, "an audit", || Ok(onecopy_inspect::audit(&file)))?;
    ensure!(audit.is_clean(), "{audit}");
    println!("it saw {} copies", audit.copies);
    watch(&file, "the nodes leave", || {
        nodes.iter().for_each(|node| node.client().close());
        Ok(())
    })?;
    let other = control.create_volume("other", 1)?;
    watch(&file, "a volume is deleted", || Ok(control.delete_volume(&other)?))?;
    cluster.freeze(SERVER)?;
    thread::sleep(AFTERMATH);
    cluster.thaw(SERVER)?;
    watch(&file, "it is deposed", || Ok(cluster.wait_until_settled(CLUSTER_TIMEOUT)?))?;
    Ok(())
}

/// Returns `count` of the new volume's blocks, all led by the large server.
fn create_volume(control: &Control, count: u64) -> Result<Vec<u64>> {
    let (volume, shards) = (control.create_volume("large", 4 * count)?, control.map()?.shards);
    control.set_compression(&volume, true)?;
    let shard = |block| BlockAddr::new(volume.id, block).shard(shards.len()).0 as usize;
    Ok((0..).filter(|&block| shards[shard(block)].home[0] == LARGE).take(count as usize).collect())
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
                queue.wait(CLUSTER_TIMEOUT).context("no answer")?.result?;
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
        let started = Instant::now();
        let (address, credential) = (&file.server(LARGE)?.address, file.client_credential()?);
        let mut server =
            ServerClient::connect(address.as_str(), LARGE, &credential, CLUSTER_TIMEOUT)?;
        let mut longest = started.elapsed();
        while !is_over.load(Relaxed) {
            let started = Instant::now();
            server.ask(&Query::Versions(Vec::new()))?;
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
