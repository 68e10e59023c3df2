//! A lane's links: one with each lane of another server that has one of its shards.

use std::collections::BTreeMap;

use onecopy_wire::lanes::{KnownLanes, ServerLane};
use onecopy_wire::{ServerId, ShardId};

use crate::replication::partner::Partner;

#[derive(Default)]
pub(crate) struct Partners {
    pub links: BTreeMap<ServerLane, Partner>,
    pub lanes: KnownLanes,
}

impl Partners {
    /// The link that carries a shard's messages to one of its other servers.
    pub fn of(&self, shard: ShardId, server: ServerId) -> &Partner {
        self.links.get(&self.lanes.locate(server, shard)).expect("a shard has its links")
    }

    pub fn of_mut(&mut self, shard: ShardId, server: ServerId) -> &mut Partner {
        self.links.get_mut(&self.lanes.locate(server, shard)).expect("a shard has its links")
    }

    /// One that a message has just come on, or is due on.
    pub fn link_mut(&mut self, peer: ServerLane) -> &mut Partner {
        self.links.get_mut(&peer).expect("it is a partner's lane")
    }

    /// Every link with a server.
    pub fn with(&self, server: ServerId) -> impl Iterator<Item = (ServerLane, &Partner)> {
        let links = self.links.range(ServerLane::first_of(server)..);
        links.take_while(move |(peer, _)| peer.server == server).map(|(&peer, it)| (peer, it))
    }
}
