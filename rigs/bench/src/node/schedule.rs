//! When each access is due.
//!
//! An open loop is a Poisson process, fixed by its seed before any answer is known: a slow answer
//! delays no arrival, and every wait counts from the arrival.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use onecopy_wire::Time;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::options::MAX_DEPTH;
use crate::orders::Pace;

/// Ends an arrival that would never reach storage, because the cache holds all that the node uses.
const MAX_ACCESSES_PER_ARRIVAL: u32 = 1000;

pub(super) struct Schedule<'a> {
    pace: Pace,
    rng: Xoshiro256PlusPlus,
    /// A [`Time`]. The nodes of a replay share one, as the trace decides whose turn it is.
    arrival: &'a AtomicU64,
    accesses_in_arrival: u32,
}

impl<'a> Schedule<'a> {
    pub fn new(pace: Pace, seed: u64, start: Time, arrival: &'a AtomicU64) -> Self {
        arrival.fetch_max(start.0, Relaxed);
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut schedule = Self { pace, rng, arrival, accesses_in_arrival: 0 };
        schedule.advance(true);
        schedule
    }

    /// The most requests that may be in flight.
    pub fn depth(&self) -> usize {
        if let Pace::Depth(depth) = self.pace { depth as usize } else { MAX_DEPTH as usize }
    }

    /// When the next access is due, or `None` in a closed loop.
    pub fn due(&self) -> Option<Time> {
        (!matches!(self.pace, Pace::Depth(_))).then(|| Time(self.arrival.load(Relaxed)))
    }

    /// Moves past an access. At a rate of storage reads, an arrival is all accesses up to and
    /// including the next such read, so the rate holds whatever the share of hits.
    pub fn advance(&mut self, read_storage: bool) {
        self.accesses_in_arrival = self.accesses_in_arrival.saturating_add(1);
        let ends_arrival = read_storage || self.accesses_in_arrival == MAX_ACCESSES_PER_ARRIVAL;
        let rate = match self.pace {
            Pace::Accesses(rate) => rate,
            Pace::StorageReads(rate) if ends_arrival => rate,
            Pace::StorageReads(_) | Pace::Depth(_) => return,
        };
        let gap_nanos = self.rng.sample::<f64, _>(Exp1) * 1e9 / rate;
        self.arrival.fetch_add(gap_nanos.round() as u64, Relaxed);
        self.accesses_in_arrival = 0;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many accesses are due in the first ten seconds, if one in `period` reads storage.
    fn due_in_ten_seconds(pace: Pace, period: u32) -> f64 {
        let arrival = AtomicU64::default();
        let mut schedule = Schedule::new(pace, 1, Time::ZERO, &arrival);
        let (end, mut accesses) = (Time::ZERO + Duration::from_secs(10), 0);
        while schedule.due().unwrap() < end {
            accesses += 1;
            schedule.advance(accesses % period == 0);
        }
        accesses.into()
    }

    #[test]
    fn a_rate_holds_whatever_the_share_of_hits() {
        for period in [1, 3, 20] {
            let reads = due_in_ten_seconds(Pace::StorageReads(1e4), period) / f64::from(period);
            let accesses = due_in_ten_seconds(Pace::Accesses(1e4), period);
            assert!((reads / 1e5 - 1.0).abs() < 0.01 && (accesses / 1e5 - 1.0).abs() < 0.01);
        }
    }

    #[test]
    fn time_moves_on_although_everything_hits() {
        assert!(due_in_ten_seconds(Pace::StorageReads(10.0), u32::MAX) < 200_000.0);
    }
}
