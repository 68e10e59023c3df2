//! The goals that put the Larkspur load on a cluster with a fault.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use onecopy_compare::Report;
use rustix::process::{Pid, Signal, kill_process};

use super::larkspur::Site;
use super::table::*;
use super::{Contender, Contest, Setting, network};
use crate::onecopy::{Bench, Build, Cluster};

/// What befalls one process.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Calm,
    Kill,
    Freeze,
    /// It runs for a tenth of the time.
    Slow,
}

/// Picks that process.
type Victim = fn(&Cluster) -> Result<Pid>;

const LONGEST_READ: Column =
    ("longest read, ms", |it| Ok(it.figure("/latency_us/all_misses/max")? / 1e3));
const LONGEST_WRITE: Column =
    ("longest write, ms", |it| Ok(it.figure("/latency_us/write/max")? / 1e3));

/// Too short for the others to take a slow process for dead.
const SLOW_PERIOD: Duration = Duration::from_millis(400);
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
    let site = Site::of_peak(setting);
    let contenders = strikes(&site, &[Fault::Calm, fault], |cluster| cluster.server(0));
    let columns =
        &[READS, LONGEST_READ, LONGEST_WRITE, OTHERS_P99, FAILOVERS, NODE_CORES, SERVER_CORES];
    Contest {
        conditions: site.conditions(&format!("{} reads/s", site.peak_rate())),
        columns,
        contenders,
    }
}

pub fn sick_coordinator(setting: &Setting) -> Result<Contest<'_>> {
    let site = Site::of_twelfth(setting)?;
    let faults = [Fault::Calm, Fault::Kill, Fault::Freeze, Fault::Slow];
    let contenders = strikes(&site, &faults, |cluster| {
        let leader = cluster.status()?.pids("coordinators").first().copied();
        leader.and_then(|pid| Pid::from_raw(pid as i32)).context("no coordinator runs")
    });
    let conditions = site.conditions(&format!("{} reads/s, a sick coordinator", site.peak_rate()));
    let columns = &[READS, LONGEST_READ, LONGEST_WRITE, WRITE_P50, FAILOVERS];
    Ok(Contest { conditions, columns, contenders })
}

fn strikes<'a>(site: &Site<'a>, faults: &[Fault], victim: Victim) -> Vec<Contender<'a>> {
    let with_each_build = |&fault: &Fault| {
        let (label, own) = (format!(" {fault:?}").to_lowercase(), site.clone());
        site.setting
            .each_build(&label, move |build, seed| strike(&own, build, (fault, victim), seed))
    };
    faults.iter().flat_map(with_each_build).collect()
}

fn strike(
    site: &Site<'_>,
    build: &Build,
    (fault, victim): (Fault, Victim),
    seed: u32,
) -> Result<Report> {
    let cluster = build.up(&site.layout)?;
    let (victim, rate, warmup) = (victim(&cluster)?, site.peak_rate(), WARMUP.as_millis());
    let pace = format!("--rate {rate} --warmup {warmup}ms --apart-from 0 --no-audit");
    let mut run = cluster.start_bench(&[], &site.bench_flags(&pace, seed))?;
    wait_for_warmup(&cluster, &mut run)?;
    thread::sleep(WARMUP + MARGIN);
    match fault {
        Fault::Calm => {}
        Fault::Kill => kill_process(victim, Signal::KILL)?,
        Fault::Freeze => kill_process(victim, Signal::STOP)?,
        Fault::Slow => {
            while run.is_running()? {
                for (signal, tenths) in [(Signal::STOP, 9), (Signal::CONT, 1)] {
                    kill_process(victim, signal)?;
                    thread::sleep(SLOW_PERIOD * tenths / 10);
                }
            }
        }
    }
    run.finish()
}

/// The fill before it reads nothing.
fn wait_for_warmup(cluster: &Cluster, run: &mut Bench) -> Result<()> {
    while run.is_running()? && cluster.status()?.figure("/servers/0/flash_reads")? == 0.0 {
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
