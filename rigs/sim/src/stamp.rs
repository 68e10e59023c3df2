//! Block contents that name the write they came from, so that models keep eight bytes for each.

use onecopy_wire::block::mix;
use onecopy_wire::{BLOCK_SIZE, Block, crc32c};

/// Fills a block. Each write has its own. An odd one's page ends in its own CRC-32C, as a database's
/// may, so that all those pages have one and the same CRC. Some compress to next to nothing, some by
/// a part, and some not at all.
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
        let noisy_words = [0, 0, 300, 500, 1023][(self.0 % 5) as usize];
        for (at, word) in (0..).zip(&mut block.as_chunks_mut().0[1..=noisy_words]) {
            *word = mix(self.0 << 10 | at).to_le_bytes();
        }
        if self.ends_in_crc() {
            let (body, end) = block.split_last_chunk_mut().expect("a block is longer");
            *end = crc32c(body).to_le_bytes();
        }
        block
    }

    /// Whether its page ends in its own CRC, so that format 1 cannot tell it from others.
    pub fn ends_in_crc(self) -> bool {
        self.0 % 2 == 1
    }

    /// `None` if no write made these bytes.
    pub fn of(block: &Block) -> Option<Self> {
        Some(Self(u64::from_le_bytes(*block.first_chunk()?))).filter(|it| it.block() == *block)
    }
}
