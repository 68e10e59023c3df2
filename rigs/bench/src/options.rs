//! What a user can ask of a run.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use onecopy_cluster::{parse_size, parse_time};

use crate::workload::Workload;

pub(crate) const MAX_NODES: u32 = 1000;
/// The most requests that a node has in flight, at any pace.
pub(crate) const MAX_DEPTH: u32 = 4096;

/// The flags of `onecopy bench`. Whatever is `None` follows from the cluster.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(group = clap::ArgGroup::new("load").required(true).args(["workload", "trace", "join"]))]
pub struct Options {
    /// The load to generate
    #[arg(long, value_name = "NAME")]
    pub workload: Option<Workload>,
    /// Replay a CSV file of page accesses (node,op,block), plain or xz; - is standard input
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// The volume's size [default: such that storage RAM holds 23% of it]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub size: Option<u64>,
    /// How many database nodes to start [default: one for every three servers, or as in the trace]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_NODES)))]
    pub nodes: Option<u32>,
    /// Give each node this many lanes, and a thread for each [default: one thread]
    #[arg(long, value_name = "N", conflicts_with = "trace")]
    #[arg(value_parser = value_parser!(u32).range(1..=32))]
    pub lanes: Option<u32>,
    /// Each node's buffer cache [default: such that together they hold 2.56% of the data]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub cache: Option<u64>,
    /// Run open loop, at this many storage reads a second in all
    #[arg(long, value_name = "R", group = "pace", value_parser = parse_rate)]
    pub rate: Option<f64>,
    /// Run open loop, at this many page accesses a second in all, hits included
    #[arg(long, value_name = "R", group = "pace", value_parser = parse_rate)]
    pub access_rate: Option<f64>,
    /// Run closed loop, with this many requests in flight at each node [default: 16]
    #[arg(long, value_name = "N", group = "pace")]
    #[arg(value_parser = value_parser!(u32).range(1..=i64::from(MAX_DEPTH)))]
    pub depth: Option<u32>,
    /// Keep --depth only for the --warmup. Then run open loop, each node at this share of its own rate there
    // Loads hosts of unequal speed alike. Off, as it needs a long warm-up, and fails a host whose
    // speed changes. Use it across machines. See journal/machines-of-0.6.0.md.
    #[arg(long, value_name = "F", requires_all = ["depth", "warmup"], value_parser = parse_share)]
    #[arg(conflicts_with_all = ["trace", "rate", "access_rate"])]
    pub share: Option<f64>,
    /// How long to run before measuring [default: flat out until the caches have turned over]
    #[arg(long, value_name = "T", value_parser = parse_time)]
    pub warmup: Option<Duration>,
    /// How long to measure [default: 10s]
    #[arg(long, value_name = "T", value_parser = parse_time)]
    pub duration: Option<Duration>,
    /// Draw the blocks from this raw image of 8KiB pages [default: blocks that do not compress]
    // Shows what compression gives, 1.35 to 1.8 times on PostgreSQL's pages. Off, as it needs an
    // image. Give one to size RAM for your own data. See journal/compressed-ram.md.
    #[arg(long, value_name = "IMAGE")]
    pub pages: Option<PathBuf>,
    /// Without an image, make pages that compress as a database's do.
    #[arg(skip)]
    pub makes_pages: bool,
    /// Repeat the page accesses of an earlier run [default: a fresh seed, which is printed]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Keep the volume's blocks out of storage RAM
    // Gives the baseline: 187 ms waited for 1,000 accesses against 119. Off, as that is not how a
    // cluster runs. Use it to compare. See journal/figures-of-0.2.0.md.
    #[arg(long)]
    pub no_victim_cache: bool,
    /// Skip the audit that follows the run, while the nodes still hold their caches
    // Saves the audit's time, which was not measured here. Off, as a second copy would go unseen.
    // Use it in a series of timed runs. See journal/audit.md.
    #[arg(long)]
    pub no_audit: bool,
    /// Also report the RAM hits of all shards but those that this server leads at the start
    // Shows what a fault costs the shards that it did not hit. Off, as it names a server. Give it
    // before you fail that one. See journal/resync-under-load.md.
    #[arg(long, value_name = "ID")]
    pub apart_from: Option<u32>,
    /// Start no nodes here, but wait on this port for --nodes of them to --join
    #[arg(long, value_name = "IP:PORT", conflicts_with = "trace")]
    pub listen: Option<SocketAddr>,
    /// Be one node of the run that listens there, which sets everything else
    #[arg(long, value_name = "HOST:PORT")]
    #[arg(conflicts_with_all = ["size", "nodes", "cache", "pace", "warmup", "duration", "seed", "share"])]
    #[arg(conflicts_with_all = ["no_victim_cache", "no_audit", "apart_from", "listen", "pages", "lanes"])]
    pub join: Option<String>,
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    let share = text.trim().parse().ok().filter(|share| (0.01..=1.0).contains(share));
    share.ok_or("write a share from 0.01 to 1, like 0.8")
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    let text = text.trim();
    let scaled = |suffix: [char; 2], scale| Some((text.strip_suffix(suffix)?, scale));
    let (digits, scale) =
        scaled(['k', 'K'], 1e3).or_else(|| scaled(['m', 'M'], 1e6)).unwrap_or((text, 1.0));
    let rate = digits.parse::<f64>().map(|number| number * scale).ok();
    rate.filter(|rate| (1.0..=1e9).contains(rate))
        .ok_or("write a rate of at least 1 a second, like 20000 or 500k")
}
