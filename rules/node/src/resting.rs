//! Lets the leases of an unused link lapse, so that an idle node in a large cluster sends nothing.
//!
//! Both sides keep the sessions, and the frames are only suspended. The next call for the link has
//! them renewed, which costs a read of such a frame one round trip. With no lease to run out, each
//! side has its kernel find out if the other has gone.

use std::time::Duration;

use onecopy_protocol::copies::LeaseKey;
use onecopy_protocol::timing::MANY_LINKS;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::ToServer;
use onecopy_wire::{BlockAddr, Time};

use super::queue::Queue;
use super::{Frames, Io, Node};

/// When a node's links rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resting {
    /// Only if it has more than this many, or the server's lane is crowded.
    pub above_links: usize,
    /// After this long with no request and no hit.
    pub after: Duration,
}

impl Default for Resting {
    fn default() -> Self {
        Self { above_links: MANY_LINKS, after: Duration::from_secs(3) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Usage {
    /// When it was last seen to be used.
    Used(Time),
    Resting,
    /// A renewal is on its way.
    Waking,
}

impl Default for Usage {
    fn default() -> Self {
        Self::Used(Time::ZERO)
    }
}

impl Usage {
    pub fn note_use(&mut self, now: Time) {
        if let Self::Used(at) = self {
            *at = now;
        }
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// The leases that it has let lapse on purpose.
    pub fn resting_leases(&self) -> impl Iterator<Item = LeaseKey> {
        let links = self.links.iter().filter(|(_, link)| !matches!(link.usage, Usage::Used(_)));
        links.flat_map(|(&server, link)| {
            let shards = link.shards.iter().map(|id| &self.shards[id.0 as usize]);
            shards
                .filter(move |it| it.session.is_some_and(|it| it.server == server))
                .map(|it| it.lease_key())
        })
    }

    /// Call it when a renewal is due. Says whether the link rests instead.
    pub(super) fn try_rest(&mut self, io: &mut Io<'_, F>, server: ServerLane) -> bool {
        let Resting { above_links, after } = self.settings.resting;
        if self.links.len().max(self.leaders.len()) <= above_links && !self.link(server).is_crowded
        {
            return false;
        }
        let link = self.links.get_mut(&server).expect("it is being tended");
        if link.shards.iter().filter(|&&shard| self.frames.take_lease_use(shard)).count() > 0 {
            link.usage.note_use(io.now);
        }
        let rests = matches!(link.usage, Usage::Used(at) if io.now - at >= after);
        if rests {
            link.usage = Usage::Resting;
            io.net.send(server, &ToServer::Rest);
            io.net.end_when_dead(server);
        }
        rests
    }

    /// Wakes the link. Says whether the block's callers should wait for its frame to be readable again.
    /// A write has no use for it, and a hit could pass one that waits.
    pub(super) fn awaits_renewal(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        queue: &Queue<F::Page>,
    ) -> bool {
        let volumes_revision = self.volumes.revision;
        let link = self.link(server);
        if link.usage == Usage::Resting {
            link.renew(io, (server, volumes_revision), Duration::ZERO);
        }
        link.usage == Usage::Waking && queue.readers() > 0 && self.frames.get(addr).is_some()
    }

    /// Call it once a renewal has been taken in.
    pub(super) fn finish_waking(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        if self.link(server).usage == Usage::Waking {
            self.link(server).usage = Usage::Used(io.now);
            self.send_waiting(io, |entry| entry.home.contains(&server.server));
        }
    }
}
