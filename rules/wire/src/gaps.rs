//! The versions that a shard's history has skipped between its terms.
//!
//! None of them has committed, unless the disks have lost it. So a node that has seen one exposes
//! that loss, however late it says so.

use serde::{Deserialize, Serialize};

use crate::Version;

/// One shard's gaps, as one disk knows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps {
    /// Each has the position at which a term ended, and the next term's mark. The oldest is first.
    pub between: Vec<(Version, Version)>,
    /// The latest version that a node has seen and the disk lacks, or zero.
    pub lost: Version,
}

impl Gaps {
    /// How many are kept, as every mark stores them all.
    pub const MAX: usize = 128;
    /// These stay whatever their kind, as a machine may also go back together with its memory.
    const LATEST: usize = 28;

    /// A term skips at least so many versions if it begins from disks alone. That is 2⁴² in a new
    /// shard, and 16 times what a failover skips.
    pub fn least_of_restart(position: Version) -> u64 {
        (u64::MAX - position.0) >> 22
    }

    /// A term begins at `mark`, and the history before it has ended at `position`. Disks go back
    /// while their servers are down, so the gaps of restarts are the last to be forgotten.
    pub fn add(&mut self, position: Version, mark: Version) {
        if self.between.len() >= Self::MAX {
            let is_failover = |&(position, mark): &(Version, Version)| {
                mark.0.saturating_sub(position.0) < Self::least_of_restart(position)
            };
            let older = &self.between[..Self::MAX - Self::LATEST];
            self.between.remove(older.iter().position(is_failover).unwrap_or(0));
        }
        self.between.push((position, mark));
    }

    /// Whether `version` lies in one.
    pub fn contains(&self, version: Version) -> bool {
        self.between.iter().any(|&(position, mark)| position < version && version < mark)
    }
}
