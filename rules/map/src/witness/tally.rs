//! When a majority has answered a note.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LEASE, after_drift};
use onecopy_wire::notes::{Promise, ShardPromise};
use onecopy_wire::{Time, Version};

use crate::majority_lease::Promises;

/// The answers to one shard's notes in one term.
#[derive(Default)]
pub struct Tally {
    open: Vec<OpenNote>,
    /// The latest time and the highest position that a majority has answered.
    settled: (Time, Option<Version>),
}

/// What a majority has answered to one note.
#[derive(Clone, Copy)]
pub struct Witnessed {
    /// How far all of them have flushed it. `None` unless all have taken its position.
    pub position: Option<Version>,
    /// The highest position that any of them has.
    pub highest: Version,
}

#[derive(Default)]
struct OpenNote {
    asked: Time,
    givers: Promises<Option<Version>>,
    /// The most that one of them has flushed.
    furthest: Option<Version>,
    highest: Version,
}

impl Tally {
    /// Counts one `part` of a promise, and says what its note has by now, if that is a majority.
    pub fn count(
        &mut self,
        now: Time,
        promise: &Promise,
        part: &ShardPromise,
    ) -> Option<Witnessed> {
        let (asked, settled) = (promise.asked, self.settled);
        let matters = |asked: Time, position| {
            (now < asked + after_drift(LEASE) || !Guard::WitnessWithinLease.holds())
                && (asked > settled.0 || position > settled.1)
        };
        self.open.retain(|it| matters(it.asked, it.furthest));
        if !matters(asked, part.taken.position) {
            return None;
        }
        let witnessed = self.note_of(asked).count(promise, part)?;
        self.settled = (settled.0.max(asked), settled.1.max(witnessed.position));
        Some(witnessed)
    }

    fn note_of(&mut self, asked: Time) -> &mut OpenNote {
        let is_same = |it: &OpenNote| it.asked == asked || !Guard::MajorityOfOneNote.holds();
        let at = self.open.iter().position(is_same).unwrap_or(self.open.len());
        if at == self.open.len() {
            self.open.push(OpenNote { asked, ..OpenNote::default() });
        }
        &mut self.open[at]
    }
}

impl OpenNote {
    fn count(&mut self, promise: &Promise, part: &ShardPromise) -> Option<Witnessed> {
        let ShardPromise { taken, highest } = *part;
        self.highest =
            if Guard::HighestAnswerCounts.holds() { self.highest.max(highest) } else { highest };
        self.furthest = self.furthest.max(taken.position);
        let common = self.givers.note(&promise.giver, taken.position);
        let position = if Guard::WitnessIsMajority.holds() { common? } else { taken.position };
        Some(Witnessed { position, highest: self.highest })
    }
}
