//! The part of the directory that says which node holds a block.

use onecopy_wire::inspect::DirectoryRow;
use onecopy_wire::session::Source;
use onecopy_wire::{BlockAddr, Checksum, NodeId, Token, Version};

use super::sharing::Contention;
use crate::cache::Index;
use crate::cache::Sweep;
use crate::sessions::Account;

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
    /// Its node reads it under a write of its own, so no write recalls it until that is safe.
    pub(super) is_kept: bool,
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
    /// Whose allowance each slot's grant counts against, until the slot is free.
    accounts: Vec<Option<Account>>,
    /// By account, how many slots that is.
    charged: Vec<usize>,
    vacant: Vec<u32>,
    index: Index,
    sweep: Sweep<NodeId>,
}

impl Default for Holdings {
    fn default() -> Self {
        let (slots, accounts, charged, vacant) = Default::default();
        Self {
            slots,
            accounts,
            charged,
            vacant,
            index: Index::new(0),
            sweep: Sweep::new(Self::PARTS),
        }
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
    pub(super) fn insert(&mut self, holding: Holding, account: Option<Account>) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.index.grow(|slot| self.slots[slot as usize].expect("it is listed").addr);
            self.slots.push(None);
            self.accounts.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(holding);
        self.accounts[slot as usize] = account;
        if let Some(account) = account.map(|it| it as usize) {
            self.charged.resize(self.charged.len().max(account + 1), 0);
            self.charged[account] += 1;
        }
        self.index.insert(holding.addr, slot);
        if let Some(&next) = self.vacant.last() {
            self.index.prefetch_slot(next, &self.slots);
        }
    }

    /// Void grants count until they are swept, as they take memory until then.
    pub(super) fn charged_to(&self, account: Account) -> usize {
        self.charged.get(account as usize).copied().unwrap_or(0)
    }

    pub(super) fn remove(&mut self, addr: BlockAddr) -> Option<Holding> {
        self.find(addr).map(|slot| self.free(slot))
    }

    /// Voids a node's grants whose tokens are older than `token`.
    pub(super) fn void_node(&mut self, node: NodeId, token: Token) {
        self.sweep.void(node, token);
    }

    /// Forgets some of the void grants. A large table that this empties gives its memory back.
    pub(super) fn sweep(&mut self) {
        for _ in 0..Self::SWEPT_PER_TICK {
            let Some(part) = self.sweep.next_place() else { return };
            for slot in self.slots_of(part) {
                if self.slots[slot].is_some_and(|it| !self.stands(&it)) {
                    self.free(slot);
                }
            }
            if self.slots.len() > Self::PARTS && self.vacant.len() == self.slots.len() {
                return *self = Self::default();
            }
        }
    }

    fn find(&self, addr: BlockAddr) -> Option<usize> {
        let is_grant = |it: &Holding| it.addr == addr && self.stands(it);
        let mut candidates = self.index.candidates(addr).map(|slot| slot as usize);
        candidates.find(|&slot| self.slots[slot].as_ref().is_some_and(is_grant))
    }

    pub(super) fn is_swept(&self) -> bool {
        self.sweep.is_done()
    }

    fn free(&mut self, slot: usize) -> Holding {
        let holding = self.slots[slot].take().expect("it is in use");
        self.index.remove(holding.addr, slot as u32);
        if let Some(account) = self.accounts[slot].take() {
            self.charged[account as usize] -= 1;
        }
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
