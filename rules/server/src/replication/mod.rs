//! Who may lead a shard, and what a lane tells its partners and the coordinators.
//!
//! The roles themselves are [`crate::primary`] and [`crate::mirror`].

pub(crate) mod candidate;
pub(crate) mod epochs;
pub(crate) mod fence;
pub(crate) mod from_peers;
pub(crate) mod heartbeats;
pub(crate) mod leaving;
pub(crate) mod leftovers;
pub(crate) mod linking;
pub(crate) mod losses;
pub(crate) mod majority_lease;
pub(crate) mod partner;
pub(crate) mod partners;
pub(crate) mod presence;
pub(crate) mod volumes;
pub(crate) mod witness;
