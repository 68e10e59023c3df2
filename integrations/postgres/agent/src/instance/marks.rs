//! What anyone can learn of a volume while another node has it attached. Its blocks cannot be read
//! then, but their versions can be listed. So each start writes two blocks that hold nothing.

use std::ops::Range;

use anyhow::Result;
use onecopy_client::{BLOCK_SIZE, ClusterFile, EngineVolume, Options, Placement, Version};
use onecopy_inspect::Lister;
use onecopy_wire::map::Volume;
use onecopy_wire::{BlockAddr, VolumeId};

/// These are in the extent of the first table. Those in between stay empty, unlike other data's.
const MARKS: [u64; 2] = [4, 7];

/// Returns what [`Outside::mark`] gives until the next call.
pub fn write(volume: &EngineVolume) -> Result<Version> {
    let write = |block| volume.write(block, &[b' '; BLOCK_SIZE], Placement::Uncached);
    write(MARKS[0])?;
    Ok(write(MARKS[1])?.version)
}

pub struct Outside {
    lister: Lister,
    id: VolumeId,
    blocks: u64,
}

impl Outside {
    pub fn new(file: &ClusterFile, about: &Volume) -> Result<Self> {
        let lister = Lister::new(file, Options::default().connect_timeout)?;
        Ok(Self { lister, id: about.id, blocks: about.blocks })
    }

    pub fn mark(&mut self) -> Result<Version> {
        self.version_of(MARKS[1])
    }

    pub fn version_of(&mut self, block: u64) -> Result<Version> {
        let listing = self.lister.list(self.id, block..block + 1)?;
        Ok(listing.newest_beside(BlockAddr::new(self.id, block)))
    }

    pub fn is_marked(&mut self) -> Result<bool> {
        Ok(self.with_data(MARKS[0]..MARKS[1] + 1)?.eq(MARKS))
    }

    pub fn is_empty(&mut self) -> Result<bool> {
        // The start of a volume usually settles it, and is quick to list.
        Ok(self.with_data(0..MARKS[0])?.next().is_none()
            && self.with_data(0..u64::MAX)?.next().is_none())
    }

    fn with_data(&mut self, blocks: Range<u64>) -> Result<impl Iterator<Item = u64> + use<>> {
        let blocks = blocks.start.min(self.blocks)..blocks.end.min(self.blocks);
        Ok(self.lister.with_data(self.id, blocks)?.into_iter())
    }
}
