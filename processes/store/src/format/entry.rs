//! What the journal is made of.

use onecopy_server_rules::disk::ShardState;
use onecopy_wire::ShardId;
use onecopy_wire::receipts::Receipts;
use serde::{Deserialize, Serialize};

use super::{Place, StoredGaps, StoredNominees, StoredState, StoredWrite};
use crate::error::Unusable;

/// A shard's index among the cluster's first count of shards, doubled `splits` times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardKey {
    index: u32,
    splits: u8,
}

impl From<ShardId> for ShardKey {
    fn from(shard: ShardId) -> Self {
        Self { index: shard.0, splits: 0 }
    }
}

impl ShardKey {
    pub fn id(self) -> ShardId {
        ShardId(self.index)
    }
}

/// A point in the history of the disk behind a flash cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub rounds: u64,
    /// Tells two histories apart.
    pub salt: u32,
    pub has_ended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StampKind {
    /// The disk's own. On flash, the one that the disk has at least reached.
    Reached,
    /// On flash only: the round that may be under way.
    Round,
    /// On flash only, for a shard that was complete when another disk took that one's place: the two
    /// stamps of then. The second goes once the shard changes, and the first once it is resynced.
    ReachedFor(u32),
    RoundFor(u32),
}

/// One change.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// A block that was staged. If by a write, that moves the shard's position.
    Block {
        shard: ShardKey,
        addr: u64,
        place: Place,
        write: Option<StoredWrite>,
        /// What the block was, if that is kept until this version has committed.
        replaced: Option<Place>,
    },
    /// A shard's whole state.
    State {
        shard: ShardKey,
        state: Box<StoredState>,
    },
    /// Neighbours in a stripe, whose bytes earlier entries brought.
    Stripe {
        shard: ShardKey,
        first: u64,
        places: Vec<Place>,
    },
    /// Every block of the volume is forgotten.
    Dropped {
        volume: u32,
    },
    Stamp(StampKind, Stamp),
    /// Whether entries have been lost, and the other tier has yet to hear of it.
    Salvaged(bool),
    /// A start could not read this write, and nothing showed that its commit had ever finished.
    Torn {
        shard: ShardKey,
        addr: u64,
        version: u64,
        replaced: u64,
    },
    /// Whether the server has met damage, and has yet to read all its blocks.
    Rereading(bool),
    /// The writes with these versions have committed, so what they replaced is forgotten.
    Committed {
        shard: ShardKey,
        from: u64,
        to: u64,
    },
    /// Repeats a replaced version. It is kept until that one has committed, or else while the block
    /// is missing.
    Replaced {
        shard: ShardKey,
        addr: u64,
        place: Place,
        until: Option<u64>,
    },
    /// No write is in doubt that an earlier release may have acknowledged with no witness or barriers.
    Barriers,
    /// The whole state of a shard that has gaps.
    StateWithGaps {
        shard: ShardKey,
        state: Box<StoredState>,
        gaps: StoredGaps,
    },
    /// A shard's state, with only those writers whose receipts have changed. All of them could take
    /// more room than a full disk has left.
    StateChange {
        shard: ShardKey,
        state: Box<StoredState>,
        gaps: StoredGaps,
        gone: Vec<u64>,
    },
    /// The same for a shard that has nominees. Without `gone` it is the whole state.
    WithNominees {
        shard: ShardKey,
        state: Box<StoredState>,
        gaps: StoredGaps,
        gone: Option<Vec<u64>>,
        nominees: Box<StoredNominees>,
    },
    /// A start left out the commits of the writes with these versions.
    LeftOut {
        shard: ShardKey,
        from: u64,
        to: u64,
    },
    /// A copy is kept from a restore over the version `lost`, of bytes with the checksum `restored`.
    /// Since version 7.
    SetAside {
        shard: ShardKey,
        addr: u64,
        place: Place,
        lost: u64,
        restored: u64,
    },
    /// The block's copies are set aside no more. Since version 7.
    AsideFreed {
        shard: ShardKey,
        addr: u64,
    },
    /// Zeros that fill a page, so that the next heads can be short. Since version 7.
    Padding(Vec<u8>),
    /// The restore over the version `lost` has got `version`. Since version 8.
    Restored {
        shard: ShardKey,
        addr: u64,
        lost: u64,
        version: u64,
    },
}

impl Entry {
    pub fn state(shard: ShardId, state: &ShardState) -> Self {
        Self::shortest(shard, state.into(), &state.receipts, None)
    }

    /// Leads to `state` from the one before, which had the `earlier` receipts, or else the same.
    pub fn of_state(shard: ShardId, state: &ShardState, earlier: Option<&Receipts>) -> Self {
        let (writers, before) = (state.receipts.parts().0, earlier.map(|it| it.parts().0));
        // A copy that nobody has changed needs no look-up of each writer.
        let before = before.filter(|&it| !std::ptr::eq(it, writers));
        let is_new = |node: &_, now: &_| before.is_some_and(|it| it.get(node) != Some(now));
        if writers.iter().all(|(node, now)| is_new(node, now)) {
            return Self::state(shard, state);
        }
        let gone = before.into_iter().flatten().filter(|(node, _)| !writers.contains_key(node));
        let gone = Some(gone.map(|(node, _)| node.0).collect());
        Self::shortest(shard, StoredState::with_writers(state, is_new), &state.receipts, gone)
    }

    /// The kind that has just the fields that these need.
    fn shortest(
        shard: ShardId,
        state: StoredState,
        receipts: &Receipts,
        gone: Option<Vec<u64>>,
    ) -> Self {
        let (shard, state, gaps) = (shard.into(), Box::new(state), (&receipts.gaps).into());
        if receipts.nominees != Default::default() {
            let nominees = Box::new((&receipts.nominees).into());
            return Self::WithNominees { shard, state, gaps, gone, nominees };
        }
        match gone {
            Some(gone) => Self::StateChange { shard, state, gaps, gone },
            None if receipts.gaps == Default::default() => Self::State { shard, state },
            None => Self::StateWithGaps { shard, state, gaps },
        }
    }

    pub fn shard(&self) -> Option<ShardKey> {
        match *self {
            Self::Block { shard, .. }
            | Self::State { shard, .. }
            | Self::StateWithGaps { shard, .. }
            | Self::StateChange { shard, .. }
            | Self::WithNominees { shard, .. }
            | Self::Stripe { shard, .. }
            | Self::Committed { shard, .. }
            | Self::Replaced { shard, .. }
            | Self::SetAside { shard, .. }
            | Self::AsideFreed { shard, .. }
            | Self::Restored { shard, .. }
            | Self::Torn { shard, .. } => Some(shard),
            Self::Dropped { .. }
            | Self::Stamp(..)
            | Self::Salvaged(_)
            | Self::Rereading(_)
            | Self::LeftOut { .. }
            | Self::Padding(_)
            | Self::Barriers => None,
        }
    }

    /// Whether it uses a field that this build always leaves at zero, and so would misread.
    fn is_from_later_build(&self) -> bool {
        self.shard().is_some_and(|shard| shard.splits != 0)
            || matches!(self, Self::State { state, .. } | Self::StateWithGaps { state, .. } | Self::StateChange { state, .. } | Self::WithNominees { state, .. } if state.forgotten_blocks != 0)
    }
}

/// Visits a series of whole entries.
pub fn decode(mut entries: &[u8], visit: &mut dyn FnMut(Entry)) -> Result<(), Unusable> {
    while !entries.is_empty() {
        let entry: Entry;
        (entry, entries) = postcard::take_from_bytes(entries).map_err(|_| Unusable::MALFORMED)?;
        if entry.is_from_later_build() {
            return Err(Unusable::MALFORMED);
        }
        visit(entry);
    }
    Ok(())
}

/// A series of entries, without the last if its end is missing.
pub fn whole_entries(entries: &[u8]) -> &[u8] {
    let mut rest = entries;
    while let Ok((_, after)) = postcard::take_from_bytes::<Entry>(rest) {
        rest = after;
    }
    &entries[..entries.len() - rest.len()]
}
