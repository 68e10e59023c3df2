//! Walks through the blocks that a disk stores of a shard.

use onecopy_wire::block::REGIONS;
use onecopy_wire::{BlockAddr, ShardId};

use crate::disk::Stored;
use crate::lane::host::Cx;

/// A place among a shard's blocks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor {
    pub region: usize,
    pub from: BlockAddr,
}

impl Cursor {
    /// The next `count` blocks, and the place after them unless the shard has ended.
    pub fn take(
        mut self,
        cx: &Cx<'_>,
        shard: ShardId,
        count: usize,
    ) -> (Vec<Stored>, Option<Self>) {
        let mut blocks = Vec::new();
        while blocks.len() < count && self.region < REGIONS {
            blocks.extend(self.take_in_region(cx, shard, count - blocks.len()));
        }
        blocks.retain(|block| !block.discarded);
        (blocks, Some(self).filter(|it| it.region < REGIONS))
    }

    /// The same, but no further than the end of the region.
    pub fn take_in_region(&mut self, cx: &Cx<'_>, shard: ShardId, count: usize) -> Vec<Stored> {
        let page = cx.disk.list(shard, self.region, self.from, count);
        *self = match page.get(count - 1).and_then(|last| last.addr.0.checked_add(1)) {
            Some(next) => Self { from: BlockAddr(next), ..*self },
            None => Self { region: self.region + 1, from: BlockAddr(0) },
        };
        page
    }
}
