//! Finds a block's slot. It never pauses to grow or to clear tombstones.

use onecopy_wire::BlockAddr;
use onecopy_wire::block::mix;

use onecopy_policy::prefetch::prefetch;

const END: u32 = u32::MAX;

/// A hash table whose chains run through the slots' numbers. It grows by splitting one bucket at a
/// time, which is linear hashing.
pub(crate) struct Index {
    heads: Vec<u32>,
    next: Vec<u32>,
}

impl Index {
    pub fn new(slots: usize) -> Self {
        Self { heads: vec![END; slots.max(1)], next: vec![0; slots] }
    }

    /// How many slots it has room for.
    pub fn slots(&self) -> usize {
        self.next.len()
    }

    /// Makes room for one more slot. `addr_of` tells what the listed slots hold.
    pub fn grow(&mut self, addr_of: impl Fn(u32) -> BlockAddr) {
        let split = self.heads.len() - (1 << self.heads.len().ilog2());
        self.heads.push(END);
        self.next.push(END);
        let mut slot = std::mem::replace(&mut self.heads[split], END);
        while slot != END {
            let next = self.next[slot as usize];
            self.insert(addr_of(slot), slot);
            slot = next;
        }
    }

    /// The slots that may hold the block.
    pub fn candidates(&self, addr: BlockAddr) -> impl Iterator<Item = u32> {
        let linked = |slot: u32| (slot != END).then_some(slot);
        let first = linked(self.heads[self.bucket(addr)]);
        std::iter::successors(first, move |&slot| linked(self.next[slot as usize]))
    }

    pub fn prefetch_bucket(&self, addr: BlockAddr) {
        prefetch(&self.heads, self.bucket(addr));
    }

    pub fn prefetch_first_candidate<T>(&self, addr: BlockAddr, slots: &[T]) {
        self.prefetch_slot(self.heads[self.bucket(addr)], slots);
    }

    pub fn prefetch_slot<T>(&self, slot: u32, slots: &[T]) {
        prefetch(slots, slot as usize);
        prefetch(&self.next, slot as usize);
    }

    pub fn insert(&mut self, addr: BlockAddr, slot: u32) {
        let bucket = self.bucket(addr);
        self.next[slot as usize] = std::mem::replace(&mut self.heads[bucket], slot);
    }

    pub fn remove(&mut self, addr: BlockAddr, slot: u32) {
        let (bucket, next) = (self.bucket(addr), self.next[slot as usize]);
        let link = match self.candidates(addr).take_while(|&other| other != slot).last() {
            Some(previous) => &mut self.next[previous as usize],
            None => &mut self.heads[bucket],
        };
        assert_eq!(*link, slot, "a slot is listed under its block");
        *link = next;
    }

    fn bucket(&self, addr: BlockAddr) -> usize {
        let unsplit = 1 << self.heads.len().ilog2();
        let bucket = mix(addr.0) as usize % (2 * unsplit);
        if bucket < self.heads.len() { bucket } else { bucket - unsplit }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_every_block_in_short_chains_while_it_grows() {
        let addr_of = |slot: u32| BlockAddr(u64::from(slot) * 16);
        let lists = |index: &Index, slot| index.candidates(addr_of(slot)).any(|it| it == slot);
        let mut index = Index::new(0);
        for slot in 0..1500 {
            index.grow(addr_of);
            index.insert(addr_of(slot), slot);
            assert!((0..=slot).all(|slot| lists(&index, slot)), "at {slot}");
        }
        assert!((0..1500).all(|slot| index.candidates(addr_of(slot)).count() < 12));
        (0..1500).step_by(2).for_each(|slot| index.remove(addr_of(slot), slot));
        assert!((0..1500).all(|slot| lists(&index, slot) == (slot % 2 == 1)));
    }
}
