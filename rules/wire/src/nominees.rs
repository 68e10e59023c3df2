//! The servers that a primary has proposed as its mirror.
//!
//! Such a proposal may commit unheard, and its nominee may go on to lead. If the coordinators are then
//! put back from a backup, only the primary's own disk can still warn it.

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// Those of one membership of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nominees {
    /// The revision that the first proposal named.
    pub revision: u64,
    /// The id of the epoch in which the first was made.
    pub epoch: u64,
    /// A partner, and the newcomers of any moves.
    pub servers: Vec<ServerId>,
}
