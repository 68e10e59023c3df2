//! The rows of `onecopy_stats`.

use std::ffi::CStr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::thread::sched_getcpu;

/// One row. docs/postgresql-monitoring.md says what each counts.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Counter {
    RamHits,
    RamHitsWithin100us,
    RamHitWaitNs,
    FlashReads,
    FlashWaitNs,
    ReadAheadHits,
    ReadsFromWrites,
    Writes,
    WriteTimeNs,
    WriteWaitNs,
    Evictions,
    DroppedEvictions,
    Commits,
    CommitWaitNs,
    UsedBytes,
    WalBytes,
}

/// In the order of [`Counter`].
const NAMES: [&CStr; 16] = [
    c"ram_hits",
    c"ram_hits_within_100us",
    c"ram_hit_wait_ns",
    c"flash_reads",
    c"flash_wait_ns",
    c"read_ahead_hits",
    c"reads_from_writes",
    c"writes",
    c"write_time_ns",
    c"write_wait_ns",
    c"evictions",
    c"dropped_evictions",
    c"commits",
    c"commit_wait_ns",
    c"used_bytes",
    c"wal_bytes",
];

const STRIPES: usize = 32;

#[repr(C, align(64))]
struct Stripe([AtomicU64; NAMES.len()]);

/// A value for each [`Counter`], in parts, so that cores do not fight over a cache line.
#[repr(C)]
pub struct Counters([Stripe; STRIPES]);

impl Counters {
    /// Adds to a total.
    pub fn add(&self, counter: Counter, amount: u64) {
        self.0[sched_getcpu() % STRIPES].0[counter as usize].fetch_add(amount, Relaxed);
    }

    /// Sets a level.
    pub fn set(&self, counter: Counter, value: u64) {
        self.0[0].0[counter as usize].store(value, Relaxed);
    }

    /// The name and value in this row, if there is one.
    pub fn row(&self, row: usize) -> Option<(&'static CStr, u64)> {
        Some((NAMES.get(row)?, self.0.iter().map(|stripe| stripe.0[row].load(Relaxed)).sum()))
    }
}
