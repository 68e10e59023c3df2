//! The record of when each cached copy was readable, from which a checker proves that no two overlap.

use onecopy_wire::{BlockAddr, Member, ShardId, Term, Time, Token, Version};
use serde::{Deserialize, Serialize};

/// Names, within one process, the lease under which some copies are readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseKey {
    /// The copies' shard.
    pub shard: ShardId,
    /// Rises with each session (in a node) or term (in a server). Never zero.
    pub epoch: u32,
}

/// A copy is readable from `Installed` to `Removed`, while its lease is live.
///
/// An event that makes something readable is reported before it takes effect, and one that hides
/// something after. So spans that are stamped on arrival cover the true ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyEvent {
    /// A frame or slot is about to hold a block.
    Installed {
        /// The block.
        addr: BlockAddr,
        /// The copy's name.
        token: Token,
        /// The version held.
        version: Version,
        /// The lease that it depends on.
        lease: LeaseKey,
    },
    /// The copy is gone.
    Removed {
        /// The block.
        addr: BlockAddr,
        /// The copy's name.
        token: Token,
    },
    /// From now the lease is live until this time on the process's clock. Zero ends it.
    Lease(LeaseKey, Time),
    /// From now this node takes the shard's answers from this term's primary only. A primary's RAM
    /// answers no read once every node has moved on, whatever its lease says. Its process is named so
    /// that a checker can tell whose record it lacks.
    Accepts(ShardId, Term, Option<Member>),
}
