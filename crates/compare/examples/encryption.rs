//! Times what encryption costs, on a cluster in the clear and an encrypted one in turn.
//!
//! `cargo run --release -p onecopy-compare --example encryption -- target/release/onecopy`
//!
//! Several builds may be given, and they take turns too. It wants 8 cores.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use onecopy_client::ClusterFile;
use onecopy_launch::{LocalCluster, Spec};
use serde_json::Value;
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
type Figure = (&'static str, fn(&Value) -> Option<f64>);

const READ_P50: Figure = ("p50, us", |it| it["latency_us"]["all_misses"]["p50"].as_f64());
const HIT_P50: Figure = ("hit p50, us", |it| it["latency_us"]["ram_hit"]["p50"].as_f64());
const HIT_P99: Figure = ("hit p99, us", |it| it["latency_us"]["ram_hit"]["p99"].as_f64());
const MISS_MEAN: Figure = ("miss mean, us", |it| it["latency_us"]["all_misses"]["mean"].as_f64());
const PER_CORE: Figure = ("k hits/s a server core", |it| {
    let cores = it["server_cpu_seconds"].as_f64()? / it["seconds"].as_f64()?;
    Some(it["reads_per_s"].as_f64()? / cores / 1e3)
});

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
        let mut reports = vec![[Vec::new(), Vec::new()]; builds.len()];
        for _ in 0..runs {
            for (build, [clear, encrypted]) in builds.iter().zip(&mut reports) {
                clear.push(measure(build, load, "never")?);
                encrypted.push(measure(build, load, "always")?);
            }
        }
        for (name, figure) in load.plan().1 {
            println!("{load:?}, {name}: clear | encrypted | change");
            for (build, [clear, encrypted]) in builds.iter().zip(&reports) {
                let (before, clear) = summary(clear, *figure).context(name)?;
                let (after, encrypted) = summary(encrypted, *figure).context(name)?;
                let change = 100.0 * (after / before - 1.0);
                println!("  {clear} | {encrypted} | {change:+.0}% | {}", build.display());
            }
        }
    }
    Ok(())
}

/// The report of one run, on a new cluster.
fn measure(build: &Path, load: Load, encryption: &str) -> Result<Value> {
    let dir = TempDir::with_prefix_in("onecopy-encryption-", "/dev/shm")?;
    let (servers, ram, flash_micros) = if load == Load::Loaded { (4, 16, 250) } else { (2, 64, 0) };
    let spec = Spec {
        servers: Some(servers),
        ram: Some(ram << 20),
        flash_latency: Some(Duration::from_micros(flash_micros)),
        ..Spec::default()
    };
    let mut cluster = LocalCluster::prepare(build, dir.path(), &spec)?;
    let mut file = ClusterFile::load(cluster.file_path())?;
    file.encryption = serde_json::from_value(encryption.into())?;
    file.save(cluster.file_path())?;
    cluster.start_all()?;
    cluster.wait_until_settled(Duration::from_secs(60))?;

    let flags = format!("bench --json --duration 1s --seed 1 --workload {}", load.plan().0);
    let mut bench = Command::new(build);
    let output = bench.args(flags.split(' ')).arg("--cluster").arg(cluster.file_path()).output()?;
    ensure!(output.status.success(), "`bench` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// The median, and the same in words with the range.
fn summary(reports: &[Value], figure: fn(&Value) -> Option<f64>) -> Option<(f64, String)> {
    let mut runs = reports.iter().map(figure).collect::<Option<Vec<_>>>()?;
    runs.sort_by(f64::total_cmp);
    let (least, median, most) = (runs.first()?, runs[runs.len() / 2], runs.last()?);
    Some((median, format!("{median:.1} ({least:.1} to {most:.1})")))
}
