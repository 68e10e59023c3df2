//! How many copies and listings a lane's resyncs may have on their way over one link.
//!
//! They share it with heartbeats and writes, and may come from all of a newcomer's partners at once.
//! So they back off as soon as heartbeats queue, and never exceed what the newcomer's disk allows.

use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::time::Duration;

use onecopy_protocol::health::PROMPT;
use onecopy_protocol::timing::TICK;
use onecopy_wire::{ShardId, Time};

use super::window::{LEAST, MOST};

/// Heartbeats are also late on a host that is short of CPU, where one floor for all shards would crawl.
const RESYNCS_IN_FLOOR: usize = 8;
/// The share of a copy's round trip that it may spend queued for the link, or for the newcomer's core.
const QUEUED_SHARE: f64 = 0.25;
/// The bounds of [`Link::trail`]. It also grows by the first.
const TRAIL: (usize, usize) = (32, 512);

pub(super) struct Link {
    pub open: usize,
    /// How many resyncs it carries.
    pub resyncs: usize,
    /// What the link has shown that it carries.
    size: usize,
    /// This link's part of the newcomer's window.
    pub allowed: usize,
    /// How many writes a newcomer may lack of one shard, before writers are pushed back.
    pub trail: usize,
    /// Its size has held a resync up since the last heartbeat's answer.
    was_full: bool,
    /// When that answer came, and how many places have come back since.
    answered: Time,
    freed: usize,
    /// The shards whose resyncs wait for room.
    pub waiting: BTreeSet<ShardId>,
}

impl Default for Link {
    fn default() -> Self {
        let waiting = BTreeSet::new();
        Self {
            open: 0,
            resyncs: 0,
            size: LEAST,
            allowed: MOST,
            trail: TRAIL.0,
            was_full: false,
            answered: Time::ZERO,
            freed: 0,
            waiting,
        }
    }
}

impl Link {
    pub fn room(&self) -> usize {
        self.size.min(self.allowed).max(self.floor()).saturating_sub(self.open)
    }

    /// Takes a place if there is one, and otherwise has the shard wait.
    pub fn take_place(&mut self, shard: ShardId) -> bool {
        let has_room = self.room() > 0;
        self.was_full |= self.open >= self.size;
        self.open += usize::from(has_room);
        self.waiting.extend((!has_room).then_some(shard));
        has_room
    }

    pub fn free_places(&mut self, count: usize) {
        (self.open, self.freed) = (self.open.saturating_sub(count), self.freed + count);
    }

    /// A heartbeat's answer has come this much later than the link's quickest.
    pub fn note_queue(&mut self, now: Time, queue: Duration) {
        let span = (now - replace(&mut self.answered, now)).max(TICK);
        let queued = take(&mut self.freed) as f64 * queue.div_duration_f64(span);
        let growth = if take(&mut self.was_full) { 1.5 } else { 1.0 };
        let (factor, trail) = match queue > PROMPT / 2 {
            true => (0.5, self.trail / 2),
            false => (QUEUED_SHARE * self.size as f64 / queued, self.trail + TRAIL.0),
        };
        let size = (self.size as f64 * factor.clamp(0.5, growth)) as usize;
        (self.size, self.trail) = (size.clamp(self.floor(), MOST), trail.clamp(TRAIL.0, TRAIL.1));
    }

    fn floor(&self) -> usize {
        LEAST * self.resyncs.clamp(1, RESYNCS_IN_FLOOR)
    }
}

#[cfg(test)]
mod tests {
    use onecopy_protocol::timing::HEARTBEAT;

    use super::*;

    #[test]
    fn copies_fill_a_link_and_queue_for_less_than_a_commit() {
        for (rate, commit) in [(70e3, 0.5e-3), (70e3, 4e-3), (5e3, 10e-3)] {
            let (mut link, mut carried, mut longest) = (Link::default(), 0.0, 0.0_f64);
            for beat in 1..=200 {
                while link.take_place(ShardId(0)) {}
                let round_trip = (link.open as f64 / rate).max(commit);
                let copies = link.open as f64 * HEARTBEAT.as_secs_f64() / round_trip;
                (carried, longest) = (carried + copies, longest.max(round_trip));
                link.free_places(copies as usize);
                let queue = Duration::from_secs_f64(round_trip - commit);
                link.note_queue(Time::ZERO + HEARTBEAT * beat, queue);
            }
            let share = carried / rate / (HEARTBEAT * 200).as_secs_f64();
            assert!(share > 0.9 && longest < 2.0 * commit, "{rate}, {commit}: {share}, {longest}");
        }
    }
}
