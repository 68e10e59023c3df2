//! Notices a copy that shares the running store's space, as `cp` makes on XFS.
//!
//! Writing to a shared slot takes new space, so the reserve would be worth nothing on a full disk.

use std::io;
use std::ops::Range;

use super::Shared;
use crate::device::Slot;
use crate::space::runs;

/// How many slots one look covers, which bounds its time under the lock. That is 8 GiB.
const WINDOW: Slot = 1 << 20;

impl Shared {
    /// Blocks to look at the next part of the file. Its shared slots become holes, at once or when
    /// they are freed. Those that will be written where they are get space of their own.
    pub fn look_for_copy(&self, turn: u32) -> io::Result<()> {
        // Other file systems that share space take more for every write anyway.
        if self.device.kind() != "xfs" {
            return Ok(());
        }
        let size = self.device.slots()?;
        let from = turn % size.div_ceil(WINDOW).max(1) * WINDOW;
        let shared = self.device.shared(from..from.saturating_add(WINDOW).min(size))?;
        if shared.is_empty() {
            return Ok(());
        }
        let (mut next, tender) = self.with(|state| {
            shared.iter().for_each(|run| state.space.note_unbacked(run.clone()));
            let next = state.journal.next_slots().chain(state.space.prepared_slots());
            (Vec::from_iter(next), state.tender)
        });
        // To restore the reserve.
        self.wake(tender);
        next.retain(|slot| shared.iter().any(|run: &Range<Slot>| run.contains(slot)));
        next.sort_unstable();
        runs(&next).try_for_each(|run| self.device.set_aside_urgently(run))
    }
}
