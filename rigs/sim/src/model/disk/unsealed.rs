//! The last commits, until another seals them. A start drops one that has a spoiled block, unless the
//! floor covers one of its writes.

use std::collections::BTreeMap;

use onecopy_server_rules::disk::{RecordId, ShardState, Synced};
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, ShardId, Version};

use super::SimDisk;
use crate::model::image::{Cell, Image, Replaced};

/// What the disk held before such a commit.
#[derive(Default)]
pub struct Unsealed {
    after: RecordId,
    shards: BTreeMap<ShardId, (ShardState, Vec<Replaced>)>,
    cells: BTreeMap<(ShardId, BlockAddr), Cell>,
    writes: Vec<(ShardId, Version)>,
}

impl SimDisk {
    /// Commits the records up to `record_id`. Tells which blocks that changed.
    pub(super) fn flush(&mut self, record_id: RecordId) -> Vec<BlockAddr> {
        let mut before = Unsealed { after: self.record_id_after(0), ..Unsealed::default() };
        for staged in self.unsynced.iter().take((record_id.0 - before.after.0) as usize) {
            let image = self.durable.shard(staged.shard);
            let shard = before.shards.entry(staged.shard);
            shard.or_insert_with(|| (image.state.clone(), image.replaced.clone()));
            if let Some((addr, _)) = staged.block {
                before.cells.entry((staged.shard, addr)).or_insert(image.cell(addr));
            }
            if let Record::Write { version, .. } | Record::Lost { version, .. } = staged.record {
                before.writes.push((staged.shard, version));
            }
        }
        self.unsealed.push_back(before);
        self.sync(record_id)
    }

    pub fn finish_seal(&mut self) {
        self.unsealed.clear();
    }

    /// Seals the commits up to the one that ends with `record_id`.
    pub fn seal(&mut self, record_id: RecordId) {
        self.unsealed.retain(|it| it.after >= record_id);
    }

    /// Those before it are whole, so a start keeps them whatever the floor.
    pub fn doubt_last_commit(&mut self) {
        self.unsealed.drain(..self.unsealed.len() - 1);
        self.looks_torn = true;
    }

    pub fn is_sealed(&self) -> bool {
        self.unsealed.is_empty()
    }

    pub fn synced(&self) -> Synced {
        let flushed = self.record_id_after(0);
        Synced { flushed, durable: self.unsealed.front().map_or(flushed, |it| it.after) }
    }

    /// The writes of the unsealed commits.
    pub fn unsealed_writes(&self) -> impl Iterator<Item = (ShardId, Version)> {
        self.unsealed.iter().flat_map(|it| it.writes.iter().copied())
    }

    /// The block as it would be without the unsealed commit.
    pub fn sealed_cell(&self, shard: ShardId, addr: BlockAddr) -> Cell {
        let before = self.unsealed.iter().find_map(|it| it.cells.get(&(shard, addr)));
        before.copied().unwrap_or_else(|| self.durable.shard(shard).cell(addr))
    }

    /// So the whole disk.
    pub fn sealed_image(&self) -> Image {
        let mut image = self.durable.clone();
        for before in self.unsealed.iter().rev() {
            for (&id, parts) in &before.shards {
                let (shard, reached) = (image.shard_mut(id), self.durable.shard(id).state.position);
                if parts.0.position < reached {
                    shard.left_out = Some((parts.0.position, reached));
                }
                (shard.state, shard.replaced) = parts.clone();
            }
            for (&(shard, addr), &cell) in &before.cells {
                image.shard_mut(shard).set(addr, cell);
            }
        }
        image
    }
}
