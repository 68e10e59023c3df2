//! Tells from a version that a node has seen whether a disk has lost a write, and remembers it.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{ShardId, Version};

use crate::disk::ShardState;
use crate::inheritance::is_of_a_write;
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
            && is_of_a_write(version)
            && Guard::SkippedVersionRefuses.holds()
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
            self.stage(shard, &state.record_with(receipts));
        }
    }
}
