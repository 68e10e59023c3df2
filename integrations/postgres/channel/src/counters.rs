//! The rows of `onecopy_stats`.

use std::ffi::CStr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// One row. docs/postgresql.md says what each counts.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Counter {
    RamHits,
    RamHitsWithin100us,
    RamHitWaitNs,
    FlashReads,
    FlashWaitNs,
    Writes,
    Evictions,
    DroppedEvictions,
    UsedBytes,
}

/// In the order of [`Counter`].
const NAMES: [&CStr; 9] = [
    c"ram_hits",
    c"ram_hits_within_100us",
    c"ram_hit_wait_ns",
    c"flash_reads",
    c"flash_wait_ns",
    c"writes",
    c"evictions",
    c"dropped_evictions",
    c"used_bytes",
];

/// A value for each [`Counter`].
#[repr(C, align(64))]
pub struct Counters([AtomicU64; NAMES.len()]);

impl Counters {
    /// Adds to a total.
    pub fn add(&self, counter: Counter, amount: u64) {
        self.0[counter as usize].fetch_add(amount, Relaxed);
    }

    /// Sets a level.
    pub fn set(&self, counter: Counter, value: u64) {
        self.0[counter as usize].store(value, Relaxed);
    }

    /// The name and value in this row, if there is one.
    pub fn row(&self, row: usize) -> Option<(&'static CStr, u64)> {
        Some((NAMES.get(row)?, self.0[row].load(Relaxed)))
    }
}
