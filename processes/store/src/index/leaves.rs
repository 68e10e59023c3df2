//! The places of blocks, a stripe at a time, in 20.5 bytes each whatever their versions are.
//! A stripe that holds only discards has a shorter form.

use onecopy_server_rules::disk::{Cause, Flaw};
use onecopy_wire::Version;

use super::discards::{Discards, RecordId};
use crate::device::Slot;
use crate::format::{Body, Location, Place, STRIPE, Sum};

// No block is in the first heads' slots, in any format.
const EMPTY: Slot = 0;
const ERASED: Slot = 1;

// A block's four bits in `Leaf::notes`.
const CAUSE: u64 = 0b0011;
const IS_LOST: u64 = 0b0100;
const HAS_CRC: u64 = 0b1000;
const CAUSES: [Option<Cause>; 4] =
    [None, Some(Cause::Unreadable), Some(Cause::Disputed), Some(Cause::Missing)];

/// Each shard's last chunk is partly empty, and a server may have hundreds of shards.
const CHUNK: usize = 1 << 10;

pub type LeafId = u32;

/// From this id on, a leaf is a record of [`Discards`].
const SHORT: LeafId = 1 << 31;

fn record(leaf: LeafId) -> Option<RecordId> {
    leaf.checked_sub(SHORT)
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
struct Packed {
    version: u64,
    sum: u64,
    slot: Slot,
}

#[derive(Default, PartialEq, Eq)]
struct Leaf {
    blocks: [Packed; STRIPE],
    notes: u64,
}

const _: () = assert!(size_of::<Leaf>() == 328);

/// Leaves, each with the places of one stripe.
#[derive(Default)]
pub struct Leaves {
    /// In pieces, so that growing copies no leaf.
    chunks: Vec<Vec<Leaf>>,
    /// Of the leaves ever used.
    count: usize,
    unused: Vec<LeafId>,
    discards: Discards,
    /// Of those that are not unwritten.
    pub block_count: usize,
}

impl Leaves {
    pub fn len(&self) -> usize {
        self.count - self.unused.len() + self.discards.len
    }

    /// A leaf of unwritten blocks.
    pub fn add(&mut self) -> LeafId {
        self.unused.pop().unwrap_or_else(|| {
            if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK) {
                // A small shard should not take a huge page.
                self.chunks.push(Vec::with_capacity(if self.count == 0 { 0 } else { CHUNK }));
            }
            self.chunks[self.count / CHUNK].push(Leaf::default());
            self.count += 1;
            let leaf = LeafId::try_from(self.count - 1).ok().filter(|&leaf| leaf < SHORT);
            leaf.expect("a shard's index is under 700 GB")
        })
    }

    /// The same places, in a leaf that can be changed.
    pub fn expand(&mut self, leaf: LeafId) -> LeafId {
        let Some(record) = record(leaf) else { return leaf };
        let (versions, leaf) = (self.discards.remove(record), self.add());
        self.leaf_mut(leaf).blocks =
            versions.map(|version| Packed { version, sum: 0, slot: EMPTY });
        leaf
    }

    /// The reverse, if it holds only discards.
    pub fn shrink(&mut self, leaf: LeafId) -> LeafId {
        let Leaf { blocks, notes } = self.leaf(leaf);
        let has_only_discards = *notes == 0 && blocks.iter().all(|it| it.slot == EMPTY);
        let versions = has_only_discards.then(|| blocks.map(|it| it.version));
        let Some(record) = versions.and_then(|it| self.discards.add(it, SHORT)) else {
            return leaf;
        };
        *self.leaf_mut(leaf) = Leaf::default();
        self.unused.push(leaf);
        SHORT + record
    }

    #[cfg(test)]
    pub fn memory(&self) -> usize {
        self.count * size_of::<Leaf>() + self.discards.memory()
    }

    /// Gives a leaf back, and returns what it held.
    pub fn remove(&mut self, leaf: LeafId) -> [Place; STRIPE] {
        let leaf = self.expand(leaf);
        self.unused.push(leaf);
        std::array::from_fn(|at| self.replace(leaf, at, Place::default()))
    }

    pub fn is_unwritten(&self, leaf: LeafId) -> bool {
        *self.leaf(leaf) == Leaf::default()
    }

    pub fn has_flaw(&self, leaf: LeafId) -> bool {
        record(leaf).is_none() && self.leaf(leaf).notes & (u64::MAX / 15 * CAUSE) != 0
    }

    pub fn newest(&self, leaf: LeafId) -> Version {
        Version(match record(leaf) {
            Some(record) => self.discards.get(record).into_iter().fold(0, u64::max),
            None => self.leaf(leaf).blocks.iter().map(|it| it.version).fold(0, u64::max),
        })
    }

    /// Every slot that a leaf names.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let blocks = self.chunks.iter().flatten().flat_map(|leaf| &leaf.blocks);
        blocks.map(|it| it.slot).filter(|slot| ![EMPTY, ERASED].contains(slot))
    }

    pub fn places(&self, leaf: LeafId) -> [Place; STRIPE] {
        match record(leaf) {
            Some(record) => {
                self.discards.get(record).map(|it| Place::sound(Version(it), Body::Empty))
            }
            None => std::array::from_fn(|at| self.get(leaf, at)),
        }
    }

    pub fn get(&self, leaf: LeafId, at: usize) -> Place {
        if record(leaf).is_some() {
            return self.places(leaf)[at];
        }
        let leaf = self.leaf(leaf);
        let (Packed { version, sum, slot }, notes) = (leaf.blocks[at], leaf.notes >> (4 * at));
        let sum = if notes & HAS_CRC == 0 { Sum::Checksum(sum) } else { Sum::Crc(sum as u32) };
        let body = match slot {
            EMPTY => Body::Empty,
            ERASED => Body::Erased,
            slot => Body::At(Location { slot, sum }),
        };
        let is_lost = notes & IS_LOST != 0;
        let flaw = CAUSES[(notes & CAUSE) as usize].map(|cause| Flaw { cause, is_lost });
        Place { version: Version(version), body, flaw }
    }

    pub fn replace(&mut self, leaf: LeafId, at: usize, place: Place) -> Place {
        let old = self.get(leaf, at);
        self.block_count += usize::from(!place.is_unwritten());
        self.block_count -= usize::from(!old.is_unwritten());
        let (slot, sum, mut notes) = match place.body {
            Body::Empty => (EMPTY, 0, 0),
            Body::Erased => (ERASED, 0, 0),
            Body::At(Location { slot, sum: Sum::Checksum(sum) }) => (slot, sum, 0),
            Body::At(Location { slot, sum: Sum::Crc(sum) }) => (slot, sum.into(), HAS_CRC),
        };
        if let Some(Flaw { cause, is_lost }) = place.flaw {
            notes |= CAUSES.iter().position(|&it| it == Some(cause)).expect("all are there") as u64;
            notes |= if is_lost { IS_LOST } else { 0 };
        }
        let leaf = self.leaf_mut(leaf);
        leaf.blocks[at] = Packed { version: place.version.0, sum, slot };
        leaf.notes = leaf.notes & !(15 << (4 * at)) | notes << (4 * at);
        old
    }

    fn leaf_mut(&mut self, leaf: LeafId) -> &mut Leaf {
        &mut self.chunks[leaf as usize / CHUNK][leaf as usize % CHUNK]
    }

    fn leaf(&self, leaf: LeafId) -> &Leaf {
        &self.chunks[leaf as usize / CHUNK][leaf as usize % CHUNK]
    }
}
