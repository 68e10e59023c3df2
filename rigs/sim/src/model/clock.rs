//! A machine's monotonic clock, with an origin and a rate of its own.

use std::time::Duration;

use onecopy_wire::Time;

use crate::dice::Dice;

const MILLION: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// The true time at which it read `origin`.
    started: Time,
    origin: u64,
    rate_ppm: u64,
}

impl Clock {
    /// The clock of a machine that has just booted, or has been up for days.
    pub fn draw(dice: &mut Dice, now: Time, drift_ppm: u64) -> Self {
        let uptime = Duration::from_secs(dice.pick(&[0, 10, MILLION]));
        Self {
            started: now,
            origin: 1 + dice.up_to(uptime).as_nanos() as u64,
            rate_ppm: dice.pick(&[MILLION - drift_ppm, MILLION + drift_ppm]),
        }
    }

    /// Takes back the time that it counted during a pause.
    pub fn stood_still(&mut self, pause: Duration) {
        self.started = self.started + pause;
    }

    pub fn read(&self, now: Time) -> Time {
        Time(self.origin + (now.0 - self.started.0) * self.rate_ppm / MILLION)
    }
}
