//! How quickly a disk has committed lately, so that a queue of writes does not pass for a slow disk.
//!
//! A write goes to both disks of its shard. So a partner has the same work to be held against.

use std::collections::VecDeque;

use onecopy_protocol::timing::DISK_PATIENCE;
use onecopy_wire::Time;
use onecopy_wire::peer::WriteTimes;

use super::pace::is_far_quicker;
use crate::disk::Commits;

/// What some of its partners show of a disk's commits. A lane may hear only the idle ones.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WriteComparison {
    /// One's commits are about as long and as full.
    has_equal: bool,
    /// One writes several times as quickly.
    is_outpaced: bool,
}

impl WriteComparison {
    /// What these partners and some others show together.
    pub fn and(self, other: Self) -> Self {
        Self {
            has_equal: self.has_equal || other.has_equal,
            is_outpaced: self.is_outpaced || other.is_outpaced,
        }
    }

    pub fn keeps_pace(self) -> bool {
        self.has_equal && !self.is_outpaced
    }
}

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

    /// Whether a commit has ended since the tick before, with any lane's blocks.
    pub fn has_moved(&self) -> bool {
        let mut blocks = self.totals.iter().rev().map(|(_, commits)| commits.blocks);
        blocks.next().zip(blocks.next()).is_some_and(|(last, before)| last > before)
    }

    pub fn times(&self) -> Option<WriteTimes> {
        let ((_, first), (_, last)) = self.totals.front().zip(self.totals.back())?;
        let blocks = (last.blocks - first.blocks) as f64;
        (blocks > 0.0).then(|| WriteTimes {
            per_block: (last.busy - first.busy).div_f64(blocks),
            per_commit: (last.block_time - first.block_time).div_f64(blocks),
        })
    }

    /// The time per block would not do alone: a quick disk with few blocks in each commit seems slow by it.
    pub fn compare(&self, partners: impl Iterator<Item = WriteTimes> + Clone) -> WriteComparison {
        self.times().map_or_else(WriteComparison::default, |own| {
            let beats = |its, own| is_far_quicker(Some(its), Some(own));
            // Long commits of far fewer blocks show slow syncs, and no queue like this one.
            let is_alike = |it: WriteTimes| {
                !beats(it.per_commit, own.per_commit) && !beats(own.per_block, it.per_block)
            };
            WriteComparison {
                has_equal: partners.clone().any(is_alike),
                is_outpaced: partners.clone().any(|it| beats(it.per_block, own.per_block)),
            }
        })
    }
}
