//! The last commit, until another seals it. A start drops all of it if one of its blocks is spoiled.

use std::collections::BTreeMap;

use onecopy_server_rules::disk::{RecordId, ShardState, Synced};
use onecopy_wire::{BlockAddr, ShardId};

use super::SimDisk;
use crate::model::image::{Cell, Image, Replaced};

/// What the disk held before that commit.
#[derive(Default)]
pub struct Unsealed {
    after: RecordId,
    shards: BTreeMap<ShardId, (ShardState, Vec<Replaced>)>,
    cells: BTreeMap<(ShardId, BlockAddr), Cell>,
}

impl SimDisk {
    /// Commits the records up to `record_id`, which seals those before. Tells which blocks that changed.
    pub fn flush(&mut self, record_id: RecordId) -> Vec<BlockAddr> {
        let mut before = Unsealed { after: self.record_id_after(0), ..Unsealed::default() };
        for staged in self.unsynced.iter().take((record_id.0 - before.after.0) as usize) {
            let image = self.durable.shard(staged.shard);
            let shard = before.shards.entry(staged.shard);
            shard.or_insert_with(|| (image.state.clone(), image.replaced.clone()));
            if let Some((addr, _)) = staged.block {
                before.cells.entry((staged.shard, addr)).or_insert(image.cell(addr));
            }
        }
        self.unsealed = Some(before);
        self.sync(record_id)
    }

    pub fn finish_seal(&mut self) {
        self.unsealed = None;
    }

    pub fn is_sealed(&self) -> bool {
        self.unsealed.is_none()
    }

    pub fn synced(&self) -> Synced {
        let flushed = self.record_id_after(0);
        Synced { flushed, durable: self.unsealed.as_ref().map_or(flushed, |it| it.after) }
    }

    /// The block as it would be without the unsealed commit.
    pub fn sealed_cell(&self, shard: ShardId, addr: BlockAddr) -> Cell {
        let before = self.unsealed.as_ref().and_then(|it| it.cells.get(&(shard, addr)));
        before.copied().unwrap_or_else(|| self.durable.shard(shard).cell(addr))
    }

    /// So the whole disk.
    pub fn sealed_image(&self) -> Image {
        let mut image = self.durable.clone();
        let Some(before) = &self.unsealed else { return image };
        for (&shard, parts) in &before.shards {
            let shard = image.shard_mut(shard);
            if parts.0.position < shard.state.position {
                shard.left_out = Some((parts.0.position, shard.state.position));
            }
            (shard.state, shard.replaced) = parts.clone();
        }
        for (&(shard, addr), &cell) in &before.cells {
            image.shard_mut(shard).set(addr, cell);
        }
        image
    }
}
