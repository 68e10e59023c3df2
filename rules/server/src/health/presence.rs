//! A server that the map has given up on says so when it is fit to store shards again.

use std::time::Duration;

use onecopy_wire::map::{Change, Proposal, Servers, ShardEntry, Standing};
use onecopy_wire::{LaneId, ServerId, ShardId, Time};

use crate::lane::host::{Cx, Host};

const GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Presence {
    /// As the lane last heard of them.
    pub servers: Servers,
    is_called_absent: bool,
    next_objection: Time,
    /// The lane may still have blocks of a shard whose entry does not name this server.
    pub has_leftovers: bool,
}

impl Presence {
    pub fn new(me: ServerId, servers: &Servers) -> Self {
        let mut presence = Self::default();
        presence.adopt(me, servers);
        presence
    }

    /// The revision of the servers, if the lane has freed all that had left it by then. Otherwise zero.
    pub fn cleared_at(&self) -> u64 {
        if self.has_leftovers { 0 } else { self.servers.revision }
    }

    /// Whether the server was declared lost or has stayed away too long, and has not returned.
    pub fn is_given_up(&self, server: ServerId) -> bool {
        self.servers.by_id.get(&server).is_some_and(|info| info.standing != Standing::Expected)
    }

    pub fn adopt(&mut self, me: ServerId, servers: &Servers) {
        if servers.revision > self.servers.revision {
            self.servers = servers.clone();
            self.is_called_absent = self.is_given_up(me);
        }
    }
}

impl Host {
    /// The servers that this one asks for a shard's blocks.
    pub fn sources(&self, entry: &ShardEntry) -> impl Iterator<Item = ServerId> + use<> {
        entry.sources_of(self.me.server, &self.presence.servers)
    }

    /// The servers that it keeps a link with for a shard.
    pub fn linked_for(&self, entry: &ShardEntry) -> impl Iterator<Item = ServerId> + use<> {
        entry.links_of(self.me.server, &self.presence.servers)
    }
}

impl Cx<'_> {
    pub fn object_to_absence(&mut self) {
        let presence = &mut self.host.presence;
        // One lane speaks for all, as any of them may be given the shards.
        let is_fit = self.host.lane == LaneId(0)
            && self.host.siblings.all_run()
            && !self.host.device.is_hung
            && !self.disk.is_full();
        if presence.is_called_absent && is_fit && self.now >= presence.next_objection {
            presence.next_objection = self.now + GAP;
            let change = Change::Returned(self.host.me.server);
            let others = self.host.siblings.fresh().map(|report| report.cleared_at);
            let revision = others.fold(presence.cleared_at(), u64::min);
            self.net.propose(&[Proposal { shard: ShardId(0), revision, change }]);
        }
    }
}
