//! How many processes are using the agent now, which says whether spinning can pay.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use onecopy_wire::Time;

/// A period is 2²⁴ ns, or 17 ms. That is several time slices, so a busy process is seen in each.
const PERIOD_BITS: u32 = 24;
const MOST: u64 = (1 << 12) - 1;

/// A period, the processes seen in the one before, and those seen in it: 40, 12 and 12 bits.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Census(AtomicU64);

impl Census {
    /// Counts a process once in each period. `counted_in` is that process's own.
    pub fn count(&self, counted_in: &AtomicU64, now: Time) {
        let period = period_of(now);
        if counted_in.load(Relaxed) != period {
            counted_in.store(period, Relaxed);
            self.0.update(Relaxed, Relaxed, |word| {
                let (before, seen) = counts(word, period);
                period.max(word >> 24) << 24 | before << 12 | MOST.min(seen + 1)
            });
        }
    }

    /// The processes of this period or the last, whichever had more.
    pub fn processes(&self, now: Time) -> usize {
        let (before, seen) = counts(self.0.load(Relaxed), period_of(now));
        before.max(seen) as usize
    }
}

fn period_of(now: Time) -> u64 {
    now.0 >> PERIOD_BITS
}

fn counts(word: u64, period: u64) -> (u64, u64) {
    match period.saturating_sub(word >> 24) {
        0 => (word >> 12 & MOST, word & MOST),
        1 => (word & MOST, 0),
        _ => (0, 0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_counts_once_and_is_forgotten_after_a_period_without_it() {
        let (census, processes) = (Census::default(), <[AtomicU64; 3]>::default());
        // After more than two years, which is 2³² periods.
        let at = |period: u64| Time(((1 << 33) + period) << PERIOD_BITS);
        (0..9).for_each(|turn| census.count(&processes[turn % 3], at(1)));
        census.count(&processes[0], at(2));
        assert_eq!([2, 3, 4].map(|period| census.processes(at(period))), [3, 1, 0]);
    }
}
