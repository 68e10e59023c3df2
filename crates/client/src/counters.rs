//! What a node has done.

use std::array;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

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

const STRIPES: usize = 64;

/// Two cache lines, since a core fetches them in pairs.
#[derive(Default)]
#[repr(align(128))]
struct Stripe(AtomicU64);

/// A count that many threads raise without sharing a cache line.
pub(crate) struct StripedCount([Stripe; STRIPES]);

impl StripedCount {
    pub fn new() -> Self {
        Self(array::from_fn(|_| Stripe::default()))
    }

    #[inline]
    pub fn add_one(&self) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed));
        self.0[STRIPE.with(|stripe| stripe % STRIPES)].0.fetch_add(1, Relaxed);
    }

    pub fn total(&self) -> u64 {
        self.0.iter().map(|stripe| stripe.0.load(Relaxed)).sum()
    }
}
