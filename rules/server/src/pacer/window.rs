//! How many background jobs a lane keeps open at a disk: as many as make it only a little slower.
//!
//! A disk does many jobs at once, so its busy time does not show what it has to spare. Its wait does.

use std::time::Duration;

use onecopy_protocol::health::PROMPT;
use onecopy_protocol::meter::{Meter, Work};
use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;

/// The floor, however busy the disk or the link is.
pub(super) const LEAST: usize = 2;
/// Bounds the memory that open jobs take.
pub(super) const MOST: usize = 512;
/// How often the calm wait is measured anew. It goes by the clock, so a disk's lanes do so together.
const ROUND: Duration = Duration::from_secs(1);
/// That takes so many jobs.
const SAMPLES: u64 = 16;

#[derive(Default)]
pub(super) struct Window {
    /// What share of a long calm wait it may add to the mean one.
    slack: f64,
    size: f64,
    floor: usize,
    round: Round,
}

/// It begins at the floor, to see the disk as callers would with no background work.
#[derive(Default)]
struct Round {
    number: u64,
    /// That of one place in the window: the jobs that have ended, and the sum of their waits.
    work: Work,
    meter: Meter,
    /// How many had ended at the last tick.
    noted: u64,
    /// The longest wait of the first jobs.
    long_wait: Duration,
    /// The mean wait to keep to, in seconds, once those have ended.
    target: Option<f64>,
}

impl Window {
    pub fn new(slack: f64) -> Self {
        Self { slack, ..Self::default() }
    }

    pub fn size(&self) -> usize {
        self.round
            .target
            .map_or(0, |_| self.size.round() as usize)
            .max(self.floor)
            .clamp(LEAST, MOST)
    }

    pub fn note_job(&mut self, took: Duration) {
        let Round { work, long_wait, .. } = &mut self.round;
        *work = Work { done: work.done + 1, busy: work.busy + took };
        if work.done <= SAMPLES {
            *long_wait = took.max(*long_wait);
        }
    }

    /// Call it at each tick. While the disk `has_queue`, the window falls to the `floor`.
    pub fn revise(&mut self, now: Time, floor: usize, has_queue: bool) {
        let number = now.0 / ROUND.as_nanos() as u64;
        // Another lane may begin its round a tick later.
        let is_early = now - Time(number * ROUND.as_nanos() as u64) < 2 * TICK;
        if self.round.number != number && self.round.target.is_none() {
            self.size = 0.0;
        }
        if self.round.number != number || is_early {
            self.round = Round { number, ..Round::default() };
        }
        let before = self.size();
        let factor = self.round.correction(now, self.slack);
        self.floor = floor.clamp(LEAST, MOST);
        self.size *= if has_queue { 0.5 } else { factor };
        self.size = self.size.clamp(self.floor as f64, MOST as f64);
        // The waits at another size would make it overshoot.
        if self.size() != before && self.round.target.is_some() {
            let Round { work, meter, noted, .. } = &mut self.round;
            (*work, *meter, *noted) = Default::default();
            meter.note(now, *work);
        }
    }
}

impl Round {
    /// By what factor the jobs since the last tick should change the window.
    fn correction(&mut self, now: Time, slack: f64) -> f64 {
        self.meter.note(now, self.work);
        let noted = std::mem::replace(&mut self.noted, self.work.done);
        let Some(rate) = self.meter.rate().filter(|_| self.work.done > noted.max(SAMPLES)) else {
            return 1.0;
        };
        let Some(target) = self.target else {
            let long_wait = self.long_wait.min(PROMPT / 4).as_secs_f64().max(1.0 / rate);
            self.target = Some(1.0 / rate + slack * long_wait);
            return 1.0;
        };
        (target * rate).clamp(0.5, 1.0 + slack)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVICE: Duration = Duration::from_micros(200);

    /// On a disk with so many places, of which callers keep some: the share of the idle ones that four
    /// lanes use, and by what factor the wait grows at the worst.
    fn outcome(places: usize, callers: usize) -> (f64, f64) {
        let (mut lanes, mut used, mut worst) = ([(); 4].map(|()| Window::new(0.5)), 0.0, 1.0);
        for tick in 0..800 {
            let open: usize = lanes.iter().map(Window::size).sum();
            let slowness = ((open + callers) as f64 / places as f64).max(1.0);
            let wait = SERVICE.mul_f64(slowness);
            (used, worst) = (used + open as f64 / slowness, slowness.max(worst));
            for lane in &mut lanes {
                let ended = lane.size() as f64 * TICK.div_duration_f64(wait);
                (0..ended as usize).for_each(|_| lane.note_job(wait));
                lane.revise(Time::ZERO + TICK * tick, 0, false);
            }
        }
        (used / 800.0 / (places - callers) as f64, worst)
    }

    #[test]
    fn lanes_take_most_of_what_a_disk_has_to_spare_and_never_double_its_wait() {
        for (places, callers) in [(8, 0), (32, 0), (32, 16), (256, 0), (256, 200)] {
            let (share, slowness) = outcome(places, callers);
            assert!(share > 0.8 && slowness < 2.0, "{places}, {callers}: {share}, {slowness}");
        }
    }

    #[test]
    fn a_queue_takes_it_down_to_the_floor_and_no_further() {
        let mut window = Window { size: 400.0, ..Window::new(0.5) };
        window.round.target = Some(1.0);
        (2..12).for_each(|tick| window.revise(Time::ZERO + TICK * tick, 9, true));
        assert_eq!(window.size(), 9);
    }
}
