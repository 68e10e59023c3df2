//! Finds the block that a lane lends most, and shows it to the server's other lanes.
//!
//! They lend it while it stands. Its own lane withdraws it before any step that could make it old,
//! and that takes effect in all of them at once, so no write waits for another lane.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_wire::{Block, BlockAddr, Checksum, Time, Token, Version};
use rustc_hash::FxHashSet;

use crate::ConnId;

const COUNTERS: usize = 32;
/// By then the other lanes have had the report that shows it.
const TICKS_TO_SPREAD: u32 = 2;

/// A copy in one lane's RAM, as the others see it.
#[derive(Debug)]
pub(crate) struct HotBlock {
    pub addr: BlockAddr,
    pub version: Version,
    pub checksum: Checksum,
    pub bytes: Block,
    /// A node is told this only along with a loan of the block, so it has passed all the checks.
    pub ticket: Token,
    pub shown: Time,
    /// The end of its primary's lease, or zero for good once it is withdrawn.
    pub until: AtomicU64,
}

impl HotBlock {
    pub fn stands(&self, now: Time) -> bool {
        now.0 < self.until.load(SeqCst)
    }
}

/// A lane's own hot block. Dropping it withdraws the block.
pub(super) struct Showing {
    pub block: Arc<HotBlock>,
    ticks: u32,
    /// How often it was lent in this tick, and to whom.
    pub loans: u32,
    told: FxHashSet<ConnId>,
}

impl Showing {
    pub fn new(block: HotBlock) -> Self {
        Self { block: Arc::new(block), ticks: 0, loans: 0, told: FxHashSet::default() }
    }

    pub fn tick(&mut self, leased_until: Time) {
        self.block.until.store(leased_until.0, SeqCst);
        (self.ticks, self.loans) = (self.ticks.saturating_add(1), 0);
        self.told.clear();
    }
}

impl Drop for Showing {
    fn drop(&mut self) {
        self.block.until.store(0, SeqCst);
    }
}

#[derive(Default)]
pub(crate) struct Hottest {
    /// A slot, and by how much its loans in this tick outnumber those of the others counted here.
    counters: [(u32, u32); COUNTERS],
    pub(super) showing: Option<Showing>,
}

impl Hottest {
    /// Returns a ticket, if the borrower is due one.
    pub fn note_loan(&mut self, addr: BlockAddr, slot: u32, conn: ConnId) -> Option<Token> {
        if let Some(showing) = self.showing.as_mut().filter(|it| it.block.addr == addr) {
            showing.loans += 1;
            let is_due = showing.ticks > TICKS_TO_SPREAD && showing.told.insert(conn);
            return is_due.then_some(showing.block.ticket);
        }
        let counter = &mut self.counters[slot as usize % COUNTERS];
        *counter = match *counter {
            (leader, lead) if leader == slot || lead == 0 => (slot, lead + 1),
            (leader, lead) => (leader, lead - 1),
        };
        None
    }

    pub fn shown(&self) -> Option<Arc<HotBlock>> {
        self.showing.as_ref().map(|it| Arc::clone(&it.block))
    }

    pub fn withdraw(&mut self) {
        self.showing = None;
    }

    /// By its address, as a copy's slot changes when the lane's RAM shrinks.
    pub(super) fn withdraw_block(&mut self, addr: BlockAddr) {
        self.showing.take_if(|it| it.block.addr == addr);
    }

    /// The slot that was lent most since the last call, of those not shown, and how often at least.
    pub(super) fn take_leader(&mut self) -> (u32, u32) {
        std::mem::take(&mut self.counters).into_iter().max_by_key(|it| it.1).unwrap_or_default()
    }
}
