//! Finds the blocks of a long range that hold data, so that clearing or copying it can skip the rest.

use std::ops::Range;

use onecopy_wire::BLOCK_SIZE;
use roaring::RoaringTreemap;

use crate::listings::Answer;

const BLOCK: u64 = BLOCK_SIZE as u64;
/// For fewer bytes, a look at each block is quicker than a question to each shard.
const LONG: u64 = 64 << 20;
/// The unit of block status. A shorter hole is quicker read than asked about.
const GRAIN: u64 = 4 << 20;

/// What one connection knows of the volume's holes.
#[derive(Default)]
pub struct Thin {
    /// The grains that were seen to hold data. To go on saying so is never wrong.
    filled: RoaringTreemap,
}

/// The blocks that a job must visit.
pub struct Visits(RoaringTreemap);

impl Thin {
    /// The blocks to list before `bytes` are cleared, unless it is quicker to look at each.
    pub fn begin_clearing(&mut self, bytes: &Range<u64>) -> Option<Range<u64>> {
        self.filled.remove_range(bytes.start / GRAIN..bytes.end.div_ceil(GRAIN));
        (bytes.end - bytes.start >= LONG).then(|| bytes.start / BLOCK..(bytes.end - 1) / BLOCK)
    }

    /// How many of the first `bytes` were seen to hold data, or else the blocks to list.
    pub fn known_run(&self, bytes: &Range<u64>) -> Result<u64, Range<u64>> {
        let end = self.end_of_run(bytes);
        match self.filled.contains(bytes.start / GRAIN) {
            true => Ok(end - bytes.start),
            false => Err(bytes.start / BLOCK..end.div_ceil(BLOCK)),
        }
    }

    /// How many of the first `bytes` are alike, and whether they may hold data. The others are zeros.
    pub fn listed_run(
        &mut self,
        bytes: &Range<u64>,
        listed: &Range<u64>,
        answer: Answer,
    ) -> (u64, bool) {
        let Some(blocks) = answer else { return (LONG.min(bytes.end - bytes.start), true) };
        self.filled.extend(blocks.iter().map(|block| block * BLOCK / GRAIN));
        // A clearing may have begun meanwhile, and forgotten the data that ended the question.
        let end = self.end_of_run(&(bytes.start..bytes.end.min(listed.end * BLOCK)));
        (end - bytes.start, self.filled.contains(bytes.start / GRAIN))
    }

    fn end_of_run(&self, bytes: &Range<u64>) -> u64 {
        let mut grains = bytes.start / GRAIN..bytes.end.div_ceil(GRAIN);
        let is_filled = self.filled.contains(grains.start);
        let other = grains.find(|&grain| self.filled.contains(grain) != is_filled);
        other.map_or(bytes.end, |grain| grain * GRAIN)
    }
}

impl Visits {
    pub fn new(listed: &Range<u64>, mut with_data: RoaringTreemap) -> Self {
        // A visit to the last block, which follows those, finds out if the volume has shrunk.
        with_data.insert(listed.end);
        Self(with_data)
    }

    /// The first byte from `offset` on that lies in a block to visit.
    pub fn next(&mut self, offset: u64) -> u64 {
        self.0.remove_range(..offset / BLOCK);
        self.0.min().map_or(offset, |block| offset.max(block * BLOCK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hole_ends_where_its_listing_did() {
        let (mut thin, all) = (Thin::default(), 0..4 * GRAIN);
        let listed = thin.known_run(&all).unwrap_err();
        let with_data = RoaringTreemap::from_iter([2 * GRAIN / BLOCK]);
        assert_eq!(thin.listed_run(&all, &listed, Some(with_data)), (2 * GRAIN, false));
        let listed = thin.known_run(&all).unwrap_err();
        thin.begin_clearing(&(2 * GRAIN..2 * GRAIN + 1));
        assert_eq!(thin.listed_run(&all, &listed, Some(RoaringTreemap::new())), (2 * GRAIN, false));
    }
}
