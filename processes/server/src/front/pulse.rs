//! Shows the lanes that the front runs. Without it no node can connect, and no new map arrives.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use onecopy_wire::Time;

/// A busy front gets longer than a lane does, as no request passes through it.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pulse {
    /// Zero until the first.
    last_beat: AtomicU64,
    is_missed: AtomicBool,
}

impl Pulse {
    pub fn beat(&self, now: Time) {
        self.last_beat.store(now.0, Relaxed);
        self.is_missed.store(false, Relaxed);
    }

    /// Since when the front has been overdue, if it is.
    pub fn overdue_since(&self, now: Time) -> Option<Time> {
        let last_beat = Time(self.last_beat.load(Relaxed));
        let is_overdue = last_beat > Time::ZERO && now - last_beat > PATIENCE;
        if is_overdue && !self.is_missed.swap(true, Relaxed) {
            tracing::warn!(
                "the main thread has not run for {PATIENCE:?}; if this lasts, the disk counts as hung"
            );
        }
        is_overdue.then(|| last_beat + PATIENCE)
    }
}
