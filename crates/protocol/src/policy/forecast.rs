//! Learns how soon the blocks of each class are read again, and what that makes them worth.
//!
//! For each class and age it counts the time that blocks spent away, and how many came back. Their
//! ratio is the rate of return. Blocks that RAM did not keep count too, so what is learned does not
//! depend on what was decided.

use std::array::from_fn;
use std::ops::Range;

use super::kind::{CLASSES_PER_LEVEL, LEVELS};

/// Ages are sorted into bands, four to each doubling.
const BANDS: usize = 28;
/// The first age, in steps, that is in no band.
pub(super) const HORIZON: u32 = band_start(BANDS);

/// How many returns outweigh the first guess at a level, and a level's curve at one of its classes.
const LEVEL_DOUBT: f32 = 2.0;
const CLASS_DOUBT: f32 = 64.0;

const fn band_start(band: usize) -> u32 {
    ((4 + band as u32 % 4) << (band / 4)) - 4
}

fn band_of(age: u32) -> usize {
    let doublings = (age + 4).ilog2() - 2;
    (doublings * 4 + ((age + 4) >> doublings) - 4) as usize
}

type ByBand<T> = [T; BANDS];

#[derive(Clone, Copy, Default)]
struct Tally {
    returns: f32,
    steps_away: f32,
}

pub(super) struct Forecast {
    tallies: Vec<ByBand<Tally>>,
    worth: Vec<ByBand<f32>>,
}

impl Forecast {
    pub fn new() -> Self {
        let classes = LEVELS * CLASSES_PER_LEVEL;
        let mut forecast = Self {
            tallies: vec![[Tally::default(); BANDS]; classes],
            worth: vec![[0.0; BANDS]; classes],
        };
        (0..LEVELS).for_each(|level| forecast.revise(level, 1.0));
        forecast
    }

    pub fn note_return(&mut self, class: u16, age: u32) {
        if let Some(tally) = self.tallies[usize::from(class)].get_mut(band_of(age)) {
            tally.returns += 1.0;
        }
    }

    pub fn note_away(&mut self, class: u16, age: u32, steps: f32) {
        if let Some(tally) = self.tallies[usize::from(class)].get_mut(band_of(age)) {
            tally.steps_away += steps;
        }
    }

    /// The hits that a block promises for each further step in RAM.
    pub fn worth(&self, class: u16, age: u32) -> f32 {
        self.worth[usize::from(class)].get(band_of(age)).copied().unwrap_or(0.0)
    }

    /// Works out anew what a level's classes are worth, and keeps only a `share` of their past.
    pub fn revise(&mut self, level: usize, share: f32) {
        let classes = level * CLASSES_PER_LEVEL..(level + 1) * CLASSES_PER_LEVEL;
        let usual = level_rates(level, &self.tallies[classes.clone()]);
        for class in classes {
            let tallies = &mut self.tallies[class];
            let own = fit(tallies, &usual, CLASS_DOUBT);
            self.worth[class] = worth_by_age(&own);
            for tally in tallies {
                tally.returns *= share;
                tally.steps_away *= share;
            }
        }
    }
}

fn level_rates(level: usize, classes: &[ByBand<Tally>]) -> ByBand<f32> {
    let pooled = from_fn(|band| Tally {
        returns: classes.iter().map(|class| class[band].returns).sum(),
        steps_away: classes.iter().map(|class| class[band].steps_away).sum(),
    });
    // Until it knows better: the more often and the more lately read, the sooner again.
    let guess = from_fn(|band| 0.08 * 1.4f32.powi(level as i32) / (band_start(band) + 9) as f32);
    fit(&pooled, &guess, LEVEL_DOUBT)
}

/// Scales a guessed curve of rates to the tallies as a whole, and then bends it to the bands around
/// each age. Either step has half its effect once there are `doubt` returns to go by.
fn fit(tallies: &ByBand<Tally>, guess: &ByBand<f32>, doubt: f32) -> ByBand<f32> {
    let correction = |bands: Range<usize>, scale: f32| {
        let returns: f32 = bands.clone().map(|band| tallies[band].returns).sum();
        let expected: f32 = bands.map(|band| tallies[band].steps_away * guess[band]).sum();
        scale * (returns + doubt) / (scale * expected + doubt)
    };
    let scale = correction(0..BANDS, 1.0);
    from_fn(|band| guess[band] * correction(band.saturating_sub(1)..BANDS.min(band + 2), scale))
}

/// For each age, the best ratio of hits to time in RAM that any length of further stay gives. A
/// block of a long loop is thus worth its whole wait, though nothing returns until the end.
fn worth_by_age(rates: &ByBand<f32>) -> ByBand<f32> {
    let width = |band| (band_start(band + 1) - band_start(band)) as f32;
    let hit: ByBand<f32> = from_fn(|band| -(-rates[band] * width(band)).exp_m1());
    let stay: ByBand<f32> = from_fn(|band| hit[band] / rates[band]);
    from_fn(|first| {
        let (mut left, mut hits, mut steps, mut best) = (1.0, 0.0, 0.0, 0f32);
        for band in first..BANDS {
            hits += left * hit[band];
            steps += left * stay[band];
            left *= 1.0 - hit[band];
            best = best.max(hits / steps);
        }
        best
    })
}
