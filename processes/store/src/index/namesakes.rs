//! Finds the ids that have a block of some number, so that no read has to try every snapshot.
//!
//! A stripe's region depends on its id, so the regions cannot tell. Here each stripe has one word:
//! a hash of its number, its id, and a bit for each of its blocks.

use onecopy_wire::block::{STRIPE_BLOCKS, mix};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, VolumeId};

use super::{splice, within_stripe};

/// As many as a shard has regions, so that an insertion moves as little.
const LISTS: usize = 256;
const ID_SHIFT: u32 = u16::BITS;
const HASH_SHIFT: u32 = ID_SHIFT + VolumeId::MAX.0.count_ones();

const _: () = assert!(HASH_SHIFT == 40 && STRIPE_BLOCKS == u16::BITS as u64);

/// Each list is in the order of hashes and then ids. Two stripes may have the same of both.
#[derive(Default)]
pub struct Namesakes(Vec<Vec<u64>>);

impl Namesakes {
    /// Notes which blocks the stripe of `addr` had, and which it has now.
    pub fn note(&mut self, addr: BlockAddr, old: u16, new: u16) {
        // No snapshot keeps such a block, and its marker should cost little.
        if old == new || addr.block() >= Snapshot::MAX_BLOCKS {
            return;
        }
        self.0.resize_with(LISTS, Vec::new);
        let (list, key) = locate(addr);
        let list = &mut self.0[list];
        let start = list.partition_point(|&it| it < key);
        let place = match old {
            0 => start..start,
            _ => {
                let at = list[start..].iter().position(|&it| it == key | u64::from(old));
                let at = start + at.expect("every stripe has been noted");
                at..at + 1
            }
        };
        splice(list, place, (new != 0).then_some(key | u64::from(new)).as_slice());
    }

    /// In rising order, every id from that of `from` on which has its block, and rarely another.
    pub fn ids(&self, from: BlockAddr) -> impl Iterator<Item = VolumeId> {
        let (list, key) = locate(from);
        let list = self.0.get(list).map_or(&[][..], Vec::as_slice);
        (list[list.partition_point(|&it| it < key)..].iter())
            .take_while(move |&it| it >> HASH_SHIFT == key >> HASH_SHIFT)
            .filter(move |&it| it >> within_stripe(from) & 1 == 1)
            .map(|it| VolumeId((it >> ID_SHIFT) as u32 & VolumeId::MAX.0))
    }

    #[cfg(test)]
    pub fn memory(&self) -> usize {
        self.0.iter().map(|it| it.capacity() * size_of::<u64>()).sum()
    }
}

/// A stripe's list, and its word without any block.
fn locate(addr: BlockAddr) -> (usize, u64) {
    let hash = mix(addr.block() / STRIPE_BLOCKS);
    (
        hash as usize % LISTS,
        hash >> HASH_SHIFT << HASH_SHIFT | u64::from(addr.volume().0) << ID_SHIFT,
    )
}
