//! Reads that fall through to the disk, and the copies that they leave on flash.

use std::collections::VecDeque;

use onecopy_protocol::disk::{Disk, Loaded};
use onecopy_wire::{BlockAddr, ShardId, Version};
use slab::Slab;

use super::backing::{Backing, put};
use crate::{FinishedRead, Store};

/// The most hints that wait, in either direction. Later ones are dropped.
const MAX_HINTS: usize = 4096;
/// Hints are read only while fewer reads than this are at the disk, so they delay no caller long.
const HINT_BELOW: usize = 16;

struct DiskRead {
    shard: ShardId,
    addr: BlockAddr,
    version: Version,
    /// The caller's tag, unless it follows a hint.
    tag: Option<u64>,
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
        if flash.version(shard, addr) != Version::ZERO || !self.read_disk(shard, addr, Some(tag)) {
            return flash.read(shard, addr, tag);
        }
        self.promotions.misses += 1;
        self.promotions.note_favoured(addr);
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
        let room = self.capacity.saturating_sub(self.residents.len());
        !hinted.is_empty() && reads.len() < HINT_BELOW.min(room)
    }

    pub fn read_favoured(&mut self) {
        while self.can_read_favoured()
            && let Some((shard, addr)) = self.promotions.hinted.pop_front()
        {
            if !self.residents.contains_key(&addr) {
                self.read_disk(shard, addr, None);
            }
        }
    }

    /// Copies a block from the disk to flash, if that is still right. Returns its caller's tag.
    pub fn promote(&mut self, flash: &mut Store, read: &FinishedRead) -> Option<u64> {
        let DiskRead { shard, addr, version, tag } =
            self.promotions.reads.remove(read.tag as usize);
        if let Loaded::Data(content) = read.loaded()
            && self.residents.len() < self.capacity
            && !self.residents.contains_key(&addr)
            && self.disk.version(shard, addr) == version
            && !flash.is_full()
            && flash.has_room()
        {
            put(flash, shard, addr, version, Some(content));
            self.admit(shard, addr, true).is_clean = true;
        }
        tag
    }

    /// Says whether the disk has the block.
    fn read_disk(&mut self, shard: ShardId, addr: BlockAddr, tag: Option<u64>) -> bool {
        let version = self.disk.version(shard, addr);
        if version != Version::ZERO {
            let key = self.promotions.reads.insert(DiskRead { shard, addr, version, tag });
            self.disk.read(shard, addr, key as u64);
        }
        version != Version::ZERO
    }
}
