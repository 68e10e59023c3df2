//! The arithmetic of the forecast: from tallies by age to rates of return, and from those to worth.

use std::array::from_fn;
use std::ops::Range;

/// Ages are sorted into bands, four to each doubling.
pub(super) const BANDS: usize = 28;
/// The first age, in steps, that is in no band.
pub(super) const HORIZON: u32 = band_start(BANDS);

/// How many blocks must have passed through a band to outweigh the guess at its level's rate.
const LEVEL_DOUBT: f32 = 4.0;
/// How many returns outweigh a level's curve at one of its classes.
const CLASS_DOUBT: f32 = 64.0;

const fn band_start(band: usize) -> u32 {
    ((4 + band as u32 % 4) << (band / 4)) - 4
}

fn width(band: usize) -> f32 {
    (band_start(band + 1) - band_start(band)) as f32
}

/// A band and its neighbours.
fn around(band: usize) -> Range<usize> {
    band.saturating_sub(1)..BANDS.min(band + 2)
}

/// [`BANDS`] from the horizon on. It is looked up, as each eviction asks this some eighty times.
pub(super) fn band_of(age: u32) -> usize {
    static BAND_AT: [u8; HORIZON as usize + 1] = {
        let (mut table, mut age) = ([0; _], 1);
        while age < table.len() {
            let band = table[age - 1];
            table[age] = band + (age as u32 == band_start(band as usize + 1)) as u8;
            age += 1;
        }
        table
    };
    BAND_AT[age.min(HORIZON) as usize].into()
}

pub(super) type ByBand<T> = [T; BANDS];

#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub returns: f32,
    pub steps_away: f32,
}

/// A rate of return for want of evidence: the more often and the more lately read, the higher.
pub(super) fn guess(level: usize) -> ByBand<f32> {
    from_fn(|band| 0.16 * 1.5f32.powi(level as i32) / (band_start(band) + 39) as f32)
}

/// Where little was seen, a band carries on from the one before. So once a level's blocks have
/// stopped coming back, no hope is put in the ages that none has reached yet.
pub(super) fn level_rates(level: usize, classes: &[ByBand<Tally>]) -> ByBand<f32> {
    let pooled = from_fn(|band| Tally {
        returns: classes.iter().map(|class| class[band].returns).sum(),
        steps_away: classes.iter().map(|class| class[band].steps_away).sum(),
    });
    let guess = guess(level);
    let mut scale = 1.0;
    from_fn(|band| {
        let (returns, expected) = compare(&pooled, &guess, around(band));
        let doubt = LEVEL_DOUBT * width(band) * guess[band];
        scale = ((returns + doubt * scale) / (expected + doubt)).max(1e-6);
        guess[band] * scale
    })
}

/// Scales the level's curve to the class as a whole, and then bends it to each band.
pub(super) fn class_rates(tallies: &ByBand<Tally>, usual: &ByBand<f32>) -> ByBand<f32> {
    let corrected = |scale: f32, bands| {
        let (returns, expected) = compare(tallies, usual, bands);
        scale * (returns + CLASS_DOUBT) / (scale * expected + CLASS_DOUBT)
    };
    let scale = corrected(1.0, 0..BANDS);
    from_fn(|band| usual[band] * corrected(scale, around(band)))
}

/// The returns in some bands, and how many these rates would have given.
fn compare(tallies: &ByBand<Tally>, rates: &ByBand<f32>, bands: Range<usize>) -> (f32, f32) {
    let returns = bands.clone().map(|band| tallies[band].returns).sum();
    (returns, bands.map(|band| tallies[band].steps_away * rates[band]).sum())
}

/// For each age, the best ratio of hits to time in RAM that any length of further stay gives. A
/// block of a long loop is thus worth its whole wait, though nothing returns until the end.
pub(super) fn worth_by_age(rates: &ByBand<f32>) -> ByBand<f32> {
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
