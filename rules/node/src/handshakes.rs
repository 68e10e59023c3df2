//! Bounds the handshakes that a lane has under way, with all servers together.
//!
//! To a node that is short of CPU or bandwidth, every server is late. If it probed and dialled
//! hundreds at once, no handshake would end before its timeout, and it would never catch up.
//! Dials and probes are counted apart, as dials into a cut hang while probes find the way round it.

use super::{Frames, Io, Node};

/// Of each kind. A slow machine ends so many in a tenth of a handshake's timeout.
const MOST: usize = 64;
/// Those that no call waits for leave room for the others.
pub(super) const MOST_IDLE: usize = MOST / 2;

fn limit(is_awaited: bool) -> usize {
    if is_awaited { MOST } else { MOST_IDLE }
}

impl<F: Frames + ?Sized> Node<F> {
    pub(super) fn has_room_to_dial(&mut self, is_awaited: bool) -> bool {
        self.dialling.retain(|at| self.links.get(at).is_some_and(|link| link.is_dialling()));
        self.dialling.len() < limit(is_awaited)
    }

    pub(super) fn has_room_to_probe(io: &Io<'_, F>, is_awaited: bool) -> bool {
        io.net.open_probes() < limit(is_awaited)
    }
}
