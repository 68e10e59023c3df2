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

fn apply(load: &Load, options: LoadOptions, volume: &RecordedVolume) -> io::Result<()> {
    let period = (Duration::from_secs(1) * options.threads).checked_div(options.rate);
    let (stop, probes) = (AtomicBool::new(false), [const { AtomicU64::new(0) }; 2]);
    let probe = |steps: &AtomicU64, step: fn(&Load, &RecordedVolume, u64) -> Result<()>| {
        repeat(&stop, PROBE_PERIOD, || step(load, volume, steps.fetch_add(1, Relaxed)));
    };
    thread::scope(|scope| {
        for _ in 0..options.threads {
            scope.spawn(|| repeat(&stop, period.unwrap_or_default(), || load.call(volume)));
        }
        scope.spawn(|| repeat(&stop, PROBE_PERIOD, || load.peek(volume)));
        scope.spawn(|| repeat(&stop, SETTLE_PERIOD, || volume.settle()));
        scope.spawn(|| probe(&probes[0], Load::probe_reads));
        scope.spawn(|| probe(&probes[1], Load::probe_writes));
        let answered = answer_parent(&probes, load.shards());
        stop.store(true, Relaxed);
        answered
    })
}

/// `probes` count the steps that each probe has begun.
fn answer_parent(probes: &[AtomicU64; 2], shards: u64) -> io::Result<()> {
    for question in io::stdin().lock().bytes() {
        for (steps, then) in probes.each_ref().map(|steps| (steps, steps.load(Relaxed))) {
            while steps.load(Relaxed) <= then + shards {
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
