//! `up`: a whole cluster on this machine, until it is told to stop.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use onecopy_cluster::{MAX_THREADS, parse_size, parse_time};
use onecopy_inspect::Status;
use onecopy_launch::{Dealer, LaunchError, LocalCluster, Spec, Stop, Threads, cores};

use crate::output::{remark, write_out};

/// How long `ready` waits for both copies of every shard. After that, serving is enough.
const SETTLE_PATIENCE: Duration = Duration::from_secs(20);
const WATCH: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// Where the cluster file, the data and the logs go. An existing one is reopened
    #[arg(long)]
    dir: PathBuf,
    /// How many storage servers [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(2..=1000))]
    servers: Option<u32>,
    #[command(flatten)]
    settings: Settings,
}

/// The servers' settings that can be given as flags. The cluster file has more.
// The fields of `ClusterFile` say what each gains, why it is off and when to set it.
#[derive(clap::Args)]
pub struct Settings {
    /// Each server's cache RAM [default: 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    ram: Option<u64>,
    /// Each server's lanes [default: its share of the machine's cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=MAX_THREADS.into()))]
    threads: Option<u32>,
    /// The least time that a read from flash takes, to imitate a slower device [default: 0]
    #[arg(long, value_name = "T", value_parser = parse_time)]
    flash_latency: Option<Duration>,
    /// How much each server keeps on flash, with the rest on disk [default: all on flash]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    flash_cache: Option<u64>,
    /// The least time that a read from that disk takes [default: 0]
    #[arg(long, value_name = "T", value_parser = parse_time)]
    disk_latency: Option<Duration>,
    /// The least time that a flush takes, to give each process a disk of its own [default: 0]
    #[arg(long, value_name = "T", value_parser = parse_time)]
    sync_latency: Option<Duration>,
}

impl Settings {
    pub fn spec(&self) -> Spec {
        let Self { ram, threads, flash_latency, flash_cache, disk_latency, sync_latency } = *self;
        let threads = threads.map(Threads::Each);
        Spec {
            ram,
            threads,
            flash_latency,
            flash_cache,
            disk_latency,
            sync_latency,
            ..Spec::default()
        }
    }
}

pub fn run(Options { dir, servers, settings }: Options) -> Result<()> {
    let stop = Stop::on_signal()?;
    let spec = Spec { servers, can_grow: true, ..settings.spec() };
    let mut cluster = LocalCluster::prepare(&env::current_exe()?, &dir, &spec)?;
    let is_crowded =
        cores::leave_some_for_nodes(cluster.file().servers.len()).context("cannot choose cores")?;
    cluster.start_in_order()?;
    wait_until_serving(&mut cluster, &stop)?;
    if is_crowded {
        // The servers come first, so that the coordinators get the cores that have fewer of them.
        let children = cluster.processes().into_iter().rev().filter_map(|it| cluster.pid(it));
        let dealer = Dealer::new(children).context("cannot choose cores")?;
        let file = cluster.file().clone();
        thread::spawn(move || dealer.follow_load(&file));
    }
    if !stop.is_asked() {
        let (servers, path) = (cluster.file().servers.len(), cluster.file_path().display());
        write_out(format!("ready: {servers} servers; use --cluster {path}\n").as_bytes())?;
    }
    while !stop.is_asked() {
        thread::sleep(WATCH);
        for ended in cluster.reap() {
            remark(format!("{ended}\nIt stays stopped; `onecopy status` says how to start it."));
        }
    }
    Ok(())
}

/// A cluster that cannot serve is kept running, since an operator's way out needs its processes.
pub fn wait_until_serving(cluster: &mut LocalCluster, stop: &Stop) -> Result<()> {
    let mut enough: fn(&Status) -> bool = |status| status.settled;
    loop {
        let done = |status: &Status| stop.is_asked() || (status.has_leader() && enough(status));
        match cluster.wait_until(SETTLE_PATIENCE, done) {
            Err(LaunchError::NotReady { problems, .. }) => remark(format!("waiting: {problems}")),
            result => return Ok(result.map(drop)?),
        }
        enough = |status| status.shards.not_serving.is_empty();
    }
}
