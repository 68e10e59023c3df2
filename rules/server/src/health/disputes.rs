//! Reports lagging links and slow partners to the leading coordinator, and takes its verdicts.

use onecopy_protocol::health::{FIRST_BACK_OFF, HEARTBEAT, LAGGING, LASTING, LATE};
use onecopy_wire::Member;
use onecopy_wire::health::{Dispute, Evidence, Judgement, Report, Shortfall, Verdict};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::version::Since;

use super::traffic::queued_traffic;
use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::{Server, ServerIo};

impl Shards {
    /// Call it at each tick.
    pub(crate) fn report_disputes(&self, cx: &mut Cx<'_>) {
        cx.measure_traffic();
        let peers = Vec::from_iter(cx.host.partners.links.keys().copied());
        let disputes = Vec::from_iter(peers.into_iter().filter_map(|it| self.review_link(cx, it)));
        cx.host.health.has_dispute = !disputes.is_empty();
        // The lane with the dispute may have no node.
        let is_asked = cx.host.siblings.fresh().any(|it| it.has_dispute);
        // Nodes whose links rest are heard only if they are asked.
        let mut misses = cx.host.partners.links.values().filter_map(|it| it.told_of_miss);
        let is_missed = misses.any(|told| cx.now - told < LATE);
        let has_case = !disputes.is_empty() || is_asked || is_missed;
        let past_verdicts = self.take_past_verdicts(cx);
        if (!has_case && past_verdicts.is_empty()) || cx.host.health.disk().is_hung() {
            return;
        }
        if has_case {
            cx.probe_observers();
        }
        let host = &*cx.host;
        cx.net.report_health(Report {
            author: host.me,
            lane: host.lane,
            sent: cx.now,
            answers: host.health.judged,
            disputes,
            observers: host.health.observers.lags(&host.stalls),
            least_lags: host.health.observers.least_lags(),
            past_verdicts: Since(past_verdicts),
        });
    }

    /// Now and then, as a lane does not know when the lead moves.
    fn take_past_verdicts(&self, cx: &mut Cx<'_>) -> Vec<(Member, Evidence)> {
        if cx.now - cx.host.health.reminded < LASTING {
            return Vec::new();
        }
        cx.host.health.reminded = cx.now;
        let links = cx.host.partners.links.iter().filter(|(_, it)| it.health.dispute.is_none());
        let mut past =
            Vec::from_iter(links.filter_map(|(&peer, it)| Some((peer, it.health.past_verdict?))));
        for (peer, _) in
            Vec::from_iter(past.extract_if(.., |it| self.partner_in_sync(cx, it.0).is_some()))
        {
            cx.host.partners.link_mut(peer).health.past_verdict = None;
        }
        past.into_iter().map(|it| it.1).collect()
    }

    fn review_link(&self, cx: &mut Cx<'_>, peer: ServerLane) -> Option<Dispute> {
        let may_accuse = cx.may_accuse(peer);
        if !may_accuse {
            cx.host.partners.link_mut(peer).health.pardon();
        }
        let (link, stalls) = (&cx.host.partners.links[&peer], &cx.host.stalls);
        let (lag, has_failed) = (link.health.lag(stalls), link.has_failed(stalls));
        let is_late = has_failed && link.speaker(stalls).is_some() && link.health.queue() > LAGGING;
        let is_delayed = may_accuse && link.health.is_delayed(cx.now, stalls);
        let fell_silent = may_accuse
            && link.health.was_punctual()
            && lag > LAGGING
            && link.silence(stalls) > HEARTBEAT
            && cx.host.health.at_ease_for(cx.now) > lag;
        let narrow =
            queued_traffic(link).filter(|_| may_accuse && link.health.has_standing_queue());
        // A narrow link may have been put out for its delay, but so may one that now only hiccups.
        let is_outpaced =
            cx.is_outpaced(link) && (link.health.was_narrow || self.is_held_up_by(cx, peer));
        let shortfall = cx.lasting_shortfall(peer).filter(|_| may_accuse);
        // One that only mirrors needs no node.
        let is_missed = may_accuse
            && cx.host.health.nodes_missing(peer).next().is_some()
            && self.is_led_from(cx, peer);
        if is_missed && !has_failed {
            cx.net.knock(peer.server);
        }
        let is_unwell =
            lag > LAGGING || has_failed || shortfall.is_some() || narrow.is_some() || is_missed;
        let partner = (is_unwell || is_delayed).then(|| self.partner_in_sync(cx, peer)).flatten();
        let health = &mut cx.host.partners.link_mut(peer).health;
        health.is_unwell = is_unwell && partner.is_some();
        let Some(partner) = partner else {
            // A newcomer is dropped with no verdict.
            if shortfall.is_some() {
                health.relapse(cx.now);
            }
            let has_not_mended = is_delayed && health.was_just_out(cx.now);
            if is_late && may_accuse || has_not_mended || shortfall.is_some() || is_outpaced {
                health.keep_out(cx.now, FIRST_BACK_OFF);
            }
            health.dispute = None;
            return None;
        };
        let (began, _) = *health.dispute.get_or_insert((cx.now, None));
        let narrow = narrow.map(|it| (it, cx.link_width()));
        // The partner first gets time to ask its own nodes. If it has just come back, they must find it.
        let is_back = !has_failed && !cx.host.partners.links[&peer].is_established();
        let has_had_time = cx.now - began > LATE && !is_back;
        let missed_by = if is_missed && has_had_time { cx.count_missing(peer) } else { 0 };
        Some(Dispute {
            partner,
            lane: peer.lane,
            began,
            lag,
            has_failed,
            is_delayed: Since(is_delayed),
            fell_silent: Since(fell_silent),
            missed_by,
            shortfall,
            narrow,
        })
    }

    /// Whether some shard refuses writes, as that server is catching up and trails too far.
    fn is_held_up_by(&self, cx: &Cx<'_>, peer: ServerLane) -> bool {
        let mut primaries = self.by_id.active().filter_map(|shard| shard.primary());
        primaries.any(|it| it.log.is_held_up_by(cx, peer.server))
    }

    fn is_led_from(&self, cx: &Cx<'_>, peer: ServerLane) -> bool {
        let mut shared = self.by_id.values().filter(|it| it.travels_to(cx, peer));
        shared.any(|it| it.entry.primary.is_some_and(|primary| primary.server == peer.server))
    }

    /// The process at the far end of a link, if it shares an in-sync set with this one.
    fn partner_in_sync(&self, cx: &Cx<'_>, peer: ServerLane) -> Option<Member> {
        let shared = self.by_id.values().filter(|it| it.travels_to(cx, peer)).map(|it| &it.entry);
        let paired = shared.filter(|entry| entry.in_sync().any(|it| it == cx.host.me));
        paired.flat_map(|entry| entry.in_sync()).find(|it| it.server == peer.server)
    }
}

impl Cx<'_> {
    /// A node whose own link drops blocks misses every server, so only one that echoes them counts.
    /// The nodes that the partner hears outvote them, unless it takes no connection from here either.
    fn count_missing(&self, peer: ServerLane) -> u32 {
        let health = &self.host.health;
        let echoes = |&node: &_| {
            health.observers.lag_of(node, &self.host.stalls).is_some_and(|lag| lag <= LAGGING)
        };
        let count = health.nodes_missing(peer).filter(echoes).count() as u32;
        let is_outvoted = count <= self.host.partners.links[&peer].nodes_heard;
        if is_outvoted && !self.net.is_closed(peer.server) { 0 } else { count }
    }

    fn lasting_shortfall(&mut self, peer: ServerLane) -> Option<Shortfall> {
        let link = self.host.partners.link_mut(peer);
        let shortfall = self.host.health.disk().shortfall_of(
            link.rates,
            link.write_rates,
            link.is_disk_overdue,
        );
        link.health.short_since = shortfall.map(|_| link.health.short_since.unwrap_or(self.now));
        let lasted = self.host.stalls.waited(link.health.short_since?);
        shortfall.filter(|_| lasted > LASTING)
    }
}

impl Server {
    /// The leading coordinator has answered one of this lane's reports.
    pub fn on_judgement(&mut self, io: &mut ServerIo<'_>, judgement: &Judgement) {
        self.handle(io, |_, cx| {
            cx.host.health.judged = judgement.made;
            for (peer, link) in &mut cx.host.partners.links {
                let dispute = link.health.dispute.as_mut();
                let Some((_, verdict)) = dispute.filter(|it| it.0 <= judgement.answers) else {
                    continue;
                };
                *verdict = judgement.verdicts.iter().find(|it| it.0 == *peer).map(|it| it.1);
                cx.host.review_due |= verdict.is_some();
                if let Some(Verdict::Out(back_off) | Verdict::Narrow(back_off)) = *verdict {
                    link.health.was_narrow = matches!(verdict, Some(Verdict::Narrow(_)));
                    link.health.judged_out = Some(cx.now);
                    link.health.keep_out(cx.now, back_off);
                }
                // A silent server is plain to see without it.
                let mut evidence = judgement.evidence.0.iter();
                if let Some(&(_, it)) =
                    evidence.find(|it| it.0 == *peer && it.1 != Evidence::Silent)
                {
                    link.health.past_verdict = link.last_linked().map(|member| (member, it));
                }
            }
        });
    }
}
