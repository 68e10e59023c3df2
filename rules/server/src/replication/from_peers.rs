//! What partners say: heartbeats, leases, and routing what concerns one shard.

use onecopy_protocol::health::{LATE, SUSPECT};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::peer::{Beat, MergeStep, PeerMessage, ShardBeat, ToMirror};
use onecopy_wire::{Bytes, Member, ShardId, ZERO_BLOCK};

use crate::lane::host::Cx;
use crate::repair::cursor::Cursor;
use crate::repair::merge;
use crate::replication::partner::Partner;
use crate::shard::Role;
use crate::{Server, ServerIo, Shards};

impl Server {
    /// A partner sent a message.
    pub fn on_peer_message(
        &mut self,
        io: &mut ServerIo<'_>,
        peer: ServerLane,
        message: PeerMessage<'_>,
    ) {
        self.handle(io, |shards, cx| {
            let Some(partner) = cx.host.partners.links.get_mut(&peer) else { return };
            partner.heard = cx.now;
            if let Some(sender) = partner.link.filter(|_| !cx.host.health.disk().is_hung()) {
                shards.on_peer_message(cx, peer, sender, message);
            }
        });
    }
}

impl Shards {
    pub(crate) fn send_due_beats(&mut self, cx: &mut Cx<'_>) {
        let is_due = |partner: &Partner| partner.beat_due && partner.link.is_some();
        while let Some((&peer, _)) = cx.host.partners.links.iter().find(|(_, it)| is_due(it)) {
            if cx.host.partners.link_mut(peer).health.take_ballast(cx.now) {
                cx.tell_peer(peer, &PeerMessage::Ballast(Bytes(&ZERO_BLOCK)));
            }
            let beat = self.beat_for(cx, peer);
            cx.tell_peer(peer, &PeerMessage::Beat(beat));
        }
    }

    fn beat_for(&self, cx: &mut Cx<'_>, peer: ServerLane) -> Beat {
        let roster_revision = cx.host.nodes.revision();
        let partner = cx.host.partners.link_mut(peer);
        (partner.beat_due, partner.beat_sent) = (false, cx.now);
        let is_news = partner.roster_sent.replace(roster_revision) != Some(roster_revision);
        let (disk_full, is_leaving) = (cx.disk.is_full(), cx.host.leaving_since.is_some());
        // A new process may not yet have met the partners that it must catch up with.
        let fit_to_lead = !disk_full
            && !is_leaving
            && cx.now - cx.host.started > SUSPECT
            && !self.by_id.values().any(|shard| shard.is_catching_up(cx))
            && !cx.host.siblings.fresh().any(|report| report.is_catching_up);
        let shared = self.by_id.values().filter(|shard| shard.travels_to(cx, peer));
        let in_doubt = shared.clone().filter(|it| it.awaited_nominee(cx).is_some());
        let shards = shared.map(|it| ShardBeat {
            entry: it.entry,
            reported_role: it.reported_role(cx),
            damage: cx.disk.damage(it.entry.shard),
        });
        Beat {
            shards: shards.collect(),
            sent: cx.now,
            epoch: cx.host.epoch,
            in_doubt: in_doubt.map(|it| it.entry.shard).collect(),
            nodes_heard: cx.host.nodes_heard(),
            roster_revision,
            roster: is_news.then(|| cx.host.nodes.ids()),
            disk_full,
            fails_reads: cx.host.health.disk().reads().is_failing(),
            may_hide_damage: cx.may_hide_damage(),
            rates: cx.host.health.disk().rates(),
            is_disk_late: cx.host.health.disk().wait() > LATE,
            fit_to_lead,
            is_leaving,
        }
    }

    fn on_peer_message(
        &mut self,
        cx: &mut Cx<'_>,
        peer: ServerLane,
        sender: Member,
        message: PeerMessage<'_>,
    ) {
        match message {
            PeerMessage::Beat(beat) => self.on_beat(cx, peer, sender, beat),
            PeerMessage::Leased { asked, roster_revision, shards, from_majority } => {
                let partner = cx.host.partners.link_mut(peer);
                partner.health.note_answer(cx.now, asked);
                partner.pace.note_round_trip(cx.now - asked);
                self.on_passed_leases(cx, asked, &from_majority);
                for (shard, term) in shards {
                    if let Some(it) = self.by_id.get_mut(&shard).and_then(|it| it.led(sender, term))
                    {
                        it.on_leased(cx, sender, asked, roster_revision);
                    }
                }
            }
            // Only the process around these rules knows the map's history.
            PeerMessage::Seen(_) | PeerMessage::Ballast(_) => {}
            PeerMessage::Note(note) => self.relay_note(cx, sender, note),
            PeerMessage::Promise(promise) => self.on_promise(cx, &promise),
            PeerMessage::ToMirror(shard, term, message) => {
                if let ToMirror::SyncBegin { entry, .. } = message {
                    self.adopt(cx, entry);
                }
                if let Some(shard) = self.by_id.get_mut(&shard) {
                    shard.on_primary_message(cx, sender, term, message);
                }
            }
            PeerMessage::Merge(shard, revision, step) => {
                self.on_merge(cx, sender, shard, revision, step);
            }
            PeerMessage::Want(addr, version) => {
                let is_converted =
                    self.of(addr).is_some_and(|it| it.repairs.is_converted(cx, &it.entry));
                cx.on_want(&self.elsewhere(addr), sender.server, (addr, version), is_converted);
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

    /// A former holder is asked too, and has only the shard's entry.
    fn on_merge(
        &mut self,
        cx: &mut Cx<'_>,
        sender: Member,
        shard: ShardId,
        revision: u64,
        step: MergeStep,
    ) {
        let entry = self.entry(shard).filter(|_| cx.host.has_shard(shard));
        let Some(entry) = entry.as_ref().filter(|it| it.awaits_merge && it.revision == revision)
        else {
            return;
        };
        match (step, self.by_id.get_mut(&shard).map(|it| &mut it.role)) {
            (MergeStep::List { region, from, digest }, _) if entry.has_in_sync(sender.server) => {
                let at = Cursor { region: region.into(), from };
                merge::list(cx, entry, sender.server, at, digest);
            }
            (MergeStep::Listed(listing), Some(Role::Outside(heir))) => {
                heir.merge.on_listed(cx, entry, sender, listing);
            }
            _ => {}
        }
    }

    fn on_beat(&mut self, cx: &mut Cx<'_>, peer: ServerLane, sender: Member, mut beat: Beat) {
        cx.host.partners.link_mut(peer).note_beat(cx.now, &mut beat);
        cx.host.review_due = true;
        let mut shards = Vec::new();
        for &part in &beat.shards {
            self.adopt(cx, part.entry);
            let shard = self.by_id.get_mut(&part.entry.shard);
            if shard.is_some_and(|it| it.on_beat(cx, sender, part)) {
                shards.push((part.entry.shard, part.entry.term));
            }
        }
        let from_majority = self.leases_to_pass(cx, sender, &beat);
        let (asked, roster_revision) = (beat.sent, beat.roster_revision);
        let leased = PeerMessage::Leased { asked, roster_revision, shards, from_majority };
        cx.tell_peer(peer, &leased);
    }
}
