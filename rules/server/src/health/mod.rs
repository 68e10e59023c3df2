//! Evidence that a disk, a link or a partner is failing.
//!
//! A verdict only permits a proposal. Leases, fences and the map keep the promises, so a wrong one
//! costs time and never data.

pub(crate) mod device;
pub(crate) mod failed_reads;
pub(crate) mod lies;
pub(crate) mod presence;
pub(crate) mod reach;
pub(crate) mod suspicion;
