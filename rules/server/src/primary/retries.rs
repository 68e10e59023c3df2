//! Keeps the receipts that a retry may still need, by having deep writers wait for room.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{Time, Version};

use super::Primary;
use crate::host::Cx;

/// A writer's receipts are kept for at least this long after its last write, or a term's start.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// Tells old writes from recent ones.
pub(super) struct Ages {
    /// No write up to this one is recent.
    old: Version,
    /// What becomes old next, and when it was the last.
    next: (Version, Time),
}

impl Ages {
    pub fn new(position: Version, now: Time) -> Self {
        Self { old: Version::ZERO, next: (position, now) }
    }
}

impl Primary {
    pub(super) fn age_receipts(&mut self, cx: &Cx<'_>) {
        let (version, since) = self.ages.next;
        if cx.now - since >= KEPT_FOR {
            self.ages = Ages { old: version, next: (cx.disk.state(self.shard).position, cx.now) };
        }
    }

    pub(super) fn has_room_for_receipt(&self, cx: &Cx<'_>, id: WriteId) -> bool {
        cx.disk.state(self.shard).receipts.has_room_for(id, self.ages.old)
            || !Guard::WritesFitReceipts.holds()
    }
}
