//! A small commit's new blocks, which are kept at the start of the journal until they are in place.
//!
//! The control block names them, which commits them. So a commit takes two writes in a row, and needs
//! no journal. They lie among the database's own stripes, so no shrink that spares it cuts them off.

use std::collections::BTreeMap;
use std::sync::Arc;

use onecopy_client::{Block, Placement, Volume};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::crc32c;
use serde::{Deserialize, Serialize};

use crate::blocks::{self, BLOCK, Write};
use crate::control::File;
use crate::error::{Error, Result};
use crate::ring::{self, Ring};

/// A snapshot begins by copying them, and the connection waits while they are put in place.
pub const MAX_BLOCKS: usize = 64;
/// In layout 3 they end the commit's group in the ring, and this marks them in its list.
const NEW: u64 = 1 << 63;

/// What the control block has of a commit whose blocks may not be in place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Where the ring has the group that saves the blocks which it replaces.
    pub position: u64,
    /// `None` in layout 3.
    pub slots: Option<Slots>,
}

/// Where the journal has a commit's blocks. Commits in a row take the odd and the even ones in turn,
/// as each is written while the one before is put in place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StoredSlots", try_from = "StoredSlots")]
pub struct Slots {
    are_even: bool,
    checksum: u32,
    count: usize,
    /// The first `count` are the blocks' indexes in the database.
    indexes: [u32; MAX_BLOCKS],
}

type StoredSlots = (bool, u32, Vec<u32>);

impl From<Slots> for StoredSlots {
    fn from(slots: Slots) -> Self {
        (slots.are_even, slots.checksum, slots.indexes[..slots.count].to_vec())
    }
}

impl TryFrom<StoredSlots> for Slots {
    type Error = &'static str;

    fn try_from((are_even, checksum, used): StoredSlots) -> std::result::Result<Self, Self::Error> {
        let mut indexes = [0; MAX_BLOCKS];
        indexes.get_mut(..used.len()).ok_or("too many blocks")?.copy_from_slice(&used);
        Ok(Self { are_even, checksum, count: used.len(), indexes })
    }
}

impl Slots {
    /// The volume's blocks. The journal's first is left out, as snapshots watch it.
    fn blocks(&self) -> impl Iterator<Item = u64> + use<> {
        let first = 1 + u64::from(self.are_even);
        (first..).step_by(2).take(self.count).map(|index| File::Journal.block(index))
    }
}

/// How many bytes of the journal a commit of so many blocks may use.
pub fn journal_length(blocks: usize) -> u64 {
    (1 + 2 * blocks as u64) * BLOCK
}

/// Whether a commit's blocks would lie before the end of a database of this length. The journal's first
/// stripe will always do, as no database can be written without it.
pub fn lies_within(blocks: usize, database_length: u64) -> bool {
    let stripes = database_length.div_ceil(STRIPE_BLOCKS * BLOCK).saturating_sub(1).max(1);
    journal_length(blocks) <= stripes * STRIPE_BLOCKS * BLOCK
}

pub struct Redo {
    pub mark: Mark,
    /// By their indexes in the database.
    pub blocks: BTreeMap<u64, Arc<Block>>,
}

impl Redo {
    /// It spares the slots of the `last` commit. `None` if the control block could not name its blocks.
    pub fn new(
        position: u64,
        blocks: BTreeMap<u64, Arc<Block>>,
        last: Option<Mark>,
    ) -> Option<Self> {
        let are_even = last.and_then(|it| it.slots).is_some_and(|it| !it.are_even);
        let indexes = blocks.keys().map(|&it| it.try_into().ok()).collect::<Option<_>>()?;
        let slots = Slots::try_from((are_even, checksum(&blocks), indexes)).ok()?;
        Some(Self { mark: Mark { position, slots: Some(slots) }, blocks })
    }

    /// Its blocks may be overwritten once the control block no longer has the `mark`, so look at that
    /// or at the lock afterwards.
    pub fn read(volume: &Volume, ring: Ring, mark: Mark) -> Result<Self> {
        let (indexes, places): (Vec<u64>, Vec<u64>) = match &mark.slots {
            Some(slots) => {
                slots.indexes.iter().map(|&it| u64::from(it)).zip(slots.blocks()).unzip()
            }
            None => {
                let list = ring::decode_list(&*volume.scan(ring.block(mark.position))?);
                let all = list.ok_or(Error::CommitMissing)?.indexes.into_iter();
                let new = all.zip(mark.position + 1..).filter(|it| it.0 & NEW != 0);
                new.map(|(index, at)| (index & !NEW, ring.block(at))).unzip()
            }
        };
        let pages = blocks::scan(volume, places)?.into_iter().map(|it| Arc::new(*it));
        let blocks = BTreeMap::from_iter(indexes.into_iter().zip(pages));
        if blocks.is_empty() || mark.slots.is_some_and(|it| it.checksum != checksum(&blocks)) {
            return Err(Error::CommitMissing);
        }
        Ok(Self { mark, blocks })
    }

    /// The writes that fill its slots.
    pub fn writes_to_slots(&self) -> impl Iterator<Item = Write<'_>> {
        let places = self.mark.slots.iter().flat_map(Slots::blocks);
        places.zip(self.blocks.values()).map(|(at, bytes)| (at, &**bytes, Placement::Uncached))
    }

    /// The writes that put it in place, but for the blocks that the `next` commit has too.
    pub fn writes_before<'a>(&'a self, next: Option<&'a Self>) -> impl Iterator<Item = Write<'a>> {
        let is_last = move |index| next.is_none_or(|it| !it.blocks.contains_key(index));
        (self.blocks.iter().filter(move |it| is_last(it.0)))
            .map(|(&index, bytes)| (File::Database.block(index), &**bytes, Placement::Keep))
    }
}

/// The CRC-32C of the blocks' own, each in 4 little-endian bytes.
fn checksum(blocks: &BTreeMap<u64, Arc<Block>>) -> u32 {
    crc32c(&Vec::from_iter(blocks.values().flat_map(|it| crc32c(&**it).to_le_bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_end_before_the_database_does_or_in_the_journals_first_stripe() {
        for (database, count) in (1..300).flat_map(|it| (1..=MAX_BLOCKS).map(move |n| (it, n))) {
            let end = File::Database.block(database - 1).max(File::Journal.block(15));
            let slots = Slots::try_from((true, 0, vec![0; count])).unwrap();
            assert_eq!(lies_within(count, database * BLOCK), slots.blocks().all(|it| it <= end));
        }
    }
}
