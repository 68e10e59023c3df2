//! How many background jobs a lane keeps open at a disk: as many as make it only a little slower.
//!
//! A disk does many jobs at once, so its busy time does not show what it has to spare. Its wait does.

use std::time::Duration;

use onecopy_protocol::meter::{Meter, Work};
use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;

/// The floor, however busy the disk or the link is.
pub(super) const LEAST: usize = 2;
/// Bounds the memory that open jobs take.
pub(super) const MOST: usize = 512;
/// How often the calm wait is measured anew. It goes by the clock, so a disk's lanes do so together.
const ROUND: Duration = Duration::from_secs(2);
/// It is the mean of at least so many jobs.
const SAMPLES: u64 = 16;

pub(super) struct Window {
    /// By what factor it may lengthen the wait.
    slack: f64,
    size: f64,
    /// That of one place in the window: the jobs that have ended, and the sum of their waits.
    work: Work,
    meter: Meter,
    /// How many had ended at the last tick.
    noted: u64,
    /// The rate of one place at the floor, as this round began. It follows any better one.
    calm_rate: Option<f64>,
    round: u64,
}

impl Window {
    pub fn new(slack: f64) -> Self {
        let (work, meter) = Default::default();
        Self { slack, size: LEAST as f64, work, meter, noted: 0, calm_rate: None, round: 0 }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn note_job(&mut self, took: Duration) {
        self.work.done += 1;
        self.work.busy += took;
    }

    /// Call it at each tick. While the disk `has_queue`, the window falls to the `floor`.
    pub fn revise(&mut self, now: Time, floor: usize, has_queue: bool) {
        let round = now.0 / ROUND.as_nanos() as u64;
        // Another lane may begin its round a tick later.
        let is_early = now - Time(round * ROUND.as_nanos() as u64) < 2 * TICK;
        if self.round != round || is_early {
            *self = Self { round, ..Self::new(self.slack) };
        }
        self.meter.note(now, self.work);
        let noted = std::mem::replace(&mut self.noted, self.work.done);
        let has_news = self.work.done > noted.max(SAMPLES);
        if has_queue {
            self.size /= 2.0;
        } else if let Some(rate) = self.meter.rate().filter(|_| has_news) {
            let calm_rate = self.calm_rate.get_or_insert(rate);
            *calm_rate += (rate - *calm_rate).max(0.0) / 4.0;
            self.size *= self.slack * (rate / *calm_rate).clamp(0.25, 1.0);
        }
        self.size = self.size.max(floor.max(LEAST) as f64).min(MOST as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVICE: Duration = Duration::from_micros(200);

    /// On a disk with so many places, of which callers keep some: the share of the idle ones that four
    /// lanes use, and by what factor the wait grows at the worst.
    fn outcome(places: usize, callers: usize) -> (f64, f64) {
        let (mut lanes, mut used, mut worst) = ([(); 4].map(|()| Window::new(1.5)), 0.0, 1.0);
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
        let mut window = Window { size: 400.0, ..Window::new(1.5) };
        (2..12).for_each(|tick| window.revise(Time::ZERO + TICK * tick, 9, true));
        assert_eq!(window.size(), 9);
    }
}
