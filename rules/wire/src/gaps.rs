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

    /// A term begins at `mark`, and the history before it has ended at `position`.
    pub fn add(&mut self, position: Version, mark: Version) {
        if self.between.len() >= Self::MAX {
            self.between.remove(0);
        }
        self.between.push((position, mark));
    }

    /// Whether `version` lies in one.
    pub fn contains(&self, version: Version) -> bool {
        self.between.iter().any(|&(position, mark)| position < version && version < mark)
    }
}
