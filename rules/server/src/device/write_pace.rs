//! How quickly a disk has committed lately, so that a queue of writes does not pass for a slow disk.
//!
//! A write goes to both disks of its shard. So a partner has the same work to be held against.

use std::collections::VecDeque;

use onecopy_protocol::timing::DISK_PATIENCE;
use onecopy_wire::Time;
use onecopy_wire::peer::WriteTimes;

use super::pace::is_far_quicker;
use crate::disk::Commits;

#[derive(Default)]
pub(super) struct WritePace {
    /// The totals at each tick of the last [`DISK_PATIENCE`].
    totals: VecDeque<(Time, Commits)>,
}

impl WritePace {
    pub fn note(&mut self, now: Time, commits: Commits) {
        self.totals.push_back((now, commits));
        while self.totals.pop_front_if(|(then, _)| now - *then > DISK_PATIENCE).is_some() {}
    }

    pub fn times(&self) -> Option<WriteTimes> {
        let ((_, first), (_, last)) = self.totals.front().zip(self.totals.back())?;
        let blocks = (last.blocks - first.blocks) as f64;
        (blocks > 0.0).then(|| WriteTimes {
            per_block: (last.busy - first.busy).div_f64(blocks),
            per_commit: (last.block_time - first.block_time).div_f64(blocks),
        })
    }

    /// Whether some partner's commits are about as long and as full, and none writes several times as quickly.
    ///
    /// The time per block would not do alone: a quick disk with few blocks in each commit seems slow by it.
    pub fn is_matched_by(&self, partners: impl Iterator<Item = WriteTimes> + Clone) -> bool {
        self.times().is_some_and(|own| {
            let beats = |its, own| is_far_quicker(Some(its), Some(own));
            // Long commits of far fewer blocks show slow syncs, and no queue like this one.
            let is_alike = |it: WriteTimes| {
                !beats(it.per_commit, own.per_commit) && !beats(own.per_block, it.per_block)
            };
            partners.clone().any(is_alike)
                && !partners.clone().any(|it| beats(it.per_block, own.per_block))
        })
    }
}
