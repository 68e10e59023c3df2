//! Keeps the receipts that a retry may still need, by having writers wait for room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::peer::ToMirror;
use onecopy_wire::receipts::{Receipts, WriteId};
use onecopy_wire::{NodeId, ShardId, Time, Version};

use crate::ConnId;
use crate::lane::host::Cx;
use crate::primary::Primary;

/// A writer's receipts are kept for at least this long after its last write has committed.
const KEPT_FOR: Duration = Duration::from_secs(5);
/// While a shard has so many recent writers, a credential that has brought a few brings no more.
const MANY_WRITERS: usize = 4096;
const FEW_WRITERS: usize = 16;

/// Tells old writes from recent ones.
#[derive(Default)]
pub(super) struct Ages {
    /// No write up to this one is recent. The mirror is told, and goes on from it if it comes to lead.
    pub old: Version,
    /// What becomes old next, and when it was the last.
    next: (Version, Time),
    /// Until then none counts as old, since the last primary's answers may not have arrived.
    retries_due: Time,
    /// How many new writers each credential has brought since `next`, and in the span before.
    newcomers: BTreeMap<Option<usize>, [usize; 2]>,
    /// The writers that have said goodbye, and still have receipts.
    departed: BTreeSet<NodeId>,
}

impl Ages {
    pub fn new(old: Version, position: Version, now: Time) -> Self {
        Self { old, next: (position, now), retries_due: now + LEASE, ..Self::default() }
    }

    fn advance(&mut self, committed: Version, now: Time) {
        let (version, since) = self.next;
        if now - since >= KEPT_FOR {
            (self.old, self.next) = (version, (committed, now));
            self.newcomers.retain(|_, counts| {
                *counts = [0, counts[0]];
                counts[1] > 0
            });
        }
    }

    /// Counts a writer that the shard does not know, unless it could displace a recent one. Only
    /// the credentials that have crowded the shard wait, so none can keep another's writers out.
    fn admit_newcomer(
        &mut self,
        receipts: &Receipts,
        credential: Option<usize>,
        now: Time,
    ) -> bool {
        let (writers, old) = (receipts.parts().0, self.old_at(now));
        let counts = self.newcomers.entry(credential).or_default();
        let has_room = writers.len() < MANY_WRITERS
            || counts[0] + counts[1] < FEW_WRITERS
            || writers.values().filter(|it| it.latest > old).count() < MANY_WRITERS;
        counts[0] += usize::from(has_room);
        has_room
    }

    fn old_at(&self, now: Time) -> Version {
        if now < self.retries_due { Version::ZERO } else { self.old }
    }
}

impl Primary {
    pub(super) fn age_receipts(&mut self, cx: &mut Cx<'_>) {
        if self.log.is_open() {
            self.writes.ages.advance(self.log.committed(), cx.now);
            self.drop_departed(cx);
        }
    }

    pub fn on_goodbye(&mut self, cx: &Cx<'_>, node: NodeId) {
        let (writers, _) = cx.disk.state(self.shard).receipts.parts();
        if self.writes.ages.departed.len() >= 2 * Receipts::MAX_WRITERS {
            self.writes.ages.departed.retain(|it| writers.contains_key(it));
        }
        self.writes.ages.departed.extend(writers.contains_key(&node).then_some(node));
    }

    /// Ask last, as a new writer is counted.
    pub(super) fn takes_receipt(&mut self, cx: &Cx<'_>, id: WriteId, conn: ConnId) -> bool {
        let receipts = &cx.disk.state(self.shard).receipts;
        receipts.has_room_for(id, self.writes.ages.old_at(cx.now))
            && (receipts.parts().0.contains_key(&id.node)
                || self.writes.ages.admit_newcomer(receipts, cx.net.credential_of(conn), cx.now))
            || !Guard::WritesFitReceipts.holds()
    }

    /// That stores the whole table again, so it waits until it frees much.
    fn drop_departed(&mut self, cx: &mut Cx<'_>) {
        if self.writes.ages.departed.is_empty() {
            return;
        }
        let receipts = &cx.disk.state(self.shard).receipts;
        let left = self.writes.ages.departed.iter().filter_map(|it| receipts.parts().0.get(it));
        if receipts.count() >= Receipts::CROWDED / 2
            && left.map(|it| it.unconfirmed.len()).sum::<usize>() >= Receipts::CROWDED / 8
        {
            let nodes = Vec::from_iter(std::mem::take(&mut self.writes.ages.departed));
            cx.drop_receipts(self.shard, &nodes);
            self.log.tell_all(cx, &ToMirror::Departed(nodes));
        }
    }
}

impl Cx<'_> {
    /// A disk that keeps them instead only has less room for others.
    pub fn drop_receipts(&mut self, shard: ShardId, departed: &[NodeId]) {
        if !self.disk.is_full() {
            let state = self.disk.state(shard);
            let mut receipts = state.receipts.clone();
            departed.iter().for_each(|&node| receipts.confirm_all(node));
            self.stage(shard, &state.record_with(receipts));
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::receipts::Attempt;

    use super::*;

    fn write_of(node: u64) -> WriteId {
        let (number, confirmed_below, fingerprint) = Default::default();
        WriteId { node: NodeId(node), number, confirmed_below, fingerprint }
    }

    /// Shown on the shard's table alone, as so many simulated nodes take 3 GB.
    #[test]
    fn a_burst_of_writers_displaces_no_recent_receipt_and_keeps_no_other_credential_out() {
        let (mut receipts, now) = (Receipts::default(), Time::ZERO + LEASE);
        let mut ages = Ages::new(Version::ZERO, Version::ZERO, Time::ZERO);
        let last = 2 * Receipts::MAX_WRITERS as u64;
        for node in 1..=last {
            if ages.admit_newcomer(&receipts, Some(1), now) {
                receipts.record(write_of(node), Version(node));
            }
        }
        assert_eq!(receipts.find(write_of(0), Version::ZERO), Attempt::None);
        assert_eq!([1, 2].map(|it| ages.admit_newcomer(&receipts, Some(it), now)), [false, true]);
        (1..=2).for_each(|spans| ages.advance(Version(last), now + spans * KEPT_FOR));
        assert!(ages.admit_newcomer(&receipts, Some(1), now + 2 * KEPT_FOR));
    }

    #[test]
    fn a_write_of_a_departed_node_is_never_applied_again() {
        let mut receipts = Receipts::default();
        receipts.record(write_of(1), Version(1));
        receipts.confirm_all(NodeId(1));
        assert_eq!(
            (receipts.count(), receipts.find(write_of(1), Version::ZERO)),
            (0, Attempt::Unknown)
        );
    }
}
