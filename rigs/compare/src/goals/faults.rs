//! The goals that put the Larkspur load on a cluster with a fault.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use onecopy_compare::Report;
use rustix::process::{Pid, Signal, kill_process};

use super::larkspur::{FLAT_OUT_DEPTH, Site};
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
/// At the peak, storage RAM turns over six times in this, and the links come to count as punctual.
const WARMUP: Duration = Duration::from_secs(6);
/// How long after the warm-up a fault comes, at the least.
const MARGIN: Duration = Duration::from_millis(400);
/// No server may lose a shard for a pause of this length.
const SHORT_PAUSE: Duration = Duration::from_millis(150);
const PAUSE_GAP: Duration = Duration::from_millis(500);
const LOOK_GAP: Duration = Duration::from_millis(50);
/// As on each connection at the peak.
const READS_PER_CONNECTION: u32 = 1160;

pub fn lost_server(setting: &Setting, fault: Fault) -> Contest<'_> {
    let site = Site::of_peak(setting);
    first_server_has(&[Fault::Calm, fault], &site, site.peak_rate())
}

pub fn sick_server(setting: &Setting) -> Result<Contest<'_>> {
    let site = Site::of_peak(setting);
    Ok(first_server_has(&[Fault::Calm, Fault::Kill, Fault::Freeze], &site, site.sixty_percent()?))
}

/// The fault comes early in the measurement, so the longest wait is the time until calls resumed.
fn first_server_has<'a>(faults: &[Fault], site: &Site<'a>, rate: u32) -> Contest<'a> {
    const OTHERS_P99: Column =
        ("other shards' p99", |it| it.figure("/latency_us/other_shards/p99"));
    const LATENESS_P99: Column = ("lateness p99", |it| it.figure("/lateness_us/p99"));
    let contenders = strikes(site, (faults, rate), |cluster| cluster.server(0));
    let columns = &[
        READS,
        LONGEST_READ,
        LONGEST_WRITE,
        OTHERS_P99,
        LATENESS_P99,
        FAILOVERS,
        NODE_CORES,
        SERVER_CORES,
    ];
    Contest { conditions: site.conditions(&format!("{rate} reads/s")), columns, contenders }
}

/// Each server in turn is paused.
pub fn short_pauses(setting: &Setting) -> Contest<'_> {
    let site = Site::of_peak(setting);
    let conditions = site.conditions(&format!("pauses of {SHORT_PAUSE:?}"));
    let contenders = setting.each_build("", move |build, seed| {
        let cluster = build.up(&site.layout)?;
        let servers = cluster.status()?.pids("servers");
        let pace = match setting.options.rate {
            Some(rate) => format!("--rate {rate}"),
            None => format!("--depth {FLAT_OUT_DEPTH}"),
        };
        let mut run = cluster.start_bench(&[], &site.bench_flags(&pace, seed))?;
        wait_for_warmup(&cluster, &mut run)?;
        let mut victims = servers.iter().filter_map(|&pid| Pid::from_raw(pid as i32)).cycle();
        while run.is_running()? {
            let victim = victims.next().context("no server runs")?;
            for (signal, time) in [(Signal::STOP, SHORT_PAUSE), (Signal::CONT, PAUSE_GAP)] {
                kill_process(victim, signal)?;
                thread::sleep(time);
            }
        }
        run.finish()
    });
    Contest { conditions, columns: &[READS, LONGEST_READ, LONGEST_WRITE, FAILOVERS], contenders }
}

pub fn sick_coordinator(setting: &Setting) -> Result<Contest<'_>> {
    let site = Site::of_twelfth(setting)?;
    let faults = [Fault::Calm, Fault::Kill, Fault::Freeze, Fault::Slow];
    let contenders = strikes(&site, (&faults, site.peak_rate()), |cluster| {
        let leader = cluster.status()?.pids("coordinators").first().copied();
        leader.and_then(|pid| Pid::from_raw(pid as i32)).context("no coordinator runs")
    });
    let conditions = site.conditions(&format!("{} reads/s, a sick coordinator", site.peak_rate()));
    let columns = &[READS, LONGEST_READ, LONGEST_WRITE, WRITE_P50, FAILOVERS];
    Ok(Contest { conditions, columns, contenders })
}

fn strikes<'a>(
    site: &Site<'a>,
    (faults, rate): (&[Fault], u32),
    victim: Victim,
) -> Vec<Contender<'a>> {
    let with_each_build = |&fault: &Fault| {
        let (label, own) = (format!(" {fault:?}").to_lowercase(), site.clone());
        site.setting
            .each_build(&label, move |build, seed| strike(&own, build, (fault, victim, rate), seed))
    };
    faults.iter().flat_map(with_each_build).collect()
}

fn strike(
    site: &Site<'_>,
    build: &Build,
    (fault, victim, rate): (Fault, Victim, u32),
    seed: u32,
) -> Result<Report> {
    let cluster = build.up(&site.layout)?;
    let (victim, warmup) = (victim(&cluster)?, WARMUP.as_millis());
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
