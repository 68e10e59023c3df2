//! Decides which of two partners is the sick one. All observe, the leader decides, the pair acts.
//!
//! A [`Judge`] lives in the leader's memory, and a new leader starts with none of its past. It reads
//! the map and never changes it: a verdict only permits a partner's proposal. Only a server with an
//! in-sync copy can propose, so no verdict drops a last copy.

mod probes;
mod records;
#[cfg(test)]
mod tests;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::{HEARTBEAT, LATE};
use onecopy_wire::health::{Dispute, Finding, Judgement, MAX_OBSERVERS, Report};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::Since;
use onecopy_wire::{NodeId, ServerId, Time};

use self::probes::Probes;
use self::records::Records;
use self::votes::{Case, Lags};

/// How many of the leader's probes one end must answer while the other answers none. They are
/// counted, so that a pause of the leader silences nobody.
const PROBES: u32 = 3;

/// The leader's view of the servers' health.
#[derive(Default)]
pub struct Judge {
    lanes: BTreeMap<ServerLane, Testimony>,
    records: Records,
    probes: Probes,
    /// When the last block left that a majority has sent back. A sole coordinator needs none.
    heard_by_majority: Option<Time>,
    /// The same for the last that had none late shortly before it.
    heard_steadily: Option<Time>,
}

type Observations = Vec<(NodeId, Duration)>;

/// What is kept of a lane's last report.
#[derive(Default)]
struct Testimony {
    sent: Time,
    arrived: Time,
    /// The last of the leader's probes that it has answered, and when that answer came.
    answered: (Time, Time),
    observers: Observations,
    least_lags: Observations,
    /// The servers with which its links have failed.
    failed: Vec<ServerId>,
    /// Those with which they have fallen silent, or are delayed.
    fell_silent: Vec<ServerId>,
    delayed: Vec<ServerId>,
    /// By the far end and the beginning of each of its disputes.
    silences: BTreeMap<(ServerLane, Time), Silence>,
}

/// Since when the far end has answered no probe, and how many the near end has.
#[derive(Clone, Copy)]
struct Silence {
    /// When the leader first heard of the dispute.
    opened: Time,
    since: Time,
    probes: u32,
}

impl Judge {
    /// Takes a lane's evidence, and decides its disputes.
    pub fn hear(&mut self, now: Time, report: &Report, map: &ClusterMap) -> Judgement {
        let near = ServerLane { server: report.author.server, lane: report.lane };
        self.note(now, near, report);
        for &(member, evidence) in &report.past_verdicts.0 {
            if map.servers.by_id.contains_key(&member.server) {
                self.records.recall(now, (member, near.server), evidence);
            }
        }
        let verdict = |dispute: &Dispute| {
            let is_ripe =
                self.is_current(near, dispute) && self.is_fit_to_judge(now, near, dispute);
            is_ripe.then_some(())?;
            let evidence = self.case(now, near, dispute, map).decide()?;
            let verdict = self.records.rule(now, report.author, dispute.partner, evidence, map)?;
            Some(((dispute.peer(), verdict), (dispute.peer(), evidence)))
        };
        let (verdicts, evidence) = known_disputes(report, map).filter_map(verdict).unzip();
        let evidence = Since(evidence);
        Judgement { lane: report.lane, answers: report.sent, made: now, verdicts, evidence }
    }

    /// The servers to probe now, for a report that it has heard. A probe may be lost.
    pub fn take_probes(&mut self, now: Time, report: &Report, map: &ClusterMap) -> Vec<ServerId> {
        let suspect = known_disputes(report, map).filter(|it| it.is_delayed.0 || it.fell_silent.0);
        suspect.map(|it| it.partner.server).filter(|&it| self.probes.take(now, it)).collect()
    }

    /// A server's process has answered a probe.
    pub fn note_answer(&mut self, now: Time, server: ServerId) {
        self.probes.note_answer(now, server);
    }

    /// A majority of the coordinators has sent back a block that left the leader when it was `sent`.
    /// `steadily` is the same for the last that had none late shortly before it.
    pub fn note_heard_by_majority(&mut self, sent: Time, steadily: Time) {
        (self.heard_by_majority, self.heard_steadily) = (Some(sent), Some(steadily));
    }

    /// The servers that are not up, and why.
    pub fn findings(&self, now: Time, map: &ClusterMap) -> Vec<Finding> {
        self.records.findings(now, map)
    }

    fn note(&mut self, now: Time, near: ServerLane, report: &Report) {
        let last = self.lanes.remove(&near).unwrap_or_default();
        let has_answered = report.answers != last.answered.0 && report.sent != last.sent;
        let silence = |dispute: &Dispute| {
            let key = (dispute.peer(), dispute.began);
            let far_answer = self.lanes.get(&key.0).map_or(Time::ZERO, |it| it.answered.1);
            let silence = match last.silences.get(&key) {
                None => Silence { opened: now, since: now, probes: 0 },
                Some(it) if far_answer > it.since => {
                    Silence { since: far_answer, probes: 0, ..*it }
                }
                Some(&it) => {
                    Silence { probes: it.probes.saturating_add(has_answered.into()), ..it }
                }
            };
            (key, silence)
        };
        let partners = |is_meant: fn(&&Dispute) -> bool| {
            report.disputes.iter().filter(is_meant).map(|it| it.partner.server).collect()
        };
        let testimony = Testimony {
            sent: report.sent,
            arrived: now,
            answered: if has_answered { (report.answers, now) } else { last.answered },
            observers: report.observers.iter().copied().take(2 * MAX_OBSERVERS).collect(),
            least_lags: report.least_lags.iter().copied().take(MAX_OBSERVERS).collect(),
            failed: partners(|it| it.has_failed),
            delayed: partners(|it| it.is_delayed.0),
            fell_silent: partners(|it| it.fell_silent.0),
            silences: report.disputes.iter().map(silence).collect(),
        };
        self.lanes.insert(near, testimony);
    }

    /// Reports that a partition held up arrive after it, when its author's nodes still lag to all
    /// other servers. None of those can answer the judgement in which their dispute was opened.
    fn is_current(&self, near: ServerLane, dispute: &Dispute) -> bool {
        let lane = &self.lanes[&near];
        lane.answered.0 >= lane.silences[&(dispute.peer(), dispute.began)].opened
    }

    /// A leader whose own host is sick hears only the server there. So a majority must have heard it
    /// since the dispute began. A link that blinks lets a block through now and then, so a silence is
    /// the far end's only if the echoes have been steady throughout.
    fn is_fit_to_judge(&self, now: Time, near: ServerLane, dispute: &Dispute) -> bool {
        let Silence { opened, since, .. } =
            self.lanes[&near].silences[&(dispute.peer(), dispute.began)];
        let (proof, needed) = if now - since >= LATE {
            (self.heard_steadily, since + LATE)
        } else if self.recent(now, dispute.partner.server).next().is_none() {
            (self.heard_steadily, opened)
        } else {
            (self.heard_by_majority, opened)
        };
        proof.is_none_or(|sent| sent >= needed)
    }

    fn case(&self, now: Time, near: ServerLane, dispute: &Dispute, map: &ClusterMap) -> Case {
        let silence = self.lanes[&near].silences[&(dispute.peer(), dispute.began)];
        // The near end may share the leader's host, and its trouble.
        let overtaken_by = self.lanes[&near].answered.0.min(self.heard_steadily.unwrap_or(now));
        let probe_lag = self.probes.lag(dispute.partner.server, overtaken_by);
        let ignores_probe =
            probe_lag > HEARTBEAT && !self.probes.has_answered_lately(now, dispute.partner.server);
        Case {
            dispute: *dispute,
            probe_lag,
            is_near_delayed_elsewhere: (self.recent(now, near.server).flat_map(|it| &it.delayed))
                .any(|&it| it != dispute.partner.server),
            is_heard_by_none: dispute.fell_silent.0
                && (ignores_probe || !Guard::AnsweredProbeAcquits.holds())
                && self.is_silent_for_all(now, dispute.partner.server, map),
            far_silence: if silence.probes >= PROBES {
                now - silence.since
            } else {
                Duration::ZERO
            },
            failed_partners: [near.server, dispute.partner.server].map(|server| {
                BTreeSet::from_iter(self.recent(now, server).flat_map(|it| &it.failed)).len()
            }),
            least_own: self.lanes[&near].observers.iter().map(|it| it.1).min(),
            near: self.lags(now, near.server, |it| &it.observers),
            far_is_out_for: self.records.keeps_out(now, dispute.partner),
            far: self.lags(now, dispute.partner.server, |it| &it.observers),
            least_far: self.lags(now, dispute.partner.server, |it| &it.least_lags),
        }
    }

    /// Whether it has made no report, and has fallen silent for each of its partners.
    fn is_silent_for_all(&self, now: Time, server: ServerId, map: &ClusterMap) -> bool {
        let pairs = map.shards.iter().filter(|it| it.has_in_sync(server));
        let mut partners = pairs.flat_map(|it| it.in_sync()).filter(|it| it.server != server);
        let misses_it = |lane: &Testimony| lane.fell_silent.contains(&server);
        self.recent(now, server).next().is_none()
            && partners.all(|it| self.recent(now, it.server).any(misses_it))
    }

    fn recent(&self, now: Time, server: ServerId) -> impl Iterator<Item = &Testimony> {
        let lanes = self.lanes.range(ServerLane::first_of(server)..);
        let lanes = lanes.take_while(move |(lane, _)| lane.server == server).map(|(_, it)| it);
        lanes.filter(move |it| now - it.arrived < LATE)
    }

    /// Each observer's worst lag to any lane of a server.
    fn lags(&self, now: Time, server: ServerId, of: fn(&Testimony) -> &Observations) -> Lags {
        let mut lags = Lags::new();
        for &(node, lag) in self.recent(now, server).flat_map(of) {
            let worst = lags.entry(node).or_default();
            *worst = lag.max(*worst);
        }
        lags
    }
}

fn known_disputes<'a>(report: &'a Report, map: &ClusterMap) -> impl Iterator<Item = &'a Dispute> {
    report.disputes.iter().filter(|it| map.servers.by_id.contains_key(&it.partner.server))
}
