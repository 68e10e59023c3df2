//! Which nodes the primary may answer, and for how long.

pub(super) mod attached;
pub(super) mod leases;
pub(super) mod requests;
