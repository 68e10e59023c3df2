//! Settling: the end of every write that nobody waits for any more.

use std::collections::BTreeMap;
use std::ops::Range;

use onecopy_node_rules::Operation;
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BlockAddr, ShardId};

use super::calls::Excess;
use super::{Prepared, Volume};
use crate::Result;

impl Volume {
    /// Ends every write of this volume whose node had died, or whose outcome had been reported
    /// unknown, before this call. Each has then either committed or never will, so what this node
    /// reads afterwards is final. A node that connected after such a write's end need not call it.
    ///
    /// It asks every shard's primary once, and leaves the cache as it is.
    pub fn settle(&self) -> Result<()> {
        self.hub().block_on(self.settle_all())
    }

    /// See [`Self::settle`].
    pub async fn settle_async(&self) -> Result<()> {
        self.hub().delegate(self.settle_all()).await
    }

    /// For each shard that stores some of `blocks`, one of those. See [`crate::Queue::settle`].
    /// A snapshot has none, as no write can change it.
    pub fn one_block_per_shard(&self, blocks: Range<u64>) -> BTreeMap<ShardId, u64> {
        let shards = if self.is_snapshot() { 0 } else { self.client.0.shards };
        let (mut found, mut block) = (BTreeMap::new(), blocks.start);
        while block < blocks.end.min(BlockAddr::MAX_BLOCKS) && found.len() < shards {
            found.entry(BlockAddr::new(self.root, block).shard(shards)).or_insert(block);
            block = (block + 1).next_multiple_of(STRIPE_BLOCKS);
        }
        found
    }

    pub(crate) fn prepare_settle(&self, block: u64) -> Prepared<'static> {
        match (self.hub().check_origin().and_then(|()| self.refuse_snapshot()), self.addr(block)) {
            (Ok(()), Some(addr)) => Prepared::ForRuntime(addr, Operation::Settle),
            (Ok(()), None) => Prepared::Done(Err(self.out_of_range(block))),
            (Err(error), _) => Prepared::Done(Err(error)),
        }
    }

    /// Past the end too, since the volume may be larger than this node has heard.
    async fn settle_all(&self) -> Result<()> {
        let blocks = self.one_block_per_shard(0..BlockAddr::MAX_BLOCKS).into_values();
        let mut error = None;
        let prepare = |block| self.prepare_settle(block);
        self.run((blocks, Excess::Copied), prepare, |it| {
            error = error.take().or(it.completion.result.err());
        })
        .await;
        error.map_or(Ok(()), Err)
    }
}
