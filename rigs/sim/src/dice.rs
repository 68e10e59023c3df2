//! The only source of chance in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// A seeded generator with the draws that the models need.
pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.fraction() < probability
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    /// Usually `all`, and now and then fewer.
    pub fn most_of(&mut self, all: usize) -> usize {
        if self.chance(0.2) { self.below(all + 1) } else { all }
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// An index into `weights`, which are not all zero.
    pub fn weighted(&mut self, weights: &[u32]) -> usize {
        let mut left = self.0.random_range(0..weights.iter().sum::<u32>());
        let mut passed = |weight: &u32| left.checked_sub(*weight).map(|rest| left = rest).is_some();
        weights.iter().take_while(|weight| passed(weight)).count()
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_nanos(self.0.random_range(0..=longest.as_nanos() as u64))
    }

    /// A time in which every order of magnitude in `range` is as likely as any other.
    pub fn any_scale(&mut self, range: RangeInclusive<Duration>) -> Duration {
        let ratio = range.end().div_duration_f64(*range.start());
        range.start().mul_f64(ratio.powf(self.fraction()))
    }

    /// Mostly near `typical`, and now and then up to twenty times as long.
    pub fn around(&mut self, typical: Duration) -> Duration {
        let spread = if self.chance(0.02) { typical * 20 } else { typical };
        typical / 2 + self.up_to(spread)
    }
}

/// Shorthand for the many times in scenarios.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// See [`ms`].
pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}
