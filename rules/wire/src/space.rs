//! How large a server's disk is, and what it holds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::version::Since;
use crate::{ServerId, ShardId};

/// The tier that holds all of a server's blocks, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What the store could hold with its file system to itself.
    pub size: u64,
    /// What the store can hold before it is full. Other files take from this.
    pub capacity: u64,
    /// What its blocks and its journal take of that.
    pub used: u64,
}

impl Space {
    /// What is left for new blocks.
    pub fn free(self) -> u64 {
        self.capacity.saturating_sub(self.used)
    }

    /// From 0 to 1.
    pub fn fullness(self) -> f64 {
        self.used as f64 / self.capacity.max(self.used).max(1) as f64
    }
}

/// What a server tells the leading coordinator, which keeps it in memory alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    /// Its disk.
    pub space: Space,
    /// It takes no resync, whatever the figures say. A quota does not show in them.
    pub is_nearly_full: bool,
    /// How many blocks it has of each shard, be that copy whole, on its way or left over.
    pub blocks: BTreeMap<ShardId, u64>,
    /// The servers with which it has failed to link for `remirror_after`, and ever since.
    pub unreached: Since<6, BTreeSet<ServerId>>,
}
