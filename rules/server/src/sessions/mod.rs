//! The database nodes that are connected to a lane, and the way in for what they say.

pub(crate) mod attachments;
pub(crate) mod contests;
pub(crate) mod from_nodes;
pub(crate) mod nodes;
pub(crate) mod proofs;
