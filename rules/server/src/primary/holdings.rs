//! The part of the directory that says which node holds a block.

use onecopy_wire::inspect::DirectoryRow;
use onecopy_wire::session::Source;
use onecopy_wire::{BlockAddr, Checksum, NodeId, Token, Version};

use super::Primary;
use super::sharing::Contention;
use crate::index::Index;
use crate::sweep::Sweep;

/// A grant that is out.
#[derive(Clone, Copy)]
pub(crate) struct Holding {
    pub addr: BlockAddr,
    pub node: NodeId,
    pub token: Token,
    /// The committed version, since no write commits while a grant is out.
    pub version: Version,
    pub checksum: Checksum,
    pub(super) contention: Contention,
    /// Set while the block was read ahead, and has had no reader.
    pub(super) fetched_from: Option<Source>,
}

const _: () = assert!(size_of::<Option<Holding>>() == 48);

impl Holding {
    pub fn row(&self) -> DirectoryRow {
        DirectoryRow { addr: self.addr, token: self.token, holder: Some(self.node) }
    }
}

/// The grants that are out. A new one takes the slot of the last that came back, which is still in
/// the processor's cache.
pub(crate) struct Holdings {
    slots: Vec<Option<Holding>>,
    vacant: Vec<u32>,
    index: Index,
    sweep: Sweep<NodeId>,
}

impl Default for Holdings {
    fn default() -> Self {
        let (slots, vacant) = Default::default();
        Self { slots, vacant, index: Index::new(0), sweep: Sweep::new(Self::PARTS) }
    }
}

impl Holdings {
    /// It is listed and swept in so many parts, so that neither takes long.
    pub const PARTS: usize = 512;
    const SWEPT_PER_TICK: usize = 8;

    pub fn get(&self, addr: BlockAddr) -> Option<&Holding> {
        self.slots[self.find(addr)?].as_ref()
    }

    pub fn all(&self) -> impl Iterator<Item = &Holding> {
        self.slots.iter().flatten().filter(|it| self.stands(it))
    }

    pub fn part(&self, part: usize) -> impl Iterator<Item = &Holding> {
        self.slots_of(part)
            .filter_map(|slot| self.slots[slot].as_ref())
            .filter(|it| self.stands(it))
    }

    pub fn prefetch_bucket(&self, addr: BlockAddr) {
        self.index.prefetch_bucket(addr);
    }

    pub fn prefetch_slot(&self, addr: BlockAddr) {
        self.index.prefetch_first_candidate(addr, &self.slots);
    }

    pub(super) fn get_mut(&mut self, addr: BlockAddr) -> Option<&mut Holding> {
        self.find(addr).and_then(|slot| self.slots[slot].as_mut())
    }

    /// The block must have no grant that stands.
    pub(super) fn insert(&mut self, holding: Holding) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.index.grow(|slot| self.slots[slot as usize].expect("it is listed").addr);
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(holding);
        self.index.insert(holding.addr, slot);
        if let Some(&next) = self.vacant.last() {
            self.index.prefetch_slot(next, &self.slots);
        }
    }

    pub(super) fn remove(&mut self, addr: BlockAddr) -> Option<Holding> {
        self.find(addr).map(|slot| self.free(slot))
    }

    /// Voids a node's grants whose tokens are older than `token`.
    pub(super) fn void_node(&mut self, node: NodeId, token: Token) {
        self.sweep.void(node, token);
    }

    /// Forgets some of the void grants.
    pub(super) fn sweep(&mut self) {
        for _ in 0..Self::SWEPT_PER_TICK {
            let Some(part) = self.sweep.next_place() else { return };
            for slot in self.slots_of(part) {
                if self.slots[slot].is_some_and(|it| !self.stands(&it)) {
                    self.free(slot);
                }
            }
        }
    }

    fn find(&self, addr: BlockAddr) -> Option<usize> {
        let is_grant = |it: &Holding| it.addr == addr && self.stands(it);
        let mut candidates = self.index.candidates(addr).map(|slot| slot as usize);
        candidates.find(|&slot| self.slots[slot].as_ref().is_some_and(is_grant))
    }

    fn free(&mut self, slot: usize) -> Holding {
        let holding = self.slots[slot].take().expect("it is in use");
        self.index.remove(holding.addr, slot as u32);
        self.vacant.push(slot as u32);
        holding
    }

    fn stands(&self, holding: &Holding) -> bool {
        !self.sweep.is_void(holding.node, holding.token)
    }

    fn slots_of(&self, part: usize) -> impl Iterator<Item = usize> + use<> {
        (part..self.slots.len()).step_by(Self::PARTS)
    }
}

impl Primary {
    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }
}
