//! The parts of the directory besides RAM: which node holds a block, and what is under way for it.

use std::hint::black_box;

use onecopy_wire::block::mix;
use onecopy_wire::inspect::DirectoryRow;
use onecopy_wire::session::Demand;
use onecopy_wire::{BlockAddr, NodeId, Time, Token, Version};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Primary;
use super::sharing::Rivalry;
use crate::server::nodes::Caller;
use crate::server::sweep::Sweep;

/// A grant that is out.
#[derive(Clone, Copy)]
pub(in crate::server) struct Holding {
    pub node: NodeId,
    pub token: Token,
    /// The committed version, since no write commits while a grant is out.
    pub version: Version,
    pub checksum: u32,
    pub(super) rivalry: Rivalry,
}

impl Holding {
    pub fn row(&self, addr: BlockAddr) -> DirectoryRow {
        DirectoryRow { addr, token: self.token, holder: Some(self.node) }
    }

    fn stands(&self, sweep: &Sweep<NodeId>) -> bool {
        !sweep.is_void(self.node, self.token)
    }
}

/// The grants that are out, in many small tables so that none is slow to grow or to list.
pub(in crate::server) struct Holdings {
    parts: Vec<FxHashMap<BlockAddr, Holding>>,
    sweep: Sweep<NodeId>,
}

impl Default for Holdings {
    fn default() -> Self {
        Self { parts: vec![FxHashMap::default(); Self::PARTS], sweep: Sweep::new(Self::PARTS) }
    }
}

impl Holdings {
    pub const PARTS: usize = 512;
    const SWEPT_PER_TICK: usize = 8;

    pub fn get(&self, addr: BlockAddr) -> Option<&Holding> {
        self.parts[Self::part_of(addr)].get(&addr).filter(|it| it.stands(&self.sweep))
    }

    pub fn preload_part(&self, addr: BlockAddr) {
        black_box(self.parts[Self::part_of(addr)].len());
    }

    pub fn part(&self, part: usize) -> impl Iterator<Item = (&BlockAddr, &Holding)> {
        self.parts[part].iter().filter(|(_, it)| it.stands(&self.sweep))
    }

    pub(super) fn get_mut(&mut self, addr: BlockAddr) -> Option<&mut Holding> {
        self.parts[Self::part_of(addr)].get_mut(&addr).filter(|it| it.stands(&self.sweep))
    }

    pub(super) fn insert(&mut self, addr: BlockAddr, holding: Holding) {
        self.parts[Self::part_of(addr)].insert(addr, holding);
    }

    pub(super) fn remove(&mut self, addr: BlockAddr) {
        self.parts[Self::part_of(addr)].remove(&addr);
    }

    /// Voids a node's grants whose tokens are older than `token`.
    pub(super) fn void_node(&mut self, node: NodeId, token: Token) {
        self.sweep.void(node, token);
    }

    /// Forgets some of the void grants.
    pub(super) fn sweep(&mut self) {
        for _ in 0..Self::SWEPT_PER_TICK {
            let Some(part) = self.sweep.next_place() else { return };
            self.parts[part].retain(|_, holding| holding.stands(&self.sweep));
        }
    }

    fn part_of(addr: BlockAddr) -> usize {
        mix(addr.0) as usize % Self::PARTS
    }
}

impl Primary {
    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }
}

/// A read that waits for bytes.
#[derive(Clone, Copy)]
pub(super) struct Reader {
    pub caller: Caller,
    /// The committed version when it arrived. Nothing older answers it.
    pub since: Version,
    pub wants_grant: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Recall {
    pub demand: Demand,
    pub sent: Time,
}

/// What is under way for one block.
#[derive(Default)]
pub(super) struct Transit {
    pub readers: SmallVec<[Reader; 1]>,
    /// The newest version that is being loaded.
    pub loading: Option<Version>,
    /// The holder's unanswered recall.
    pub recall: Option<Recall>,
    /// The uncommitted writes, in order.
    pub writes: SmallVec<[Version; 2]>,
}

impl Transit {
    fn is_over(&self) -> bool {
        self.readers.is_empty()
            && self.loading.is_none()
            && self.recall.is_none()
            && self.writes.is_empty()
    }
}

#[derive(Default)]
pub(super) struct Transits(FxHashMap<BlockAddr, Transit>);

impl Transits {
    /// The block's transit, to which the caller must add something.
    pub fn begin(&mut self, addr: BlockAddr) -> &mut Transit {
        self.0.entry(addr).or_default()
    }

    /// Changes the block's transit if it has one, and forgets it if nothing is left.
    pub fn update<T>(
        &mut self,
        addr: BlockAddr,
        change: impl FnOnce(&mut Transit) -> T,
    ) -> Option<T> {
        let transit = self.0.get_mut(&addr)?;
        let result = change(transit);
        if transit.is_over() {
            self.0.remove(&addr);
        }
        Some(result)
    }

    /// Removes the readers that `version` answers.
    pub fn take_readers(&mut self, addr: BlockAddr, version: Version) -> SmallVec<[Reader; 1]> {
        let take = |transit: &mut Transit| {
            let answered = transit.readers.iter().take_while(|it| it.since <= version).count();
            transit.readers.drain(..answered).collect()
        };
        self.update(addr, take).unwrap_or_default()
    }

    pub fn writes(&self, addr: BlockAddr) -> &[Version] {
        self.0.get(&addr).map_or(&[], |transit| &transit.writes)
    }

    pub fn readers(&self) -> impl Iterator<Item = Caller> {
        self.0.values().flat_map(|transit| &transit.readers).map(|reader| reader.caller)
    }

    pub fn recalls(&self) -> impl Iterator<Item = (BlockAddr, Recall)> {
        self.0.iter().filter_map(|(&addr, transit)| Some((addr, transit.recall?)))
    }
}
