//! Heartbeats between partners, and the leases that their answers give.
//!
//! Both list only what has changed on their link. A heartbeat asks again for each lease that the
//! last one got, and its answer gives those again unless it withdraws them.

use onecopy_map_rules::witness::FIRST_WITH_GATHERERS;
use onecopy_protocol::health::{HEARTBEAT, LATE, SUSPECT};
use onecopy_wire::inspect::Damage;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::peer::{Beat, Leased, PeerMessage, ReportedRole, ShardBeat};
use onecopy_wire::version::Since;
use onecopy_wire::{Bytes, Member, ShardId, Term, ZERO_BLOCK};
use rustc_hash::FxHashMap;

use crate::Shards;
use crate::lane::host::Cx;
use crate::replication::partner::Partner;
use crate::shard::Shard;

/// The leases in the last answer each way on the present connection.
#[derive(Clone, Default)]
pub(crate) struct StandingLeases {
    pub given: FxHashMap<ShardId, Term>,
    pub held: FxHashMap<ShardId, Term>,
}

impl StandingLeases {
    pub fn is_empty(&self) -> bool {
        self.given.is_empty() && self.held.is_empty()
    }
}

impl Shard {
    /// Whether its partner has its present entry and role, and has heard that it is settled.
    pub(crate) fn is_told(&self, cx: &Cx<'_>) -> bool {
        let told = self.told.as_ref();
        told.is_some_and(|it| it.reported_role == self.reported_role(cx) && it.entry == self.entry)
    }

    /// One that is not settled is in every heartbeat, as its partner may not yet have a use for it.
    fn take_news(&mut self, cx: &Cx<'_>, is_steady: bool) -> Option<ShardBeat> {
        let (entry, reported_role) = (self.entry, self.reported_role(cx));
        let part = ShardBeat { entry, reported_role, damage: cx.disk.damage(entry.shard) };
        let is_settled = part.damage == Damage::default()
            && self.is_idle(cx)
            && (is_steady || self.is_steady(cx));
        let told = is_settled.then_some(part);
        (std::mem::replace(&mut self.told, told) != told || told.is_none()).then_some(part)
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

    fn beat_for(&mut self, cx: &mut Cx<'_>, peer: ServerLane) -> Beat {
        let roster_revision = cx.host.nodes.revision();
        let partner = cx.host.partners.link_mut(peer);
        (partner.beat_due, partner.beat_sent) = (false, cx.now);
        let is_news = partner.roster_sent.replace(roster_revision) != Some(roster_revision);
        let (disk_full, is_leaving) = (cx.disk.is_full(), cx.host.leaving_since.is_some());
        // A new process may not yet have met the partners that it must catch up with.
        let fit_to_lead = !disk_full
            && !is_leaving
            && cx.now - cx.host.started > SUSPECT
            && !self.by_id.unsteady().any(|shard| shard.is_catching_up(cx))
            && !cx.host.siblings.fresh().any(|report| report.is_catching_up);
        let (mut shards, mut in_doubt) = (Vec::new(), Vec::new());
        self.by_id.for_each_active(|shard, steady_on| {
            if steady_on == Some(peer) {
                shards.extend(shard.take_news(cx, true));
            } else if steady_on.is_none() && shard.travels_to(cx, peer) {
                shards.extend(shard.take_news(cx, false));
                in_doubt.extend(shard.awaited_nominee(cx).map(|_| shard.entry.shard));
            }
        });
        Beat {
            shards,
            sent: cx.now,
            epoch: cx.host.epoch,
            in_doubt,
            nodes_heard: cx.host.nodes_heard(),
            roster_revision,
            roster: is_news.then(|| cx.host.nodes.ids()),
            disk_full,
            is_nearly_full: cx.disk.is_nearly_full(),
            fails_reads: !cx.conduct().keeps_lead,
            may_hide_damage: cx.may_need_other_copies(),
            rates: cx.host.health.disk().rates(),
            write_rates: Since(cx.host.health.disk().write_rates()),
            is_disk_overdue: Since(cx.host.has_overdue_work(cx.now)),
            traffic: cx.host.traffic(),
            is_disk_late: cx.host.health.disk().wait() > LATE,
            is_missed: Since(cx.host.health.nodes_missing(peer).next().is_some()),
            wants_volumes_after: Since(cx.wants_volumes_after()),
            fit_to_lead,
            is_leaving,
        }
    }

    pub(super) fn on_beat(
        &mut self,
        cx: &mut Cx<'_>,
        peer: ServerLane,
        sender: Member,
        mut beat: Beat,
    ) {
        cx.offer_volumes(peer, &beat);
        let partner = cx.host.partners.link_mut(peer);
        partner.note_beat(cx.now, &mut beat);
        // Its own then shares the answer's packet, and the two ends stay in step.
        partner.beat_due |= cx.now - partner.beat_sent >= HEARTBEAT / 2;
        let (mut given, mut changes) = (std::mem::take(&mut partner.leases.given), Vec::new());
        cx.host.review_due = true;
        for &part @ ShardBeat { entry, .. } in &beat.shards {
            self.adopt(cx, entry);
            let is_routine = part.damage == Damage::default()
                && matches!(
                    part.reported_role,
                    ReportedRole::Leading { .. } | ReportedRole::Following
                );
            let listed = self.by_id.get_for(&entry.shard, is_routine);
            let is_given = listed.is_some_and(|it| it.on_beat(cx, sender, part));
            let (term, shard) = (is_given.then_some(entry.term), entry.shard);
            let before =
                if is_given { given.insert(shard, entry.term) } else { given.remove(&shard) };
            changes.extend((before != term).then_some((shard, term)));
        }
        given.retain(|id, &mut term| {
            let stands =
                self.by_id.get_quietly(id).is_some_and(|it| it.renew_lease(cx, sender, term));
            changes.extend((!stands).then_some((*id, None)));
            stands
        });
        let from_majority = self.leases_to_pass(cx, sender, &beat, given.keys());
        cx.host.partners.link_mut(peer).leases.given = given;
        let (asked, roster_revision) = (beat.sent, beat.roster_revision);
        let at_ease_for = Since(cx.host.health.at_ease_for(cx.now));
        let leased = Leased { asked, roster_revision, changes, from_majority, at_ease_for };
        cx.tell_peer(peer, &PeerMessage::Leased(leased));
    }

    pub(super) fn on_leased(
        &mut self,
        cx: &mut Cx<'_>,
        peer: ServerLane,
        sender: Member,
        leased: Leased,
    ) {
        let Leased { asked, roster_revision, changes, from_majority, at_ease_for } = leased;
        let both_at_ease_for = at_ease_for.0.min(cx.host.health.at_ease_for(cx.now));
        let partner = cx.host.partners.link_mut(peer);
        partner.health.note_answer(cx.now, asked, both_at_ease_for);
        cx.host.review_due |= partner.beginnings.note_answer(asked);
        cx.host.pacer.note_queue(cx.now, peer, partner.health.queue());
        let mut held = std::mem::take(&mut partner.leases.held);
        for (shard, term) in changes {
            match term {
                Some(term) => held.insert(shard, term),
                None => held.remove(&shard),
            };
        }
        let standing = held.iter().map(|(&shard, &term)| (shard, term, from_majority.standing));
        if cx.host.version < FIRST_WITH_GATHERERS {
            self.on_passed_leases(cx, asked, standing.chain(from_majority.others));
        }
        for (id, &term) in &held {
            if let Some(primary) = self.by_id.get_quietly(id).and_then(|it| it.led(sender, term)) {
                primary.on_leased(cx, sender, asked, roster_revision);
            }
        }
        cx.host.partners.link_mut(peer).leases.held = held;
    }
}
