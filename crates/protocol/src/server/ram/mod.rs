//! Storage RAM: one preallocated arena of block-sized slots, shared by the shards that a server
//! leads. Its index is the part of the directory that says "in RAM".

mod index;

use onecopy_wire::{Block, BlockAddr, Bytes, Content, Token, Version};

use self::index::Index;
use super::primary::Readership;
use super::{Arena, ServerNet};
use crate::copies::{CopyEvent, LeaseKey};
use crate::rotation::Rotation;

/// What a slot holds.
#[derive(Clone, Copy)]
pub(super) struct Resident {
    pub addr: BlockAddr,
    pub version: Version,
    pub token: Token,
    pub checksum: u32,
    /// Set while several nodes read the block, which then stays here.
    pub readership: Option<Readership>,
}

pub(super) struct Ram {
    arena: Arena,
    /// The slots that were ever used.
    slots: Vec<Option<Resident>>,
    vacant: Vec<u32>,
    index: Index,
    rotation: Rotation,
}

impl Ram {
    pub fn new(arena: Arena) -> Self {
        let capacity = arena.len() / size_of::<Block>();
        Self {
            arena,
            slots: Vec::with_capacity(capacity),
            vacant: Vec::with_capacity(capacity),
            index: Index::new(capacity),
            rotation: Rotation::new(u32::try_from(capacity).expect("RAM is under 32 TiB")),
        }
    }

    pub fn capacity(&self) -> usize {
        self.arena.len() / size_of::<Block>()
    }

    pub fn occupied(&self) -> usize {
        self.slots.len() - self.vacant.len()
    }

    /// No slot from this one on is occupied.
    pub fn high_water(&self) -> usize {
        self.slots.len()
    }

    pub fn resident(&self, slot: u32) -> Option<Resident> {
        self.slots[slot as usize]
    }

    pub fn find(&self, addr: BlockAddr) -> Option<(u32, Resident)> {
        let holds = |slot| Some((slot, self.resident(slot).filter(|it| it.addr == addr)?));
        self.index.candidates(addr).find_map(holds)
    }

    /// A slot's bytes. They outlast the removal of its copy, until the next insert.
    pub fn content(&self, slot: u32, resident: Resident) -> Content<'_> {
        let bytes = Bytes(&self.arena.as_chunks().0[slot as usize]);
        Content { checksum: resident.checksum, bytes }
    }

    /// Notes that a copy was lent to a reader who would have liked to keep it.
    pub fn touch(&mut self, slot: u32, readership: Option<Readership>) {
        if let Some(resident) = &mut self.slots[slot as usize] {
            resident.readership = readership;
            self.rotation.remove(slot);
            self.rotation.push_newest(slot);
        }
    }

    /// Adds a copy, in place of the oldest if there is no room. The capacity is not zero.
    pub fn insert(
        &mut self,
        net: &mut dyn ServerNet,
        lease: LeaseKey,
        it: Resident,
        bytes: &Block,
    ) {
        if self.occupied() == self.capacity() {
            self.remove(net, self.rotation.oldest());
        }
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        let Resident { addr, token, version, .. } = it;
        net.observe(CopyEvent::Installed { addr, token, version, lease });
        self.arena.as_chunks_mut().0[slot as usize] = *bytes;
        self.slots[slot as usize] = Some(it);
        self.index.insert(addr, slot);
        self.rotation.push_newest(slot);
    }

    pub fn remove(&mut self, net: &mut dyn ServerNet, slot: u32) {
        let Resident { addr, token, .. } = self.slots[slot as usize].take().expect("it is in use");
        self.index.remove(addr, slot);
        self.rotation.remove(slot);
        self.vacant.push(slot);
        net.observe(CopyEvent::Removed { addr, token });
    }

    pub fn remove_where(&mut self, net: &mut dyn ServerNet, goes: impl Fn(BlockAddr) -> bool) {
        for slot in 0..self.slots.len() as u32 {
            if self.resident(slot).is_some_and(|resident| goes(resident.addr)) {
                self.remove(net, slot);
            }
        }
    }
}
