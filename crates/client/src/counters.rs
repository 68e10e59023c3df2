//! What a node has done.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

/// Totals since the client connected. Reads count scans and prefetches too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Reads answered by the node's own cache.
    pub local_hits: u64,
    /// Reads answered by storage RAM.
    pub ram_hits: u64,
    /// Reads answered by another node's cache.
    pub peer_hits: u64,
    /// Reads answered by a slow tier.
    pub flash_reads: u64,
    /// Reads whose blocks read-ahead had ready.
    #[serde(default)]
    pub read_ahead_hits: u64,
    /// Writes and discards that committed.
    pub writes: u64,
    /// Conditional writes that met another version.
    pub conflicts: u64,
    /// Operations that were started and failed.
    pub failures: u64,
    /// Eviction notices sent.
    pub evictions: u64,
    /// Those of them that carried the block.
    pub shipped_evictions: u64,
    /// Times that a server asked for a cached block.
    pub recalls: u64,
    /// Connections that ended, and dials that failed.
    pub disconnections: u64,
}

impl Sum for Counters {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            local_hits: sum.local_hits + it.local_hits,
            ram_hits: sum.ram_hits + it.ram_hits,
            peer_hits: sum.peer_hits + it.peer_hits,
            flash_reads: sum.flash_reads + it.flash_reads,
            read_ahead_hits: sum.read_ahead_hits + it.read_ahead_hits,
            writes: sum.writes + it.writes,
            conflicts: sum.conflicts + it.conflicts,
            failures: sum.failures + it.failures,
            evictions: sum.evictions + it.evictions,
            shipped_evictions: sum.shipped_evictions + it.shipped_evictions,
            recalls: sum.recalls + it.recalls,
            disconnections: sum.disconnections + it.disconnections,
        })
    }
}
