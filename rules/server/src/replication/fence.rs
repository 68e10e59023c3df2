//! What a new primary must wait for, so that nothing of the old term can be read any more.

use std::ops::Range;
use std::sync::Arc;

use onecopy_wire::{NodeId, Term, Time, Version};
use rustc_hash::FxHashSet;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::Fence;
use onecopy_protocol::timing::LEASE;

use crate::inheritance::is_of_a_write;

/// What a server would inherit if it became a shard's primary now.
#[derive(Clone, Default)]
pub(crate) struct PreviousTerm {
    /// Until then, copies of the old term may be readable.
    pub leased_until: Time,
    /// Until then, they may be readable by nodes that are not on the roster.
    unlisted_until: Time,
    /// The nodes that the old primary could answer.
    roster: Arc<[NodeId]>,
    /// Writes up to here have surely committed, so their blocks can be lent meanwhile.
    pub committed: Option<Version>,
    /// The writes up to here ended so long ago that their receipts may give way.
    pub old_receipts: Version,
}

impl PreviousTerm {
    /// For when a lease may have been given to anyone until now.
    pub fn unknown(now: Time, committed: Option<Version>) -> Self {
        let until = now + LEASE;
        Self { leased_until: until, unlisted_until: until, committed, ..Self::default() }
    }

    pub fn note_lease(&mut self, now: Time, roster: &Arc<[NodeId]>) {
        self.leased_until = now + LEASE;
        if !Arc::ptr_eq(&self.roster, roster) {
            self.roster = Arc::clone(roster);
        }
    }

    pub fn note_committed(&mut self, committed: Version) {
        self.committed = self.committed.max(Some(committed));
    }

    /// The primary has ended every session and given up its lease.
    pub fn note_yield(&mut self, position: Version) {
        let old_receipts = self.old_receipts;
        *self = Self { committed: Some(position), old_receipts, ..Self::default() };
    }

    /// Whether no copy of the old term is left.
    pub fn has_expired(&self, now: Time) -> bool {
        now >= self.leased_until || !Guard::Fence.holds()
    }

    /// Whether no node can read a copy of the old term, so that writes may commit.
    pub fn is_fenced(
        &self,
        now: Time,
        fence: Fence,
        term: Term,
        node_reports: &NodeReports,
    ) -> bool {
        let has_moved_on = |node| node_reports.term == term && node_reports.nodes.contains(node);
        self.has_expired(now)
            || fence == Fence::Fast
                && (now >= self.unlisted_until || !Guard::FastFenceAwaitsSelfLease.holds())
                && (self.roster.iter().all(has_moved_on) || !Guard::FastFenceHearsAll.holds())
    }
}

/// What nodes have said of a shard. They may know of a term before this server does.
#[derive(Default)]
pub(crate) struct NodeReports {
    term: Term,
    /// Those that refuse every term before `term`.
    nodes: FxHashSet<NodeId>,
    highest_seen: Version,
}

impl NodeReports {
    /// A credential can make up ids without end. A node that is left out only makes a fence wait.
    const MAX_NODES: usize = 8192;

    pub fn note(&mut self, node: NodeId, term: Term, seen: Version) {
        self.note_seen(seen);
        if term > self.term {
            self.term = term;
            self.nodes.clear();
        }
        if term == self.term && self.nodes.len() < Self::MAX_NODES {
            self.nodes.insert(node);
        }
    }

    pub fn note_seen(&mut self, seen: Version) {
        if is_of_a_write(seen) {
            self.highest_seen = self.highest_seen.max(seen);
        }
    }

    /// The newest version that a node has said it has seen.
    pub fn highest_seen(&self) -> Version {
        self.highest_seen
    }

    /// Forgets what nodes said of a disk that has since been made equal to another.
    pub fn forget_versions(&mut self) {
        self.highest_seen = Version::ZERO;
    }

    /// Frees the list, once the fence that needed it has passed.
    pub fn dismiss(&mut self, term: Term) {
        if self.term <= term {
            self.nodes.clear();
        }
    }

    /// The highest version that was seen, unless that may have been in a later term than `term`.
    pub fn seen_by(&self, term: Term) -> Version {
        if self.term <= term { self.highest_seen } else { Version::ZERO }
    }

    /// A committed version past `position`, and `among` these, if a node has seen one.
    pub fn seen_past(&self, position: Version, among: Range<Version>) -> Option<Version> {
        let seen = self.highest_seen;
        let counts = Guard::BehindDiskRefuses.holds() && among.contains(&seen);
        (counts && seen > position).then_some(seen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_come_and_go_in_one_term_take_bounded_room() {
        let mut node_reports = NodeReports::default();
        (0..20_000).for_each(|id| node_reports.note(NodeId(id), Term(1), Version::ZERO));
        assert_eq!(node_reports.nodes.len(), NodeReports::MAX_NODES);
        node_reports.note(NodeId(1), Term(2), Version::ZERO);
        assert!(node_reports.nodes.iter().eq([&NodeId(1)]));
    }
}
