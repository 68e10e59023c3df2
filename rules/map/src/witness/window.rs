//! How many of a server's notes for writes may be under way.
//!
//! A note that need not wait for the one before saves its writes half a round trip, and costs each
//! machine a message. So the window widens while answers come about as soon as they ever do, and
//! narrows when they are late. See journal/notes-in-flight.md.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_wire::notes::{Note, Promise};
use onecopy_wire::{Member, Time};

const WIDEST: usize = 8;
/// A note that waits for one flush before its own, and for a wake-up, has not met a queue yet.
const LATE: u32 = 4;
/// Each slower answer adds this share to the best round trip. A note that needed no flush is soon forgotten.
const FADING: u32 = 64;

#[derive(Default)]
pub(super) struct Window {
    /// Beyond the first.
    width: usize,
    /// Those that no majority has answered, the oldest first.
    open: VecDeque<Sent>,
    best_trip: Option<Duration>,
}

struct Sent {
    note: (Member, Time),
    at: Time,
    givers: Vec<u32>,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.open.len() <= self.width && self.width > 0
    }

    /// One that leaves though there is no room takes the place of the oldest, which is late or lost.
    pub fn note_sent(&mut self, now: Time, note: &Note) {
        self.open.drain(..self.open.len().saturating_sub(self.width));
        self.open.push_back(Sent { note: (note.author, note.asked), at: now, givers: Vec::new() });
    }

    pub fn note_answer(&mut self, now: Time, promise: &Promise) {
        let note = (promise.author, promise.asked);
        let Some(at) = self.open.iter().position(|it| it.note == note) else { return };
        let Sent { at: sent, givers, .. } = &mut self.open[at];
        givers.extend(Some(promise.giver.id).filter(|id| !givers.contains(id)));
        if givers.len() > promise.giver.voters / 2 {
            let trip = now - *sent;
            self.open.remove(at);
            self.note_trip(trip);
        }
    }

    fn note_trip(&mut self, trip: Duration) {
        let best = self.best_trip.map_or(trip, |it| trip.min(it + it / FADING));
        self.best_trip = Some(best);
        self.width =
            if trip > best * LATE { self.width / 2 } else { (self.width + 1).min(WIDEST - 1) };
    }
}
