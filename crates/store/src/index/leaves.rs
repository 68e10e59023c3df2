//! The places of blocks, a stripe at a time, in 14 bytes each.

use std::collections::BTreeMap;

use onecopy_wire::Version;

use crate::device::Slot;
use crate::format::{Body, Location, Place, STRIPE};

/// Stands for a version that does not pack.
const WIDE: u64 = (1 << 48) - 1;
// No block is in a head's slot.
const ZEROS: Slot = 0;
const SPOILED: Slot = 1;

/// Large enough to be mapped apart from the heap, so that only the part in use takes memory.
const CHUNK: usize = 1 << 14;

pub type LeafId = u32;
type Leaf = [Packed; STRIPE];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(2))]
struct Packed {
    version_low: u32,
    version_high: u16,
    slot: Slot,
    checksum: u32,
}

impl Packed {
    fn version(self) -> u64 {
        u64::from(self.version_high) << 32 | u64::from(self.version_low)
    }
}

/// Leaves, each with the places of one stripe.
#[derive(Default)]
pub struct Leaves {
    /// In pieces, so that growing copies no leaf.
    chunks: Vec<Vec<Leaf>>,
    /// Of the leaves ever used.
    count: usize,
    unused: Vec<LeafId>,
    wide: BTreeMap<(LeafId, usize), Version>,
}

impl Leaves {
    pub fn len(&self) -> usize {
        self.count - self.unused.len()
    }

    /// A leaf of unwritten blocks.
    pub fn add(&mut self) -> LeafId {
        self.unused.pop().unwrap_or_else(|| {
            if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK) {
                self.chunks.push(Vec::with_capacity(CHUNK));
            }
            let last = self.chunks.len() - 1;
            let leaf = last * CHUNK + self.chunks[last].len();
            self.chunks[last].push(Leaf::default());
            self.count += 1;
            leaf.try_into().expect("the index is under a terabyte")
        })
    }

    /// Takes over other leaves. Returns by how much their ids have risen.
    pub fn append(&mut self, mut other: Self) -> LeafId {
        let first = (self.chunks.len() * CHUNK) as LeafId;
        self.unused.extend(other.unused.iter().map(|leaf| first + leaf));
        self.wide.extend(other.wide.iter().map(|(&(leaf, at), &it)| ((first + leaf, at), it)));
        self.chunks.append(&mut other.chunks);
        self.count += other.count;
        first
    }

    /// Gives a leaf back, and returns what it held.
    pub fn remove(&mut self, leaf: LeafId) -> [Place; STRIPE] {
        self.unused.push(leaf);
        std::array::from_fn(|at| self.replace(leaf, at, Place::default()))
    }

    pub fn is_unwritten(&self, leaf: LeafId) -> bool {
        *self.leaf(leaf) == Leaf::default()
    }

    /// Every slot that a leaf names.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let packed = self.chunks.iter().flat_map(|chunk| chunk.as_flattened());
        packed.map(|it| it.slot).filter(|slot| ![ZEROS, SPOILED].contains(slot))
    }

    pub fn places(&self, leaf: LeafId) -> [Place; STRIPE] {
        std::array::from_fn(|at| self.get(leaf, at))
    }

    pub fn get(&self, leaf: LeafId, at: usize) -> Place {
        let packed = self.leaf(leaf)[at];
        let version = match packed.version() {
            WIDE => self.wide[&(leaf, at)],
            bits => Version(bits),
        };
        let body = match packed.slot {
            ZEROS => Body::Zeros,
            SPOILED => Body::Spoiled,
            slot => Body::At(Location { slot, checksum: packed.checksum }),
        };
        Place { version, body }
    }

    pub fn replace(&mut self, leaf: LeafId, at: usize, place: Place) -> Place {
        let old = self.get(leaf, at);
        let bits = pack(place.version);
        if bits == WIDE {
            self.wide.insert((leaf, at), place.version);
        } else if pack(old.version) == WIDE {
            self.wide.remove(&(leaf, at));
        }
        let (slot, checksum) = match place.body {
            Body::Zeros => (ZEROS, 0),
            Body::Spoiled => (SPOILED, 0),
            Body::At(Location { slot, checksum }) => (slot, checksum),
        };
        self.chunks[leaf as usize / CHUNK][leaf as usize % CHUNK][at] =
            Packed { version_low: bits as u32, version_high: (bits >> 32) as u16, slot, checksum };
        old
    }

    fn leaf(&self, leaf: LeafId) -> &Leaf {
        &self.chunks[leaf as usize / CHUNK][leaf as usize % CHUNK]
    }
}

fn pack(version: Version) -> u64 {
    version.0.min(WIDE)
}
