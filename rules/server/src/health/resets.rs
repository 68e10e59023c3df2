//! Tells a partner that has ended, which needs no judge, from a fault at this end of the link.
//!
//! A firewall on this host resets the link just as the partner's kernel would. So a reset counts
//! once another server or a node has answered something that was sent after it.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::LAGGING;
use onecopy_protocol::timing::REDIAL;
use onecopy_wire::Time;
use onecopy_wire::lanes::ServerLane;

use crate::lane::host::{Cx, Host};
use crate::replication::partner::Partner;

#[derive(Default)]
pub(super) struct Resets {
    /// The first of the latest resets. A process's links end one by one, and one answer does for all.
    began: Option<Time>,
    /// When the last probe left that a partner or a node has answered.
    answered: Time,
    /// The last tick at which the lane had a node.
    pub had_node: Option<Time>,
}

impl Host {
    /// Whether the process at the far end has hung up, as it does when it ends.
    pub(super) fn has_hung_up(&self, partner: &Partner) -> bool {
        let counts_from = partner.health.reset_counts_from.filter(|_| partner.link.is_none());
        counts_from.is_some_and(|it| it <= self.health.resets.answered)
    }

    /// A partner or a node has answered a probe that left at this time.
    pub fn note_answered(&mut self, asked: Time) {
        let Resets { began, answered, .. } = &mut self.health.resets;
        self.review_due |= began.is_some_and(|it| *answered < it && it <= asked);
        *answered = asked.max(*answered);
    }
}

impl Cx<'_> {
    /// Call it before the link is marked as down.
    pub fn note_link_end(&mut self, peer: ServerLane) {
        let link = &self.host.partners.links[&peer];
        let was_prompt = link.is_proven() && link.health.lag(&self.host.stalls) <= LAGGING;
        // The lag leaves out this lane's own pauses, and a partner hangs up on a long one.
        let has_paused = !link.health.has_answered_within(self.now, REDIAL / 2)
            && Guard::PauseExplainsReset.holds();
        let counts_from = (was_prompt && !has_paused).then(|| self.ask_others(peer));
        self.host.partners.link_mut(peer).health.reset_counts_from = counts_from;
    }

    /// Gives the time from which an answer counts. None is needed if there was nobody else to ask.
    fn ask_others(&mut self, peer: ServerLane) -> Time {
        let (now, host) = (self.now, &mut *self.host);
        let is_recent = |at: &Time| now - *at < LAGGING;
        let mut others = host.partners.links.iter().filter(|(it, _)| it.server != peer.server);
        let has_partner = others.any(|(_, it)| it.heard > Time::ZERO && is_recent(&it.heard));
        let has_node = host.health.resets.had_node.as_ref().is_some_and(is_recent);
        if !(has_partner || has_node) || !Guard::ResetNeedsAnswer.holds() {
            return Time::ZERO;
        } else if let Some(began) = host.health.resets.began.filter(is_recent) {
            return began;
        }
        host.health.resets.began = Some(now);
        // If the other partners have ended too, the dispute has the nodes asked at the next tick.
        match has_partner {
            true => host.partners.links.values_mut().for_each(|it| it.beat_due = true),
            false => self.probe_observers(),
        }
        now
    }
}
