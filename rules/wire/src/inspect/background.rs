//! The work that a server does beside its callers', and how far it has come.

use serde::{Deserialize, Serialize};

/// A kind of background work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Copying blocks to a server that lacks them, after an absence or in a move.
    Resync,
    /// Reading a shard on both its disks, while something waits for the result.
    Check,
    /// Reading all of a disk that has crashed or shown damage.
    Reread,
    /// Reading the regions that are due in the scrub's period.
    Scrub,
    /// Loading into RAM what it held before.
    Warm,
}

impl Task {
    /// In the order of their numbers.
    pub const ALL: [Self; 5] = [Self::Resync, Self::Check, Self::Reread, Self::Scrub, Self::Warm];

    /// As `status` and the metrics have it.
    pub fn name(self) -> &'static str {
        ["resync", "check", "reread", "scrub", "warming"][self as usize]
    }
}

/// How far a task has come since it last had nothing to do. Warming counts blocks, the others regions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many are done.
    pub done: u64,
    /// How many are not.
    pub left: u64,
    /// At the rate so far, once there is one.
    pub seconds_left: Option<u64>,
}

impl Progress {
    /// Of two that run at once.
    #[must_use]
    pub fn beside(self, other: Self) -> Self {
        Self {
            done: self.done.saturating_add(other.done),
            left: self.left.saturating_add(other.left),
            seconds_left: self.seconds_left.max(other.seconds_left),
        }
    }
}
