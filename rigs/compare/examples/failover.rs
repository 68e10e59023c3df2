//! Times what the loss of one server costs the Larkspur cluster under an open-loop load.
//!
//! `cargo run --release -p onecopy-compare --example failover -- target/release/onecopy`
//!
//! Each fault comes just after `bench` begins to measure. So the longest wait is the time until
//! service resumed, and the percentiles cover the failover and what follows it.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use onecopy_compare::{CLUSTER_TIMEOUT, Report, bench, start_edited};
use onecopy_launch::{LocalCluster, Role, Spec, cores};
use onecopy_wire::ServerId;
use tempfile::TempDir;

const VICTIM: Role = Role::Server(ServerId(0));
/// `bench` reports on its warm-up 5 s into it. It is this much longer, which outlasts a fence.
const NOTICE: Duration = Duration::from_millis(1600);
/// How long after the warm-up a fault comes.
const MARGIN: Duration = Duration::from_millis(400);
/// Asking for the status dials every process, so doing it often would add to the waits.
const STATUS_GAP: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Options {
    onecopy: PathBuf,
    #[arg(long, default_value_t = 36)]
    servers: u32,
    #[arg(long, default_value = "500k")]
    rate: String,
    #[arg(long, default_value = "5s")]
    duration: String,
    #[arg(long, default_value = "fast")]
    fence: String,
    #[arg(long, value_delimiter = ',', default_value = "none,kill,freeze,empty-disk")]
    faults: Vec<Fault>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    None,
    Kill,
    Freeze,
    /// A kill, and a restart that must copy everything.
    EmptyDisk,
    /// The same with the kill in the warm-up. `--duration 1s` then covers only the copying.
    Resync,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let dir = TempDir::with_prefix_in("onecopy-failover-", "/dev/shm")?;
    // On a thread of its own, so that `bench` finds the cores that the servers leave.
    let started = thread::scope(|scope| scope.spawn(|| start(&options, &dir)).join());
    let mut cluster = started.expect("no panic")?;
    println!(
        "fault reads/s | RAM hit p50 p99 us | other shards' | longest read, write ms | settled s"
    );
    for &fault in &options.faults {
        let (report, settled) = measure(&options, &mut cluster, fault)?;
        println!(
            "{fault:?} {:.0} | {:.0} {:.0} | {:.0} {:.0} | {:.0} {:.0} | {settled:.1?}",
            report.figure("/reads_per_s")?,
            report.figure("/latency_us/ram_hit/p50")?,
            report.figure("/latency_us/ram_hit/p99")?,
            report.figure("/latency_us/other_shards/p50")?,
            report.figure("/latency_us/other_shards/p99")?,
            report.figure("/latency_us/all_misses/max")? / 1e3,
            report.figure("/latency_us/write/max")? / 1e3,
        );
        cluster.restart(VICTIM)?;
        cluster.wait_until_settled(CLUSTER_TIMEOUT)?;
    }
    Ok(())
}

fn start(options: &Options, dir: &TempDir) -> Result<LocalCluster> {
    let spec = Spec {
        servers: Some(options.servers),
        ram: Some(52 << 20),
        flash_latency: Some(Duration::from_micros(250)),
        ..Spec::default()
    };
    cores::leave_some_for_nodes(options.servers as usize)?;
    let fence = serde_json::from_value(options.fence.as_str().into())?;
    start_edited(&options.onecopy, dir.path(), &spec, |file| file.fence = fence)
}

/// The report of `bench`, and how long the resync and the hand-back took, if there were any.
fn measure(
    options: &Options,
    cluster: &mut LocalCluster,
    fault: Fault,
) -> Result<(Report, Option<Duration>)> {
    let flags = "--workload larkspur --apart-from 0 --no-audit --rate";
    let mut run = bench(&options.onecopy, cluster.file_path(), flags)
        .args([&options.rate, "--warmup", &format!("{}ms", 5000 + NOTICE.as_millis())])
        .args(["--duration", &options.duration])
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let mut notes =
        BufReader::new(run.stderr.take().expect("it is piped")).lines().map_while(Result::ok);
    notes.find(|line| line.starts_with("warming up")).context("`bench` did not start")?;
    let settled = inject(cluster, fault)?;
    let notes: Vec<_> = notes.collect();
    let report = Report::of(run.wait_with_output()?).with_context(|| notes.join("\n"))?;
    Ok((report, settled))
}

fn inject(cluster: &mut LocalCluster, fault: Fault) -> Result<Option<Duration>> {
    if !matches!(fault, Fault::Resync) {
        thread::sleep(NOTICE + MARGIN);
    }
    match fault {
        Fault::None => {}
        Fault::Kill => cluster.kill(VICTIM),
        Fault::Freeze => cluster.freeze(VICTIM)?,
        Fault::Resync => {
            let warm = Instant::now() + NOTICE;
            lose_disk(cluster)?;
            thread::sleep(warm.saturating_duration_since(Instant::now()));
            cluster.restart(VICTIM)?;
        }
        Fault::EmptyDisk => {
            lose_disk(cluster)?;
            let started = Instant::now();
            cluster.restart(VICTIM)?;
            while started.elapsed() < CLUSTER_TIMEOUT {
                thread::sleep(STATUS_GAP);
                if onecopy_inspect::status(cluster.file()).settled {
                    break;
                }
            }
            return Ok(Some(started.elapsed()));
        }
    }
    Ok(None)
}

fn lose_disk(cluster: &mut LocalCluster) -> Result<()> {
    cluster.kill(VICTIM);
    Ok(fs::remove_dir_all(cluster.data_dir(VICTIM))?)
}
