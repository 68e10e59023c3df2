//! What a run measured. The field names are those of `bench --json`.

use serde::Serialize;

/// The result of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Page accesses a second, hits included.
    pub accesses_per_s: f64,
    /// Reads a second, as the servers counted them.
    pub reads_per_s: f64,
    /// Writes a second, as the servers counted them.
    pub writes_per_s: f64,
    /// Evictions a second, as the servers counted them.
    pub evictions_per_s: f64,
    /// Answers that were torn, misplaced or stale, from the fill to the end.
    pub wrong_answers: u64,
    /// Requests that failed, from the fill to the end.
    pub errors: u64,
    /// Waits, by the tier that answered.
    pub latency_us: Latencies,
    /// The share of all reads that each tier answered.
    pub hit_shares: HitShares,
    /// The share of misses that storage RAM answered.
    pub ram_hit_share: f64,
    /// The sum of all waits, for every 1,000 page accesses.
    pub wait_us_per_1000_accesses: f64,
}

/// Waits in microseconds, by class.
#[derive(Clone, Debug, Serialize)]
pub struct Latencies {
    /// Reads answered from the node's own cache.
    pub local_hit: Latency,
    /// Reads answered from storage RAM.
    pub ram_hit: Latency,
    /// Reads answered from another node's cache.
    pub peer: Latency,
    /// Reads that waited for a slow tier.
    pub flash: Latency,
    /// Every read that left the node.
    pub all_misses: Latency,
    /// Writes.
    pub write: Latency,
}

/// The waits of one class, in microseconds. All zero if there were none.
#[derive(Clone, Copy, Debug, Serialize)]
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
    /// The node's own cache.
    pub local: f64,
    /// Storage RAM.
    pub ram: f64,
    /// Another node's cache.
    pub peer: f64,
    /// A slow tier.
    pub flash: f64,
}

impl Report {
    /// Fails after a wrong answer, a failed request, or an audit that found a broken promise.
    pub fn verdict(&self) -> anyhow::Result<()> {
        todo!()
    }
}
