//! Work that an event loop does only while nothing waits for it, or for its core.

use std::time::Duration;

use onecopy_wire::Time;

/// On a core that others want too, chores get so small a part of the time.
const CROWDED_PART: u32 = 32;
/// They may save up their part for so long.
const SAVED_FOR: Duration = Duration::from_millis(50);

/// Work that can wait, in steps of about [`Chore::STEP`].
pub trait Chore {
    /// No step starts so shortly before an exact deadline.
    const STEP: Duration = Duration::from_micros(10);

    /// Whether there is any.
    fn is_due(&self) -> bool;
    /// Does a little.
    fn step(&mut self);
}

impl Chore for () {
    fn is_due(&self) -> bool {
        false
    }

    fn step(&mut self) {}
}

/// The time that chores may take from a crowded core.
#[derive(Default)]
pub(crate) struct Allowance {
    spent_until: Time,
}

impl Allowance {
    pub fn is_left(&self, now: Time) -> bool {
        self.spent_until <= now
    }

    pub fn spend(&mut self, from: Time, to: Time) {
        let oldest = Time(from.0.saturating_sub(SAVED_FOR.as_nanos() as u64));
        // A step that was preempted has not used all that time.
        let took = (to - from).min(SAVED_FOR / CROWDED_PART);
        self.spent_until = self.spent_until.max(oldest) + took * CROWDED_PART;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chores_take_a_small_part_of_a_crowded_core() {
        let (mut allowance, start) = (Allowance::default(), Time(1_000_000_000));
        let step = Duration::from_micros(10);
        let mut steps = 0;
        for now in (0..100_000).map(|turn| start + step * turn) {
            if allowance.is_left(now) {
                allowance.spend(now, now + step);
                steps += 1;
            }
        }
        assert!((3000..3400).contains(&steps), "{steps}");
    }
}
