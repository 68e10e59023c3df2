//! How quickly each tier of a disk reads, so that partners can tell a slow disk from a busy one.
//!
//! Only the time in which a device has reads counts. So one with few may seem slower than it is,
//! but does not seem slow merely because its callers wait for another server.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_protocol::timing::DISK_PATIENCE;
use onecopy_wire::Time;

use crate::disk::Service;

/// Fewer reads say too little.
const LEAST_READS: u64 = 32;
/// Equal disks under unequal loads differ by less than this.
const SEVERAL: u32 = 3;

#[derive(Default)]
pub(super) struct ReadPace {
    /// The totals at each tick that saw a read end, for [`DISK_PATIENCE`] or [`LEAST_READS`].
    totals: VecDeque<(Time, Service)>,
    has_queue: bool,
}

impl ReadPace {
    pub fn note(&mut self, now: Time, service: Service) {
        self.has_queue = service.has_queue;
        if self.totals.back().is_none_or(|(_, last)| last.reads < service.reads) {
            self.totals.push_back((now, service));
        }
        let is_enough = |&(then, earlier): &(Time, Service)| {
            now - then >= DISK_PATIENCE && service.reads - earlier.reads >= LEAST_READS
        };
        while self.totals.get(1).is_some_and(is_enough) {
            self.totals.pop_front();
        }
    }

    /// How many reads have ended lately, and for how long the device had any.
    fn lately(&self) -> Option<(u64, Duration)> {
        let ((_, first), (_, last)) = self.totals.front().zip(self.totals.back())?;
        Some((last.reads - first.reads, last.busy - first.busy))
    }

    pub fn time_per_read(&self) -> Option<Duration> {
        let (reads, busy) = self.lately().filter(|&(reads, _)| reads >= LEAST_READS)?;
        Some(busy.div_f64(reads as f64))
    }

    /// Whether it goes as fast as it can, and another device is still several times as quick.
    pub fn is_outpaced_by(&self, other: Option<Duration>) -> bool {
        self.has_queue
            && self.lately().is_some_and(|(_, busy)| busy > DISK_PATIENCE / 2)
            && is_far_quicker(other, self.time_per_read())
    }

    pub fn outpaces(&self, other: Option<Duration>) -> bool {
        is_far_quicker(self.time_per_read(), other)
    }
}

pub(super) fn is_far_quicker(one: Option<Duration>, other: Option<Duration>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one < other / SEVERAL)
}
