//! When a server's next note may leave, and for which coordinators.
//!
//! Each server's notes cross each coordinator's link, so late answers must bring fewer notes and
//! never more. Only a queue calls for that. A distant coordinator or a slow disk is helped by several
//! notes under way, so the queue is judged by the answers to requests for a lease, which wait for no disk.
//! Without one, writes' notes have a [window](super::window).
//!
//! No promise rests on the pace. See journal/bugs/1204-late-notes-multiplied.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::timing::{HEARTBEAT, LEASE, TICK};
use onecopy_wire::notes::{Note, Promise};
use onecopy_wire::{Member, Time};
use serde::{Deserialize, Serialize};

use super::queue::{LONGEST_HOLD, Queue};
use super::window::Window;

/// With no queue, a note waits no longer for the answer to the one before.
const SHORTEST_HOLD: Duration = Duration::from_millis(5);

/// Each travels on its own connections, and has its own note under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NoteKind {
    /// It has all the server's shards, and is answered at once.
    Lease,
    /// It has the positions that writes wait for, and is answered after a flush.
    Write,
}

#[derive(Default)]
pub(super) struct Pace {
    coordinators: BTreeMap<u32, Coordinator>,
    voters: usize,
    window: Window,
    /// By kind.
    last_sent: [Time; 2],
    /// When the last note for writes last left, and how often it has been repeated.
    repeated: (Time, u32),
}

#[derive(Clone, Copy, Default)]
struct Coordinator {
    /// When the last request for a lease was made that it has answered.
    leased: Time,
    queue: Queue,
    /// By kind, the last note that it was sent, until it answers that.
    owed: [Option<Owed>; 2],
}

#[derive(Clone, Copy)]
struct Owed {
    author: Member,
    asked: Time,
    sent: Time,
}

impl Pace {
    /// Those of the `connected` coordinators that get `note` now, or `None` if it must wait. Only one
    /// that `is_direct` has a window, as a gatherer would hold it anyway.
    pub fn admit(
        &mut self,
        now: Time,
        kind: NoteKind,
        (note, is_direct): (&Note, bool),
        connected: impl Iterator<Item = u32>,
    ) -> Option<Vec<u32>> {
        let (at, majority, all) = (kind as usize, self.majority(), self.ranked(connected));
        let (quickest, rest) = all.split_at(majority.min(all.len()));
        let hold = quickest.iter().map(|(_, it)| it.queue.hold).fold(SHORTEST_HOLD, Duration::max);
        let is_answered = all.iter().filter(|(_, it)| it.owed[at].is_none()).count() >= majority;
        let has_room = is_direct && hold == SHORTEST_HOLD && self.window.has_room();
        if !is_answered && !has_room && now < self.last_sent[at] + hold {
            return None;
        }
        // The majority's answers do not pace a slower one, and that is often the leader.
        let is_spared = |it: &Coordinator| {
            it.queue.hold > HEARTBEAT && it.owed[at].is_some_and(|owed| now < owed.sent + LEASE)
        };
        let chosen = quickest.iter().chain(rest.iter().filter(|(_, it)| !is_spared(it)));
        let chosen = Vec::from_iter(chosen.map(|&(id, _)| id));
        assert!(chosen.len() >= majority.min(all.len()), "a note goes to a majority, or to all");
        self.last_sent[at] = now;
        if kind == NoteKind::Write {
            self.repeated = (now, 0);
            self.window.note_sent(now, note);
        }
        let owed = Owed { author: note.author, asked: note.asked, sent: now };
        for &id in &chosen {
            self.coordinators.entry(id).or_default().owed[at] = Some(owed);
        }
        Some(chosen)
    }

    /// Those that get the last note for writes again, as it may have been lost. Each wait is twice the
    /// one before and starts from the round trip, so behind a queue nothing is repeated.
    pub fn repeat(&mut self, now: Time, connected: impl Iterator<Item = u32>) -> Option<Vec<u32>> {
        let ((last, count), at) = (self.repeated, NoteKind::Write as usize);
        if now < last + TICK || now > self.last_sent[at] + LEASE {
            return None;
        }
        let (all, majority) = (self.ranked(connected), self.majority());
        let trip = all.iter().take(majority).map(|(_, it)| it.queue.trip).max()?;
        let wait = (TICK + trip * 2) * (1 << count);
        let free = all.iter().filter(|(_, it)| it.owed[at].is_none()).count();
        if free >= majority || wait > LONGEST_HOLD || now < last + wait {
            return None;
        }
        self.repeated = (now, count + 1);
        let owes = |it: &Coordinator| it.owed[at].is_some_and(|it| it.sent == self.last_sent[at]);
        Some(all.iter().filter(|(_, it)| owes(it)).map(|&(id, _)| id).collect())
    }

    pub fn note_answer(&mut self, now: Time, kind: NoteKind, promise: &Promise) {
        self.voters = promise.giver.voters;
        let giver = self.coordinators.entry(promise.giver.id).or_default();
        let is_last = |it: &mut Owed| (it.author, it.asked) == (promise.author, promise.asked);
        giver.owed[kind as usize].take_if(is_last);
        if kind == NoteKind::Write {
            self.window.note_answer(now, promise);
        } else if promise.asked > giver.leased {
            giver.leased = promise.asked;
            giver.queue.note_trip(now - promise.asked);
        }
    }

    /// How long a majority takes to answer a request for a lease.
    pub fn trip(&self) -> Duration {
        let all = self.ranked(self.coordinators.keys().copied());
        all.iter().take(self.majority()).map(|(_, it)| it.queue.trip).max().unwrap_or_default()
    }

    pub fn voters(&self) -> usize {
        self.voters
    }

    fn majority(&self) -> usize {
        self.voters / 2 + 1
    }

    /// Those that have answered the latest request for a lease come first.
    fn ranked(&self, ids: impl Iterator<Item = u32>) -> Vec<(u32, Coordinator)> {
        let known = |id| (id, self.coordinators.get(&id).copied().unwrap_or_default());
        let mut all = Vec::from_iter(ids.map(known));
        all.sort_by_key(|(_, it)| (Reverse(it.leased), it.queue.hold));
        all
    }
}
