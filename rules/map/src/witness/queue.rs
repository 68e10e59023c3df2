//! Tells a queue on the way to a coordinator from the way's length.

use std::time::Duration;

use onecopy_protocol::guard::Guard;

/// So a lease is still renewed in time behind a queue of 600 ms.
pub(super) const LONGEST_HOLD: Duration = Duration::from_millis(400);
/// Two round trips that differ by less than this share show a longer way. A queue grows and shrinks.
const STEADY: u32 = 32;

#[derive(Clone, Copy, Default)]
pub(super) struct Queue {
    last_trip: Duration,
    best_trip: Option<Duration>,
    /// The shorter of the last two. A queue delays every answer, and a lost packet only one.
    pub trip: Duration,
    /// How long a message should wait for the answer to the one before.
    pub hold: Duration,
}

impl Queue {
    pub fn note_trip(&mut self, trip: Duration) {
        let best = *self.best_trip.insert(self.best_trip.map_or(trip, |it| it.min(trip)));
        let last = std::mem::replace(&mut self.last_trip, trip);
        let is_steady = last.abs_diff(trip) < trip / STEADY || !Guard::QueueHoldsNotes.holds();
        self.trip = last.min(trip);
        let queue = if is_steady { Duration::ZERO } else { self.trip.saturating_sub(best) };
        // Twice that, so that the answer as a rule comes first.
        self.hold = LONGEST_HOLD.min(queue * 2);
    }
}
