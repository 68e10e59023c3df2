//! Keeps a busy process's messages few: its lanes' notes gather into one for each round trip, and
//! that goes only to the majority that has just been the quickest.

use std::time::Duration;

use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;
use onecopy_wire::notes::{MAX_NOTED, Note, Promise};

use crate::majority_lease::Promises;

/// A note waits no longer for the answer to the one before, which may be far away or never come.
const LONGEST_HOLD: Duration = Duration::from_millis(5);

/// The next note of one process.
#[derive(Default)]
pub struct Outbox {
    next: Option<Note>,
    is_next_late: bool,
    last: Option<Sent>,
    /// The first note of this tick's span. It went to all, and those that answered first get the rest.
    race: Option<Sent>,
}

/// A note that is to leave now.
pub struct Outgoing {
    /// The note.
    pub note: Note,
    /// The coordinators that get it, unless all do.
    only: Option<Vec<u32>>,
}

struct Sent {
    asked: Time,
    at: Time,
    givers: Promises,
    has_majority: bool,
}

impl Outbox {
    /// A note that `is_late` goes to all. Returns what had gathered, if `note` cannot join that.
    pub fn add(&mut self, mut note: Note, is_late: bool) -> Option<Outgoing> {
        self.is_next_late |= is_late;
        let has_room = |it: &&mut Note| {
            (it.author, it.epoch) == (note.author, note.epoch)
                && it.shards.len() + note.shards.len() <= MAX_NOTED
        };
        let Some(next) = self.next.as_mut().filter(has_room) else {
            return self.next.replace(note).map(|note| Outgoing { note, only: None });
        };
        next.asked = next.asked.min(note.asked);
        next.shards.retain(|old| note.shards.iter().all(|new| new.shard != old.shard));
        next.shards.append(&mut note.shards);
        None
    }

    /// The note to send now, if any.
    pub fn take_due(&mut self, now: Time) -> Option<Outgoing> {
        if self.last.as_ref().is_some_and(|it| !it.has_majority && now < it.at + LONGEST_HOLD) {
            return None;
        }
        let note = self.next.take()?;
        let sent = || Sent {
            asked: note.asked,
            at: now,
            givers: Promises::default(),
            has_majority: false,
        };
        self.last = Some(sent());
        self.race.take_if(|it| now >= it.at + TICK);
        let race = self.race.get_or_insert_with(sent);
        let is_late = std::mem::take(&mut self.is_next_late);
        let only = (race.has_majority && !is_late).then(|| race.givers.ids().collect());
        Some(Outgoing { note, only })
    }

    /// A majority's answers to the last note let the next one go.
    pub fn note_answer(&mut self, Promise { giver, asked, .. }: &Promise) {
        let sent = self.last.iter_mut().chain(&mut self.race);
        for open in sent.filter(|it| it.asked == *asked && !it.has_majority) {
            open.has_majority = open.givers.note(giver, *asked).is_some();
        }
    }
}

impl Outgoing {
    /// Whether it goes to this coordinator.
    pub fn is_for(&self, coordinator: u32) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&coordinator))
    }
}
