//! Learns how soon the blocks of each class are read again, and what that makes them worth.
//!
//! For each class and age it counts the time that blocks spent away, and how many came back. Their
//! ratio is the rate of return. Blocks that RAM did not keep count too, so what is learned does not
//! depend on what was decided.

use std::array::from_fn;

use crate::curves::{BANDS, ByBand, Tally, band_of, class_rates, guess, level_rates, worth_by_age};
use crate::kind::{LEVELS, READ_ONCE, classes_of};

/// So many returns tell a rate well enough. Keeping more would only make it slow to change.
const ENOUGH_RETURNS: f32 = 100.0;
/// No block is worth less than this share of the guess. So while nothing comes back, as when a scan
/// has the cluster to itself, the blocks that were read most stay.
const FLOOR: f32 = 0.1;
/// A scan has begun when the blocks that were read once come back so many times too seldom.
const SCAN_SHORTFALL: f32 = 8.0;
/// How many returns may be missing by chance.
const SCAN_DOUBT: f32 = 16.0;
/// How much of that comparison is kept from one revision to the next.
const SCAN_MEMORY: f32 = 0.9;

/// How the blocks that were read once have lately compared with their forecast.
#[derive(Default)]
struct ScanWatch {
    rates: ByBand<f32>,
    returns: f32,
    expected: f32,
}

pub(super) struct Forecast {
    tallies: Vec<ByBand<Tally>>,
    worth: Vec<ByBand<f32>>,
    watch: ScanWatch,
}

impl Forecast {
    pub fn new() -> Self {
        let classes = classes_of(LEVELS).start;
        let mut forecast = Self {
            tallies: vec![[Tally::default(); BANDS]; classes],
            worth: vec![[0.0; BANDS]; classes],
            watch: ScanWatch::default(),
        };
        (0..LEVELS).for_each(|level| forecast.appraise(level));
        forecast
    }

    pub fn note_return(&mut self, class: u16, age: u32) {
        self.note(class.into(), age, Tally { returns: 1.0, steps_away: 0.0 });
    }

    pub fn note_away(&mut self, class: u16, age: u32, steps_away: f32) {
        self.note(class.into(), age, Tally { returns: 0.0, steps_away });
    }

    /// The hits that a block promises for each further step in RAM.
    pub fn worth(&self, class: u16, age: u32) -> f32 {
        self.worth[usize::from(class)].get(band_of(age)).copied().unwrap_or(0.0)
    }

    /// Works out anew what a level's classes are worth, and keeps only a `share` of their past.
    pub fn revise(&mut self, level: usize, share: f32) {
        self.watch_for_scan();
        self.appraise(level);
        for tally in self.tallies[classes_of(level)].as_flattened_mut() {
            let share = share.min(ENOUGH_RETURNS / tally.returns);
            tally.returns *= share;
            tally.steps_away *= share;
        }
    }

    fn note(&mut self, class: usize, age: u32, news: Tally) {
        let band = band_of(age);
        let Some(tally) = self.tallies[class].get_mut(band) else { return };
        tally.returns += news.returns;
        tally.steps_away += news.steps_away;
        let is_watched = f32::from(classes_of(READ_ONCE).contains(&class));
        self.watch.returns += is_watched * news.returns;
        self.watch.expected += is_watched * news.steps_away * self.watch.rates[band];
    }

    /// A scan's blocks have nothing to do with earlier newcomers, so it discounts those at once.
    fn watch_for_scan(&mut self) {
        let ScanWatch { returns, expected, .. } = &mut self.watch;
        let trust = (SCAN_SHORTFALL * *returns + SCAN_DOUBT) / (*expected + SCAN_DOUBT);
        *returns *= SCAN_MEMORY;
        *expected *= SCAN_MEMORY;
        if trust < 1.0 {
            let tallies = self.tallies[classes_of(READ_ONCE)].as_flattened_mut();
            tallies.iter_mut().for_each(|tally| tally.returns *= trust);
            self.appraise(READ_ONCE);
        }
    }

    fn appraise(&mut self, level: usize) {
        let (usual, guess) = (level_rates(level, &self.tallies[classes_of(level)]), guess(level));
        for class in classes_of(level) {
            let learned = worth_by_age(&class_rates(&self.tallies[class], &usual));
            // That some unread blocks came back says nothing of the next bulk load's.
            let most = |band: usize| if level < READ_ONCE { guess[band] } else { f32::MAX };
            self.worth[class] =
                from_fn(|band| learned[band].max(FLOOR * guess[band]).min(most(band)));
        }
        if level == READ_ONCE {
            self.watch.rates = usual;
        }
    }
}
