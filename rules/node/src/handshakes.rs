//! Bounds the handshakes that a lane has under way, with all servers together.
//!
//! To a node that is short of CPU or bandwidth, every server is late. If it probed and dialled
//! hundreds at once, no handshake would end before its timeout, and it would never catch up.
//! Dials and probes are counted apart, as dials into a cut hang while probes find the way round it.
//!
//! Many servers are also late at once when they all restart under a crowd. Every node's idle links and
//! probes would then keep the others' calls from a welcome, so a node has just one of each.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::LATE;
use onecopy_wire::Time;
use onecopy_wire::lanes::ServerLane;
use rustc_hash::FxHashSet;

use super::{Frames, Io, Node};

/// Of each kind. A slow machine ends so many in a tenth of a handshake's timeout.
const MOST: usize = 64;
/// Those that no call waits for leave room for the others.
pub(super) const MOST_IDLE: usize = MOST / 2;
/// More late servers than this are many, and so are most of a small cluster.
const FEW_SERVERS: usize = 8;

#[derive(Default)]
pub(super) struct Handshakes {
    pub dialling: FxHashSet<ServerLane>,
    /// As of the last tick.
    pub are_many_late: bool,
    /// Since many have been late.
    pub has_found_relay: bool,
    next_search: Time,
    /// The last dial that reached a server had to wait there.
    was_last_slow: bool,
}

fn limit(is_awaited: bool) -> usize {
    if is_awaited { MOST } else { MOST_IDLE }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Call it at each tick, with the links that are not calm.
    pub(super) fn count_late_servers(&mut self, links: &[ServerLane]) {
        let is_late = |at: &&ServerLane| {
            let since = self.links[at].silent_since;
            since.is_some_and(|it| self.stalls.waited(it) > LATE) && self.is_in_sync(**at)
        };
        let late = BTreeSet::from_iter(links.iter().filter(is_late).map(|it| it.server)).len();
        self.handshakes.are_many_late = late > (self.relays.count() / 2).clamp(1, FEW_SERVERS)
            && Guard::CrowdTakesTurns.holds();
        self.handshakes.has_found_relay &= self.handshakes.are_many_late;
    }

    /// A dial has ended. One that is refused at once says nothing of a queue.
    pub(super) fn note_dial_time(&mut self, took: Duration, is_welcomed: bool) {
        // A handshake takes three round trips.
        let is_slow = took > LATE + 3 * self.distance();
        if is_slow || is_welcomed {
            self.handshakes.was_last_slow = is_slow;
        }
    }

    pub(super) fn has_room_to_dial(&mut self, io: &Io<'_, F>, is_awaited: bool) -> bool {
        let Handshakes { dialling, are_many_late, was_last_slow, .. } = &mut self.handshakes;
        let (links, is_crowded) = (&self.links, *are_many_late && *was_last_slow);
        dialling.retain(|at| links.get(at).is_some_and(|link| link.is_dialling()));
        let has_idle = || dialling.iter().any(|at| !links[at].is_awaited(io.now));
        dialling.len() < limit(is_awaited) && (is_awaited || !is_crowded || !has_idle())
    }

    pub(super) fn has_room_to_probe(io: &Io<'_, F>, is_awaited: bool) -> bool {
        io.net.open_probes() < limit(is_awaited)
    }

    /// Whether it may probe for this link now. While many are late and no relay has worked, they share
    /// one search, whose next step waits for `gap`.
    pub(super) fn takes_turn_to_search(
        &mut self,
        now: Time,
        at: ServerLane,
        gap: Duration,
    ) -> bool {
        if !self.handshakes.are_many_late || self.handshakes.has_found_relay {
            return true;
        }
        if !self.is_cut_from(at.server) {
            // No relay is quicker than a server that answers. Asking its other links costs no handshake.
            self.links_with(at.server).into_iter().for_each(|it| self.link(it).is_in_doubt = true);
            self.link(at).ways.next_probe = now + gap;
            return false;
        }
        let has_turn = now >= self.handshakes.next_search;
        if has_turn {
            self.handshakes.next_search = now + gap;
        }
        has_turn
    }
}
