//! Passes over all of a shard's blocks, on both disks.

pub(super) mod check;
pub(super) mod scrub;
