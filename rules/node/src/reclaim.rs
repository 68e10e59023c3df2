//! The sweep over all frames that wins back the hidden ones, or frees them.

use std::time::Duration;

use onecopy_wire::Time;
use onecopy_wire::session::Action;

use super::queue::Queue;
use super::{Frame, Frames, Io, Node};
use onecopy_protocol::known_map::is_deleted;

/// A hidden frame is freed after this long. With a lapse before and a lap after, that is under 10 s.
const KEEP_HIDDEN: Duration = Duration::from_secs(7);
/// How often a primary that turns reclaims away is asked again.
const PROBE_GAP: Duration = Duration::from_millis(100);
/// The most reclaims in flight.
const WINDOW: usize = 128;
const TICKS_PER_LAP: usize = 16;

/// One shard's hidden frames.
#[derive(Default)]
pub(super) struct Hidden {
    count: usize,
    since: Time,
    /// While the primary is not known to decide reclaims, when to try one more.
    next_probe: Option<Time>,
}

impl Hidden {
    pub fn answered(&mut self, decided: bool, now: Time) {
        self.next_probe = (!decided).then_some(now + PROBE_GAP);
    }

    fn may_reclaim(&mut self, now: Time) -> bool {
        let Some(next_probe) = &mut self.next_probe else { return true };
        let is_due = now >= *next_probe;
        if is_due {
            *next_probe = now + PROBE_GAP;
        }
        is_due
    }
}

#[derive(Default)]
pub(super) struct Reclaimer {
    /// Reclaims in flight.
    pub reclaims: usize,
    /// Hidden frames of all shards.
    hidden: usize,
    /// Frames still to look at in case their volume was deleted.
    unvisited: usize,
    cursor: usize,
    /// Frames that may be looked at before the next tick.
    budget: usize,
}

impl Reclaimer {
    pub fn hide(&mut self, shard: &mut Hidden, frames: usize, now: Time) {
        if shard.count == 0 {
            shard.since = now;
        }
        shard.count += frames;
        shard.next_probe = Some(now);
        self.hidden += frames;
    }

    pub fn unhide(&mut self, shard: &mut Hidden) {
        assert!((1..=self.hidden).contains(&shard.count), "the hidden frame was counted");
        shard.count -= 1;
        self.hidden -= 1;
    }

    pub fn visit_all(&mut self, capacity: usize) {
        self.unvisited = capacity;
    }

    pub fn refill(&mut self, capacity: usize) {
        self.budget = (capacity / TICKS_PER_LAP).max(capacity.min(4096));
    }

    fn next(&mut self, capacity: usize) -> Option<usize> {
        if self.budget == 0 || self.hidden + self.unvisited == 0 {
            return None;
        }
        self.budget -= 1;
        self.unvisited = self.unvisited.saturating_sub(1);
        self.cursor = (self.cursor + 1) % capacity;
        Some(self.cursor)
    }
}

impl<F: Frames + ?Sized> Node<F> {
    pub(super) fn sweep_frames(&mut self, io: &mut Io<'_, F>) {
        while self.reclaimer.reclaims < WINDOW
            && let Some(index) = self.reclaimer.next(self.frames.slots())
        {
            match self.frames.frame_at(index) {
                Some(frame) if is_deleted(&self.volumes, frame.addr) => self.evict(io, frame.addr),
                Some(frame) if self.is_hidden(frame) => self.reclaim(io, frame),
                _ => {}
            }
        }
    }

    fn reclaim(&mut self, io: &mut Io<'_, F>, frame: Frame) {
        let Frame { addr, version, checksum, lease, .. } = frame;
        if io.now - self.shard(lease.shard).hidden.since > KEEP_HIDDEN && !self.is_attached() {
            self.revoke_frame(io, addr);
        } else if !self.queues.contains_key(&addr)
            && let Some(server) = self.reach_primary(io, lease.shard)
            && self.shard(lease.shard).hidden.may_reclaim(io.now)
        {
            let request =
                self.send_request(io, server, addr, Action::Reclaim { version, checksum }, 0);
            self.queues.insert(addr, Queue { in_flight: Some(request), ..Queue::default() });
        }
    }
}
