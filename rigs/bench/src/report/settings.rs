//! What was run, so that a figure never stands without its conditions.

use std::fmt;
use std::time::Duration;

use indicatif::HumanBytes;
use onecopy_cluster::ClusterFile;
use onecopy_wire::BLOCK_SIZE;
use serde::Serialize;

use crate::Options;
use crate::orders::Pace;
use crate::plan::Plan;

/// The settings of a run, with every default worked out.
#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    /// The workload's name, or `trace`.
    pub workload: String,
    /// The image that the blocks were drawn from.
    pub pages: Option<String>,
    /// Repeats the accesses, as `--seed`.
    pub seed: u64,
    /// Database nodes.
    pub nodes: u32,
    /// Storage servers.
    pub servers: usize,
    /// The blocks that were filled and used.
    pub data_bytes: u64,
    /// Each node's cache.
    pub cache_bytes: u64,
    /// All servers' cache RAM.
    pub ram_bytes: u64,
    /// Whether evicted blocks landed in storage RAM.
    pub victim_cache: bool,
    /// The least time that a read from flash took.
    pub flash_latency_us: f64,
    /// The least time that a flush took.
    pub sync_latency_us: f64,
    /// Storage reads a second, if the open loop was set by them.
    pub rate: Option<f64>,
    /// Page accesses a second, if the open loop was set by them.
    pub access_rate: Option<f64>,
    /// Each node's share of its own rate in the warm-up, if the open loop was set by that.
    pub share: Option<f64>,
    /// Requests in flight at each node, in a closed loop.
    pub depth: Option<u32>,
}

impl Settings {
    pub(crate) fn of(plan: &Plan, cluster: &ClusterFile, options: &Options) -> Self {
        Self {
            workload: options.workload.map_or("trace".into(), |workload| workload.to_string()),
            pages: options.pages.as_ref().map(|image| image.display().to_string()),
            seed: plan.seed,
            nodes: plan.nodes,
            servers: cluster.servers.len(),
            data_bytes: u64::from(plan.pages) * BLOCK_SIZE as u64,
            cache_bytes: plan.cache_blocks * BLOCK_SIZE as u64,
            ram_bytes: plan.cluster.ram_blocks * BLOCK_SIZE as u64,
            victim_cache: !options.no_victim_cache,
            flash_latency_us: cluster.flash_latency.div_duration_f64(Duration::from_micros(1)),
            sync_latency_us: cluster.sync_latency.div_duration_f64(Duration::from_micros(1)),
            rate: options.rate,
            access_rate: options.access_rate,
            share: options.share,
            depth: match (plan.measured.pace, plan.share) {
                (Pace::Depth(depth), None) => Some(depth),
                _ => None,
            },
        }
    }
}

/// One line.
impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, nodes, servers, seed, .. } = self;
        let [data, cache, ram] =
            [self.data_bytes, self.cache_bytes, self.ram_bytes].map(HumanBytes);
        let switch = if self.victim_cache { "" } else { " (off)" };
        write!(f, "{workload} over {data}: {nodes} x {cache} of database cache, ")?;
        write!(f, "{ram} of storage RAM{switch} on {servers} servers, seed {seed}")?;
        self.pages.iter().try_for_each(|image| write!(f, ", pages of {image:?}"))
    }
}
