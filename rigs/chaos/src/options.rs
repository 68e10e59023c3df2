//! The flags of `onecopy chaos` and its subcommands.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand, value_parser};
use onecopy_cluster::{Address, parse_size, parse_time};
use serde::{Deserialize, Serialize};

use crate::kind::Kind;
use crate::mixed::Mix;

/// The options of `onecopy chaos`.
#[derive(Debug, Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Options {
    #[command(subcommand)]
    pub(crate) command: Option<Command>,
    #[command(flatten)]
    pub(crate) local: LocalOptions,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Load a running cluster from this host and record it, while you inject the faults
    Record(RecordOptions),
    /// Check records, from any number of hosts, against the promises
    Check(CheckOptions),
    /// Put the mixed load on a running cluster and check it, while you inject the faults
    Mixed(MixedOptions),
    #[command(hide = true)]
    Node { task: String },
    #[command(hide = true)]
    DoomedWriter { file: PathBuf },
}

#[derive(Debug, Args)]
pub struct LocalOptions {
    /// A new directory for the cluster, the records and the timeline [default: chaos-SEED]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The kinds of fault, which take turns [default: all]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', ignore_case = true)]
    pub kinds: Vec<Kind>,
    /// How many faults [default: one of each kind]
    #[arg(long, value_name = "N")]
    pub faults: Option<usize>,
    /// The least time that a fault lasts
    #[arg(long, value_name = "T", default_value = "0", value_parser = parse_time)]
    pub hold: Duration,
    /// How long the load runs before each fault, once it has resumed, and after the last
    #[arg(long, value_name = "T", default_value = "200ms", value_parser = parse_time)]
    pub calm: Duration,
    /// Picks the faults and their targets [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How many storage servers
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u32).range(2..=16))]
    pub servers: u32,
    /// How many database nodes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(2..=16))]
    pub nodes: u16,
    /// The size of the volume. The servers' RAM holds a quarter of it [default: 16MiB a server]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    size: Option<u64>,
    /// A setting of the cluster file, such as sharing=move. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Load four servers through NBD and the library at once, with no pause. The kinds come in the order given
    // Reaches the gateway, snapshots and upgrades. Off, as it keeps no log of copies. Give it after
    // a change to those. See journal/one-rig-for-faults.md.
    #[arg(long, value_name = "HOW_MUCH", conflicts_with_all = ["hold", "servers", "nodes", "size", "cache", "threads", "rate"])]
    pub mixed: Option<Mix>,
    /// The program that the cluster and its tools start as [default: this one]
    #[arg(long, value_name = "FILE", requires = "mixed")]
    pub release: Option<PathBuf>,
    /// The program that the kinds of an upgrade go to [default: this one]
    #[arg(long, value_name = "FILE", requires = "mixed")]
    pub next_release: Option<PathBuf>,
    #[command(flatten)]
    pub load: LoadOptions,
}

impl LocalOptions {
    /// In bytes.
    pub fn size(&self) -> Result<u64> {
        let (servers, least) = (u64::from(self.servers), u64::from(self.servers) * 8);
        let size = self.size.unwrap_or(servers * (16 << 20));
        ensure!(size >= least << 20, "{servers} servers need a --size of at least {least}MiB");
        Ok(size)
    }
}

#[derive(Debug, Args)]
pub struct RecordOptions {
    /// A new volume, which the load overwrites. Every host names the same
    #[arg(long)]
    pub volume: String,
    /// Where this host's records go
    #[arg(long)]
    pub dir: PathBuf,
    /// How long to run, unless SIGINT or SIGTERM comes first
    #[arg(long, value_name = "T", default_value = "60s", value_parser = parse_time)]
    pub duration: Duration,
    /// How many database nodes. With 0 only the clock is recorded, as a server's host needs
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(..=64))]
    pub nodes: u16,
    /// What reports and lists of faults call this host's nodes [default: the host's name]
    #[arg(long)]
    pub name: Option<String>,
    /// Be the reference clock, on this UDP address
    #[arg(long, value_name = "IP:PORT", conflicts_with = "clock_from")]
    pub serve_clock: Option<SocketAddr>,
    /// Measure this host's clock against the reference
    #[arg(long, value_name = "HOST:PORT")]
    pub clock_from: Option<Address>,
    #[command(flatten)]
    pub load: LoadOptions,
}

#[derive(Clone, Copy, Debug, Args, Serialize, Deserialize)]
pub struct LoadOptions {
    /// Each node's buffer cache
    #[arg(long, value_name = "SIZE", default_value = "2MiB", value_parser = parse_size)]
    pub cache: u64,
    /// Each node's callers
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u32).range(1..=256))]
    pub threads: u32,
    /// The most operations a second by each node's callers. 0 sets no limit
    #[arg(long, value_name = "R", default_value_t = 4000)]
    pub rate: u32,
}

#[derive(Debug, Args)]
pub struct MixedOptions {
    /// Where the gateways' sockets and logs go
    #[arg(long)]
    pub dir: PathBuf,
    /// How long to run, unless SIGINT or SIGTERM comes first
    #[arg(long, value_name = "T", default_value = "60s", value_parser = parse_time)]
    pub duration: Duration,
    /// Excuse every wait and error, as when all machines lose their power
    // Lets a record through a power cut pass. Off, as it would hide a slow failover. Give it only
    // if you stop the whole cluster. See journal/one-rig-for-faults.md.
    #[arg(long)]
    pub outages: bool,
}

#[derive(Debug, Args)]
pub struct CheckOptions {
    /// One directory of records for each host
    #[arg(required = true, value_name = "DIR")]
    pub dirs: Vec<PathBuf>,
    /// The faults that you injected, one JSON object a line
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// Where to draw the timeline [default: timeline.svg in the first DIR]
    #[arg(long, value_name = "FILE")]
    pub timeline: Option<PathBuf>,
}
