//! Whether a device gets through its reads, for all lanes together, however many are queued for it.

use std::time::Duration;

use onecopy_server_rules::disk::Service;
use onecopy_wire::Time;

use crate::sync::atomic::Ordering::Relaxed;
use crate::sync::atomic::{AtomicU64, AtomicUsize};

/// A device is judged by its time for so many reads. A sound spinning disk needs under 2 s.
const READS: usize = 256;

/// When each of the last reads ended.
pub struct Throughput {
    next: AtomicUsize,
    ended: [AtomicU64; READS],
    last_ended: AtomicU64,
    /// For how long the device has had reads, in all.
    busy_nanos: AtomicU64,
}

impl Throughput {
    pub fn new() -> Self {
        let ended = std::array::from_fn(|_| AtomicU64::new(0));
        let (last_ended, busy_nanos) = (AtomicU64::new(0), AtomicU64::new(0));
        Self { next: AtomicUsize::new(0), ended, last_ended, busy_nanos }
    }

    pub fn note_read(&self, began: Time, now: Time) {
        // Time that reads share counts once.
        let counted_until = Time(self.last_ended.fetch_max(now.0, Relaxed));
        self.busy_nanos.fetch_add((now - began.max(counted_until)).as_nanos() as u64, Relaxed);
        self.ended[self.next.fetch_add(1, Relaxed) % READS].store(now.0, Relaxed);
    }

    pub fn service(&self, has_queue: bool) -> Service {
        let busy = Duration::from_nanos(self.busy_nanos.load(Relaxed));
        Service { reads: self.next.load(Relaxed) as u64, busy, has_queue }
    }

    /// When the first of them ended.
    pub fn since(&self) -> Time {
        Time(self.ended[self.next.load(Relaxed) % READS].load(Relaxed))
    }
}
