//! Sets copies aside, lists them, reads them and frees them. A copy's id is its slot.

use onecopy_wire::inspect::{AsideCopy, Restore};
use onecopy_wire::version::Since;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use super::Store;
use crate::aside::{Spared, of_blocks};
use crate::device::Slot;
use crate::format::{Entry, Sum};
use crate::reads::{Owner, Request};

impl Store {
    pub(crate) fn set_aside(&mut self, shard: ShardId, addr: BlockAddr, restore: Restore) {
        for place in Vec::from_iter(self.catalog.places(shard, addr)) {
            let other = place.location().filter(|it| it.sum != Sum::Checksum(restore.checksum.0));
            let Some(slot) = other.map(|it| it.slot) else { continue };
            match self.catalog.aside.0.get(&(addr, slot)) {
                Some(it) if it.restore == restore => continue,
                Some(_) => {}
                None => self.slots.pin(slot),
            }
            let mut copy = Spared::new(shard, place, restore);
            copy.commit = self.add_entry(&copy.entry(addr));
            self.catalog.aside.0.insert((addr, slot), copy);
        }
    }

    /// Only one write can replace `lost`, so the first word of its version stands.
    pub(crate) fn note_restored(&mut self, addr: BlockAddr, lost: Version, version: Version) {
        let untold = self.catalog.aside.of_restore(addr, lost).find(|it| it.restored_as.is_none());
        let told = untold.map(|it| Spared { restored_as: Some(version), ..*it });
        let Some(entry) = told.and_then(|it| it.entry_of_write(addr)) else { return };
        let commit = self.add_entry(&entry);
        for copy in self.catalog.aside.of_restore(addr, lost) {
            (copy.restored_as, copy.commit) = (Some(version), commit);
        }
    }

    pub(crate) fn volumes_aside(&self) -> impl Iterator<Item = VolumeId> {
        self.catalog.aside.volumes()
    }

    /// In the order of their blocks.
    pub(crate) fn aside(
        &self,
        first: BlockAddr,
        last: BlockAddr,
    ) -> impl Iterator<Item = AsideCopy> {
        self.catalog.aside.0.range(of_blocks(first, last)).map(|(&(addr, slot), it)| AsideCopy {
            addr,
            id: slot.into(),
            version: (!it.place.is_missing()).then_some(it.place.version),
            restore: it.restore,
            is_durable: it.commit <= self.sealed,
            restored_as: Since(it.restored_as),
        })
    }

    /// Says whether there is such a copy.
    pub(crate) fn read_aside(&mut self, addr: BlockAddr, slot: Slot, tag: u64) -> bool {
        let Some(&Spared { shard, place, .. }) = self.catalog.aside.0.get(&(addr, slot)) else {
            return false;
        };
        self.start_read(Request { owner: Owner::Operator, shard, addr, place }, tag);
        true
    }

    pub(crate) fn free_aside(&mut self, shard: ShardId, addr: BlockAddr) {
        let slots = self.catalog.aside.remove_block(addr);
        if !slots.is_empty() {
            let commit = self.add_entry(&Entry::AsideFreed { shard: shard.into(), addr: addr.0 });
            slots.into_iter().for_each(|slot| self.slots.unpin_in(slot, commit));
        }
    }
}
