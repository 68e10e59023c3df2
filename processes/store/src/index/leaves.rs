//! The places of blocks, a stripe at a time, in 20.5 bytes each whatever their versions are.
//! A stripe that holds only discards has a shorter form, and so has one of few blocks.

use onecopy_server_rules::disk::{Cause, Flaw};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BlockAddr, Version};
use smallvec::SmallVec;

use super::discards::{Discards, RecordId};
use super::within_stripe;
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

/// With more blocks than this, a leaf costs each under 50 bytes.
const MOST_LONE: usize = 6;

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

impl Packed {
    /// The low four bits of `notes` are its own.
    fn place(self, notes: u64) -> Place {
        let Self { version, sum, slot } = self;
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
}

/// A block whose stripe has no leaf.
#[derive(Clone, Copy)]
#[repr(C, packed)]
pub struct Lone {
    addr: BlockAddr,
    block: Packed,
    notes: u8,
}

impl Lone {
    pub fn addr(&self) -> BlockAddr {
        self.addr
    }

    /// Of its stripe.
    pub fn first(&self) -> BlockAddr {
        BlockAddr(self.addr().stripe() * STRIPE_BLOCKS)
    }

    pub fn shares_stripe(&self, other: &Self) -> bool {
        self.first() == other.first()
    }

    pub fn place(&self) -> Place {
        { self.block }.place(self.notes.into())
    }
}

/// A stripe in either form.
#[derive(Clone, Copy)]
pub enum Stripe<'a> {
    Leaf(LeafId),
    Lone(&'a [Lone]),
}

#[derive(Default)]
struct Leaf {
    blocks: [Packed; STRIPE],
    notes: u64,
}

const _: () = assert!(size_of::<Leaf>() == 328 && size_of::<Lone>() == 29);

/// Leaves, each with the places of one stripe.
#[derive(Default)]
pub struct Leaves {
    /// In pieces, so that growing copies no leaf.
    chunks: Vec<Vec<Leaf>>,
    /// Of the leaves ever used.
    count: usize,
    unused: Vec<LeafId>,
    discards: Discards,
}

impl Leaves {
    /// A leaf of unwritten blocks.
    fn add(&mut self) -> LeafId {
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
        let versions = versions.filter(|it| *it != [0; STRIPE]);
        let Some(record) = versions.and_then(|it| self.discards.add(it, SHORT)) else {
            return leaf;
        };
        self.free(leaf);
        SHORT + record
    }

    /// A leaf with these blocks of one stripe.
    pub fn gather(&mut self, blocks: &[Lone]) -> LeafId {
        let id = self.add();
        let leaf = self.leaf_mut(id);
        for &Lone { addr, block, notes } in blocks {
            leaf.blocks[within_stripe(addr)] = block;
            leaf.notes |= u64::from(notes) << (4 * within_stripe(addr));
        }
        id
    }

    /// The reverse, if it has few. `addr` is in its stripe.
    pub fn scatter(&mut self, id: LeafId, addr: BlockAddr) -> Option<SmallVec<[Lone; MOST_LONE]>> {
        let written = record(id).is_none().then(|| self.written(id));
        let written = written.filter(|it| it.count_ones() as usize <= MOST_LONE)?;
        let leaf = self.leaf(id);
        let blocks = (0..STRIPE).filter(|at| written >> at & 1 == 1).map(|at| Lone {
            addr: BlockAddr(addr.stripe() * STRIPE_BLOCKS + at as u64),
            block: leaf.blocks[at],
            notes: (leaf.notes >> (4 * at) & 15) as u8,
        });
        let blocks = blocks.collect();
        self.free(id);
        Some(blocks)
    }

    #[cfg(test)]
    pub fn memory(&self) -> usize {
        self.count * size_of::<Leaf>() + self.discards.memory()
    }

    /// Gives a leaf back, and returns what it held.
    pub fn remove(&mut self, leaf: LeafId) -> [Place; STRIPE] {
        let (places, leaf) = (self.places(Stripe::Leaf(leaf)), self.expand(leaf));
        self.free(leaf);
        places
    }

    /// A bit for each block that is not unwritten, in a leaf that can be changed.
    pub fn written(&self, leaf: LeafId) -> u16 {
        let Leaf { blocks, notes } = self.leaf(leaf);
        let is_written = |at: usize| blocks[at] != Packed::default() || notes >> (4 * at) & 15 != 0;
        (0..STRIPE).fold(0, |bits, at| bits | u16::from(is_written(at)) << at)
    }

    pub fn has_flaw(&self, stripe: Stripe<'_>) -> bool {
        match stripe {
            Stripe::Leaf(leaf) => {
                record(leaf).is_none() && self.leaf(leaf).notes & (u64::MAX / 15 * CAUSE) != 0
            }
            Stripe::Lone(blocks) => blocks.iter().any(|it| u64::from(it.notes) & CAUSE != 0),
        }
    }

    pub fn newest(&self, stripe: Stripe<'_>) -> Version {
        Version(match stripe {
            Stripe::Leaf(leaf) => match record(leaf) {
                Some(record) => self.discards.get(record).into_iter().fold(0, u64::max),
                None => self.leaf(leaf).blocks.iter().map(|it| it.version).fold(0, u64::max),
            },
            Stripe::Lone(blocks) => blocks.iter().map(|it| it.block.version).fold(0, u64::max),
        })
    }

    /// Every slot that a leaf names.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let blocks = self.chunks.iter().flatten().flat_map(|leaf| &leaf.blocks);
        blocks.map(|it| it.slot).filter(|slot| ![EMPTY, ERASED].contains(slot))
    }

    pub fn places(&self, stripe: Stripe<'_>) -> [Place; STRIPE] {
        match stripe {
            Stripe::Leaf(leaf) => match record(leaf) {
                Some(record) => {
                    self.discards.get(record).map(|it| Place::sound(Version(it), Body::Empty))
                }
                None => std::array::from_fn(|at| self.get(leaf, at)),
            },
            Stripe::Lone(blocks) => {
                let mut places = [Place::default(); STRIPE];
                blocks.iter().for_each(|it| places[within_stripe(it.addr)] = it.place());
                places
            }
        }
    }

    pub fn get(&self, leaf: LeafId, at: usize) -> Place {
        if record(leaf).is_some() {
            return self.places(Stripe::Leaf(leaf))[at];
        }
        let leaf = self.leaf(leaf);
        leaf.blocks[at].place(leaf.notes >> (4 * at))
    }

    pub fn replace(&mut self, leaf: LeafId, at: usize, place: Place) -> Place {
        let old = self.get(leaf, at);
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

    fn free(&mut self, leaf: LeafId) {
        *self.leaf_mut(leaf) = Leaf::default();
        self.unused.push(leaf);
    }

    fn leaf_mut(&mut self, leaf: LeafId) -> &mut Leaf {
        &mut self.chunks[leaf as usize / CHUNK][leaf as usize % CHUNK]
    }

    fn leaf(&self, leaf: LeafId) -> &Leaf {
        &self.chunks[leaf as usize / CHUNK][leaf as usize % CHUNK]
    }
}
