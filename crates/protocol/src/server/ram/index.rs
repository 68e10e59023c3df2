//! Finds a block's slot. It is sized once, so it never pauses to grow or to clear tombstones.

use onecopy_wire::BlockAddr;
use onecopy_wire::block::mix;

const END: u32 = u32::MAX;

/// A hash table whose chains run through the slots' numbers.
pub(super) struct Index {
    heads: Vec<u32>,
    next: Vec<u32>,
}

impl Index {
    pub fn new(slots: usize) -> Self {
        Self { heads: vec![END; slots.max(1)], next: vec![0; slots] }
    }

    /// The slots that may hold the block.
    pub fn candidates(&self, addr: BlockAddr) -> impl Iterator<Item = u32> {
        let linked = |slot: u32| (slot != END).then_some(slot);
        let first = linked(self.head(addr));
        std::iter::successors(first, move |&slot| linked(self.next[slot as usize]))
    }

    /// The first candidate, or a number above any slot's.
    pub fn head(&self, addr: BlockAddr) -> u32 {
        self.heads[self.bucket(addr)]
    }

    pub fn insert(&mut self, addr: BlockAddr, slot: u32) {
        let bucket = self.bucket(addr);
        self.next[slot as usize] = std::mem::replace(&mut self.heads[bucket], slot);
    }

    pub fn remove(&mut self, addr: BlockAddr, slot: u32) {
        let (bucket, next) = (self.bucket(addr), self.next[slot as usize]);
        match self.candidates(addr).take_while(|&other| other != slot).last() {
            Some(previous) => self.next[previous as usize] = next,
            None => self.heads[bucket] = next,
        }
    }

    fn bucket(&self, addr: BlockAddr) -> usize {
        (((mix(addr.0) >> 32) * self.heads.len() as u64) >> 32) as usize
    }
}
