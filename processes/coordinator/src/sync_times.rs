//! How long this coordinator's disk takes for a sync, of either of its files.

use std::time::Duration;

use parking_lot::Mutex;

#[derive(Default)]
pub struct SyncTimes(Mutex<[Duration; 2]>);

impl SyncTimes {
    pub fn note(&self, took: Duration) {
        let mut last = self.0.lock();
        *last = [took, last[0]];
    }

    /// One stall does not count.
    pub fn usual(&self) -> Duration {
        let [last, before] = *self.0.lock();
        last.min(before)
    }
}
