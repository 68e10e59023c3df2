//! Each node's own part in each phase, which shows who was last and who waited most.

use serde::Serialize;

use super::Latency;
use super::build::latencies;
use crate::tally::Tally;

/// One phase of a run.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    /// `filling`, `warming up` or `measuring`.
    pub name: &'static str,
    /// In seconds since 1970, to find it in the hosts' own records.
    pub started_at: f64,
    /// In the nodes' order.
    pub nodes: Vec<NodePart>,
}

/// What one node did in a phase.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodePart {
    /// Until its last answer.
    pub seconds: f64,
    /// Page accesses, hits included.
    pub accesses: u64,
    /// The time of its turns that did work, so without idle polling.
    pub work_seconds: f64,
    /// Its reads that waited.
    pub all_reads_us: Latency,
    /// Its writes.
    pub write_us: Latency,
    /// How long after they were due its accesses were made.
    pub lateness_us: Latency,
}

impl NodePart {
    pub(crate) fn of(tally: &Tally) -> Self {
        let waits = latencies(tally);
        Self {
            seconds: tally.elapsed.as_secs_f64(),
            accesses: tally.accesses,
            work_seconds: tally.work.as_secs_f64(),
            all_reads_us: waits.all_reads,
            write_us: waits.write,
            lateness_us: tally.lateness.summary(),
        }
    }
}
