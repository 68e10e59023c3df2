//! Finds the blocks of a long range that hold data, so that clearing or copying it can skip the rest.

use std::ops::Range;

use onecopy_wire::BLOCK_SIZE;
use roaring::RoaringTreemap;

use crate::listings::Listings;

const BLOCK: u64 = BLOCK_SIZE as u64;
/// For fewer bytes, a look at each block is quicker than a question to each shard.
const LONG: u64 = 64 << 20;
/// The unit of block status. A shorter hole is quicker read than asked about.
const GRAIN: u64 = 4 << 20;

/// What one connection knows of the volume's holes.
pub struct Thin {
    listings: Listings,
    /// The grains that were seen to hold data. To go on saying so is never wrong.
    filled: RoaringTreemap,
}

/// The blocks that a job must visit.
pub struct Visits(RoaringTreemap);

impl Thin {
    pub fn new(listings: Listings) -> Self {
        Self { listings, filled: RoaringTreemap::new() }
    }

    /// `None` if every block must be looked at: the range is short, or a primary does not answer
    /// just now.
    pub fn visits(&mut self, bytes: &Range<u64>) -> Option<Visits> {
        self.filled.remove_range(bytes.start / GRAIN..bytes.end.div_ceil(GRAIN));
        if bytes.end - bytes.start < LONG {
            return None;
        }
        let last = (bytes.end - 1) / BLOCK;
        let mut blocks = self.listings.with_data(bytes.start / BLOCK..last)?;
        // A visit to the last block finds out if the volume has shrunk.
        blocks.insert(last);
        Some(Visits(blocks))
    }

    /// How many of the first `bytes` are alike, and whether they may hold data. The others are zeros.
    pub fn first_run(&mut self, bytes: &Range<u64>) -> (u64, bool) {
        let first = bytes.start / GRAIN;
        if !self.filled.contains(first) {
            let unknown = bytes.start / BLOCK..self.end_of_run(bytes).div_ceil(BLOCK);
            match self.listings.with_data(unknown) {
                Some(blocks) => {
                    self.filled.extend(blocks.iter().map(|block| block * BLOCK / GRAIN))
                }
                None => return (LONG.min(bytes.end - bytes.start), true),
            }
        }
        (self.end_of_run(bytes) - bytes.start, self.filled.contains(first))
    }

    fn end_of_run(&self, bytes: &Range<u64>) -> u64 {
        let mut grains = bytes.start / GRAIN..bytes.end.div_ceil(GRAIN);
        let is_filled = self.filled.contains(grains.start);
        let other = grains.find(|&grain| self.filled.contains(grain) != is_filled);
        other.map_or(bytes.end, |grain| grain * GRAIN)
    }
}

impl Visits {
    /// The first byte from `offset` on that lies in a block to visit.
    pub fn next(&mut self, offset: u64) -> u64 {
        self.0.remove_range(..offset / BLOCK);
        self.0.min().map_or(offset, |block| offset.max(block * BLOCK))
    }
}
