//! What the shards of one lane share, and what the lanes of one server tell each other.

mod abandoned;
mod census;
pub(crate) mod disk_work;
pub(crate) mod from_lanes;
pub(crate) mod host;
pub(crate) mod loads;
pub(crate) mod purpose;
mod quiescence;
pub(crate) mod shards;
pub(crate) mod siblings;
mod table;
