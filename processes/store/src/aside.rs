//! The copies that restores have replaced, and that stay until an operator frees them.
//!
//! A copy is set aside before its block is written, so for a while its slot has another use too.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use onecopy_wire::inspect::Restore;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::device::Slot;
use crate::format::{Entry, Place};

#[derive(Clone, Copy)]
pub struct Spared {
    pub shard: ShardId,
    pub place: Place,
    pub restore: Restore,
    /// The version that the restore's write got.
    pub restored_as: Option<Version>,
    /// That of its last entry, or zero if a start found it.
    pub commit: u64,
}

#[derive(Default)]
pub struct Aside(pub BTreeMap<(BlockAddr, Slot), Spared>);

pub fn of_blocks(first: BlockAddr, last: BlockAddr) -> RangeInclusive<(BlockAddr, Slot)> {
    (first, 0)..=(last, Slot::MAX)
}

impl Aside {
    /// Returns the slots.
    pub fn remove_block(&mut self, addr: BlockAddr) -> Vec<Slot> {
        self.0.extract_if(of_blocks(addr, addr), |_, _| true).map(|(key, _)| key.1).collect()
    }

    /// Returns the slots.
    pub fn remove_volume(&mut self, volume: VolumeId) -> Vec<Slot> {
        self.0.extract_if(.., |key, _| key.0.volume() == volume).map(|(key, _)| key.1).collect()
    }

    /// The copies that were set aside for a restore over the version `lost`.
    pub fn of_restore(
        &mut self,
        addr: BlockAddr,
        lost: Version,
    ) -> impl Iterator<Item = &mut Spared> {
        let copies = self.0.range_mut(of_blocks(addr, addr)).map(|(_, it)| it);
        copies.filter(move |it| it.restore.lost == lost)
    }

    pub fn extract(&mut self, is_chosen: impl Fn(ShardId) -> bool) -> Self {
        Self(self.0.extract_if(.., |_, it| is_chosen(it.shard)).collect())
    }

    /// Takes one look-up for each.
    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        let first = self.0.keys().next().map(|key| key.0.volume());
        std::iter::successors(first, |&volume| {
            let last = (BlockAddr::new(volume, BlockAddr::MAX_BLOCKS - 1), Slot::MAX);
            self.0.range((Excluded(last), Unbounded)).next().map(|(key, _)| key.0.volume())
        })
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.keys().map(|key| key.1)
    }

    /// The entries that repeat the list.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let of_copy = |addr, it: &Spared| [Some(it.entry(addr)), it.entry_of_write(addr)];
        self.0.iter().flat_map(move |(&(addr, _), it)| of_copy(addr, it)).flatten()
    }
}

impl Spared {
    pub fn new(shard: ShardId, place: Place, restore: Restore) -> Self {
        Self { shard, place, restore, restored_as: None, commit: 0 }
    }

    pub fn entry_of_write(&self, addr: BlockAddr) -> Option<Entry> {
        let (shard, addr, lost) = (self.shard.into(), addr.0, self.restore.lost.0);
        Some(Entry::Restored { shard, addr, lost, version: self.restored_as?.0 })
    }

    pub fn entry(&self, addr: BlockAddr) -> Entry {
        let Self { shard, place, restore: Restore { lost, checksum }, .. } = *self;
        let (shard, addr) = (shard.into(), addr.0);
        Entry::SetAside { shard, addr, place, lost: lost.0, restored: checksum.0 }
    }
}
