//! Changes to a disk's blocks that no server asked for.

use onecopy_server_rules::disk::Condition;
use onecopy_wire::{BlockAddr, ShardId, Version};

use super::SimDisk;
use crate::model::image::{Cell, Harm};

impl SimDisk {
    /// Spoils the durable bytes of a block, if it has any. Tells their version.
    pub fn harm(&mut self, shard: ShardId, addr: BlockAddr, harm: Harm) -> Option<Version> {
        let Cell { version, stamp, .. } = self.durable.shard(shard).cell(addr);
        let spoil = |cell: &mut Cell| {
            if (cell.version, cell.stamp) == (version, stamp) {
                cell.harm = Some(harm);
            }
        };
        stamp?;
        self.durable.shard_mut(shard).update(addr, spoil);
        let mut unsynced = self.unsynced.iter().filter_map(|staged| staged.block);
        if !unsynced.any(|(of, cell)| (of, cell.version) == (addr, version)) {
            self.visible.shard_mut(shard).update(addr, spoil);
            let unpublished = self.unpublished.values_mut().filter(|it| it.1 == addr);
            unpublished.for_each(|(_, _, cell)| spoil(cell));
            let replaced = self.visible.replaced_mut().filter(|it| it.addr == addr);
            replaced.for_each(|it| spoil(&mut it.cell));
        }
        Some(version)
    }

    /// Spoils the durable bytes of the chosen replaced versions, and lists them.
    pub fn harm_replaced(
        &mut self,
        harm: Harm,
        is_chosen: impl Fn(Version) -> bool,
    ) -> Vec<(BlockAddr, Version)> {
        let mut harmed = Vec::new();
        for it in self.durable.replaced_mut() {
            if it.cell.stamp.is_some() && is_chosen(it.cell.version) {
                it.cell.harm = Some(harm);
                harmed.push((it.addr, it.cell.version));
            }
        }
        for it in self.visible.replaced_mut() {
            if harmed.contains(&(it.addr, it.cell.version)) {
                it.cell.harm = Some(harm);
            }
        }
        harmed
    }

    /// Leaves a stopped server's blocks as the store's format 1 has them.
    pub fn keep_only_crcs(&mut self) {
        self.finish_seal();
        for it in self.durable.replaced_mut() {
            it.cell.condition.is_unconfirmed = it.cell.stamp.is_some() && !it.cell.is_barred();
        }
        for (shard, addr, cell) in self.durable.cells() {
            let is_unconfirmed = cell.stamp.is_some() && !cell.is_barred();
            let condition = Condition { is_unconfirmed, ..cell.condition };
            self.durable.shard_mut(shard).set(addr, Cell { condition, ..cell });
        }
        self.visible = self.durable.clone();
    }
}
