//! The format of one block of the table.

use anyhow::{Result, bail};
use onecopy_client::BLOCK_SIZE;
use onecopy_postgres_channel::Fork;

const ENTRY_BYTES: usize = 16;
pub const ENTRIES: u64 = (BLOCK_SIZE / ENTRY_BYTES) as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    Free,
    /// It is the extent, or the cell, at this index of a fork.
    Pages(Fork, u32),
    /// This many blocks at its start are yet to be discarded.
    Garbage(u32),
    /// A fork may have it already. On the volume it is garbage, all these blocks.
    Spare(u32),
    /// An extent whose cells have a list of their own. 0.5.0 refuses a table that has one.
    Split,
}

impl Use {
    /// Four little-endian words. The top 4 bits of the last are the kind, and a fork's number.
    fn encode(self) -> [u8; ENTRY_BYTES] {
        let words = match self {
            Self::Free => [0; 4],
            Self::Split => [0, 0, 0, 2 << 28],
            Self::Garbage(blocks) | Self::Spare(blocks) => [0, 0, 0, 1 << 28 | blocks],
            Self::Pages(Fork { tablespace, database, relation, number }, index) => {
                [tablespace, database, relation, (4 + number) << 28 | index]
            }
        };
        words.map(u32::to_le_bytes).as_flattened().try_into().expect("four words")
    }

    fn decode(entry: &[u8; ENTRY_BYTES]) -> Result<Self> {
        let words = entry.as_chunks().0;
        let [tablespace, database, relation, last] =
            std::array::from_fn(|at| u32::from_le_bytes(words[at]));
        let (kind, value) = (last >> 28, last & ((1 << 28) - 1));
        Ok(match kind {
            0 => Self::Free,
            1 => Self::Garbage(value),
            2 => Self::Split,
            4..8 => Self::Pages(Fork { tablespace, database, relation, number: kind - 4 }, value),
            _ => bail!("its table of extents is damaged, or from a later version of onecopy"),
        })
    }
}

/// What 512 extents, or as many cells, are used for. The first is never used.
pub struct List {
    pub uses: Vec<Use>,
    /// How often it was written, if the volume has it. These are the first 8 bytes of its last entry
    /// that names no fork.
    pub writes: Option<u64>,
}

impl List {
    pub fn unwritten() -> Self {
        Self { uses: vec![Use::Free; ENTRIES as usize], writes: None }
    }

    pub fn decode(block: &[u8]) -> Result<Self> {
        let uses = block.as_chunks().0.iter().map(Use::decode).collect::<Result<Vec<_>>>()?;
        let writes = u64::from_le_bytes(block.as_chunks().0[count_offset(&uses) / 8]);
        Ok(Self { uses, writes: Some(writes) })
    }

    /// Counts a write, and gives its bytes.
    pub fn next_write(&mut self) -> Vec<u8> {
        let writes = self.writes.insert(self.writes.unwrap_or(0) + 1);
        let mut block = Vec::from_iter(self.uses.iter().flat_map(|used| used.encode()));
        block[count_offset(&self.uses)..][..8].copy_from_slice(&writes.to_le_bytes());
        block
    }

    pub fn is_used(&self) -> bool {
        self.uses.iter().any(|it| *it != Use::Free)
    }
}

fn count_offset(uses: &[Use]) -> usize {
    uses.iter().rposition(|it| !matches!(it, Use::Pages(..))).unwrap_or(0) * ENTRY_BYTES
}

#[cfg(test)]
mod tests {
    use super::super::unit::EXTENT;
    use super::*;

    #[test]
    fn the_format_of_an_entry_is_fixed() {
        let fork = Fork { tablespace: 1, database: 2, relation: u32::MAX, number: 3 };
        let last_index = u32::MAX / EXTENT as u32;
        for (used, bytes) in [
            (Use::Free, [0; 16]),
            (Use::Split, *b"\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x20"),
            (Use::Garbage(128), *b"\0\0\0\0\0\0\0\0\0\0\0\0\x80\0\0\x10"),
            (
                Use::Pages(fork, last_index),
                *b"\x01\0\0\0\x02\0\0\0\xff\xff\xff\xff\xff\xff\xff\x71",
            ),
        ] {
            assert_eq!(used.encode(), bytes);
            assert_eq!(Use::decode(&bytes).unwrap(), used);
        }
        assert!(Use::decode(&[0xff; 16]).is_err());
    }
}
