//! Finds the blocks of a long range that hold data, so that clearing it can skip the rest.

use std::ops::Range;
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use onecopy_inspect::Lister;
use onecopy_wire::{BLOCK_SIZE, VolumeId};
use roaring::RoaringTreemap;

const BLOCK: u64 = BLOCK_SIZE as u64;
/// For fewer bytes, a look at each block is quicker than a question to each shard.
const LONG: u64 = 64 << 20;
/// The connection waits meanwhile, so a silent server is left to the block-by-block way.
const LISTING_TIMEOUT: Duration = Duration::from_millis(300);

/// One connection's way to the servers' listings.
pub struct Thin {
    file: ClusterFile,
    lister: Option<Lister>,
}

/// The blocks that a job must visit.
pub struct Visits(RoaringTreemap);

impl Thin {
    pub fn new(file: &ClusterFile) -> Self {
        Self { file: file.clone(), lister: None }
    }

    /// `None` if every block must be looked at: the range is short, or a primary does not answer
    /// just now.
    pub fn visits(&mut self, volume: VolumeId, bytes: &Range<u64>) -> Option<Visits> {
        if bytes.end - bytes.start < LONG {
            return None;
        }
        let mut lister =
            self.lister.take().or_else(|| Lister::new(&self.file, LISTING_TIMEOUT).ok())?;
        let last = (bytes.end - 1) / BLOCK;
        let mut blocks = lister.with_data(volume, bytes.start / BLOCK..last).ok()?;
        // A visit to the last block finds out if the volume has shrunk.
        blocks.insert(last);
        self.lister = Some(lister);
        Some(Visits(blocks))
    }
}

impl Visits {
    /// The first byte from `offset` on that lies in a block to visit.
    pub fn next(&mut self, offset: u64) -> u64 {
        self.0.remove_range(..offset / BLOCK);
        self.0.min().map_or(offset, |block| offset.max(block * BLOCK))
    }
}
