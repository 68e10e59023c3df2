//! How a write stands to the other writes of its block.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Version;
use crate::receipts::Fingerprint;

/// The most requests that one connection has in flight for a block's writes.
pub const MAX_PIPELINED: usize = 64;
/// How long a block's line waits for one caller, besides its round trips, unless it needs longer.
pub const TURN: Duration = Duration::from_millis(100);
/// The longest that a block's line waits for one node: for its turn, or its answer to a challenge.
pub const LONGEST_TURN: Duration = Duration::from_secs(1);

impl Version {
    /// No block ever has it.
    pub const UNKNOWN: Self = Self(u64::MAX);

    /// As a discard's condition, in a volume that is being imported or is closed: the block becomes
    /// lost. Anywhere else it never holds. Since version 7.
    pub const AS_LOST: Self = Self::UNKNOWN;

    /// As a write's condition: the block has this version, and is lost. A repair keeps the version,
    /// so that alone would let an older copy replace the repaired bytes.
    /// For zero this is [`Self::UNKNOWN`], and still never holds: an unwritten block cannot be lost.
    #[must_use]
    pub const fn while_lost(self) -> Self {
        Self(!self.0)
    }
}

/// The node's previous write of the block, which was unanswered when this request was sent. It is
/// named as its receipt names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// See [`crate::receipts::WriteId`].
    pub number: u64,
    /// See [`crate::receipts::WriteId`].
    pub fingerprint: Fingerprint,
}

/// A write's place among its block's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    /// It is ordered only once this one has been.
    pub follows: Option<Predecessor>,
    /// What it has to do with the block's turn.
    pub kind: WriteKind,
}

/// What a write does while another node has its block's turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// It waits in line.
    #[default]
    Plain,
    /// An update's meets a conflict. It is always conditional: without a version, on being directly
    /// after its predecessor.
    Update,
}

/// What a node wants a block's turn for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Updates. It comes with the block's last ordered bytes, which may not have committed.
    Update,
    /// Callers who have lost a conditional write, and will read. It comes as a conflict, once the
    /// block's last ordered version has committed.
    Retry,
}
