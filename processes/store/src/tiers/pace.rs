//! Keeps a lane's writes moving while it waits for a round, as long as the disk is at work.
//!
//! The lanes run their rounds one at a time. Without this, a long line would pass for a hung disk.
//! A lane that hangs loses its turn.

use onecopy_wire::Time;

use super::backing::Backing;
use crate::Store;
use crate::shared::RETRY_PAUSE;

/// After this many looks with no poll by the first lane in line, it counts as hung.
const HUNG_AFTER_LOOKS: u32 = 10;

/// What the disk had done at the last look.
#[derive(Clone, Copy)]
pub struct Look {
    pub next_at: Time,
    commits: u64,
    reads: usize,
    pulse: usize,
    /// How many looks in a row have found that pulse unchanged.
    silent_looks: u32,
}

impl Backing {
    /// Takes the lane's part of each round's credit, and one more for each look that finds progress.
    pub fn keep_pace(&mut self, flash: &Store, now: Time) {
        self.credit = self.credit.max(self.share.take_credit(flash));
        let Some(pulse) = self.share.pulse(flash) else { return self.look = None };
        if self.look.is_none_or(|last| last.next_at <= now) {
            let ((commits, is_committing), reads) = (self.disk.commits(), self.share.disk_reads());
            // Reads do not excuse a commit that never ends.
            let has_moved = |it: Look| it.commits != commits || it.reads != reads && !is_committing;
            self.credit = self.credit.max(usize::from(self.look.is_some_and(has_moved)));
            let unchanged = self.look.filter(|it| it.pulse == pulse);
            let silent_looks = unchanged.map_or(0, |it| it.silent_looks + 1);
            match silent_looks {
                0 => {}
                1..HUNG_AFTER_LOOKS => self.share.wake_first(flash),
                _ => self.share.pass_first_over(flash, pulse),
            }
            let next_at = now + RETRY_PAUSE;
            self.look = Some(Look { next_at, commits, reads, pulse, silent_looks });
        }
    }
}
