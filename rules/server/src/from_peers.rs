//! The links between partners: heartbeats, leases, and routing what concerns one shard.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, REDIAL, SUSPECT};
use onecopy_wire::peer::{Beat, DiskSpeed, PeerMessage, ShardBeat, ToMirror};
use onecopy_wire::{Member, ServerId};

use crate::host::Cx;
use crate::partner::Partner;
use crate::{Server, ServerIo, Shards};

impl Server {
    /// Whether a partner's dial may replace its link. If not, refuse it: either that link's end
    /// is about to show, or the dialler is a copy of the partner.
    pub fn may_link(&self, peer: ServerId) -> bool {
        let has_spoken = self.host.partners.get(&peer).is_some_and(|it| it.heard > it.link_changed);
        !(has_spoken && self.host.live_partner(peer).is_some() && Guard::LivePartnerStays.holds())
    }

    /// A link's handshake is done. It replaces any older link, of which no event may follow.
    pub fn on_peer_up(&mut self, io: &mut ServerIo<'_>, peer: Member) {
        self.handle(io, |shards, cx| shards.set_link(cx, peer.server, Some(peer)));
    }

    /// A link that was up has ended.
    pub fn on_peer_down(&mut self, io: &mut ServerIo<'_>, peer: ServerId) {
        self.handle(io, |shards, cx| shards.set_link(cx, peer, None));
    }

    /// A partner sent a message.
    pub fn on_peer_message(
        &mut self,
        io: &mut ServerIo<'_>,
        peer: ServerId,
        message: PeerMessage<'_>,
    ) {
        self.handle(io, |shards, cx| {
            let Some(partner) = cx.host.partners.get_mut(&peer) else { return };
            partner.heard = cx.now;
            if let Some(sender) = partner.link.filter(|_| !cx.host.device.is_hung) {
                shards.on_peer_message(cx, sender, message);
            }
        });
    }
}

impl Shards {
    /// Closes the links that are of no use, and has heartbeats sent on the rest.
    pub(crate) fn tend_links(&mut self, cx: &mut Cx<'_>) {
        let me = cx.host.me.server;
        let is_unneeded = |&id: &_, _: &mut _| !self.needs_link(me, id);
        for (id, _) in cx.host.partners.extract_if(.., is_unneeded) {
            cx.net.remove_partner(id);
        }
        // A server whose disk hangs ignores its partners, so its links cannot go on afterwards.
        let hang_changed = cx.host.device.check_progress(&cx.host.stalls);
        if hang_changed && cx.host.device.is_hung {
            tracing::warn!("the disk has stopped answering; leaving the shards to the partners");
        }
        let (mut useless, mut is_in_doubt) = (Vec::new(), false);
        for (&id, partner) in &mut cx.host.partners {
            partner.expire_complaints(cx.now);
            partner.beat_due |= cx.now - partner.beat_sent >= HEARTBEAT;
            if partner.link.is_some() && (hang_changed || partner.silence(&cx.host.stalls) > REDIAL)
            {
                useless.push(id);
            }
            is_in_doubt |= partner.is_missed(&cx.host.stalls) || partner.missed_since.is_some();
        }
        if is_in_doubt {
            cx.probe_nodes();
        }
        for id in useless {
            cx.net.close_peer(id);
            self.set_link(cx, id, None);
        }
    }

    pub(crate) fn send_due_beats(&mut self, cx: &mut Cx<'_>) {
        let is_due = |partner: &Partner| partner.beat_due && partner.link.is_some();
        while let Some((&id, _)) = cx.host.partners.iter().find(|(_, partner)| is_due(partner)) {
            let beat = self.beat_for(cx, id);
            cx.tell_partner(id, &PeerMessage::Beat(beat));
        }
    }

    fn beat_for(&mut self, cx: &mut Cx<'_>, id: ServerId) -> Beat {
        let roster_revision = cx.host.nodes.revision;
        let partner = cx.host.partner_mut(id);
        (partner.beat_due, partner.beat_sent) = (false, cx.now);
        let is_news = partner.roster_sent.replace(roster_revision) != Some(roster_revision);
        let (disk_full, is_leaving) = (cx.disk.is_full(), cx.host.leaving_since.is_some());
        let disk_speed = cx.host.device.speed(cx.now);
        // A new process may not yet have met the partners that it must catch up with.
        let fit_to_lead = !disk_full
            && !is_leaving
            && disk_speed == DiskSpeed::Normal
            && cx.now - cx.host.started > SUSPECT
            && !self.all().any(|shard| shard.is_catching_up(cx));
        let shards = self.shared_with(id).map(|it| ShardBeat {
            entry: it.entry,
            reported_role: it.reported_role(cx),
            damage: cx.disk.damage(it.entry.shard),
        });
        Beat {
            shards: shards.collect(),
            sent: cx.now,
            nodes_heard: cx.host.nodes.heard_lately,
            misses_you: cx.host.partners[&id].is_missed(&cx.host.stalls),
            roster_revision,
            roster: is_news.then(|| cx.host.nodes.ids()),
            disk_full,
            fails_reads: cx.host.device.failed_reads.is_failing,
            disk_speed,
            fit_to_lead,
            is_leaving,
        }
    }

    fn set_link(&mut self, cx: &mut Cx<'_>, id: ServerId, link: Option<Member>) {
        let Some(partner) = cx.host.partners.get_mut(&id) else { return };
        (partner.link, partner.link_changed) = (link, cx.now);
        (partner.roster_sent, partner.missed_since, partner.fit_to_lead) = (None, None, false);
        partner.leaving_since = None;
        cx.host.beat_now(id);
        for shard in self.shared_with(id) {
            shard.on_link_changed(cx, id);
        }
        if link.is_some() {
            self.all().for_each(|shard| shard.repairs.hurry());
        }
        if link.is_some() {
            self.send_due_beats(cx);
            cx.remind(id);
        }
    }

    fn on_peer_message(&mut self, cx: &mut Cx<'_>, sender: Member, message: PeerMessage<'_>) {
        match message {
            PeerMessage::Beat(beat) => self.on_beat(cx, sender, beat),
            PeerMessage::Leased { asked, roster_revision, shards } => {
                cx.host.partner_mut(sender.server).pace.note_round_trip(cx.now - asked);
                for (shard, term) in shards {
                    if let Some(it) = self.by_id.get_mut(&shard).and_then(|it| it.led(sender, term))
                    {
                        it.on_leased(cx, sender, asked, roster_revision);
                    }
                }
            }
            // Only the process around these rules knows the map's history.
            PeerMessage::Seen(_) => {}
            PeerMessage::Position(shard, position) => cx.witness(sender.server, shard, position),
            PeerMessage::Witnessed(shard, position) => {
                if let Some(shard) = self.by_id.get_mut(&shard) {
                    shard.on_witnessed(cx, sender.server, position);
                }
            }
            PeerMessage::ToMirror(shard, term, message) => {
                if let ToMirror::SyncBegin { entry, .. } = message {
                    self.adopt(cx, entry);
                }
                if let Some(shard) = self.by_id.get_mut(&shard) {
                    shard.on_primary_message(cx, sender, term, message);
                }
            }
            PeerMessage::Merge(shard, revision, step) => {
                if let Some(shard) = self.by_id.get_mut(&shard) {
                    shard.on_merge(cx, sender.server, revision, step);
                }
            }
            PeerMessage::Want(addr, version) => {
                cx.on_want(&self.elsewhere(addr), sender.server, addr, version);
            }
            PeerMessage::Supply(addr, version, supply) => {
                if let Some(shard) = self.of(addr) {
                    shard.on_supply(cx, sender.server, (addr, version), supply);
                }
            }
            PeerMessage::ToPrimary(shard, term, message) => {
                if let Some(it) = self.by_id.get_mut(&shard).and_then(|it| it.led(sender, term)) {
                    it.on_mirror_message(cx, sender, message);
                }
            }
        }
    }

    fn on_beat(&mut self, cx: &mut Cx<'_>, sender: Member, mut beat: Beat) {
        cx.host.partner_mut(sender.server).note_beat(cx.now, &mut beat);
        cx.host.review_due = true;
        let mut shards = Vec::new();
        for part in beat.shards {
            self.adopt(cx, part.entry);
            let shard = self.by_id.get_mut(&part.entry.shard);
            if shard.is_some_and(|it| it.on_beat(cx, sender, part)) {
                shards.push((part.entry.shard, part.entry.term));
            }
        }
        if !shards.is_empty() {
            let (asked, roster_revision) = (beat.sent, beat.roster_revision);
            cx.tell_partner(sender.server, &PeerMessage::Leased { asked, roster_revision, shards });
        }
    }
}
