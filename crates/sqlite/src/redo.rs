//! A small commit's new blocks, which are kept in the [`crate::ring`] until they are in place.
//!
//! They end the group that saves the blocks that they replace. The control block then names that
//! group, which commits them. So a commit takes two writes in a row, and needs no journal.

use std::collections::BTreeMap;
use std::sync::Arc;

use onecopy_client::{Block, Placement, Volume};

use crate::blocks::{self, Write};
use crate::control::File;
use crate::error::Result;
use crate::ring::{self, Ring};

/// A snapshot begins by copying them, and the connection waits while they are put in place.
pub const MAX_BLOCKS: usize = 64;
/// Marks their indexes in a group's list. No database is so long, so snapshots pass over them.
const NEW: u64 = 1 << 63;

pub struct Redo {
    /// Where its group begins.
    pub position: u64,
    /// By their indexes in the database.
    pub blocks: BTreeMap<u64, Arc<Block>>,
}

impl Redo {
    /// A group that was overwritten gives nonsense, so look at the tail or the lock afterwards.
    pub fn read(volume: &Volume, ring: Ring, position: u64) -> Result<Self> {
        let list = ring::decode_list(&*volume.scan(ring.block(position))?);
        let new = Vec::from_iter((position + 1..).zip(list).filter(|it| it.1 & NEW != 0));
        let pages = blocks::scan(volume, new.iter().map(|it| ring.block(it.0)))?;
        let blocks = new.iter().zip(pages).map(|(it, page)| (it.1 & !NEW, Arc::new(*page)));
        Ok(Self { position, blocks: blocks.collect() })
    }

    /// The first block of its group, which also saves the blocks with these indexes.
    pub fn list(&self, saved: &[u64]) -> Block {
        let new = self.blocks.keys().map(|it| it | NEW);
        ring::encode_list(&Vec::from_iter(saved.iter().copied().chain(new)))
    }

    /// The writes that put it in place, but for the blocks that the `next` commit has too.
    pub fn writes_before<'a>(&'a self, next: Option<&'a Self>) -> impl Iterator<Item = Write<'a>> {
        let is_last = move |index| next.is_none_or(|it| !it.blocks.contains_key(index));
        (self.blocks.iter().filter(move |it| is_last(it.0)))
            .map(|(&index, bytes)| (File::Database.block(index), &**bytes, Placement::Keep))
    }
}
