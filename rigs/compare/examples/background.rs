//! Times background work, and what it costs callers.
//!
//! `cargo run --release -p onecopy-compare --example background -- target/release/onecopy DIR 8GiB`
//!
//! Two servers store all the data. Callers read from flash and write at a steady rate, a few blocks
//! far more than the rest, and check every answer.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use onecopy_client::{Client, Options, Placement, Request, Volume, WriteOptions};
use onecopy_cluster::{Control, parse_size, parse_time};
use onecopy_inspect::Status;
use onecopy_launch::{LocalCluster, Role, Spec, Threads};
use onecopy_wire::block::REGIONS;
use onecopy_wire::{BLOCK_SIZE, ServerId};
use tempfile::TempDir;

const SERVER: Role = Role::Server(ServerId(0));
const PATIENCE: Duration = Duration::from_secs(3600);
const WATCHED: Duration = Duration::from_secs(3);
/// Each caller's mean pause between two calls.
const GAP: Duration = Duration::from_micros(500);

#[derive(Parser)]
struct Arguments {
    onecopy: PathBuf,
    dir: PathBuf,
    #[arg(value_parser = parse_size)]
    size: u64,
    #[arg(long, value_parser = parse_time)]
    flash_latency: Option<Duration>,
    #[arg(long, default_value_t = 2)]
    lanes: u32,
    #[arg(long, default_value_t = 8)]
    callers: usize,
}

struct Bench {
    volume: Volume,
    callers: usize,
    /// Each block's latest acknowledged version.
    versions: Vec<AtomicU64>,
}

fn main() -> Result<()> {
    let Arguments { onecopy, dir, size, flash_latency, lanes, callers } = Arguments::parse();
    let dir = TempDir::with_prefix_in("onecopy-background-", dir)?;
    let (servers, ram, threads) = (Some(2), Some(1 << 20), Some(Threads::Each(lanes)));
    let spec = Spec { servers, ram, threads, flash_latency, ..Spec::default() };
    let mut cluster = LocalCluster::start(&onecopy, dir.path(), &spec)?;
    let blocks = size / BLOCK_SIZE as u64;
    Control::new(cluster.file()).create_volume("v", blocks)?;
    let options = Options { cache: 0, ..Options::default() };
    let volume = Client::connect(cluster.file(), options)?.volume("v")?;
    let bench = Bench { volume, callers, versions: (0..blocks).map(|_| 0.into()).collect() };
    bench.fill()?;
    let rest = || {
        thread::sleep(WATCHED);
        Ok(0)
    };
    bench.watch("calm", rest)?;

    cluster.kill(SERVER);
    cluster.restart(SERVER)?;
    let back =
        |it: &Status| it.shards.unprotected.is_empty() && left(it, "reread") > 0 || it.healthy;
    let status = cluster.wait_until(PATIENCE, back)?;
    let unread = blocks * left(&status, "reread") / (REGIONS * status.shards.total) as u64;
    let is_read = |it: &Status| it.damage.rereading.is_empty();
    bench.watch("rereading", || Ok(cluster.wait_until(PATIENCE, is_read).map(|_| unread)?))?;
    cluster.wait_until_settled(PATIENCE)?;

    cluster.kill(SERVER);
    fs::remove_dir_all(cluster.data_dir(SERVER))?;
    thread::sleep(WATCHED);
    bench.watch("calm, on one server", rest)?;
    cluster.restart(SERVER)?;
    bench
        .watch("refilling", || Ok(cluster.wait_until(PATIENCE, |it| it.healthy).map(|_| blocks)?))
}

fn left(status: &Status, task: &str) -> u64 {
    status.background.iter().find(|it| it.task == task).map_or(0, |it| it.progress.left)
}

fn bytes_of(block: u64) -> Vec<u8> {
    block.to_le_bytes().repeat(BLOCK_SIZE / 8)
}

fn uncached() -> WriteOptions {
    WriteOptions { placement: Placement::Uncached, ..WriteOptions::default() }
}

impl Bench {
    fn fill(&self) -> Result<()> {
        let mut queue = self.volume.client().queue(512)?;
        let mut blocks = 0..self.versions.len() as u64;
        while !blocks.is_empty() || queue.in_flight() > 0 {
            if let Some(block) = (!queue.is_full()).then(|| blocks.next()).flatten() {
                queue.submit(
                    &self.volume,
                    0,
                    Request::Write(block, &bytes_of(block), uncached()),
                )?;
            } else {
                queue.wait(PATIENCE).context("no answer")?.result?;
            }
        }
        Ok(())
    }

    /// Prints the callers' waits during `work`, which says how many blocks it has moved.
    fn watch(&self, name: &str, work: impl FnOnce() -> Result<u64>) -> Result<()> {
        let (is_over, started) = (AtomicBool::new(false), Instant::now());
        thread::scope(|scope| {
            let callers = (0..self.callers).map(|_| scope.spawn(|| self.call(&is_over)));
            let (callers, blocks, took) = (Vec::from_iter(callers), work(), started.elapsed());
            is_over.store(true, Relaxed);
            let rate = (blocks? * BLOCK_SIZE as u64) as f64 / took.as_secs_f64() / 1e6;
            print!("{name}: {took:.1?}, {rate:.0} MB/s");
            let calls = callers.into_iter().map(|it| it.join().expect("no panic"));
            let calls = calls.collect::<Result<Vec<_>>>()?;
            for (at, kind) in ["reads", "writes"].into_iter().enumerate() {
                let mut waits = Vec::from_iter(calls.iter().flat_map(|it| &it[at]));
                waits.sort_unstable();
                let [p50, p99] = [50, 99].map(|it| waits[waits.len() * it / 100].as_micros());
                print!("; {} {kind}, p50 {p50} p99 {p99} us", waits.len());
            }
            println!();
            Ok(())
        })
    }

    /// Gives the waits of reads, and of writes.
    fn call(&self, is_over: &AtomicBool) -> Result<[Vec<Duration>; 2]> {
        let mut waits = [Vec::new(), Vec::new()];
        while !is_over.load(Relaxed) || waits[1].is_empty() {
            let block = (rand::random::<f64>().powi(3) * self.versions.len() as f64) as u64;
            let (bytes, latest) = (bytes_of(block), &self.versions[block as usize]);
            let (is_write, least, started) =
                (rand::random_ratio(1, 10), latest.load(Relaxed), Instant::now());
            if is_write {
                latest.fetch_max(self.volume.write_with(block, &bytes, uncached())?.0, Relaxed);
            } else {
                let page = self.volume.scan(block)?;
                ensure!(page[..] == bytes && page.version().0 >= least, "block {block} is wrong");
            }
            waits[usize::from(is_write)].push(started.elapsed());
            thread::sleep(GAP.mul_f64(rand::random_range(0.0..2.0)));
        }
        Ok(waits)
    }
}
