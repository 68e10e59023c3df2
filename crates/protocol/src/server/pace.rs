//! How many copies a resync may have on their way to a partner.
//!
//! Copies share the link with heartbeats and writes, and may come from all of a newcomer's partners
//! at once. So they back off as soon as heartbeats start to queue.

use std::time::Duration;

const MIN_WINDOW: u32 = 2;
const MAX_WINDOW: u32 = 32;
/// A heartbeat that takes longer has queued. The link's best time would be no yardstick, since the
/// other partners' copies may already fill it when it comes up.
const QUEUED: Duration = Duration::from_millis(25);

pub(super) struct Pace {
    /// For each shard.
    pub window: u32,
}

impl Default for Pace {
    fn default() -> Self {
        Self { window: MIN_WINDOW }
    }
}

impl Pace {
    pub fn note_round_trip(&mut self, round_trip: Duration) {
        let window = if round_trip > QUEUED { self.window / 2 } else { self.window + 2 };
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
    }
}
