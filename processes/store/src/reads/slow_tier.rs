//! The simulated flash: a floor under each read's time, and a finite queue that all lanes share.

use std::time::Duration;

use crossbeam_utils::CachePadded;
use onecopy_wire::Time;

use super::throughput::Throughput;
use crate::sync::atomic::Ordering::Relaxed;
use crate::sync::atomic::{AtomicU64, AtomicUsize};

/// Reads take its places in turn, each from when the one before in that place is due. So a read
/// knows its time at once, and no lane waits for another.
pub struct SlowTier {
    floor: Duration,
    next: CachePadded<AtomicUsize>,
    /// When each place is free again.
    places: Box<[AtomicU64]>,
    pub throughput: Throughput,
}

impl SlowTier {
    pub fn new(floor: Duration, depth: usize) -> Self {
        let places = (0..depth.max(1)).map(|_| AtomicU64::new(0)).collect();
        Self { floor, next: AtomicUsize::new(0).into(), places, throughput: Throughput::new() }
    }

    pub fn depth(&self) -> usize {
        self.places.len()
    }

    /// Counts a read of the device that was `due` then, and has ended.
    pub fn leave(&self, due: Time, now: Time, has_failed: bool) {
        self.throughput.note_read(Time(due.0 - self.floor.as_nanos() as u64), now, has_failed);
    }

    /// When a read that arrives now is due.
    pub fn enter(&self, now: Time) -> Time {
        if self.floor.is_zero() {
            return now;
        }
        let place = &self.places[self.next.fetch_add(1, Relaxed) % self.places.len()];
        let due = |free| Time(free).max(now) + self.floor;
        let (Ok(free) | Err(free)) = place.fetch_update(Relaxed, Relaxed, |it| Some(due(it).0));
        due(free)
    }
}
