//! The process of one database node.
//!
//! Each byte on its standard input asks whether it is served. It echoes the byte once it has read
//! and written every shard since. The end of the input ends the load.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{process, thread};

use anyhow::Result;
use onecopy_check::record::{Recorder, Subject, Via};
use onecopy_client::{Client, ClusterFile, Options};
use onecopy_os::clock;
use serde::{Deserialize, Serialize};

use crate::load::Load;
use crate::options::LoadOptions;
use crate::recorded_volume::RecordedVolume;

const PROBE_PERIOD: Duration = Duration::from_millis(2);
const SETTLE_PERIOD: Duration = Duration::from_millis(500);
/// The most threads that probe writes. One alone would add a commit for each shard to a failover.
const WRITE_PROBES: u64 = 32;
const FINAL_PASS_THREADS: u64 = 16;

/// What a node is started to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub name: String,
    pub cluster_file: PathBuf,
    pub subject: Subject,
    pub records: PathBuf,
    /// Without a load, it reads every block once and ends.
    pub load: Option<LoadOptions>,
}

pub fn run(task: &Task) -> Result<()> {
    let cache = task.load.map_or(0, |load| load.cache);
    let options = Options { cache, label: format!("chaos {}", task.name), ..Options::default() };
    let began = clock::now();
    let client = Client::connect(&ClusterFile::load(&task.cluster_file)?, options)?;
    let writer = rand::random_range(1..=u32::MAX);
    let recorder = Recorder::create(&task.records, &task.name, Some((writer, task.subject)))?;
    let volume = RecordedVolume::new(client.volume_by_id(task.subject.volume)?, recorder, writer);
    volume.note_settled(began)?;
    match task.load {
        Some(options) => {
            apply(&Load::new(task.subject, volume.volume.blocks())?, options, &volume)?
        }
        None => read_back(&volume),
    }
    client.close();
    volume.finish()
}

/// Uses some of the shards in turn.
struct Probe {
    step: fn(&Load, &RecordedVolume, u64) -> Result<()>,
    shards: Vec<u64>,
    period: Duration,
    /// How many steps it has begun.
    begun: AtomicU64,
}

impl Probe {
    /// `count` probes that share the shards, and together take a step in each [`PROBE_PERIOD`].
    fn team(
        step: fn(&Load, &RecordedVolume, u64) -> Result<()>,
        count: u64,
        load: &Load,
    ) -> impl Iterator<Item = Self> {
        let count = count.min(load.shards());
        (0..count).map(move |first| Self {
            step,
            shards: (first..load.shards()).step_by(count as usize).collect(),
            period: PROBE_PERIOD * count as u32,
            begun: 0.into(),
        })
    }

    fn take_step(&self, load: &Load, volume: &RecordedVolume) -> Result<()> {
        let turn = self.begun.fetch_add(1, Relaxed) as usize % self.shards.len();
        (self.step)(load, volume, self.shards[turn])
    }
}

fn apply(load: &Load, options: LoadOptions, volume: &RecordedVolume) -> io::Result<()> {
    let period = (Duration::from_secs(1) * options.threads).checked_div(options.rate);
    let (stop, writers) =
        (AtomicBool::new(false), Probe::team(Load::probe_writes, WRITE_PROBES, load));
    let probes = Vec::from_iter(Probe::team(Load::probe_reads, 1, load).chain(writers));
    thread::scope(|scope| {
        for _ in 0..options.threads {
            scope.spawn(|| repeat(&stop, period.unwrap_or_default(), || load.call(volume)));
        }
        scope.spawn(|| repeat(&stop, PROBE_PERIOD, || load.peek(volume)));
        scope.spawn(|| repeat(&stop, SETTLE_PERIOD, || volume.settle()));
        for probe in &probes {
            scope.spawn(|| repeat(&stop, probe.period, || probe.take_step(load, volume)));
        }
        let answered = answer_parent(&probes);
        stop.store(true, Relaxed);
        answered
    })
}

fn answer_parent(probes: &[Probe]) -> io::Result<()> {
    for question in io::stdin().lock().bytes() {
        let begun = Vec::from_iter(probes.iter().map(|probe| probe.begun.load(Relaxed)));
        for (probe, then) in probes.iter().zip(begun) {
            while probe.begun.load(Relaxed) <= then + probe.shards.len() as u64 {
                thread::sleep(PROBE_PERIOD);
            }
        }
        io::stdout().write_all(&[question?])?;
        io::stdout().flush()?;
    }
    Ok(())
}

/// Runs `step` at most once in each `period`. Time lost in a wait is not made up.
fn repeat(stop: &AtomicBool, period: Duration, step: impl Fn() -> Result<()>) {
    while !stop.load(Relaxed) {
        let began = Instant::now();
        or_exit(step());
        thread::sleep(period.saturating_sub(began.elapsed()));
    }
}

fn read_back(volume: &RecordedVolume) {
    let blocks = volume.volume.blocks();
    thread::scope(|scope| {
        for first in 0..FINAL_PASS_THREADS {
            let mut share = (first..blocks).step_by(FINAL_PASS_THREADS as usize);
            scope.spawn(move || or_exit(share.try_for_each(|it| volume.scan(it, Via::FinalPass))));
        }
    });
}

/// Load that cannot be recorded must not go on.
fn or_exit(recorded: Result<()>) {
    if let Err(error) = recorded {
        eprintln!("error: {error:#}");
        process::exit(1);
    }
}
