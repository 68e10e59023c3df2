//! Gathers the notes of a server's lanes, so that a busy process sends one for each round trip.

use std::time::Duration;

use onecopy_wire::Time;
use onecopy_wire::notes::{MAX_NOTED, Note, Promise};

/// A note waits no longer for the answer to the one before, which may be far away or never come.
const LONGEST_HOLD: Duration = Duration::from_millis(5);

/// The next note of one process.
#[derive(Default)]
pub struct Outbox {
    next: Option<Note>,
    last: Option<Unanswered>,
}

struct Unanswered {
    asked: Time,
    sent: Time,
    answers: usize,
}

impl Outbox {
    /// Returns what had gathered, if `note` cannot join that.
    pub fn add(&mut self, mut note: Note) -> Option<Note> {
        let has_room = |it: &&mut Note| {
            (it.author, it.epoch) == (note.author, note.epoch)
                && it.shards.len() + note.shards.len() <= MAX_NOTED
        };
        let Some(next) = self.next.as_mut().filter(has_room) else {
            return self.next.replace(note);
        };
        next.asked = next.asked.min(note.asked);
        next.shards.retain(|old| note.shards.iter().all(|new| new.shard != old.shard));
        next.shards.append(&mut note.shards);
        None
    }

    /// The note to send now, if any.
    pub fn take_due(&mut self, now: Time) -> Option<Note> {
        if self.last.as_ref().is_some_and(|last| now < last.sent + LONGEST_HOLD) {
            return None;
        }
        let note = self.next.take()?;
        self.last = Some(Unanswered { asked: note.asked, sent: now, answers: 0 });
        Some(note)
    }

    /// A majority's answers to the last note let the next one go.
    pub fn note_answer(&mut self, promise: &Promise) {
        self.last.take_if(|last| {
            last.answers += usize::from(last.asked == promise.asked);
            last.answers > promise.giver.voters / 2
        });
    }
}
