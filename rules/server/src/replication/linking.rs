//! Which links a lane keeps with its partners, and whom it lets in on them.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, REDIAL};
use onecopy_wire::lanes::{LaneTable, Route, ServerLane};
use onecopy_wire::{LaneId, Member, ServerId};

use crate::lane::host::{Cx, Host};
use crate::replication::partner::Partner;
use crate::{Server, ServerIo, Shards};

/// The lane that takes a hello with this route. With none, greet the caller with the table instead.
/// No lane is needed for that, so one that hangs hides no other.
pub fn lane_for(table: &LaneTable, route: Route) -> Option<LaneId> {
    table.admit(route).or((!Guard::CallerKnowsLanes.holds()).then_some(LaneId(0)))
}

impl Server {
    /// A partner has told its lanes, in its hello or in place of a welcome. Its links and dials
    /// are replaced if they go by another table. If this returns false, one of them still speaks,
    /// so refuse the hello.
    pub fn on_peer_lanes(
        &mut self,
        io: &mut ServerIo<'_>,
        peer: ServerId,
        table: &LaneTable,
    ) -> bool {
        let is_known = self.host.partners.lanes.of(peer) == table;
        if is_known || self.host.speakers(peer).next().is_some() {
            return is_known;
        }
        self.handle(io, |shards, cx| shards.relink(cx, peer, table));
        true
    }

    /// Whether a handshake with a partner's lane may make a link. If not, close it: either an
    /// older link's end is about to show, or this is a copy of the partner.
    pub fn may_link(&self, peer: Member, lane: LaneId) -> bool {
        let host = &self.host;
        let is_other = |it: Member| it != peer && Guard::LanesKeepOnePartner.holds();
        let is_taken = host.speakers(peer.server).any(|(at, it)| at == lane || is_other(it));
        let mut elsewhere = host.siblings.fresh().flat_map(|report| &report.speakers);
        !is_taken && !elsewhere.any(|&it| it.server == peer.server && is_other(it))
    }

    /// A link's handshake is done. It replaces any older link, of which no event may follow.
    pub fn on_peer_up(&mut self, io: &mut ServerIo<'_>, peer: Member, lane: LaneId) {
        let at = ServerLane { server: peer.server, lane };
        self.handle(io, |shards, cx| shards.set_link(cx, at, Some(peer)));
    }

    /// A link that was up has ended.
    pub fn on_peer_down(&mut self, io: &mut ServerIo<'_>, peer: ServerLane) {
        self.handle(io, |shards, cx| shards.set_link(cx, peer, None));
    }
}

impl Host {
    /// The links with a server that no other may replace.
    fn speakers(&self, server: ServerId) -> impl Iterator<Item = (LaneId, Member)> {
        let links = self.partners.with(server).filter(|_| Guard::LivePartnerStays.holds());
        links.filter_map(|(peer, it)| Some((peer.lane, it.speaker(&self.stalls)?)))
    }
}

impl Shards {
    /// Closes the links that are of no use, and has heartbeats sent on the rest.
    pub(crate) fn tend_links(&mut self, cx: &mut Cx<'_>) {
        self.drop_unneeded_links(cx);
        // A server whose disk hangs ignores its partners, so its links cannot go on afterwards.
        let host = &mut *cx.host;
        let hang_changed = host.check_disk_progress();
        if hang_changed && host.health.disk().is_hung() {
            tracing::warn!("the disk has stopped answering; leaving the shards to the partners");
        }
        let mut useless = Vec::new();
        for (&peer, partner) in &mut host.partners.links {
            partner.beat_due |= cx.now - partner.beat_sent >= HEARTBEAT;
            if partner.link.is_some() && (hang_changed || partner.silence(&host.stalls) > REDIAL) {
                useless.push(peer);
            }
        }
        for peer in useless {
            cx.net.close_peer(peer);
            self.set_link(cx, peer, None);
        }
    }

    fn drop_unneeded_links(&self, cx: &mut Cx<'_>) {
        let links = cx.host.partners.links.iter().filter(|(_, it)| it.leases.is_empty());
        let links = links.map(|(&peer, _)| peer);
        let is_unneeded =
            |&peer: &ServerLane| !self.links_with(cx, peer.server).any(|it| it == peer);
        for peer in Vec::from_iter(links.filter(is_unneeded)) {
            cx.host.partners.links.remove(&peer);
            cx.net.remove_partner(peer);
        }
    }

    /// A partner has started again with other lanes. The new links take over what was last heard
    /// of it, so that it has been away for as long as before.
    fn relink(&mut self, cx: &mut Cx<'_>, server: ServerId, table: &LaneTable) {
        let old = Vec::from_iter(cx.host.partners.with(server).map(|(peer, it)| (peer, it.link)));
        for &(peer, link) in &old {
            cx.net.remove_partner(peer);
            if link.is_some() {
                self.set_link(cx, peer, None);
            }
        }
        let partners = &mut cx.host.partners;
        let removed = old.iter().filter_map(|(peer, _)| partners.links.remove(peer));
        let last = removed.max_by_key(Partner::away_since);
        partners.lanes.learn(server, table.clone());
        for peer in Vec::from_iter(self.links_with(cx, server)) {
            cx.add_link(peer, |now| last.clone().unwrap_or_else(|| Partner::met_at(now)));
        }
    }

    fn set_link(&mut self, cx: &mut Cx<'_>, peer: ServerLane, link: Option<Member>) {
        if !cx.host.partners.links.contains_key(&peer) {
            return;
        } else if link.is_none() {
            cx.note_link_end(peer);
        }
        cx.host.partners.link_mut(peer).set_link(cx.now, link);
        cx.host.review_due = true;
        self.by_id.wake_all();
        for shard in self.all() {
            if shard.travels_to(cx, peer) {
                shard.on_link_changed(cx, peer.server);
            }
        }
        if link.is_some() {
            self.all().for_each(|shard| shard.repairs.hurry());
            self.send_due_beats(cx);
        }
    }
}
