//! Block contents that name their address and their write, so that any answer can be checked.
//!
//! A block is 1,024 little-endian words: the address, the write, then a series that depends on
//! both. Two writes differ in every word of the series, so any tear shows. In a run with real pages,
//! the rest of a page that depends on both stands in for the series.

use onecopy_wire::block::mix;
use onecopy_wire::{Block, BlockAddr, ZERO_BLOCK};

use crate::pages::Pages;

const HEADER_WORDS: usize = 2;
const HEADER_BYTES: usize = HEADER_WORDS * size_of::<u64>();
/// Odd, so that no word repeats and shifted bytes do not pass.
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// What a block says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Where it was written.
    pub addr: BlockAddr,
    /// Which write it was. The writer chooses a number that no other write of the block has.
    pub write: u64,
}

/// Why bytes are not a whole write of the block that was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    /// All zeros, as an unwritten block reads.
    #[error("it is blank")]
    Blank,
    /// Not the bytes of any one write.
    #[error("it is torn or corrupt")]
    Torn,
    /// A whole write of this other block.
    #[error("it holds the contents of block {0:?}")]
    Misplaced(BlockAddr),
}

impl Stamp {
    /// Overwrites all of `block` with this write's contents.
    pub fn fill(self, block: &mut Block) {
        self.fill_from(&Pages::default(), block);
    }

    /// The same, with one of `pages` if there are any.
    pub fn fill_from(self, pages: &Pages, block: &mut Block) {
        let (header, series) = block.as_chunks_mut().0.split_at_mut(HEADER_WORDS);
        header.copy_from_slice(&[self.addr.0.to_le_bytes(), self.write.to_le_bytes()]);
        if let Some(page) = pages.pick(self.seed()) {
            return series.as_flattened_mut().copy_from_slice(&page[HEADER_BYTES..]);
        }
        let mut value = self.seed();
        for word in series {
            *word = value.to_le_bytes();
            value = value.wrapping_add(STEP);
        }
    }

    /// Checks every byte of what a read of `addr` returned, and says which write it is.
    pub fn verify(block: &Block, addr: BlockAddr) -> Result<Self, Damage> {
        Self::verify_from(&Pages::default(), block, addr)
    }

    /// The same, for what [`Self::fill_from`] wrote.
    pub fn verify_from(pages: &Pages, block: &Block, addr: BlockAddr) -> Result<Self, Damage> {
        let stamp = Self::of(block);
        let is_whole = match pages.pick(stamp.seed()) {
            Some(page) => block[HEADER_BYTES..] == page[HEADER_BYTES..],
            None => difference(&block.as_chunks().0[HEADER_WORDS..], stamp.seed()) == 0,
        };
        match is_whole {
            true if stamp.addr == addr => Ok(stamp),
            _ if *block == ZERO_BLOCK => Err(Damage::Blank),
            true => Err(Damage::Misplaced(stamp.addr)),
            false => Err(Damage::Torn),
        }
    }

    /// Reads the header, and checks nothing.
    pub fn of(block: &Block) -> Self {
        let word = |index: usize| u64::from_le_bytes(block.as_chunks().0[index]);
        Self { addr: BlockAddr(word(0)), write: word(1) }
    }

    fn seed(self) -> u64 {
        mix(mix(self.addr.0) ^ self.write)
    }
}

/// Zero if `series` starts at `value`. It has no early exit, so that it is vectorised.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn difference(series: &[[u8; 8]], mut value: u64) -> u64 {
    let mut difference = 0;
    for word in series {
        difference |= u64::from_le_bytes(*word) ^ value;
        value = value.wrapping_add(STEP);
    }
    difference
}

#[cfg(test)]
mod tests {
    use onecopy_wire::BLOCK_SIZE;

    use super::*;

    const STAMP: Stamp = Stamp { addr: BlockAddr(7), write: 42 };

    #[test]
    fn a_whole_block_names_its_write() {
        let mut block = ZERO_BLOCK;
        assert_eq!(Stamp::verify(&block, STAMP.addr), Err(Damage::Blank));
        STAMP.fill(&mut block);
        assert_eq!(Stamp::verify(&block, STAMP.addr), Ok(STAMP));
        assert_eq!(Stamp::verify(&block, BlockAddr(8)), Err(Damage::Misplaced(STAMP.addr)));
    }

    #[test]
    fn a_change_to_any_byte_shows() {
        let mut block = ZERO_BLOCK;
        STAMP.fill(&mut block);
        for byte in 0..BLOCK_SIZE {
            block[byte] ^= 0x10;
            assert_eq!(Stamp::verify(&block, STAMP.addr), Err(Damage::Torn), "byte {byte}");
            block[byte] ^= 0x10;
        }
    }

    #[test]
    fn a_change_to_any_byte_of_a_real_page_shows() {
        let (pages, mut block) = (Pages::made(1), ZERO_BLOCK);
        STAMP.fill_from(&pages, &mut block);
        assert!(pages.blocks().iter().any(|page| page[HEADER_BYTES..] == block[HEADER_BYTES..]));
        for byte in 0..BLOCK_SIZE {
            assert_eq!(Stamp::verify_from(&pages, &block, STAMP.addr), Ok(STAMP));
            block[byte] ^= 0x10;
            assert_ne!(Stamp::verify_from(&pages, &block, STAMP.addr), Ok(STAMP), "byte {byte}");
            block[byte] ^= 0x10;
        }
    }
}
