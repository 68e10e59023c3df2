//! Times what encryption costs, on a cluster in the clear and an encrypted one in turn.
//!
//! `cargo run --release -p onecopy-compare --example encryption -- target/release/onecopy`
//!
//! Several builds may be given, and they take turns too. It wants 8 cores.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use onecopy_compare::{Report, bench, start_edited};
use onecopy_launch::Spec;
use tempfile::TempDir;

#[derive(Parser)]
struct Options {
    #[arg(required = true)]
    builds: Vec<PathBuf>,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    #[arg(long, value_delimiter = ',', default_value = "read,hit,batched,loaded")]
    loads: Vec<Load>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Load {
    /// One read at a time, which evicts nothing. It comes from tmpfs, with no delay.
    Read,
    /// One RAM hit at a time, each with a shipped eviction.
    Hit,
    /// Those hits from enough nodes to keep the servers busy.
    Batched,
    /// The Larkspur mix in an open loop, at the peak's rate for each server.
    Loaded,
}

/// A figure's name, and how to get it from a report of `bench`.
type Figure = (&'static str, fn(&Report) -> Result<f64>);

const READ_P50: Figure = ("p50, us", |it| it.figure("/latency_us/all_misses/p50"));
const HIT_P50: Figure = ("hit p50, us", |it| it.figure("/latency_us/ram_hit/p50"));
const HIT_P99: Figure = ("hit p99, us", |it| it.figure("/latency_us/ram_hit/p99"));
const MISS_MEAN: Figure = ("miss mean, us", |it| it.figure("/latency_us/all_misses/mean"));
const PER_CORE: Figure =
    ("k hits/s a server core", |it| Ok(it.figure("/reads_per_s")? / it.server_cores()? / 1e3));

impl Load {
    fn plan(self) -> (&'static str, &'static [Figure]) {
        match self {
            Self::Read => ("ram-hits --size 64MiB --nodes 1 --depth 1 --cache 0", &[READ_P50]),
            Self::Hit => ("ram-hits --size 64MiB --nodes 1 --depth 1", &[HIT_P50, HIT_P99]),
            Self::Batched => ("ram-hits --size 64MiB --nodes 5 --depth 32", &[PER_CORE]),
            Self::Loaded => ("larkspur --nodes 2 --rate 55k", &[HIT_P50, HIT_P99, MISS_MEAN]),
        }
    }
}

fn main() -> Result<()> {
    let Options { builds, runs, loads } = Options::parse();
    for load in loads {
        let mut reports = Vec::from_iter(builds.iter().map(|_| [Vec::new(), Vec::new()]));
        for _ in 0..runs {
            for (build, [clear, encrypted]) in builds.iter().zip(&mut reports) {
                clear.push(measure(build, load, "never")?);
                encrypted.push(measure(build, load, "always")?);
            }
        }
        for (name, figure) in load.plan().1 {
            println!("{load:?}, {name}: clear | encrypted | change");
            for (build, [clear, encrypted]) in builds.iter().zip(&reports) {
                let (before, clear) = summary(clear, *figure)?;
                let (after, encrypted) = summary(encrypted, *figure)?;
                let change = 100.0 * (after / before - 1.0);
                println!("  {clear} | {encrypted} | {change:+.0}% | {}", build.display());
            }
        }
    }
    Ok(())
}

/// The report of one run, on a new cluster.
fn measure(build: &Path, load: Load, encryption: &str) -> Result<Report> {
    let dir = TempDir::with_prefix_in("onecopy-encryption-", "/dev/shm")?;
    let (servers, ram, flash_micros) = if load == Load::Loaded { (4, 16, 250) } else { (2, 64, 0) };
    let spec = Spec {
        servers: Some(servers),
        ram: Some(ram << 20),
        flash_latency: Some(Duration::from_micros(flash_micros)),
        ..Spec::default()
    };
    let encryption = serde_json::from_value(encryption.into())?;
    let cluster = start_edited(build, dir.path(), &spec, |file| file.encryption = encryption)?;
    let flags = format!("--duration 1s --seed 1 --workload {}", load.plan().0);
    Report::of(bench(build, cluster.file_path(), &flags).output()?)
}

/// The median, and the same in words with the range.
fn summary(reports: &[Report], figure: fn(&Report) -> Result<f64>) -> Result<(f64, String)> {
    let mut runs = reports.iter().map(figure).collect::<Result<Vec<_>>>()?;
    runs.sort_by(f64::total_cmp);
    let (least, median, most) = (runs[0], runs[runs.len() / 2], runs[runs.len() - 1]);
    Ok((median, format!("{median:.1} ({least:.1} to {most:.1})")))
}
