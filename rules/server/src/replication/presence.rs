//! A server keeps its standing in the map true: that it is there, and how fit its disk is.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::{Change, Proposal, Servers, ShardEntry, Standing};
use onecopy_wire::{LaneId, ServerId, ShardId, Time};

use crate::lane::host::{Cx, Host};

const GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Presence {
    /// As the lane last heard of them.
    pub servers: Servers,
    next_report: Time,
}

impl Presence {
    pub fn new(servers: &Servers) -> Self {
        let mut presence = Self::default();
        presence.adopt(servers);
        presence
    }

    /// Whether the server was declared lost or has stayed away too long, and has not returned.
    pub fn is_given_up(&self, server: ServerId) -> bool {
        self.servers.standing(server).is_given_up()
    }

    pub fn adopt(&mut self, servers: &Servers) {
        if servers.revision > self.servers.revision {
            self.servers = servers.clone();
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
    /// One lane speaks for all, as any of them may be given the shards.
    pub fn report_standing(&mut self) {
        let (me, presence) = (self.host.me.server, &self.host.presence);
        if self.host.lane != LaneId(0) || self.now < presence.next_report {
            return;
        }
        let mapped = presence.servers.standing(me);
        let standing = self.own_standing(mapped);
        // Only load shows that a slow disk has mended, so its shards first get time to move.
        let rest = self.host.settings.remirror_after.saturating_mul(2);
        let rests = mapped == Standing::Absent && self.host.health.disk().was_slow_within(rest);
        let may_return = || {
            self.host.siblings.all_run()
                && !self.host.health.disk().is_hung()
                && !rests
                && !self.disk.is_nearly_full()
        };
        // It may take writes however unfit it is, so the tools must wait for it again.
        let is_lost = presence.servers.is_declared_lost(me);
        if standing != mapped && (!mapped.is_given_up() || is_lost || may_return()) {
            let change = Change::Standing(me, standing);
            self.host.presence.next_report = self.now + GAP;
            self.net
                .propose(self.host.epoch, &[Proposal { shard: ShardId(0), revision: 0, change }]);
        }
    }

    fn own_standing(&self, mapped: Standing) -> Standing {
        // A disk that was cleared gets no shard back until it has been read.
        let is_suspect =
            self.disk.is_suspect() || mapped == Standing::Suspect && self.may_hide_damage();
        if is_suspect && Guard::SuspectDiskIsDrained.holds() {
            Standing::Suspect
        } else {
            Standing::Expected
        }
    }
}
