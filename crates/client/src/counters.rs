//! What a node has done.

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
