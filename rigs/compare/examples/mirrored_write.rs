//! Times a mirrored write beside a bare write and `fdatasync`, with both servers on one disk.
//!
//! `cargo run --release -p onecopy-compare --example mirrored_write -- DIR target/release/onecopy`
//!
//! Several binaries of one wire version take turns. A disk's speed drifts, so the bare write is timed before each.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use onecopy_compare::{Report, bench};
use onecopy_launch::{LocalCluster, Spec};
use onecopy_wire::{BLOCK_SIZE, Block};

const BARE_WRITES: u64 = 1024;

#[derive(Parser)]
struct Options {
    /// A directory on the disk.
    dir: PathBuf,
    #[arg(required = true)]
    binaries: Vec<PathBuf>,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// How many blocks the random writes go to.
    #[arg(long, default_value_t = 16_384)]
    blocks: u64,
}

#[repr(align(4096))]
struct Aligned(Block);

fn main() -> Result<()> {
    let options = Options::parse();
    println!(
        "bare p50 us, two at once | one at a time p50 p99 us, cores | 256 at a time /s, cores"
    );
    for binary in (0..options.rounds).flat_map(|_| &options.binaries) {
        let dir = tempfile::tempdir_in(&options.dir)?;
        let [alone, paired] = [1, 2].map(|writers| bare_writes(dir.path(), writers));
        let spec = Spec { servers: Some(2), ram: Some(16 << 20), ..Spec::default() };
        let cluster = LocalCluster::start(binary, &dir.path().join("cluster"), &spec)?;
        let run = |depth, count| writes(binary, &cluster, (depth, count), options.blocks);
        let ([p50, p99, _, cores], [.., rate, busy_cores]) = (run(1, 3000)?, run(256, 80_000)?);
        println!(
            "{} {} | {p50:.0} {p99:.0} {cores:.1} | {rate:.0} {busy_cores:.1} | {}",
            alone?.as_micros(),
            paired?.as_micros(),
            binary.display()
        );
    }
    Ok(())
}

/// The median overwrite and `fdatasync`, while this many threads make them, each in its own file.
fn bare_writes(dir: &Path, writers: usize) -> Result<Duration> {
    let mut files = Vec::new();
    for path in (0..writers).map(|number| dir.join(format!("bare-{number}"))) {
        fs::write(&path, vec![1; BARE_WRITES as usize * BLOCK_SIZE])?;
        File::open(&path)?.sync_all()?;
        files.push(File::options().write(true).custom_flags(libc::O_DIRECT).open(path)?);
    }
    let overwrite = |file: &File, number: u64| {
        let (block, started) = (Aligned([2; BLOCK_SIZE]), Instant::now());
        file.write_all_at(&block.0, number * BLOCK_SIZE as u64)?;
        file.sync_data().map(|()| started.elapsed())
    };
    let mut times = thread::scope(|scope| {
        let run = |file| (0..BARE_WRITES).map(|at| overwrite(file, at)).collect();
        let threads = Vec::from_iter(files.iter().map(|file| scope.spawn(move || run(file))));
        let each = threads.into_iter().map(|thread| thread.join().expect("no panic"));
        each.collect::<std::io::Result<Vec<Vec<_>>>>().map(|each| each.concat())
    })?;
    times.sort_unstable();
    Ok(times[times.len() / 2])
}

/// The p50, p99, rate and servers' cores of random writes by one node.
fn writes(
    binary: &Path,
    cluster: &LocalCluster,
    (depth, count): (u32, usize),
    blocks: u64,
) -> Result<[f64; 4]> {
    let trace = tempfile::NamedTempFile::new()?;
    let lines = (0..count).map(|_| format!("0,W,{}\n", rand::random_range(0..blocks)));
    fs::write(&trace, format!("node,op,block\n{}", String::from_iter(lines)))?;
    let flags = format!("--no-audit --depth {depth} --trace");
    let report =
        Report::of(bench(binary, cluster.file_path(), &flags).arg(trace.path()).output()?)?;
    Ok([
        report.figure("/latency_us/write/p50")?,
        report.figure("/latency_us/write/p99")?,
        report.figure("/accesses_per_s")?,
        report.server_cores()?,
    ])
}
