//! Moves the work of evicting to the time in which a node only waits.
//!
//! Otherwise a miss pays twice: its answer waits while a frame is evicted for it, and its request
//! leaves behind other frames' bytes. Sending those alone takes more packets, so it is done only
//! while hits are quick, which shows that no core or link on the way is short.

use std::collections::VecDeque;

use onecopy_wire::lanes::ServerLane;

use super::{Frames, Io, Node};

/// Nothing depends on this being done.
#[derive(Default)]
pub(super) struct IdleWork {
    /// A read has left whose block may need a frame.
    wants_room: bool,
    /// The links on which evicted bytes may still be held, each once.
    loaded: VecDeque<ServerLane>,
}

impl IdleWork {
    pub fn note_read(&mut self) {
        self.wants_room = true;
    }

    pub fn note_held(&mut self, server: ServerLane) {
        if !self.loaded.contains(&server) {
            self.loaded.push_back(server);
        }
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Whether [`Self::on_idle`] has anything to do.
    pub fn has_idle_work(&self) -> bool {
        self.idle.wants_room || !self.idle.loaded.is_empty()
    }

    /// Nothing has arrived and nothing is due. Takes one short step, and may name a link whose
    /// held messages should leave now.
    pub fn on_idle(&mut self, io: &mut Io<'_, F>) -> Option<ServerLane> {
        if std::mem::take(&mut self.idle.wants_room)
            && !self.queues.is_empty()
            && let Some(victim) = self.frames.early_victim()
        {
            self.evict(io, victim);
        }
        self.idle.loaded.pop_front()
    }
}
