//! Tells from a version that a node has seen whether a disk has lost a write, and remembers it.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{ShardId, Version};

use crate::disk::ShardState;
use crate::lane::host::Cx;

impl ShardState {
    /// Whether a write is missing here, if this version has committed.
    pub(crate) fn lacks(&self, entry: &ShardEntry, version: Version) -> bool {
        version > self.position.max(entry.loss_accepted_below) || self.has_skipped(entry, version)
    }

    /// The same, if a later term has begun without it.
    pub(crate) fn has_skipped(&self, entry: &ShardEntry, version: Version) -> bool {
        version >= entry.loss_accepted_below
            && self.receipts.gaps.contains(version)
            && Guard::SkippedVersionRefuses.holds()
    }

    /// Whether a failover went on without this version, and nothing shows that it had committed.
    /// The gap of an accepted loss proves nothing, as a merge brings versions into it.
    /// An incomplete disk may have lost the write's retry, whose bytes were acknowledged.
    pub fn has_dropped(&self, version: Version) -> bool {
        let gaps = &self.receipts.gaps;
        gaps.around(version).is_some_and(|(position, mark)| {
            self.complete && gaps.lost <= position && !versions::may_span_loss(position, mark)
        }) && Guard::DroppedStaysDropped.holds()
    }

    /// A version that it is known to have lost, unless that has been accepted.
    pub(crate) fn known_loss(&self, entry: &ShardEntry) -> Option<Version> {
        Some(self.receipts.gaps.lost).filter(|&lost| lost > entry.loss_accepted_below)
    }
}

impl Cx<'_> {
    /// The node may be gone, and this process too, before the coordinators hear of the loss.
    pub fn note_loss(&mut self, shard: ShardId, lost: Version) {
        let state = self.disk.state(shard);
        if lost > state.receipts.gaps.lost && Guard::BehindDiskRefuses.holds() {
            let mut receipts = state.receipts.clone();
            receipts.gaps.lost = lost;
            self.stage(shard, &state.mark_with(receipts));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failovers_gap_with_no_known_loss_shows_a_write_as_dropped() {
        let (position, write) = (Version(8), Version(9));
        let is_dropped = |mark, lost| {
            let mut state = ShardState { complete: true, ..ShardState::default() };
            state.receipts.gaps.add(position, mark);
            state.receipts.gaps.lost = lost;
            assert!(!state.has_dropped(position) && !state.has_dropped(mark));
            assert!(!ShardState { complete: false, ..state.clone() }.has_dropped(write));
            state.has_dropped(write)
        };
        let failover = Version(1 << 38);
        assert!(is_dropped(failover, Version::ZERO));
        assert!(!is_dropped(failover, write.next()));
        assert!(!is_dropped(versions::past_loss(position), Version::ZERO));
    }
}
