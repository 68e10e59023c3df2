//! Finds out whether a device can work on several commits at once.
//!
//! A change that need not wait for the commit before saves half of that one's time. So overlap pays
//! while it makes a commit only a little slower. See `journal/commits-in-flight.md`.

use std::time::Duration;

/// Overlap pays up to this slowdown. One stall of four commits must stay below it.
const BREAK_EVEN: f64 = 1.16;
/// What one commit counts for in a mean.
const WEIGHT: f64 = 1.0 / 32.0;
/// Each lone commit takes this part off the slowdown, so that overlap is tried again.
const FADING: f64 = 1.0 / 1024.0;

/// A commit's time runs from its hand-over to a writer.
#[derive(Default)]
pub struct Overlap {
    /// The mean seconds of the commits that found the device idle.
    alone: Option<f64>,
    /// By what share of that the others have taken longer.
    excess: f64,
}

impl Overlap {
    /// Whether a commit should begin beside another.
    pub fn pays(&self) -> bool {
        1.0 + self.excess <= BREAK_EVEN
    }

    /// Takes in a commit that has ended, and whether the device was idle when it began.
    pub fn note(&mut self, took: Duration, was_alone: bool) {
        let took = took.max(Duration::from_nanos(1)).as_secs_f64();
        let alone = self.alone.get_or_insert(took);
        // One stall says little.
        let excess = (took / *alone - 1.0).min(1.0);
        if was_alone {
            self.excess *= 1.0 - FADING;
        } else {
            self.excess += WEIGHT * (excess - self.excess);
        }
        // A busy device may have no lone commit to show that it has become quicker.
        if was_alone || self.excess < 0.0 {
            *alone *= 1.0 + WEIGHT * excess;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 10,000 commits that overlap, if every other one would, and these take so many µs.
    fn share(overlap: &mut Overlap, alone: u64, beside: u64) -> f64 {
        let overlaps = (0..10_000).filter(|count| {
            let is_alone = count % 2 == 0 || !overlap.pays();
            overlap.note(Duration::from_micros(if is_alone { alone } else { beside }), is_alone);
            !is_alone
        });
        overlaps.count() as f64 / 10_000.0
    }

    #[test]
    fn it_follows_a_device_that_begins_and_ceases_to_take_turns() {
        let mut overlap = Overlap::default();
        assert_eq!(share(&mut overlap, 500, 550), 0.5);
        assert!((0.001..0.03).contains(&share(&mut overlap, 500, 850)));
        assert!(share(&mut overlap, 100, 110) > 0.45);
    }

    /// As on a disk that several processes share, whose lone commits are slowed by the others'.
    #[test]
    fn a_slowdown_of_a_fifth_is_too_much() {
        assert!(share(&mut Overlap::default(), 500, 600) < 0.15);
    }

    #[test]
    fn a_stall_of_all_commits_in_flight_changes_nothing() {
        let mut overlap = Overlap::default();
        share(&mut overlap, 500, 520);
        (0..4).for_each(|_| overlap.note(Duration::from_secs(1), false));
        assert!(overlap.pays());
    }

    #[test]
    fn a_device_that_is_never_idle_is_judged_by_its_latest_speed() {
        let mut overlap = Overlap::default();
        overlap.note(Duration::from_micros(5000), true);
        (0..500).for_each(|_| overlap.note(Duration::from_micros(500), false));
        assert!(overlap.pays());
        (0..100).for_each(|_| overlap.note(Duration::from_micros(900), false));
        assert!(!overlap.pays());
    }
}
