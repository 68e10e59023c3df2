//! Keeps a server from going on without its partner under coordinators that may be a backup.
//!
//! The partner may have dropped it and written on. The coordinators would know, unless they have all
//! been put back since, which begins an epoch. A partner that has seen more refuses their map, so its
//! heartbeat in that epoch vouches for the map. A primary vouches only once its nominees have.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::{Change, membership};
use onecopy_wire::nominees::Nominees;
use onecopy_wire::{ServerId, ShardId};

use crate::lane::host::{Cx, Host};
use crate::replication::partner::Partner;
use crate::shard::Shard;

impl Cx<'_> {
    /// Call it at each tick.
    pub fn follow_epoch(&mut self) {
        let epoch = self.net.epoch();
        if std::mem::replace(&mut self.host.epoch, epoch) != epoch {
            self.host.awaited.clear();
            self.host.beat_all_now();
        }
    }
}

impl Host {
    fn is_vouched_by(&self, shard: ShardId, server: ServerId) -> bool {
        self.heard_in_epoch(shard, server).is_some_and(|it| !it.in_doubt.contains(&shard))
    }

    fn heard_in_epoch(&self, shard: ShardId, server: ServerId) -> Option<&Partner> {
        let link = self.partners.links.get(&self.partners.lanes.locate(server, shard));
        link.filter(|it| it.epoch == Some(self.epoch))
    }
}

impl Shard {
    /// Whether `change` must wait, as it drops a server that has not vouched for this epoch's map.
    pub(crate) fn awaits_partner(&self, cx: &mut Cx<'_>, change: Change) -> bool {
        let members = self.entry.in_sync().map(|it| it.server);
        let mut dropped =
            members.chain(self.nominees_in_doubt(cx)).filter(|&id| change.leaves_out(id));
        let awaited = dropped.find(|&id| !cx.host.is_vouched_by(self.entry.shard, id));
        drop(dropped);
        let Some(id) = awaited.filter(|_| Guard::DroppedPartnerKnewEpoch.holds()) else {
            return false;
        };
        // One that only awaits its nominee says so itself.
        if cx.host.heard_in_epoch(self.entry.shard, id).is_none() && cx.host.awaited.insert(id) {
            tracing::warn!(
                "server {id} has not answered since the coordinators all restarted, and \
                 they may be from a backup; its shards wait for it, or for `onecopy declare-lost {id}`"
            );
        }
        true
    }

    /// A nominee that may have led, and has not vouched for the map.
    pub(crate) fn awaited_nominee(&self, cx: &Cx<'_>) -> Option<ServerId> {
        let awaited =
            self.nominees_in_doubt(cx).find(|&id| !cx.host.is_vouched_by(self.entry.shard, id));
        awaited.filter(|_| Guard::DoubtReachesMirror.holds())
    }

    /// Those that this member proposed to coordinators of another epoch. A backup may call one lost
    /// that has since returned, so only an order of this epoch excuses it.
    fn nominees_in_doubt(&self, cx: &Cx<'_>) -> impl Iterator<Item = ServerId> {
        let Host { me, epoch, presence, .. } = &*cx.host;
        let own = self.nominees(cx).filter(|_| self.entry.has_in_sync(me.server));
        let earlier = own.filter(|it| it.epoch != epoch.id);
        let servers = earlier.into_iter().flat_map(|it| it.servers.iter().copied());
        servers.filter(|&id| presence.servers.lost_in(id) != Some(epoch.id))
    }

    /// Whether `change` must wait, as it names a new mirror that a restart would not yet remember.
    pub(crate) fn awaits_nomination(&mut self, cx: &mut Cx<'_>, change: Change) -> bool {
        let Change::Members { mirror: Some(mirror), .. } = change else { return false };
        if self.entry.has_in_sync(mirror.server) {
            return false;
        }
        let (shard, revision, epoch) = (self.entry.shard, self.entry.revision, cx.host.epoch.id);
        let none = Nominees { revision, epoch, servers: Vec::new() };
        let mut nominees = self.nominees(cx).cloned().unwrap_or(none);
        if !nominees.servers.contains(&mirror.server) {
            nominees.servers.push(mirror.server);
            let state = cx.disk.state(shard);
            let mut receipts = state.receipts.clone();
            receipts.nominees = nominees;
            self.nomination = Some(cx.stage(shard, &state.record_with(receipts)));
        }
        self.nomination.is_some() && Guard::NomineeIsDurable.holds()
    }

    fn nominees<'a>(&self, cx: &'a Cx<'_>) -> Option<&'a Nominees> {
        let nominees = &cx.disk.state(self.entry.shard).receipts.nominees;
        Some(nominees).filter(|it| membership(it.revision) == self.entry.membership())
    }
}
