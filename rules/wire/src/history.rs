//! Which life of a cluster a process belongs to.
//!
//! A cluster file and its credentials can start any number of clusters: on empty disks, or on copies
//! of the true ones. These names keep them apart.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::VolumeId;

/// All that descends from one founding. Drawn at random when coordinators form their first map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

impl HistoryId {
    /// The history of a cluster that release 0.2.0 or an earlier one founded.
    pub const UNNAMED: Self = Self(0);
}

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// The stretch of a history that begins when coordinators start from their disks with none voting.
/// A copy or a backup of the disks can only start that way, so it never shares the original's epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// Drawn at random.
    pub id: u64,
    /// The highest id that a volume had been given when it began.
    pub last_volume: VolumeId,
}

/// A point in the map's history. Of two points in one history, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapMark {
    /// An index into the coordinators' log.
    pub position: u64,
    /// The process that wrote that entry. Coordinators whose disks were all set back use the same
    /// indexes again, and this tells their entries from the true ones.
    pub author: u64,
    /// The history.
    pub history: HistoryId,
    /// The epoch.
    pub epoch: Epoch,
}

impl MapMark {
    /// The point that every map of `history` has passed.
    pub fn start_of(history: HistoryId) -> Self {
        Self { history, ..Self::default() }
    }
}
