//! All of a server's notes leave through here. Those of its lanes and its partners gather until the
//! [pace](super::pace) lets them go.

use onecopy_wire::Time;
use onecopy_wire::notes::{MAX_NOTED, Note, Promise};

use super::pace::{NoteKind, Pace};

/// One process's.
#[derive(Default)]
pub struct Outbox {
    /// One for each author, with one position for each shard.
    waiting: Vec<Note>,
    /// The last that have left.
    sent: Vec<Note>,
    pace: Pace,
}

/// Notes that leave together.
#[derive(Debug, PartialEq, Eq)]
pub struct Batch {
    /// None has over [`MAX_NOTED`] shards.
    pub notes: Vec<Note>,
    /// The coordinators that get them.
    pub to: Vec<u32>,
}

impl Outbox {
    /// Takes a note that writes wait for.
    pub fn add(&mut self, mut note: Note) {
        let is_same = |it: &&mut Note| (it.author, it.epoch) == (note.author, note.epoch);
        let Some(next) = self.waiting.iter_mut().find(is_same) else {
            return self.waiting.push(note);
        };
        next.asked = next.asked.min(note.asked);
        next.shards.retain(|old| note.shards.iter().all(|new| new.shard != old.shard));
        next.shards.append(&mut note.shards);
    }

    /// Those that are to go to the `connected` coordinators now.
    pub fn take_due(&mut self, now: Time, connected: impl Iterator<Item = u32>) -> Option<Batch> {
        let to = match self.waiting.last() {
            Some(next) => self.pace.admit(now, NoteKind::Write, next, connected)?,
            None => self.pace.repeat(now, connected)?,
        };
        if !self.waiting.is_empty() {
            self.sent = std::mem::take(&mut self.waiting);
        }
        Some(Batch::of(self.sent.clone(), to))
    }

    /// The same for a request for a lease. One that would have to wait is dropped, as the next is newer.
    pub fn pass_lease(
        &mut self,
        note: Note,
        connected: impl Iterator<Item = u32>,
    ) -> Option<Batch> {
        let to = self.pace.admit(note.asked, NoteKind::Lease, &note, connected)?;
        Some(Batch::of(vec![note], to))
    }

    /// Call it as soon as an answer has come. It may let the next notes go.
    pub fn note_answer(&mut self, now: Time, kind: NoteKind, promise: &Promise) {
        self.pace.note_answer(now, kind, promise);
    }
}

impl Batch {
    fn of(mut notes: Vec<Note>, to: Vec<u32>) -> Self {
        while let Some(long) = notes.iter_mut().find(|it| it.shards.len() > MAX_NOTED) {
            let shards = long.shards.split_off(MAX_NOTED);
            let rest = Note { shards, ..*long };
            notes.push(rest);
        }
        Self { notes, to }
    }
}
