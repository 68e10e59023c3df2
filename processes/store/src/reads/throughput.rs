//! Whether a device gets through its reads, for all lanes together, however many are queued for it.

use onecopy_wire::Time;

use crate::sync::atomic::Ordering::Relaxed;
use crate::sync::atomic::{AtomicU64, AtomicUsize};

/// A device is judged by its time for so many reads. A sound spinning disk needs under 2 s.
const READS: usize = 256;

/// When each of the last reads ended.
pub struct Throughput {
    next: AtomicUsize,
    ended: [AtomicU64; READS],
}

impl Throughput {
    pub fn new() -> Self {
        Self { next: AtomicUsize::new(0), ended: std::array::from_fn(|_| AtomicU64::new(0)) }
    }

    pub fn note_read(&self, now: Time) {
        self.ended[self.next.fetch_add(1, Relaxed) % READS].store(now.0, Relaxed);
    }

    /// When the first of them ended.
    pub fn since(&self) -> Time {
        Time(self.ended[self.next.load(Relaxed) % READS].load(Relaxed))
    }
}
