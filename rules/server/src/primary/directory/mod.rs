//! The directory: where each block's one cached copy is, and how a read moves it.

pub(super) mod claims;
pub(super) mod fetches;
pub(super) mod hedges;
pub(super) mod holdings;
pub(super) mod notices;
pub(super) mod reads;
pub(super) mod sessions;
pub(super) mod sharing;
pub(super) mod staging;
pub(super) mod transits;
pub(super) mod warming;
