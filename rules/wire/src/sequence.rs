//! How a write stands to the other writes of its block.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Version;
use crate::receipts::Fingerprint;

/// The most requests that one connection has in flight for a block's writes.
pub const MAX_PIPELINED: usize = 64;
/// How long a node may keep a block's turn, unless its update needs longer.
pub const TURN: Duration = Duration::from_millis(100);
/// The longest that it may ask for.
pub const LONGEST_TURN: Duration = Duration::from_secs(1);

impl Version {
    /// No block ever has it.
    pub const UNKNOWN: Self = Self(u64::MAX);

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

/// What a write has to do with its block's turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// It waits while another node has the turn.
    #[default]
    Plain,
    /// The same, and a conflict is told only with the turn, so that the next try can win.
    Contender,
    /// An update's. It is always conditional: without a version, on being directly after its
    /// predecessor. It waits for no turn, and ends none.
    Update,
    /// A plain write that ends no turn, as others of its node have waited for the same one.
    Batched,
    /// The same, and the next of them is sent at once.
    Streamed,
}
