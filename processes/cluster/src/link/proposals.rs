//! Holds a server's proposals until the leader is heard, and knows which proposals to part have left.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use onecopy_protocol::parting::{Parting, leaves_one};
use onecopy_wire::ShardId;
use onecopy_wire::map::{Change, Proposal};

/// A proposal that has waited this long for the leader's voice may no longer be wanted.
pub(super) const PROPOSAL_LIFE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Proposals {
    /// Each shard's latest floor and latest other proposal, and when they were made. The floors
    /// come last, as one may rule a new primary out.
    held: BTreeMap<(bool, ShardId), (Proposal, Instant)>,
    /// By shard, the last revision at which a proposal to part has left.
    parted: BTreeMap<ShardId, u64>,
}

impl Proposals {
    pub fn hold(&mut self, proposals: &[Proposal], now: Instant) {
        let key = |it: &Proposal| (matches!(it.change, Change::Floor(_)), it.shard);
        self.held.extend(proposals.iter().map(|it| (key(it), (*it, now))));
    }

    /// Whether they wait until a majority has confirmed the leader. They all do, to keep their order.
    pub fn need_majority(&self, now: Instant) -> bool {
        self.held.values().any(|held| is_live_parting(held, now))
    }

    /// Gives those that are to leave now.
    pub fn release(&mut self, is_confirmed: bool, now: Instant) -> Vec<Proposal> {
        if !is_confirmed && self.need_majority(now) {
            return Vec::new();
        }
        let held = std::mem::take(&mut self.held).into_values();
        let fresh = held.filter(|(_, made)| now - *made < PROPOSAL_LIFE);
        let leaving = Vec::from_iter(fresh.map(|(it, _)| it));
        for parting in leaving.iter().filter(|it| leaves_one(it.change)) {
            let last = self.parted.entry(parting.shard).or_default();
            *last = parting.revision.max(*last);
        }
        leaving
    }

    pub fn parting(&self, shard: ShardId, revision: u64, now: Instant) -> Parting {
        if self.parted.get(&shard).is_some_and(|&last| last >= revision) {
            Parting::Sent
        } else if self.held.get(&(false, shard)).is_some_and(|held| is_live_parting(held, now)) {
            Parting::Held
        } else {
            Parting::Dropped
        }
    }
}

fn is_live_parting((proposal, made): &(Proposal, Instant), now: Instant) -> bool {
    leaves_one(proposal.change) && now - *made < PROPOSAL_LIFE
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{Incarnation, Member, ServerId, Version};

    use super::*;

    const SHARD: ShardId = ShardId(3);

    fn parting_and_floor() -> [Proposal; 2] {
        let primary = Member { server: ServerId(0), incarnation: Incarnation(1) };
        let alone = Change::Members { primary, mirror: None, position: Version::ZERO };
        [alone, Change::Floor(Version(9))].map(|change| Proposal {
            shard: SHARD,
            revision: 7,
            change,
        })
    }

    #[test]
    fn one_to_part_leaves_only_for_a_confirmed_leader_and_counts_until_the_next_revision() {
        let (mut proposals, now) = (Proposals::default(), Instant::now());
        proposals.hold(&parting_and_floor(), now);
        assert_eq!(proposals.release(false, now), []);
        assert_eq!(proposals.parting(SHARD, 7, now), Parting::Held);
        assert_eq!(proposals.release(true, now), parting_and_floor());
        let later = now + 100 * PROPOSAL_LIFE;
        let fates = [7, 8].map(|revision| proposals.parting(SHARD, revision, later));
        assert_eq!(fates, [Parting::Sent, Parting::Dropped]);
    }

    #[test]
    fn one_that_was_dropped_never_leaves_and_holds_no_floor_up() {
        for is_confirmed in [false, true] {
            let ([parting, floor], now) = (parting_and_floor(), Instant::now());
            let (mut proposals, later) = (Proposals::default(), now + PROPOSAL_LIFE);
            proposals.hold(&[parting], now);
            proposals.hold(&[floor], later);
            assert_eq!(proposals.parting(SHARD, 7, later), Parting::Dropped);
            assert_eq!(proposals.release(is_confirmed, later), [floor]);
        }
    }
}
