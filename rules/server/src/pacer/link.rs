//! How many copies and listings a lane's resyncs may have on their way over one link.
//!
//! They share it with heartbeats and writes, and may come from all of a newcomer's partners at once.
//! So they back off as soon as heartbeats queue, and never exceed what the newcomer's disk allows.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_protocol::health::PROMPT;
use onecopy_wire::ShardId;

use super::window::{LEAST, MOST};

/// Heartbeats are also late on a host that is short of CPU, where one floor for all shards would crawl.
const RESYNCS_IN_FLOOR: usize = 8;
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
            waiting,
        }
    }
}

impl Link {
    pub fn room(&self) -> usize {
        let floor = LEAST * self.resyncs.clamp(1, RESYNCS_IN_FLOOR);
        self.size.min(self.allowed).max(floor).saturating_sub(self.open)
    }

    /// Takes a place if there is one, and otherwise has the shard wait.
    pub fn take_place(&mut self, shard: ShardId) -> bool {
        let has_room = self.room() > 0;
        self.was_full |= self.open >= self.size;
        self.open += usize::from(has_room);
        self.waiting.extend((!has_room).then_some(shard));
        has_room
    }

    /// A heartbeat's answer has come this much later than the link's quickest.
    pub fn note_queue(&mut self, queue: Duration) {
        let growth = if std::mem::take(&mut self.was_full) { 2 } else { 1 };
        let (size, trail) = match queue > PROMPT / 2 {
            true => (self.size / 2, self.trail / 2),
            false => (self.size * growth, self.trail + TRAIL.0),
        };
        (self.size, self.trail) = (size.clamp(LEAST, MOST), trail.clamp(TRAIL.0, TRAIL.1));
    }
}
