//! How far background work has come.

use onecopy_wire::Time;
use onecopy_wire::inspect::Progress;

use super::Pacer;

/// Follows what is left of one task, from when it has some work until it has none.
#[derive(Clone, Copy, Default)]
pub(super) struct Countdown {
    began: Time,
    done: u64,
    left: u64,
}

impl Countdown {
    pub fn note(&mut self, now: Time, left: u64) {
        *self = match self.left.min(left) {
            0 => Self { began: now, done: 0, left },
            _ => Self { done: self.done + self.left.saturating_sub(left), left, ..*self },
        };
    }

    /// The time left is at the mean rate so far.
    pub fn progress(self, now: Time) -> Progress {
        let Self { began, done, left } = self;
        let seconds = (now - began).as_secs_f64() * left as f64 / done as f64;
        Progress { done, left, seconds_left: (done > 0).then(|| seconds.round().max(1.0) as u64) }
    }
}

/// A place that a pass has reached, and when. It may be kept once the reads before it have ended.
#[derive(Default)]
pub(crate) struct Checkpoint<T>(Option<(T, Time)>);

impl<T> Checkpoint<T> {
    /// Takes the present place at a tick, and returns one that may be kept.
    pub fn advance(&mut self, now: Time, pacer: &Pacer, place: T) -> Option<T> {
        let Some(oldest_read) = pacer.oldest_read else {
            self.0 = None;
            return Some(place);
        };
        let passed = self.0.take_if(|(_, reached)| *reached < oldest_read);
        self.0.get_or_insert((place, now));
        passed.map(|(place, _)| place)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_time_left_follows_the_rate_and_each_spell_of_work_starts_anew() {
        let mut countdown = Countdown::default();
        let steps = [(5, 100), (15, 80), (15, 180), (20, 0), (90, 10), (92, 5)];
        let left = steps.map(|(second, left)| {
            let now = Time::ZERO + Duration::from_secs(second);
            countdown.note(now, left);
            countdown.progress(now).seconds_left
        });
        assert_eq!(left, [None, Some(40), Some(90), None, None, Some(2)]);
    }
}
