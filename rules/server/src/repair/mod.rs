//! Finds damaged and missing blocks, and gets their bytes back from other disks.
//!
//! A version names its bytes, so a copy of it on any disk will do.

pub(crate) mod compare;
pub(crate) mod cursor;
pub(crate) mod doubts;
pub(crate) mod merge;
pub(crate) mod rereading;
pub(crate) mod scrub;
pub(crate) mod search;
pub(crate) mod supply;
pub(crate) mod torn;
