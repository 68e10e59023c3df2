//! Reads that fall through to the disk, and the copies that they leave on flash.

use std::collections::VecDeque;

use onecopy_wire::{BlockAddr, ShardId, Version};
use slab::Slab;

use super::backing::Backing;
use super::view::is_copy;
use crate::format::Place;
use crate::reads::Request;
use crate::store::Filling;
use crate::{FinishedRead, Store};

/// The most hints that wait, in either direction. Later ones are dropped.
const MAX_HINTS: usize = 4096;
/// Hints are read only while fewer reads than this are at the disk, so they delay no caller long.
const HINT_BELOW: usize = 16;

struct DiskRead {
    /// What flash held: nothing, or a copy that could not be read.
    above: Place,
    /// The caller's tag, unless it follows a hint.
    tag: Option<u64>,
    only_checks: bool,
}

impl DiskRead {
    fn new(above: Place, tag: Option<u64>) -> Self {
        Self { above, tag, only_checks: false }
    }
}

#[derive(Default)]
pub struct Promotions {
    reads: Slab<DiskRead>,
    /// Blocks that the partner keeps on flash.
    hinted: VecDeque<(ShardId, BlockAddr)>,
    /// Blocks that the partner should keep on flash.
    pub favoured: Vec<BlockAddr>,
    pub misses: u64,
}

impl Promotions {
    pub fn note_favoured(&mut self, addr: BlockAddr) {
        if self.favoured.len() < MAX_HINTS {
            self.favoured.push(addr);
        }
    }
}

impl Backing {
    pub fn read(&mut self, flash: &mut Store, shard: ShardId, addr: BlockAddr, tag: u64) {
        if let Some(resident) = self.residents.get_mut(&addr) {
            resident.is_referenced = true;
        }
        let above = flash.place(shard, addr);
        if !above.is_unwritten() || !self.read_disk(shard, addr, DiskRead::new(above, Some(tag))) {
            return flash.read(shard, addr, tag);
        }
        self.promotions.misses += 1;
        self.promotions.note_favoured(addr);
    }

    pub fn read_to_check(&mut self, flash: &mut Store, shard: ShardId, addr: BlockAddr, tag: u64) {
        let read = DiskRead { above: flash.place(shard, addr), tag: Some(tag), only_checks: true };
        match read.above.is_unwritten() && self.read_disk(shard, addr, read) {
            true => self.promotions.misses += 1,
            false => flash.read(shard, addr, tag),
        }
    }

    /// Reads the disk's version of a block that flash shadows.
    pub fn read_shadowed(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        let read = DiskRead::new(Place::default(), Some(tag));
        assert!(self.read_disk(shard, addr, read), "the disk has the version");
    }

    /// Passes a caller's read that flash has failed on to the disk, if that has the same bytes.
    pub fn falls_through(&mut self, read: &FinishedRead) -> bool {
        let Request { shard, addr, place: above, .. } = read.request;
        read.has_failed()
            && is_copy(self.disk.place(shard, addr), above)
            && self.read_disk(shard, addr, DiskRead::new(above, Some(read.tag)))
    }

    pub fn favour(&mut self, shard: ShardId, addr: BlockAddr) {
        let hinted = &mut self.promotions.hinted;
        match self.residents.get_mut(&addr) {
            Some(resident) => resident.is_referenced = true,
            None if hinted.len() < MAX_HINTS => hinted.push_back((shard, addr)),
            None => {}
        }
    }

    pub fn can_read_favoured(&self) -> bool {
        let Promotions { hinted, reads, .. } = &self.promotions;
        !hinted.is_empty() && reads.len() < HINT_BELOW.min(self.room())
    }

    /// How many more copies flash takes. Without a limit none would leave again.
    fn room(&self) -> usize {
        self.limit.map_or(0, |_| self.capacity.saturating_sub(self.occupancy()))
    }

    pub fn read_favoured(&mut self) {
        while self.can_read_favoured()
            && let Some((shard, addr)) = self.promotions.hinted.pop_front()
        {
            if !self.residents.contains_key(&addr) {
                self.read_disk(shard, addr, DiskRead::new(Place::default(), None));
            }
        }
    }

    /// Copies a block from the disk to flash, if that is still right. Returns its caller's tag.
    pub fn promote(&mut self, flash: &mut Store, read: &FinishedRead) -> Option<u64> {
        let DiskRead { above, tag, only_checks } = self.promotions.reads.remove(read.tag as usize);
        let Request { shard, addr, place, .. } = read.request;
        let is_wanted = match self.residents.get(&addr) {
            Some(resident) => !above.is_unwritten() && resident.unpublished == 0,
            None => !above.is_unwritten() || !only_checks && self.room() > 0,
        };
        // A caller's next miss tries again, but a hint comes only once.
        if tag.is_none() && !is_wanted && !self.residents.contains_key(&addr) {
            self.favour(shard, addr);
        }
        if let Some(filling @ Filling::Bytes(..)) = read.filling()
            && is_wanted
            && !self.held.has(shard)
            && !(above.is_unwritten() && is_new_to(flash, shard))
            && place.flaw.is_none()
            && (flash.place(shard, addr), self.disk.place(shard, addr)) == (above, place)
            && !flash.is_full()
            && flash.has_room()
        {
            let block = (addr, place.version);
            self.change(flash, (shard, addr), |flash, _| flash.put(shard, block, filling));
            // The disk's copy of a block that flash still had may not be durable yet.
            self.admit(shard, addr, true).is_clean = above.is_unwritten();
        }
        tag
    }

    /// Says whether the disk has the block.
    fn read_disk(&mut self, shard: ShardId, addr: BlockAddr, read: DiskRead) -> bool {
        let has_block = self.disk.place(shard, addr).version != Version::ZERO;
        if has_block {
            self.disk.read(shard, addr, self.promotions.reads.insert(read) as u64);
        }
        has_block
    }
}

/// Whether flash has had no write of the shard, as when an empty directory stands in for it. Copies
/// there would start rounds, after which the true flash no longer matches the disk.
fn is_new_to(flash: &Store, shard: ShardId) -> bool {
    let state = flash.state(shard);
    !state.complete && state.position == Version::ZERO
}
