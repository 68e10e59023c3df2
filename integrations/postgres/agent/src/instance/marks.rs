//! What anyone can learn of a volume while another node has it attached. Its blocks cannot be read
//! then, but their versions can be listed. So each start writes two blocks that hold nothing.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use onecopy_client::{BLOCK_SIZE, ClusterFile, EngineVolume, Options, Placement, Version};
use onecopy_cluster::Control;
use onecopy_inspect::{Lister, Listing};
use onecopy_wire::map::Volume;
use onecopy_wire::{BlockAddr, VolumeId};

/// These are in the extent of the first table. Those in between stay empty, unlike other data's.
const MARKS: [u64; 2] = [4, 7];
const MAP_POLL: Duration = Duration::from_millis(100);

/// Returns what [`Outside::mark`] gives until the next call.
pub fn write(volume: &EngineVolume) -> Result<Version> {
    let write = |block| volume.write(block, &[b' '; BLOCK_SIZE], Placement::Uncached);
    write(MARKS[0])?;
    Ok(write(MARKS[1])?.version)
}

pub struct Outside {
    file: ClusterFile,
    id: VolumeId,
    blocks: u64,
}

impl Outside {
    pub fn new(file: &ClusterFile, about: &Volume) -> Self {
        Self { file: file.clone(), id: about.id, blocks: about.blocks }
    }

    pub fn mark(&self) -> Result<Version> {
        self.version_of(MARKS[1])
    }

    pub fn version_of(&self, block: u64) -> Result<Version> {
        let listing = self.list(block..block + 1)?;
        Ok(listing.newest_beside(BlockAddr::new(self.id, block)))
    }

    pub fn is_marked(&self) -> Result<bool> {
        Ok(self.with_data(MARKS[0]..MARKS[1] + 1)?.eq(MARKS))
    }

    pub fn is_empty(&self) -> Result<bool> {
        // The start of a volume usually settles it, and is quick to list.
        Ok(self.with_data(0..MARKS[0])?.next().is_none()
            && self.with_data(0..u64::MAX)?.next().is_none())
    }

    pub fn with_data(&self, blocks: Range<u64>) -> Result<impl Iterator<Item = u64> + use<>> {
        let blocks = blocks.start.min(self.blocks)..blocks.end.min(self.blocks);
        Ok(self.list(blocks)?.with_data.into_iter())
    }

    /// A listing waits for seconds on a frozen server, so each change of primaries starts another.
    fn list(&self, blocks: Range<u64>) -> Result<Listing> {
        let patience = Options::default().connect_timeout;
        let control = Control::new(&self.file).with_timeout(patience);
        let ((sender, outcomes), mut asked) = (crossbeam_channel::bounded(1), Vec::new());
        loop {
            let terms = Vec::from_iter(control.map()?.shards.iter().map(|it| it.term));
            if terms != asked {
                let (file, id, blocks, sender) =
                    (self.file.clone(), self.id, blocks.clone(), sender.clone());
                let list = move || Lister::new(&file, patience)?.list(id, blocks);
                thread::Builder::new().spawn(move || _ = sender.try_send(list()))?;
                asked = terms;
            }
            if let Ok(outcome) = outcomes.recv_timeout(MAP_POLL) {
                return Ok(outcome?);
            }
        }
    }
}
