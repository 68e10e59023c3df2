//! Block contents that name the write they came from, so that models keep eight bytes for each.

use onecopy_wire::{BLOCK_SIZE, Block};

/// Fills a block. Each write has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamp(pub u64);

impl Stamp {
    /// An unwritten or discarded block.
    pub const ZEROS: Self = Self(0);
    /// A page that an engine changed without writing it.
    pub const DIRTY: Self = Self(u64::MAX);

    pub fn block(self) -> Block {
        let mut block = [0; BLOCK_SIZE];
        block.as_chunks_mut().0.fill(self.0.to_le_bytes());
        block
    }

    /// `None` if no write made these bytes.
    pub fn of(block: &Block) -> Option<Self> {
        let (first, rest) = block.split_first_chunk()?;
        block.starts_with(rest).then(|| Self(u64::from_le_bytes(*first)))
    }
}
