//! When a majority has answered a note.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LEASE, after_drift};
use onecopy_wire::notes::{Giver, Promise, ShardPromise};
use onecopy_wire::{Time, Version};

use crate::majority_lease::Promises;

/// The answers to one shard's notes in one term.
#[derive(Default)]
pub struct Tally {
    open: Vec<OpenNote>,
    /// The latest time and the highest position of the notes that a majority has answered.
    settled: (Time, Option<Version>),
}

struct OpenNote {
    asked: Time,
    position: Option<Version>,
    givers: Promises,
    highest: Version,
}

impl Tally {
    /// Counts one `part` of a promise. If that makes a majority for its note, the part's position
    /// has its witness, and this returns the highest of their answers.
    pub fn count(&mut self, now: Time, promise: &Promise, part: &ShardPromise) -> Option<Version> {
        let (asked, position) = (promise.asked, part.taken.position);
        let settled = self.settled;
        let matters = |asked: Time, position| {
            (now < asked + after_drift(LEASE) || !Guard::WitnessWithinLease.holds())
                && (asked > settled.0 || position > settled.1)
        };
        self.open.retain(|it| matters(it.asked, it.position));
        if !matters(asked, position) {
            return None;
        }
        let highest = self.note_of(asked, position).count(&promise.giver, part.highest)?;
        self.settled = (settled.0.max(asked), settled.1.max(position));
        Some(highest)
    }

    fn note_of(&mut self, asked: Time, position: Option<Version>) -> &mut OpenNote {
        let is_same = |it: &OpenNote| {
            (it.asked, it.position) == (asked, position) || !Guard::MajorityOfOneNote.holds()
        };
        let at = self.open.iter().position(is_same).unwrap_or(self.open.len());
        if at == self.open.len() {
            let (givers, highest) = Default::default();
            self.open.push(OpenNote { asked, position, givers, highest });
        }
        &mut self.open[at]
    }
}

impl OpenNote {
    fn count(&mut self, giver: &Giver, highest: Version) -> Option<Version> {
        self.highest =
            if Guard::HighestAnswerCounts.holds() { self.highest.max(highest) } else { highest };
        let has_majority = self.givers.note(giver, self.asked).is_some();
        (has_majority || !Guard::WitnessIsMajority.holds()).then_some(self.highest)
    }
}
