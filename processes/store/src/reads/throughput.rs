//! How many reads a device has ended, for all lanes together, and for how long it had any.

use std::time::Duration;

use onecopy_server_rules::disk::Service;
use onecopy_wire::Time;

use crate::sync::atomic::AtomicU64;
use crate::sync::atomic::Ordering::Relaxed;

pub struct Throughput {
    reads: AtomicU64,
    failed: AtomicU64,
    answered: AtomicU64,
    last_ended: AtomicU64,
    busy_nanos: AtomicU64,
}

impl Throughput {
    pub fn new() -> Self {
        let [reads, failed, answered, last_ended, busy_nanos] = [0; 5].map(AtomicU64::new);
        Self { reads, failed, answered, last_ended, busy_nanos }
    }

    pub fn note_answer(&self) {
        self.answered.fetch_add(1, Relaxed);
    }

    pub fn note_read(&self, began: Time, now: Time, has_failed: bool) {
        // Time that reads share counts once.
        let counted_until = Time(self.last_ended.fetch_max(now.0, Relaxed));
        self.busy_nanos.fetch_add((now - began.max(counted_until)).as_nanos() as u64, Relaxed);
        let count = if has_failed { &self.failed } else { &self.reads };
        count.fetch_add(1, Relaxed);
    }

    pub fn service(&self) -> Service {
        let busy = Duration::from_nanos(self.busy_nanos.load(Relaxed));
        let [reads, failed, answered] =
            [&self.reads, &self.failed, &self.answered].map(|it| it.load(Relaxed));
        Service { reads, failed, answered, busy, ..Service::default() }
    }
}
