//! Copies of lost blocks that a disk sets aside, so that a restore can be undone.

use serde::{Deserialize, Serialize};

use crate::version::Since;
use crate::{BlockAddr, Checksum, ShardId, Version, VolumeId};

/// A tool's question about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AsideQuery {
    /// Sets aside every copy of the block that has other bytes than the restore, readable or not.
    /// Answered by the block's copies. Asking again changes nothing.
    Keep(ShardId, BlockAddr, Restore),
    /// Answered by the volume's copies from this block on: all those of [`super::PAGE`] blocks at most.
    List(VolumeId, u64),
    /// Reads the block's copy with this id. Answered by [`super::Answer::Kept`].
    Read(ShardId, BlockAddr, u64),
    /// Frees the block's copies. Answered by none.
    Free(ShardId, BlockAddr),
    /// The restore over the first version has got the second. Answered by the block's copies. Since version 8.
    Restored(ShardId, BlockAddr, Version, Version),
}

/// What a restore does to a lost block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The version that it writes over.
    pub lost: Version,
    /// Of the bytes that it writes.
    pub checksum: Checksum,
}

/// A copy that stays on its disk until an operator frees it, or deletes its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AsideCopy {
    /// The block.
    pub addr: BlockAddr,
    /// Tells it from the server's other copies.
    pub id: u64,
    /// As in [`super::KeptBytes`].
    pub version: Option<Version>,
    /// What it was set aside for.
    pub restore: Restore,
    /// A crash keeps all of this.
    pub is_durable: bool,
    /// The version that the restore's write got, if the server was told.
    pub restored_as: Since<8, Option<Version>>,
}

impl AsideCopy {
    /// Leaves those of the first [`super::PAGE`] blocks, in order.
    pub fn cut_to_page(copies: &mut Vec<Self>) {
        copies.sort_by_key(|it| it.addr);
        let blocks = copies.chunk_by(|a, b| a.addr == b.addr).take(super::PAGE);
        copies.truncate(blocks.map(<[_]>::len).sum());
    }
}
