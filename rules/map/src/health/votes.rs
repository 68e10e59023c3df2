//! The one function that decides a dispute.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::{FIRST_BACK_OFF, LAGGING, LASTING, LATE, PROMPT, QUEUED, SICK};
use onecopy_wire::NodeId;
use onecopy_wire::health::{Dispute, Evidence};

/// Each observer's lag to one server.
pub(super) type Lags = BTreeMap<NodeId, Duration>;

/// All that is known of a dispute. The near end is the one that asks.
pub(super) struct Case {
    pub dispute: Dispute,
    /// For how long the near end has answered the leader, and the far end has not.
    pub far_silence: Duration,
    /// How long the leader's own probe of the far end has been out.
    pub probe_lag: Duration,
    pub is_near_delayed_elsewhere: bool,
    /// The far end has fallen silent for all its partners, and for the leader.
    pub is_heard_by_none: bool,
    /// With how many servers the links of the near end have failed, and those of the far end.
    pub failed_partners: [usize; 2],
    /// What another dispute has shown.
    pub far_is_out_for: Option<Evidence>,
    /// The least lag of the lane that asks. Another lane may have only idle connections that have stalled.
    pub least_own: Option<Duration>,
    pub near: Lags,
    pub far: Lags,
    /// The best of the last few to the far end, of those whose calls wait.
    pub least_far: Lags,
}

impl Case {
    /// What speaks against the far end, if that is enough.
    pub fn decide(&self) -> Option<Evidence> {
        if self.dispute.missed_by > 0 && Guard::UnreachedServerIsOut.holds() {
            return Some(Evidence::Unreached(self.dispute.missed_by));
        }
        if let Some(evidence) = self.plain_evidence() {
            return Some(evidence);
        }
        if !self.dispute.has_failed {
            // Each connection of a lossy host stalls by itself, so its nodes may wait while this one only lags.
            let known = self.far_is_out_for.filter(|it| matches!(it, Evidence::Lags(..)));
            let slowness = self.dispute.shortfall.map(Evidence::Slow);
            return slowness.or_else(|| self.narrowness()).or(known);
        }
        // An end that serves no node may be the sick one. The other gets time to have the lead moved,
        // in case it is cut only from this coordinator.
        let is_serving =
            self.serves_within(LAGGING) || self.least_own.is_some_and(|it| it < LAGGING);
        let patience = if is_serving { LATE } else { 2 * LASTING };
        let (against_near, against_far) =
            (votes(&self.near, &self.far), votes(&self.far, &self.near));
        if against_near.len() > against_far.len() {
            None
        } else if against_far.len() > against_near.len() {
            Some(Evidence::Lags(against_far.len() as u32, against_far.into_iter().max()?))
        } else if self.far_silence > patience && Guard::LeaderVotes.holds() {
            Some(Evidence::Silent)
        } else {
            self.far_is_out_for.or_else(|| self.break_tie())
        }
    }

    /// What need not wait for the link to fail. Nothing may speak against the near end.
    fn plain_evidence(&self) -> Option<Evidence> {
        let prompt = self.near.values().filter(|&&lag| lag < PROMPT).count();
        if 2 * prompt <= self.near.len()
            || self.is_near_delayed_elsewhere
            || !votes(&self.near, &self.far).is_empty()
        {
            None
        } else if self.dispute.is_delayed.0 {
            let mut lags = votes(&self.far, &self.near);
            lags.extend(Some(self.probe_lag).filter(|&lag| lag > LAGGING));
            // Any network loses a packet now and then, so two connections must be late at once.
            let count = lags.len() as u32;
            let worst = lags.into_iter().max().filter(|_| count > 1 || self.dispute.lag > LAGGING);
            worst.map(|lag| Evidence::Lags(count, lag))
        } else {
            let is_plain = self.is_heard_by_none && Guard::PlainSilenceIsEnough.holds();
            is_plain.then_some(Evidence::Silent)
        }
    }

    /// The near end's link must be twice as wide, and most nodes whose calls wait must meet a queue at
    /// the far end alone, time after time.
    fn narrowness(&self) -> Option<Evidence> {
        let (traffic, width) = self.dispute.narrow?;
        let votes = self.least_far.iter().filter(|&(node, &lag)| {
            let excused = self.near.get(node).map(|&near| near.max(traffic.own_wait));
            lag > QUEUED && excused.is_some_and(|it| it < PROMPT.min(lag / SICK))
        });
        let is_narrow = 2 * votes.count() > self.least_far.len() && traffic.rate() < width / 2;
        is_narrow.then_some(Evidence::Narrow(traffic.rate(), width)).or(self.far_is_out_for)
    }

    fn break_tie(&self) -> Option<Evidence> {
        let (lag, [near, far]) = (self.dispute.lag, self.failed_partners);
        // If both ends are slow, load may be the cause, which ends by itself.
        let is_prompt = self.serves_within(if lag > FIRST_BACK_OFF { LATE } else { PROMPT })
            || !Guard::OnlyPromptServerJudges.holds();
        match near.cmp(&far) {
            _ if lag <= LASTING => None,
            Ordering::Less if Guard::PartnersVote.holds() => {
                (is_prompt || self.near.is_empty()).then_some(Evidence::Lags(far as u32, lag))
            }
            Ordering::Greater if far > 0 && lag <= FIRST_BACK_OFF => None,
            _ => is_prompt.then_some(Evidence::Cut),
        }
    }

    fn serves_within(&self, limit: Duration) -> bool {
        self.near.values().any(|&lag| lag < limit)
    }
}

/// The lags of the observers who find `one` late and the `other` prompt. So slow ones abstain.
fn votes(one: &Lags, other: &Lags) -> Vec<Duration> {
    let late = one.iter().filter(|&(_, &lag)| lag > LATE && Guard::NodesVote.holds());
    let voters = late.filter(|(node, _)| other.get(node).is_some_and(|&lag| lag < PROMPT));
    voters.map(|(_, &lag)| lag).collect()
}
