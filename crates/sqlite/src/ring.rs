//! What the database's blocks held before they were overwritten, for readers that have no lock.
//!
//! SQLite's journal would not do: it leaves out a page that was freed and then used again.
//! A writer appends a group, which is a list of indexes and then those blocks, and publishes the new
//! head before it overwrites any of them. The ring is the far end of the journal's stripes, so it
//! takes no room from either file.

use onecopy_client::{BLOCK_SIZE, Block, Placement};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::crc32c;
use serde::{Deserialize, Serialize};

use crate::blocks::Write;
use crate::control::File;

const MAX_BLOCKS: u64 = (256 << 20) / BLOCK_SIZE as u64;
const MAX_GROUP: u64 = 512;

/// Positions count blocks, and only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring {
    /// How many blocks the journal's stripes had when the ring was placed.
    end: u64,
    /// Blocks before this position may have been overwritten, or be so at any moment.
    pub tail: u64,
    /// Where the next group begins.
    pub head: u64,
}

impl Ring {
    /// The ring of a volume of this size. It is empty if it had to move.
    pub fn placed(self, volume_blocks: u64) -> Self {
        let end = (volume_blocks / STRIPE_BLOCKS).saturating_sub(1) / 2 * STRIPE_BLOCKS;
        if end == self.end { self } else { Self { end, tail: self.head, ..self } }
    }

    fn blocks(&self) -> u64 {
        MAX_BLOCKS.min(self.end / 4)
    }

    pub fn largest_group(&self) -> u64 {
        MAX_GROUP.min(self.blocks() / 4)
    }

    /// Whether it can save `count` blocks, beside a journal of this many bytes.
    pub fn has_room(&self, count: usize, journal_length: u64) -> bool {
        (count as u64) < self.largest_group()
            && journal_length.div_ceil(BLOCK_SIZE as u64) <= self.end - self.blocks()
    }

    /// The volume's block for a position.
    pub fn block(&self, position: u64) -> u64 {
        File::Journal.block(self.end - self.blocks() + position % self.blocks())
    }

    /// The writes that append a group.
    pub fn writes<'a>(
        self,
        group: impl IntoIterator<Item = &'a Block>,
    ) -> impl Iterator<Item = Write<'a>> {
        (self.head..).zip(group).map(move |(at, it)| (self.block(at), it, Placement::Uncached))
    }

    /// The tail leaves room for the next group, which is written before it is published.
    pub fn appended(self, count: usize) -> Self {
        assert!(count as u64 <= self.largest_group(), "a group would pass the tail");
        let head = self.head + count as u64;
        let tail = self.tail.max((head + self.largest_group()).saturating_sub(self.blocks()));
        Self { tail, head, ..self }
    }

    /// Leaves every reader behind, for a writer that cannot save what it overwrites.
    pub fn with_gap(self) -> Self {
        Self { tail: self.head + 1, head: self.head + 1, ..self }
    }
}

/// The first block of a group.
#[derive(Serialize, Deserialize)]
pub struct List {
    pub indexes: Vec<u64>,
    /// The CRC-32C of each saved block. 0.6.0 and earlier wrote none, and read none.
    pub checksums: Vec<u32>,
}

pub fn encode_list(indexes: &[u64], saved: &[Block]) -> Block {
    let checksums = saved.iter().map(|it| crc32c(it)).collect();
    let (list, mut block) = (List { indexes: indexes.to_vec(), checksums }, [0; BLOCK_SIZE]);
    postcard::to_slice(&list, &mut block).expect("the largest group's list fits a block");
    block
}

/// `None` for the zeros that a shrink leaves, as no group is empty. A block that was overwritten may
/// also give nonsense, so look at the tail afterwards.
pub fn decode_list(block: &Block) -> Option<List> {
    postcard::from_bytes::<List>(block).ok().filter(|it| !it.indexes.is_empty())
}
