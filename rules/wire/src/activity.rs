//! How long a server's callers wait, and which blocks they ask for.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::BlockAddr;

/// One request in so many is sampled. It is a prime, so that no caller's cycle keeps step with it.
pub const SAMPLE_GAP: u64 = 61;
const SAMPLES: usize = 256;
const BUCKETS: usize = 25;

/// What a server has been asked since it started. A wait is the time that a request spent in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// The waits of reads answered from RAM.
    pub ram: Waits,
    /// The waits of reads answered from another node's cache.
    pub peer: Waits,
    /// The waits of reads answered from flash.
    pub flash: Waits,
    /// The waits of writes.
    pub write: Waits,
    /// How many blocks are in the population queue now.
    pub queued: u64,
    /// How many requests have come.
    pub requests: u64,
    /// The blocks of the latest sampled requests, the newest last.
    pub samples: VecDeque<BlockAddr>,
}

impl Activity {
    /// Counts a request, and perhaps samples it.
    #[inline]
    pub fn note_request(&mut self, addr: BlockAddr) {
        self.requests += 1;
        if self.requests.is_multiple_of(SAMPLE_GAP) {
            if self.samples.len() == SAMPLES {
                self.samples.pop_front();
            }
            self.samples.push_back(addr);
        }
    }

    /// Adds another lane's, except for its samples.
    pub(crate) fn add_lane(&mut self, lane: &Self) {
        let own = [&mut self.ram, &mut self.peer, &mut self.flash, &mut self.write];
        for (own, (_, more)) in own.into_iter().zip(lane.waits()) {
            own.add_gain(&Waits::default(), more);
        }
        self.queued += lane.queued;
        self.requests += lane.requests;
    }

    /// Each kind of wait, with its name.
    pub fn waits(&self) -> [(&'static str, &Waits); 4] {
        [("ram", &self.ram), ("peer", &self.peer), ("flash", &self.flash), ("write", &self.write)]
    }
}

/// One volume's or snapshot's waits. RAM hits share their round's, whichever volume they are of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeWaits {
    /// What users call it.
    pub name: String,
    /// Those of reads answered from another node's cache.
    pub peer: Waits,
    /// Those of reads answered from flash.
    pub flash: Waits,
    /// Those of writes.
    pub write: Waits,
}

impl VolumeWaits {
    /// The most volumes in one answer.
    pub const PAGE: usize = 256;

    /// Adds another lane's.
    pub(crate) fn add_lane(&mut self, lane: Self) {
        let own = [&mut self.peer, &mut self.flash, &mut self.write];
        for (own, (_, more)) in own.into_iter().zip(lane.waits()) {
            own.add_gain(&Waits::default(), more);
        }
        self.name = lane.name;
    }

    /// Each kind of wait, with its name.
    pub fn waits(&self) -> [(&'static str, &Waits); 3] {
        [("peer", &self.peer), ("flash", &self.flash), ("write", &self.write)]
    }
}

/// A histogram. Bucket `n` has the waits below 2ⁿ µs that no earlier one has, and the last the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    buckets: [u64; BUCKETS],
    total_nanos: u64,
}

impl Waits {
    /// Adds `count` waits of one length.
    #[inline]
    pub fn add(&mut self, wait: Duration, count: u64) {
        let nanos = wait.as_nanos() as u64;
        let bucket = (u64::BITS - (nanos / 1000).leading_zeros()) as usize;
        self.buckets[bucket.min(BUCKETS - 1)] += count;
        self.total_nanos = self.total_nanos.wrapping_add(nanos.wrapping_mul(count));
    }

    /// Adds what one server's histogram gained between two readings.
    pub fn add_gain(&mut self, before: &Self, after: &Self) {
        for (at, bucket) in self.buckets.iter_mut().enumerate() {
            *bucket += after.buckets[at].saturating_sub(before.buckets[at]);
        }
        let gain = after.total_nanos.wrapping_sub(before.total_nanos);
        self.total_nanos = self.total_nanos.wrapping_add(gain);
    }

    /// How many waits there were.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// Their sum.
    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.total_nanos)
    }

    /// Each bucket's upper bound, which the last one lacks, and its count.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bound = |at: usize| (at < BUCKETS - 1).then(|| Duration::from_micros(1u64 << at));
        (0..BUCKETS).map(bound).zip(self.buckets)
    }

    /// The wait that a `share` of all stay below, taking each bucket as evenly filled.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let (mut rank, mut floor) = (share * self.count() as f64, Duration::ZERO);
        for (bound, count) in self.buckets() {
            let ceiling = bound.unwrap_or(floor);
            if count > 0 && rank <= count as f64 {
                return Some(floor + (ceiling - floor).mul_f64(rank / count as f64));
            }
            (rank, floor) = (rank - count as f64, ceiling);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_lies_in_the_bucket_of_its_wait() {
        let mut waits = Waits::default();
        assert_eq!(waits.quantile(0.5), None);
        waits.add(Duration::from_micros(100), 98);
        waits.add(Duration::from_secs(3600), 2);
        assert!((64..128).contains(&waits.quantile(0.5).unwrap().as_micros()));
        assert_eq!(waits.quantile(0.99), Some(Duration::from_micros(1 << 23)));
    }
}
