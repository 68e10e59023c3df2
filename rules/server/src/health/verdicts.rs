//! What the rest of a lane may ask about a partner.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{REDIAL, SUSPECT};
use onecopy_wire::health::Verdict;
use onecopy_wire::{Member, ServerId, ShardId, Time};

use crate::health::lies::Question;
use crate::lane::host::{Cx, Host};

/// What a partner is to a shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    Primary,
    Mirror,
    Newcomer,
}

impl Cx<'_> {
    /// Whether to carry on without this process. A wrong yes costs a resync, and nothing else.
    pub fn has_failed(&self, shard: ShardId, member: Member, part: Part) -> bool {
        let host = &*self.host;
        let partner = host.partners.of(shard, member.server);
        // Alone it could serve nobody, and would only put the better copy out of date.
        if part != Part::Newcomer
            && !self.conduct().goes_on_alone
            && Guard::WorseDiskAccusesNobody.holds()
        {
            return partner.has_replaced(member);
        }
        let peer = || host.partners.lanes.locate(member.server, shard);
        let is_out = match partner.health.verdict() {
            _ if part == Part::Newcomer => {
                partner.has_failed(&host.stalls) || partner.health.is_out(host.health.device.now)
            }
            Some(Verdict::Out(_) | Verdict::Narrow(_)) => {
                partner.has_failed(&host.stalls) || self.may_accuse(peer())
            }
            // Nothing else tells the two apart, so the better disk goes on, or else the primary.
            Some(Verdict::Tie) if part == Part::Mirror => self.is_match_for(peer()),
            Some(Verdict::Tie) => self.conduct().grade > host.grade_of(peer()),
            None => false,
        };
        let has_ended = partner.has_replaced(member) || host.has_hung_up(partner);
        host.verdict(Question::HasFailed, member.server, is_out || has_ended)
    }
}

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
        let elsewhere = self.siblings.fresh().map(|report| self.siblings.nodes_heard(report));
        elsewhere.fold(self.nodes.heard_lately(), u32::max)
    }

    /// Whether nothing is amiss with this server, its disk or the links of this lane.
    pub fn is_calm(&self) -> bool {
        let device = &self.health.device;
        self.leaving_since.is_none()
            && !(device.is_hung()
                || device.reads().has_failed_in_pass()
                || device.liar.is_at_work())
            && self.partners.links.values().all(|it| it.is_calm(&self.stalls, self.epoch))
    }

    fn verdict(&self, question: Question, of: ServerId, truth: bool) -> bool {
        self.health.device.liar.answer(question, Some(of), truth)
    }
}
