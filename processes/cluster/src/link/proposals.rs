//! Holds a server's proposals until the leader is heard, and knows which changes of members have left.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use onecopy_map_rules::fate::{Fate, leaves_one, named_mirror};
use onecopy_wire::history::Epoch;
use onecopy_wire::map::{Change, Proposal};
use onecopy_wire::{ServerId, ShardId};

/// A proposal that has waited this long for the leader's voice may no longer be wanted.
pub(super) const PROPOSAL_LIFE: Duration = Duration::from_millis(500);

struct HeldProposal {
    proposal: Proposal,
    made: Instant,
    needs_majority: bool,
    /// No leader of another may get it.
    epoch: Option<Epoch>,
}

impl HeldProposal {
    fn is_live(&self, now: Instant) -> bool {
        now - self.made < PROPOSAL_LIFE
    }
}

#[derive(Default)]
pub(super) struct Proposals {
    /// Each shard's latest floor and latest other proposal. The floors come last, as one may rule a
    /// new primary out.
    held: BTreeMap<(bool, ShardId), HeldProposal>,
    /// By shard and mirror, the last revision at which a proposal of that has left.
    left: BTreeMap<(ShardId, Option<ServerId>), u64>,
    /// The epoch in which it last warned that one was dropped.
    warned_in: Option<Epoch>,
}

impl Proposals {
    pub fn hold(&mut self, proposals: &[Proposal], are_moves: bool, now: Instant) {
        for &proposal in proposals {
            let key = (matches!(proposal.change, Change::Floor(_)), proposal.shard);
            let needs_majority = are_moves || leaves_one(proposal.change);
            self.held
                .insert(key, HeldProposal { proposal, made: now, needs_majority, epoch: None });
        }
    }

    /// These changes of members, which it holds, are only for a leader of `epoch`.
    pub fn bind(&mut self, proposals: &[Proposal], epoch: Epoch) {
        for proposal in proposals {
            self.held.entry((false, proposal.shard)).and_modify(|it| it.epoch = Some(epoch));
        }
    }

    /// Drops those that are bound to another epoch than the leader's.
    pub fn drop_unless_for(&mut self, epoch: Option<Epoch>) {
        let dropped = self.held.extract_if(.., |_, it| it.epoch.is_some() && it.epoch != epoch);
        if dropped.count() > 0 && std::mem::replace(&mut self.warned_in, epoch) != epoch {
            tracing::warn!(
                "this server was paused, and all the coordinators have restarted since, perhaps from a \
                 backup; it takes no shard over until its partner answers or is declared lost"
            );
        }
    }

    /// Whether they wait until a majority has confirmed the leader. They all do, to keep their order.
    pub fn need_majority(&self, now: Instant) -> bool {
        self.held.values().any(|it| it.needs_majority && it.is_live(now))
    }

    /// Gives those that are to leave now.
    pub fn release(&mut self, is_confirmed: bool, now: Instant) -> Vec<Proposal> {
        if !is_confirmed && self.need_majority(now) {
            return Vec::new();
        }
        let held = std::mem::take(&mut self.held).into_values();
        let leaving = Vec::from_iter(held.filter(|it| it.is_live(now)).map(|it| it.proposal));
        for proposal in &leaving {
            if let Some(mirror) = named_mirror(proposal.change) {
                let last = self.left.entry((proposal.shard, mirror)).or_default();
                *last = proposal.revision.max(*last);
            }
        }
        leaving
    }

    pub fn fate(
        &self,
        shard: ShardId,
        revision: u64,
        mirror: Option<ServerId>,
        now: Instant,
    ) -> Fate {
        let may_leave =
            |it: &HeldProposal| it.is_live(now) && named_mirror(it.proposal.change) == Some(mirror);
        if self.left.get(&(shard, mirror)).is_some_and(|&last| last >= revision) {
            Fate::Sent
        } else if self.held.get(&(false, shard)).is_some_and(may_leave) {
            Fate::Held
        } else {
            Fate::Dropped
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{Incarnation, Member, Version};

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
        proposals.hold(&parting_and_floor(), false, now);
        assert_eq!(proposals.release(false, now), []);
        assert_eq!(proposals.fate(SHARD, 7, None, now), Fate::Held);
        assert_eq!(proposals.release(true, now), parting_and_floor());
        let later = now + 100 * PROPOSAL_LIFE;
        let fates = [7, 8].map(|revision| proposals.fate(SHARD, revision, None, later));
        assert_eq!(fates, [Fate::Sent, Fate::Dropped]);
    }

    #[test]
    fn one_that_was_dropped_never_leaves_and_holds_no_floor_up() {
        for is_confirmed in [false, true] {
            let ([parting, floor], now) = (parting_and_floor(), Instant::now());
            let (mut proposals, later) = (Proposals::default(), now + PROPOSAL_LIFE);
            proposals.hold(&[parting], false, now);
            proposals.hold(&[floor], false, later);
            assert_eq!(proposals.fate(SHARD, 7, None, later), Fate::Dropped);
            assert_eq!(proposals.release(is_confirmed, later), [floor]);
        }
    }

    #[test]
    fn a_move_waits_for_a_confirmed_leader_and_once_it_has_left_no_later_proposal_hides_it() {
        let member = |id| Member { server: ServerId(id), incarnation: Incarnation(1) };
        let [stays, moves] = [1, 2].map(|id| {
            let (primary, mirror, position) = (member(0), Some(member(id)), Version::ZERO);
            Proposal {
                shard: SHARD,
                revision: 7,
                change: Change::Members { primary, mirror, position },
            }
        });
        for (is_confirmed, fate) in [(false, Fate::Dropped), (true, Fate::Sent)] {
            let (mut proposals, now) = (Proposals::default(), Instant::now());
            proposals.hold(&[moves], true, now);
            assert_eq!(proposals.fate(SHARD, 7, Some(ServerId(2)), now), Fate::Held);
            assert_eq!(proposals.release(is_confirmed, now).contains(&moves), is_confirmed);
            proposals.hold(&[stays], false, now);
            assert_eq!(proposals.fate(SHARD, 7, Some(ServerId(2)), now), fate);
            assert_eq!(proposals.release(false, now), [stays]);
            assert_eq!(proposals.fate(SHARD, 7, Some(ServerId(2)), now), fate);
        }
    }
}
