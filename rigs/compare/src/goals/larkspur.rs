//! The goals that put the Larkspur load on a healthy cluster.

use anyhow::{Context, Result};
use onecopy_compare::Report;
use onecopy_launch::cores::SERVERS_PER_NODE;

use super::table::*;
use super::{Contender, Contest, Setting, interrupts, network};
use crate::onecopy::{Build, Layout, TMPFS};
use crate::{bare, programs};

const PEAK_NODES: usize = 12;
const PEAK_READS: usize = 500_000;
const PEAK_RAM: u64 = 52 << 20;
const READS_PER_WRITE: f64 = 10.0;
/// With the victim cache on, as many page accesses as make this many reads.
const ACCESSES_PER_READ: f64 = 1.8;
/// At each node.
pub const FLAT_OUT_DEPTH: u32 = 128;
const MEAN_LIMIT_US: f64 = 100.0;
/// They narrow a factor of two down to 4%.
const BISECTIONS: usize = 4;

const WAITS: &[Column] = &[
    READS,
    HIT_MEAN,
    HIT_P50,
    HIT_P99,
    MISS_MEAN,
    READ_MEAN,
    WRITE_P50,
    WRITE_P99,
    ON_DISKS,
    AT_WITNESS,
    IN_TRANSIT,
    HIT_SHARE,
    CHECKS,
    DROPPED,
    NODE_WORK,
    SERVER_WORK,
    OTHER_WORK,
    ALL_WORK,
    NODE_CORES,
    SERVER_CORES,
];
const RATES: &[Column] = &[
    READS,
    HIT_MEAN,
    HIT_SHARE,
    CHECKS,
    DROPPED,
    NODE_WORK,
    SERVER_WORK,
    OTHER_WORK,
    ALL_WORK,
    NODE_CORES,
    SERVER_CORES,
];

/// A cluster and its nodes.
#[derive(Clone)]
pub struct Site<'a> {
    pub setting: &'a Setting,
    nodes: usize,
    servers: usize,
    pub layout: Layout,
    /// The flags of `bench` that choose the workload.
    load: String,
}

impl<'a> Site<'a> {
    pub fn new(setting: &'a Setting, nodes: usize, servers: usize, ram: u64) -> Self {
        let flags = format!("--servers {servers} --ram {ram}B --flash-latency 250us");
        let load =
            format!("--workload {}", setting.options.workload.as_deref().unwrap_or("larkspur"));
        Self { setting, nodes, servers, layout: Layout { flags, ..Layout::default() }, load }
    }

    fn in_proportion(setting: &'a Setting, usual_nodes: usize) -> Self {
        let nodes = setting.nodes_or(usual_nodes);
        Self::new(setting, nodes, nodes * SERVERS_PER_NODE as usize, setting.ram_or(PEAK_RAM))
    }

    pub fn of_peak(setting: &'a Setting) -> Self {
        Self::in_proportion(setting, setting.scaled(PEAK_NODES))
    }

    /// What each of Larkspur's machines carries, with cores to spare. It moves this thread to a
    /// network of its own.
    pub fn of_twelfth(setting: &'a Setting) -> Result<Self> {
        Self::of_twelfth_with(setting, setting.ram_or(80 << 20))
    }

    /// Larkspur's data for so much RAM would take 200 GiB, so the data here fits in half of that RAM.
    pub fn of_full_twelfth(setting: &'a Setting) -> Result<Self> {
        let ram = setting.ram_or(8 << 30);
        let mut site = Self::of_twelfth_with(setting, ram)?;
        let workload = setting.options.workload.as_deref().unwrap_or("ram-hits");
        site.load = format!("--workload {workload} --size {}B", ram * site.servers as u64 / 2);
        Ok(site)
    }

    fn of_twelfth_with(setting: &'a Setting, ram: u64) -> Result<Self> {
        network::isolate()?;
        let mut site = Self::new(setting, setting.nodes_or(4), 3, ram);
        (site.layout.threads, site.layout.is_encrypted) = (Some(2), true);
        match setting.options.sync_latency {
            Some(time) => site.layout.flags += &format!(" --sync-latency {}us", time.as_micros()),
            None => {
                interrupts::avoid(&setting.options.disk, &setting.cores)?;
                site.layout.disk = Some(setting.options.disk.clone());
            }
        }
        Ok(site)
    }

    /// What the twelfth's writes go to.
    pub fn disks(&self) -> String {
        let slowed = |time| format!("flushes of {time:?} on tmpfs");
        self.setting.options.sync_latency.map_or("a real disk".into(), slowed)
    }

    /// On the same disks, at so many writes a second or else one at a time.
    pub fn bare_write(&self, rate: Option<f64>) -> Contender<'a> {
        let dir = self.layout.disk.clone().unwrap_or(TMPFS.into());
        let duration = self.setting.options.duration;
        ("bare write".into(), Box::new(move |_| bare::write::run(&dir, rate, duration)))
    }

    fn beside_bare_write(&self) -> Contest<'a> {
        let rate = self.peak_rate();
        let mut contest =
            self.beside_bare(rate, &format!(", encrypted, MTU 1500, {}", self.disks()));
        contest.contenders.push(self.bare_write(Some(f64::from(rate) / READS_PER_WRITE)));
        contest
    }

    /// As much for each server as at the peak.
    pub fn peak_rate(&self) -> u32 {
        let rate = (PEAK_READS * self.servers).div_ceil(PEAK_NODES * SERVERS_PER_NODE as usize);
        self.setting.options.rate.unwrap_or(rate as u32)
    }

    pub fn conditions(&self, load: &str) -> String {
        format!("{}, {} nodes and {} servers, {load}", self.load, self.nodes, self.servers)
    }

    pub fn bench_flags(&self, pace: &str, seed: u32) -> String {
        let (nodes, duration) = (self.nodes, self.setting.duration_flag());
        format!("{} --nodes {nodes} {duration} --seed {seed} {pace}", self.load)
    }

    fn run(&self, build: &Build, pace: &str, seed: u32) -> Result<Report> {
        build.up(&self.layout)?.bench(&self.bench_flags(pace, seed))
    }

    /// Each build, with `label` after its name.
    pub fn builds(&self, label: &str, pace: &str) -> Vec<Contender<'a>> {
        let (site, pace) = (self.clone(), pace.to_owned());
        self.setting.each_build(label, move |build, seed| site.run(build, &pace, seed))
    }

    /// It has a server for each of ours' threads.
    fn bare(&self, pace: &str) -> Contender<'a> {
        let (nodes, duration) = (self.nodes, self.setting.duration_flag());
        let servers = self.servers * self.layout.threads.unwrap_or(1);
        let cipher = if self.layout.is_encrypted { " --encrypted" } else { "" };
        let flags = format!("--nodes {nodes} --servers {servers} {duration} {pace}{cipher}");
        ("bare".into(), Box::new(move |_| programs::bare(&flags)))
    }

    fn beside_bare(&self, rate: u32, note: &str) -> Contest<'a> {
        let pace = format!("--rate {rate}");
        let mut contenders = self.builds("", &pace);
        contenders.push(self.bare(&pace));
        let conditions = self.conditions(&format!("{rate} reads/s{note}"));
        Contest { conditions, columns: WAITS, contenders }
    }

    /// 60% of what the baseline does flat out, in one run.
    pub fn sixty_percent(&self) -> Result<u32> {
        let options = &self.setting.options;
        let Some(rate) = options.rate else {
            let pace = format!("--depth {FLAT_OUT_DEPTH}");
            let report = self.run(&options.builds[0], &pace, rand::random())?;
            return Ok((0.6 * report.figure("/reads_per_s")?) as u32);
        };
        Ok(rate)
    }

    /// The fastest run within the limit. From the peak's rate it doubles or halves, then bisects.
    fn highest(&self, build: &Build, seed: u32) -> Result<Report> {
        let cluster = build.up(&self.layout)?;
        let (mut rate, mut bisections) = (f64::from(self.peak_rate()), 0);
        let (mut held, mut missed): (Option<(f64, Report)>, Option<f64>) = (None, None);
        while bisections <= BISECTIONS && rate >= f64::from(self.peak_rate()) / 16.0 {
            let report = cluster.bench(&self.bench_flags(&format!("--rate {rate:.0}"), seed))?;
            match (HIT_MEAN.1)(&report)? <= MEAN_LIMIT_US {
                true => held = Some((rate, report)),
                false => missed = Some(rate),
            }
            rate = match (&held, missed) {
                (Some((held, _)), Some(missed)) => {
                    bisections += 1;
                    (held * missed).sqrt()
                }
                (Some(_), None) => 2.0 * rate,
                (None, _) => rate / 2.0,
            };
        }
        Ok(held.context("even a sixteenth of the peak has a longer mean")?.1)
    }
}

pub fn peak(setting: &Setting) -> Contest<'_> {
    let site = Site::of_peak(setting);
    site.beside_bare(site.peak_rate(), "")
}

pub fn third(setting: &Setting) -> Result<Contest<'_>> {
    network::isolate()?;
    // One node alone would share no block.
    let mut site = Site::in_proportion(setting, setting.scaled(PEAK_NODES / 3).max(2));
    site.layout.is_encrypted = true;
    Ok(site.beside_bare(site.peak_rate(), ", encrypted, MTU 1500"))
}

pub fn twelfth(setting: &Setting) -> Result<Contest<'_>> {
    Ok(Site::of_twelfth(setting)?.beside_bare_write())
}

pub fn full_twelfth(setting: &Setting) -> Result<Contest<'_>> {
    Ok(Site::of_full_twelfth(setting)?.beside_bare_write())
}

pub fn mirror_down(setting: &Setting) -> Result<Contest<'_>> {
    let site = Site::of_twelfth(setting)?;
    let conditions = site.conditions(&format!("{} reads/s, one stopped", site.peak_rate()));
    let contenders = setting.each_build("", move |build, seed| {
        let cluster = build.up(&site.layout)?;
        cluster.stop_server(site.servers - 1)?;
        cluster.bench(&site.bench_flags(&format!("--rate {}", site.peak_rate()), seed))
    });
    Ok(Contest { conditions, columns: WAITS, contenders })
}

pub fn sixty(setting: &Setting) -> Result<Contest<'_>> {
    let site = Site::of_peak(setting);
    Ok(site.beside_bare(site.sixty_percent()?, ""))
}

pub fn highest(setting: &Setting) -> Contest<'_> {
    let site = Site::of_peak(setting);
    let conditions = site.conditions("the highest rate with a hit mean of 100 us");
    let contenders = setting.each_build("", move |build, seed| site.highest(build, seed));
    Contest { conditions, columns: WAITS, contenders }
}

pub fn flat_out(setting: &Setting) -> Contest<'_> {
    let site = Site::of_peak(setting);
    let [usual, deep] = [1, 16].map(|factor| format!("--depth {}", factor * FLAT_OUT_DEPTH));
    let mut contenders = site.builds("", &usual);
    contenders.extend(site.builds(" x16", &deep));
    contenders.push(site.bare(&usual));
    Contest { conditions: site.conditions(&usual), columns: RATES, contenders }
}

pub fn two_servers(setting: &Setting) -> Contest<'_> {
    let site = Site::new(setting, setting.nodes_or(setting.scaled(PEAK_NODES)), 2, 256 << 20);
    let pace = format!("--depth {FLAT_OUT_DEPTH}");
    Contest {
        conditions: site.conditions(&pace),
        columns: RATES,
        contenders: site.builds("", &pace),
    }
}

/// Both get the same accesses. At the same rate of reads, one would do less for the database.
pub fn victim_cache(setting: &Setting) -> Contest<'_> {
    const WAIT: Column =
        ("ms of wait/1000 accesses", |it| Ok(it.figure("/wait_us_per_1000_accesses")? / 1e3));
    let site = Site::of_peak(setting);
    let pace = format!("--access-rate {:.0}", ACCESSES_PER_READ * f64::from(site.peak_rate()));
    let mut contenders = site.builds(" off", &format!("{pace} --no-victim-cache"));
    contenders.extend(site.builds(" on", &pace));
    let columns = &[WAIT, READS, MISS_MEAN, HIT_SHARE, CHECKS, NODE_CORES, SERVER_CORES];
    Contest { conditions: site.conditions(&pace), columns, contenders }
}

pub fn disk_load(setting: &Setting) -> Result<Contest<'_>> {
    let on_tmpfs = Site::new(setting, 1, SERVERS_PER_NODE as usize, setting.ram_or(PEAK_RAM));
    let mut on_disk = on_tmpfs.clone();
    on_disk.layout.disk = Some(setting.options.disk.clone());
    let pace = format!("--rate {}", on_disk.sixty_percent()?);
    let mut contenders = on_disk.builds(" disk", &pace);
    contenders.extend(on_tmpfs.builds(" tmpfs", &pace));
    let columns =
        &[READS, HIT_MEAN, HIT_P99, FLASH_MEAN, WRITE_MEAN, HIT_SHARE, NODE_CORES, SERVER_CORES];
    Ok(Contest { conditions: on_disk.conditions(&pace), columns, contenders })
}
