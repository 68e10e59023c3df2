//! Keeps a node's handshakes with a server that does not answer to about those of one link.
//!
//! A handshake costs as much CPU as twenty requests, and a server is often silent for want of just
//! that. So its links take turns to try, and the first to get through frees the rest.

use std::time::Duration;

use onecopy_protocol::timing::TICK;
use onecopy_wire::{LaneId, ServerId, Time};

use super::Way;

/// Those of all the links with one server.
#[derive(Default)]
pub(super) struct Retries {
    pub dials: Turns,
    pub probes: Turns,
    /// The relays that have been probed, the latest last.
    pub tried: Vec<ServerId>,
}

impl Retries {
    /// Says whether it is still worth keeping.
    pub fn end_tick(&mut self, now: Time) -> bool {
        (self.dials.success, self.probes.success) = (None, None);
        now < self.dials.due.max(self.probes.due)
    }
}

#[derive(Default)]
pub(super) struct Turns {
    due: Time,
    last: LaneId,
    /// The way on which one has got through since the last tick.
    pub success: Option<Way>,
}

impl Turns {
    pub fn put_off(&mut self, until: Time) {
        self.due = self.due.max(until);
    }

    /// Whether a link may try now. If so, the next waits for `gap`.
    pub fn take(&mut self, now: Time, lane: LaneId, gap: Duration) -> bool {
        // Links ask in the order of their lanes, so the later ones need a head start.
        let is_due = now + TICK * u32::from(lane > self.last) >= self.due;
        let has_turn = is_due || self.success.is_some();
        if has_turn {
            (self.due, self.last) = (now + gap, lane);
        }
        has_turn
    }
}
