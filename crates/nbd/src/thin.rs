//! Finds the blocks of a long range that hold data, so that clearing or copying it can skip the rest.

use std::ops::Range;
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use onecopy_inspect::Lister;
use onecopy_wire::{BLOCK_SIZE, VolumeId};
use roaring::RoaringTreemap;

const BLOCK: u64 = BLOCK_SIZE as u64;
/// For fewer bytes, a look at each block is quicker than a question to each shard.
const LONG: u64 = 64 << 20;
/// The unit of block status. A shorter hole is quicker read than asked about.
const GRAIN: u64 = 4 << 20;
/// The connection waits meanwhile, so a silent server is left to the block-by-block way.
const LISTING_TIMEOUT: Duration = Duration::from_millis(300);

/// One connection's way to the servers' listings.
pub struct Thin {
    file: ClusterFile,
    lister: Option<Lister>,
    /// The grains that were seen to hold data. To go on saying so is never wrong.
    filled: RoaringTreemap,
}

/// The blocks that a job must visit.
pub struct Visits(RoaringTreemap);

impl Thin {
    pub fn new(file: &ClusterFile) -> Self {
        Self { file: file.clone(), lister: None, filled: RoaringTreemap::new() }
    }

    /// `None` if every block must be looked at: the range is short, or a primary does not answer
    /// just now.
    pub fn visits(&mut self, volume: VolumeId, bytes: &Range<u64>) -> Option<Visits> {
        self.filled.remove_range(bytes.start / GRAIN..bytes.end.div_ceil(GRAIN));
        if bytes.end - bytes.start < LONG {
            return None;
        }
        let last = (bytes.end - 1) / BLOCK;
        let mut blocks = self.with_data(volume, bytes.start / BLOCK..last)?;
        // A visit to the last block finds out if the volume has shrunk.
        blocks.insert(last);
        Some(Visits(blocks))
    }

    /// How many of the first `bytes` are alike, and whether they may hold data. The others are zeros.
    pub fn first_run(&mut self, volume: VolumeId, bytes: &Range<u64>) -> (u64, bool) {
        let first = bytes.start / GRAIN;
        if !self.filled.contains(first) {
            let unknown = bytes.start / BLOCK..self.end_of_run(bytes).div_ceil(BLOCK);
            match self.with_data(volume, unknown) {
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

    fn with_data(&mut self, volume: VolumeId, blocks: Range<u64>) -> Option<RoaringTreemap> {
        let mut lister =
            self.lister.take().or_else(|| Lister::new(&self.file, LISTING_TIMEOUT).ok())?;
        let (end, listed) = (blocks.end, lister.with_data(volume, blocks).ok()?);
        // A shrink discards what lies past the new end. A look at such a block gets the error.
        let is_within = lister.size_of(volume) >= Some(end);
        self.lister = Some(lister);
        is_within.then_some(listed)
    }
}

impl Visits {
    /// The first byte from `offset` on that lies in a block to visit.
    pub fn next(&mut self, offset: u64) -> u64 {
        self.0.remove_range(..offset / BLOCK);
        self.0.min().map_or(offset, |block| offset.max(block * BLOCK))
    }
}
