//! What a user can ask of a run.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;

use crate::workload::Workload;

/// The flags of `onecopy bench`. Whatever is `None` follows from the cluster.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(group = clap::ArgGroup::new("load").required(true).args(["workload", "trace"]))]
pub struct Options {
    /// The load to generate
    #[arg(long, value_name = "NAME")]
    pub workload: Option<Workload>,
    /// Replay a CSV file of page accesses (node,op,block), plain or xz; - is standard input
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// The volume's size [default: such that storage RAM holds 23% of it]
    #[arg(long, value_name = "SIZE")]
    pub size: Option<ByteSize>,
    /// How many database nodes to start [default: one for every three servers, or as in the trace]
    #[arg(long, value_name = "N")]
    pub nodes: Option<u32>,
    /// Each node's buffer cache [default: such that together they hold 2.56% of the data]
    #[arg(long, value_name = "SIZE")]
    pub cache: Option<ByteSize>,
    /// Run open loop, at this many storage reads a second in all
    #[arg(long, value_name = "R", group = "pace")]
    pub rate: Option<f64>,
    /// Run open loop, at this many page accesses a second in all, hits included
    #[arg(long, value_name = "R", group = "pace")]
    pub access_rate: Option<f64>,
    /// Run closed loop, with this many requests in flight at each node [default: 16]
    #[arg(long, value_name = "N", group = "pace")]
    pub depth: Option<u32>,
    /// How long to run before measuring [default: until the caches have turned over, 20s at most]
    #[arg(long, value_name = "T", value_parser = humantime::parse_duration)]
    pub warmup: Option<Duration>,
    /// How long to measure [default: 10s]
    #[arg(long, value_name = "T", value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
    /// Repeat the page accesses of an earlier run [default: a fresh seed, which is printed]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Keep the volume's blocks out of storage RAM
    #[arg(long)]
    pub no_victim_cache: bool,
    /// Skip the audit that follows the run, while the nodes still hold their caches
    #[arg(long)]
    pub no_audit: bool,
}
