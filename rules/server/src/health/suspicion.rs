//! When a lane takes a partner for failed, and when it suspects its own server of being cut off.
//!
//! A lane may have one partner and no node. So it asks what the whole process hears.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{REDIAL, SUSPECT};
use onecopy_wire::peer::DiskSpeed;
use onecopy_wire::{Member, ServerId, ShardId, Time};

use crate::health::lies::Question;
use crate::health::reach::{PROMPT, Reach};
use crate::lane::host::Host;
use crate::lane::siblings::{LaneReport, LinkHearing};
use crate::replication::partner::Partner;

/// How much longer a server waits that is likely the one cut off.
const DEFERENCE: Duration = Duration::from_millis(500);
/// How long a partner may be silent if this server's own link is bad. It outlasts an election.
const SELF_DOUBT: Duration = Duration::from_millis(2750);
/// A server with no quicker echo is late by its own link. A ratio would not do, as two equally
/// narrow links have very unequal queues.
const SICK_ECHO: Duration = Duration::from_millis(500);

impl Host {
    /// The process of a shard's other server, if it is linked and speaks.
    pub fn live_partner(&self, shard: ShardId, id: ServerId) -> Option<Member> {
        let partner = self.partners.of(shard, id);
        let speaks = partner.live(&self.stalls).is_some();
        partner.link.filter(|_| self.verdict(Question::IsLive, id, speaks))
    }

    /// Whether it spoke so lately that only a link may be broken, and about to be dialled again.
    pub fn is_within_reach(&self, shard: ShardId, id: ServerId, now: Time) -> bool {
        let heard = self.partners.of(shard, id).heard;
        let spoke_lately = heard > Time::ZERO && now - heard < REDIAL + SUSPECT;
        self.live_partner(shard, id).is_some()
            || self.verdict(Question::IsWithinReach, id, spoke_lately)
    }

    /// Whether it has been silent for so long that nothing waits for it any more.
    pub fn has_stayed_away(&self, shard: ShardId, id: ServerId, now: Time) -> bool {
        let is_overdue =
            now - self.partners.of(shard, id).away_since() > self.settings.remirror_after;
        self.live_partner(shard, id).is_none()
            && self.verdict(Question::HasStayedAway, id, is_overdue)
    }

    /// How many nodes spoke lately to the lane that heard the most.
    pub fn nodes_heard(&self) -> u32 {
        let elsewhere = self.listeners().map(|report| self.siblings.nodes_heard(report));
        elsewhere.fold(self.nodes.heard_lately(), u32::max)
    }

    pub fn own_hearing(&self) -> impl Iterator<Item = LinkHearing> {
        self.partners.links.iter().map(|(peer, it)| it.hearing(peer.server, &self.stalls))
    }

    /// That of every link of the process.
    pub fn hearing(&self) -> impl Iterator<Item = LinkHearing> {
        self.own_hearing().chain(self.listeners().flat_map(|it| it.partners.iter().copied()))
    }

    /// Whether to carry on without this process. A wrong yes costs a resync, and nothing else.
    pub fn has_failed(&self, shard: ShardId, member: Member) -> bool {
        self.verdict(Question::HasFailed, member.server, self.seems_failed(shard, member))
    }

    fn verdict(&self, question: Question, of: ServerId, truth: bool) -> bool {
        self.health.device.liar.answer(question, Some(of), truth)
    }

    fn seems_failed(&self, shard: ShardId, member: Member) -> bool {
        let partner = self.partners.of(shard, member.server);
        let hearing = partner.hearing(member.server, &self.stalls);
        // A server that hears a link end is not deaf, but silence may be its own fault.
        let hears_no_node = self.nodes_heard() == 0;
        let is_unsound = self.reach() > Reach::Prompt || self.has_stalled_node();
        let defers = match partner.link {
            Some(_) => hears_no_node || is_unsound || self.has_several_bad_links(),
            None => hears_no_node && partner.nodes_heard > 0 || is_unsound && hearing.has_faded,
        };
        let grace = if defers { DEFERENCE } else { Duration::ZERO };
        let silence = self.stalls.waited(partner.heard);
        let is_slow_alone = partner.disk_speed == DiskSpeed::Slow
            && self.health.device.may_judge(partner.read_times);
        match partner.link {
            Some(linked) if linked != member => true,
            _ if hearing.has_faded && self.hears_nobody() && !partner.is_silent_to_majority => {
                false
            }
            _ if hearing.has_faded && self.is_to_blame(partner) && silence <= SELF_DOUBT => false,
            Some(_) if is_slow_alone => true,
            Some(_) if !defers && partner.is_deaf(&self.stalls) => true,
            Some(_) if self.blames_for_lateness(member.server, partner) => true,
            Some(_) => silence > SUSPECT + grace,
            None => self.stalls.waited(partner.link_changed) >= grace,
        }
    }

    /// Whether it answers too late for a lease, and the fault is shown not to be this server's.
    pub fn blames_for_lateness(&self, server: ServerId, partner: &Partner) -> bool {
        let is_late = partner.is_too_late(&self.stalls)
            && (self.has_better_link(server, partner) || !Guard::OnlyPromptServerJudges.holds())
            && Guard::LatePartnerFails.holds();
        self.verdict(Question::IsLate, server, is_late)
    }

    fn has_better_link(&self, server: ServerId, partner: &Partner) -> bool {
        let is_well =
            |it: LinkHearing| it.server != server && it.speaker.is_some() && !it.is_in_doubt;
        // A node on a slow partner's host seems stalled too, so a third server's word outweighs it.
        let is_vouched_for = partner.missed_since.is_none() && self.hearing().any(is_well);
        let is_prompt =
            self.reach() == Reach::Prompt && (!self.has_stalled_node() || is_vouched_for);
        // However many nodes are slow themselves, one quick echo clears this server.
        let is_far_quicker = (self.quickest_echo().zip(partner.quickest_echo))
            .is_some_and(|(own, other)| own <= PROMPT && other > SICK_ECHO);
        (is_prompt || is_far_quicker) && !self.has_several_bad_links()
    }

    /// Of any lane, lately.
    pub fn quickest_echo(&self) -> Option<Duration> {
        self.listeners()
            .filter_map(|it| it.quickest_echo)
            .chain(self.health.echoes.quickest())
            .min()
    }

    /// A lane that has tried no node goes by the worst that another has found.
    fn reach(&self) -> Reach {
        match self.health.echoes.reach {
            Reach::Unknown => self.listeners().map(|it| it.reach).max().unwrap_or_default(),
            own => own,
        }
    }

    fn has_stalled_node(&self) -> bool {
        (self.nodes.has_stalled() || self.listeners().any(|it| it.has_stalled_node))
            && Guard::BadLinkDefers.holds()
    }

    /// Whether it misses several servers, or they are slow.
    pub fn has_several_bad_links(&self) -> bool {
        spans_servers(self.hearing().filter(|it| it.is_missed))
    }

    /// Whether its nodes show the same trouble as this partner.
    fn is_to_blame(&self, partner: &Partner) -> bool {
        let reach = self.reach();
        (reach == Reach::Lost || reach == Reach::Slow && partner.is_slow)
            && Guard::BadLinkDefers.holds()
    }

    /// Whether it hears no node, and no partner well. Then this server is likely the deaf one, and
    /// has nobody to serve if it is not.
    fn hears_nobody(&self) -> bool {
        self.nodes_heard() == 0
            && self.hearing().all(|it| it.speaker.is_none() || it.is_in_doubt)
            && Guard::DeafServerProposesNothing.holds()
    }

    fn listeners(&self) -> impl Iterator<Item = &LaneReport> {
        self.siblings.fresh().filter(|_| Guard::LanesShareHearing.holds())
    }
}

fn spans_servers(mut links: impl Iterator<Item = LinkHearing>) -> bool {
    links.next().is_some_and(|first| links.any(|other| other.server != first.server))
}
