//! A server that the map has given up on says so when it is fit to store shards again.

use std::time::Duration;

use onecopy_wire::map::{Change, Proposal, Servers};
use onecopy_wire::{LaneId, ServerId, ShardId, Time};

use crate::host::Cx;

const GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Presence {
    revision: u64,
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
        if self.has_leftovers { 0 } else { self.revision }
    }

    pub fn adopt(&mut self, me: ServerId, servers: &Servers) {
        if servers.revision > self.revision {
            self.revision = servers.revision;
            self.is_called_absent = servers.by_id.get(&me).is_some_and(|info| info.is_absent);
        }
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
