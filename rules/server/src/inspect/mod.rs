//! Answers to the operator's tools. They change nothing that a node can see.

pub(crate) mod listing;
pub(crate) mod queries;
mod snapshots;
mod volumes;

pub(crate) use self::listing::{walk, walk_inherited};
pub(crate) use self::volumes::VolumeCounters;
