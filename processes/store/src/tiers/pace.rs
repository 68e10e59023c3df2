//! Keeps a lane's writes moving while it waits for a round, as long as the disk is at work.
//!
//! The lanes run their rounds one at a time. Without this, a long line would pass for a hung disk.

use onecopy_wire::Time;

use super::backing::Backing;
use crate::Store;
use crate::shared::RETRY_PAUSE;

/// What the disk had done at the last look.
#[derive(Clone, Copy)]
pub struct Look {
    pub next_at: Time,
    commits: u64,
    reads: usize,
}

impl Backing {
    /// Takes the lane's part of each round's credit, and one more for each look that finds progress.
    pub fn keep_pace(&mut self, flash: &Store, now: Time) {
        self.credit = self.credit.max(self.share.take_credit(flash));
        if !self.share.is_in_line {
            self.look = None;
        } else if self.look.is_none_or(|last| last.next_at <= now) {
            let ((commits, is_committing), reads) = (self.disk.commits(), self.share.disk_reads());
            // Reads do not excuse a commit that never ends.
            let has_moved = |it: Look| it.commits != commits || it.reads != reads && !is_committing;
            self.credit = self.credit.max(usize::from(self.look.is_some_and(has_moved)));
            self.look = Some(Look { next_at: now + RETRY_PAUSE, commits, reads });
        }
    }
}
