//! Whether nodes have been able to reach this lane for long enough that one's absence says anything.
//!
//! They have not until the first of them is heard. Nor have they after all of them fell silent together, as the
//! fault may have been the server's own. The end of a connection is only silence, since a firewall's
//! reset looks just like a process's death.

use onecopy_protocol::timing::LEASE;
use onecopy_wire::map::Volumes;
use onecopy_wire::{NodeId, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::attachments::GONE;

#[derive(Default)]
pub(super) struct Reach {
    /// When any node last spoke.
    last_word: Time,
    /// The last word before the last outage. One node's lasting silence is only one outage.
    outage_after: Time,
    /// Some node has spoken since the start, and since the last outage.
    is_reached: bool,
    /// The first tick since then.
    since: Option<Time>,
    has_waited_for_all: bool,
    /// Until then, those that have connected.
    early_callers: FxHashSet<NodeId>,
    /// The last word of each node whose connection has lately ended with no goodbye.
    dropped: FxHashMap<NodeId, Time>,
    /// The nodes that have said goodbye, and left a volume attached.
    closed: FxHashSet<NodeId>,
}

impl Reach {
    /// `expected` gives the last word of the nodes that should have gone on speaking.
    pub fn tick(&mut self, now: Time, expected: impl FnOnce() -> Option<Time>) {
        self.look_for_outage(now, expected);
        self.dropped.retain(|_, heard| now - *heard < GONE);
        if !self.has_waited_for_all && now - *self.since.get_or_insert(now) >= GONE {
            (self.has_waited_for_all, self.early_callers) = (true, FxHashSet::default());
        }
    }

    /// Call it before a node's word is noted. After a pause, that may come before any tick.
    #[inline]
    pub fn hear(&mut self, now: Time, expected: impl FnOnce() -> Option<Time>) {
        self.look_for_outage(now, expected);
        self.last_word = now;
        if !std::mem::replace(&mut self.is_reached, true) {
            (self.since, self.has_waited_for_all) = (None, false);
            self.early_callers.clear();
        }
    }

    pub fn note_dial(&mut self, node: NodeId) {
        self.early_callers.extend((!self.has_waited_for_all).then_some(node));
    }

    pub fn note_drop(&mut self, node: NodeId, heard: Time) {
        let last = self.dropped.entry(node).or_default();
        *last = heard.max(*last);
    }

    pub fn note_goodbye(&mut self, node: NodeId, volumes: &Volumes) {
        self.dropped.remove(&node);
        let holders = volumes.by_id.values().filter_map(|it| Some(it.attachment?.node));
        self.closed = holders.filter(|&it| it == node || self.has_closed(it)).collect();
    }

    pub fn has_closed(&self, holder: NodeId) -> bool {
        self.closed.contains(&holder)
    }

    pub fn is_yet_to_dial(&self, node: NodeId) -> bool {
        self.dropped.contains_key(&node)
            || !self.has_waited_for_all && !self.early_callers.contains(&node)
    }

    #[inline]
    fn look_for_outage(&mut self, now: Time, expected: impl FnOnce() -> Option<Time>) {
        if now - self.last_word > LEASE
            && let Some(last) = expected().max(self.dropped.values().copied().max())
            && last > self.outage_after
        {
            (self.outage_after, self.is_reached) = (last, false);
        }
    }
}
