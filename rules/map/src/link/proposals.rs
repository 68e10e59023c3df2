//! Holds a server's proposals until the leader is heard.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::history::Epoch;
use onecopy_wire::map::{Change, Proposal};
use onecopy_wire::{ShardId, Time};

/// A proposal that has waited this long for the leader's voice may no longer be wanted.
pub(super) const PROPOSAL_LIFE: Duration = Duration::from_millis(500);

struct HeldProposal {
    proposal: Proposal,
    made: Time,
    epoch: Epoch,
}

/// Each shard's latest floor and latest other proposal. The floors come last, as one may rule a new
/// primary out.
#[derive(Default)]
pub struct Proposals(BTreeMap<(bool, ShardId), HeldProposal>);

impl Proposals {
    /// Keeps these for a leader of `epoch`.
    pub fn hold(&mut self, epoch: Epoch, proposals: &[Proposal], now: Time) {
        for &proposal in proposals {
            let key = (matches!(proposal.change, Change::Floor(_)), proposal.shard);
            self.0.insert(key, HeldProposal { proposal, made: now, epoch });
        }
    }

    /// Gives those that are to leave now for a leader of `epoch`, and drops the rest.
    pub fn release(&mut self, epoch: Option<Epoch>, now: Time) -> Vec<Proposal> {
        let is_due = |it: &HeldProposal| now - it.made < PROPOSAL_LIFE && Some(it.epoch) == epoch;
        std::mem::take(&mut self.0).into_values().filter(is_due).map(|it| it.proposal).collect()
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{Incarnation, Member, ServerId, Version};

    use super::*;

    fn parting_and_floor() -> [Proposal; 2] {
        let primary = Member { server: ServerId(0), incarnation: Incarnation(1) };
        let alone = Change::Members { primary, mirror: None, position: Version::ZERO };
        let proposal = |change| Proposal { shard: ShardId(3), revision: 7, change };
        [alone, Change::Floor(Version(9))].map(proposal)
    }

    #[test]
    fn they_leave_only_for_a_leader_of_their_epoch_and_the_floors_last() {
        let ([parting, floor], now) = (parting_and_floor(), Time::ZERO);
        let [own, other] = [1, 2].map(|id| Epoch { id, ..Epoch::default() });
        for (leaders, released) in [(own, vec![parting, floor]), (other, Vec::new())] {
            let mut proposals = Proposals::default();
            proposals.hold(own, &[floor, parting], now);
            assert_eq!(proposals.release(Some(leaders), now), released);
        }
    }

    #[test]
    fn one_that_has_waited_too_long_never_leaves() {
        let ([parting, floor], now) = (parting_and_floor(), Time::ZERO);
        let (mut proposals, epoch) = (Proposals::default(), Epoch::default());
        proposals.hold(epoch, &[parting], now);
        proposals.hold(epoch, &[floor], now + PROPOSAL_LIFE);
        assert_eq!(proposals.release(Some(epoch), now + PROPOSAL_LIFE), [floor]);
    }
}
