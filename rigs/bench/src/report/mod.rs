//! What a run measured. The field names are those of `bench --json`.

mod build;
mod phases;
mod settings;
mod table;

use std::net::IpAddr;

use anyhow::{Result, bail, ensure};
use onecopy_inspect::Audit;
use serde::Serialize;

pub(crate) use self::build::Record;
pub use self::phases::{NodePart, PhaseReport};
pub use self::settings::Settings;

/// The result of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was run.
    pub settings: Settings,
    /// How long the measurement took, until its last answer.
    pub seconds: f64,
    /// Page accesses in that time, hits included.
    pub accesses: u64,
    /// Page accesses a second, hits included.
    pub accesses_per_s: f64,
    /// Reads a second, as the servers counted them.
    pub reads_per_s: f64,
    /// Those of the reads that only asked for a block's version, and so moved no block.
    pub version_checks_per_s: f64,
    /// Their share of the reads.
    pub version_check_share: f64,
    /// Writes a second, as the servers counted them.
    pub writes_per_s: f64,
    /// Evictions a second, as the servers counted them.
    pub evictions_per_s: f64,
    /// Answers that were torn, misplaced or stale, from the fill to the end.
    pub wrong_answers: u64,
    /// Requests that failed, from the fill to the end.
    pub errors: u64,
    /// The first few wrong answers and errors, in words.
    pub examples: Vec<String>,
    /// Waits, by the tier that answered.
    pub latency_us: Latencies,
    /// A write's mean wait, by stage.
    pub write_stages_us: WriteStages,
    /// In an open loop, how long after it was due each access was made. This is part of its wait.
    pub lateness_us: Option<Latency>,
    /// For each second, the longest wait of the calls that came due in it. It shows what a fault cost.
    pub longest_us_by_second: Vec<u64>,
    /// What the reads that left the nodes were for.
    pub miss_shares: MissShares,
    /// The share of all reads that each tier answered.
    pub hit_shares: HitShares,
    /// The share of misses that storage RAM answered.
    pub ram_hit_share: f64,
    /// The sum of all waits, for every 1,000 page accesses.
    pub wait_us_per_1000_accesses: f64,
    /// Blocks that the servers read from flash for the nodes, ahead or not.
    pub flash_reads: u64,
    /// What became of the blocks read ahead.
    pub reads_ahead: ReadsAhead,
    /// Blocks put in storage RAM.
    pub populations: u64,
    /// Blocks that the replacement policy chose not to keep.
    pub declined_populations: u64,
    /// Blocks that should have been put there, and were not.
    pub dropped_populations: u64,
    /// Their share of both.
    pub dropped_share: f64,
    /// How often a second a server asked a node for a block.
    pub recalls_per_s: f64,
    /// Shards that went on without one of their servers.
    pub failovers: u64,
    /// What the servers' data is on, such as `tmpfs`.
    pub device: String,
    /// The cores of the machine that ran the nodes.
    pub cores: usize,
    /// The CPU time of all servers.
    pub server_cpu_seconds: f64,
    /// The CPU time of all nodes, with the making and checking of the load.
    pub node_cpu_seconds: f64,
    /// The lanes' time in turns that did work, so without idle polling, for each read.
    pub server_work_us_per_read: f64,
    /// The same for the nodes, with the making and checking of the load.
    pub node_work_us_per_read: f64,
    /// All CPU time of the servers' threads that run no lane, for each read. `None` unless the
    /// cluster is on this machine.
    pub background_us_per_read: Option<f64>,
    /// The same for the coordinators.
    pub coordinator_us_per_read: Option<f64>,
    /// Each node's part in the fill, the warm-ups and the measurement.
    pub phases: Vec<PhaseReport>,
    /// Where each node joined from. Empty if the run started them itself.
    pub node_hosts: Vec<IpAddr>,
    /// Taken at the end, while the nodes held their caches.
    pub audit: Option<Audit>,
}

/// Where a write's mean wait goes, in microseconds. The servers' two count all volumes' writes.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct WriteStages {
    /// From its arrival at the primary until both disks have flushed and sealed it.
    pub disks: f64,
    /// From then until it commits: the coordinators' flush, and any recall.
    pub witness: f64,
    /// The rest: the node's queue, and the way to the primary and back.
    pub transit: f64,
}

/// Waits in microseconds, by class.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latencies {
    /// Reads answered at once from the node's own cache.
    pub local_hit: Latency,
    /// Reads that the node answered itself after a wait, as behind its own write of the block.
    pub queued_hit: Latency,
    /// Reads answered from storage RAM.
    pub ram_hit: Latency,
    /// Reads answered from another node's cache.
    pub peer: Latency,
    /// Reads that waited for a slow tier.
    pub flash: Latency,
    /// Reads whose blocks read-ahead had ready. One that waited for it is in its tier's class.
    pub read_ahead: Latency,
    /// Every read that the node's own cache did not answer.
    pub all_misses: Latency,
    /// Those and the queued hits: every read that waited.
    pub all_reads: Latency,
    /// Writes.
    pub write: Latency,
    /// Reads of the hot block, if the workload has one. They are in no other class.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hot_block: Option<Latency>,
    /// With `--apart-from`, the RAM hits of the shards that other servers led at the start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub other_shards: Option<Latency>,
}

/// Blocks, as the servers counted them.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReadsAhead {
    /// Read ahead.
    pub started: u64,
    /// Then read.
    pub used: u64,
    /// Given up unread.
    pub wasted: u64,
    /// Not read ahead, for want of time or room.
    pub dropped: u64,
}

/// The waits of one class, in microseconds. All zero if there were none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Latency {
    /// How many.
    pub count: u64,
    /// Their mean.
    pub mean: f64,
    /// Their median.
    pub p50: f64,
    /// Their 99th percentile.
    pub p99: f64,
    /// Their 99.9th percentile.
    pub p999: f64,
    /// The longest.
    pub max: f64,
}

/// Shares of all reads, from 0 to 1.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct HitShares {
    /// The node's own cache, at once.
    pub local: f64,
    /// The node itself, after a wait.
    pub queued: f64,
    /// Storage RAM.
    pub ram: f64,
    /// Another node's cache.
    pub peer: f64,
    /// A slow tier.
    pub flash: f64,
    /// Read-ahead.
    pub read_ahead: f64,
}

/// Shares of the reads that left the nodes, from 0 to 1. The rest were for rows.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MissShares {
    /// The shared index.
    pub index: f64,
    /// Scans.
    pub scan: f64,
    /// The hot block.
    pub hot_block: f64,
}

impl Report {
    /// Fails after a wrong answer, a failed request, or an audit that found a broken promise.
    pub fn verdict(&self) -> Result<()> {
        let (wrong, errors, examples) =
            (self.wrong_answers, self.errors, self.examples.join("\n  "));
        ensure!(wrong == 0, "{wrong} answers were wrong; keep the servers' logs:\n  {examples}");
        ensure!(errors == 0, "{errors} requests failed; see `onecopy status`:\n  {examples}");
        match &self.audit {
            Some(audit) if audit.found_damage() => {
                bail!("audit {audit}\n  {}", audit.findings.join("\n  "))
            }
            _ => Ok(()),
        }
    }
}
