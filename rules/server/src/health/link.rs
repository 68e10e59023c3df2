//! The lag of a link with a partner. Each heartbeat is a probe.

use std::time::Duration;

use onecopy_wire::Time;

/// What each answer adds to the best round trip, so that a longer route comes to count as distance.
const FORGETTING: Duration = Duration::from_micros(500);

#[derive(Clone, Default)]
pub(crate) struct LinkLag {
    best_round_trip: Option<Duration>,
    /// How much longer than that the last answer took.
    queue: Duration,
}

impl LinkLag {
    pub fn note_answer(&mut self, now: Time, asked: Time) {
        let took = now - asked;
        let best = self.best_round_trip.map_or(took, |best| took.min(best + FORGETTING));
        (self.best_round_trip, self.queue) = (Some(best), took - best);
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }
}
