//! The goals that put the Larkspur load on a cluster with a fault.

use std::process::Child;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use onecopy_compare::Report;
use rustix::process::{Signal, kill_process};

use super::larkspur::Site;
use super::table::*;
use super::{Contender, Contest, Setting, network};
use crate::onecopy::{Build, Cluster};

type Fault = (&'static str, Option<Signal>);

pub const KILL: Fault = ("kill", Some(Signal::KILL));
pub const FREEZE: Fault = ("freeze", Some(Signal::STOP));
const CALM: Fault = ("calm", None);

/// At the peak, storage RAM turns over three times in this.
const WARMUP: Duration = Duration::from_secs(3);
/// How long after the warm-up a fault comes, at the least.
const MARGIN: Duration = Duration::from_millis(400);
const LOOK_GAP: Duration = Duration::from_millis(50);
/// As on each connection at the peak.
const READS_PER_CONNECTION: u32 = 1160;

/// The fault comes early in the measurement, so the longest wait is the time until calls resumed.
pub fn lost_server(setting: &Setting, fault: Fault) -> Contest<'_> {
    const OTHERS_P99: Column =
        ("other shards' p99", |it| it.figure("/latency_us/other_shards/p99"));
    const LONGEST_READ: Column =
        ("longest read, ms", |it| Ok(it.figure("/latency_us/all_misses/max")? / 1e3));
    const LONGEST_WRITE: Column =
        ("longest write, ms", |it| Ok(it.figure("/latency_us/write/max")? / 1e3));
    let mut contenders = Vec::<Contender<'_>>::new();
    for (name, build) in setting.builds() {
        for (label, signal) in [CALM, fault] {
            let run = move |seed| strike(&Site::of_peak(setting), build, signal, seed);
            contenders.push((format!("{name} {label}"), Box::new(run)));
        }
    }
    let site = Site::of_peak(setting);
    let columns =
        &[READS, LONGEST_READ, LONGEST_WRITE, OTHERS_P99, FAILOVERS, NODE_CORES, SERVER_CORES];
    Contest {
        conditions: site.conditions(&format!("{} reads/s", site.peak_rate())),
        columns,
        contenders,
    }
}

fn strike(site: &Site<'_>, build: &Build, signal: Option<Signal>, seed: u32) -> Result<Report> {
    let cluster = build.up(&site.layout)?;
    let (victim, rate, warmup) = (cluster.server(0)?, site.peak_rate(), WARMUP.as_millis());
    let pace = format!("--rate {rate} --warmup {warmup}ms --apart-from 0 --no-audit");
    let mut run = cluster.start_bench(&[], &site.bench_flags(&pace, seed))?;
    wait_for_warmup(&cluster, &mut run)?;
    thread::sleep(WARMUP + MARGIN);
    signal.map_or(Ok(()), |signal| kill_process(victim, signal))?;
    Report::of(run.wait_with_output()?)
}

/// The fill before it reads nothing.
fn wait_for_warmup(cluster: &Cluster, run: &mut Child) -> Result<()> {
    while run.try_wait()?.is_none() && cluster.status()?.figure("/servers/0/flash_reads")? == 0.0 {
        thread::sleep(LOOK_GAP);
    }
    Ok(())
}

pub fn lost_packets(setting: &Setting) -> Result<Contest<'_>> {
    network::isolate_with_loss()?;
    // A small one, as the fill loses packets too.
    let site = Site::new(setting, 3, 4, 4 << 20);
    let rate = setting.options.rate.unwrap_or(3 * 4 * READS_PER_CONNECTION);
    let contenders = site.builds("", &format!("--rate {rate} --warmup 1s"));
    let columns =
        &[READS, WRITE_P99, WRITE_MEAN, HIT_MEAN, HIT_P99, FAILOVERS, NODE_CORES, SERVER_CORES];
    let conditions = site.conditions(&format!("{rate} reads/s, MTU 1500, 1% of packets lost"));
    Ok(Contest { conditions, columns, contenders })
}
