//! Keeps the receipts that a retry may still need, by having deep writers wait for room.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{Time, Version};

use crate::lane::host::Cx;
use crate::primary::{Phase, Primary};

/// A writer's receipts are kept for at least this long after its last write has committed.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// Tells old writes from recent ones.
pub(in crate::primary) struct Ages {
    /// No write up to this one is recent. The mirror is told, and goes on from it if it comes to lead.
    pub old: Version,
    /// What becomes old next, and when it was the last.
    next: (Version, Time),
    /// Until then none counts as old, since the last primary's answers may not have arrived.
    retries_due: Time,
}

impl Ages {
    pub fn new(old: Version, position: Version, now: Time) -> Self {
        Self { old, next: (position, now), retries_due: now + LEASE }
    }
}

impl Primary {
    pub(in crate::primary) fn age_receipts(&mut self, cx: &Cx<'_>) {
        let (version, since) = self.ages.next;
        if cx.now - since >= KEPT_FOR && self.phase == Phase::Open {
            (self.ages.old, self.ages.next) = (version, (self.log.committed(), cx.now));
        }
    }

    pub(in crate::primary) fn has_room_for_receipt(&self, cx: &Cx<'_>, id: WriteId) -> bool {
        let old = if cx.now < self.ages.retries_due { Version::ZERO } else { self.ages.old };
        cx.disk.state(self.shard).receipts.has_room_for(id, old)
            || !Guard::WritesFitReceipts.holds()
    }
}
