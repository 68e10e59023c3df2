//! The frames of an engine that keeps the bytes itself: which blocks it holds, and by what right.

use std::io;
use std::sync::Arc;

use onecopy_node_rules::{Frame, Frames, Grant};
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::{Block, BlockAddr, Time, Version};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::arena::{Allocator, Page};
use crate::budget::{Account, Budget};
use crate::grant_slots::{Checker, Issuer};

const MAX_CAPACITY: usize = 1 << 28;
/// Buffers for bytes on their way to or from the engine. More are mapped if need be.
const TRANSIT_BUFFERS: usize = 256;

/// One lane's frames of an engine. No read is answered from it.
pub struct Register {
    issuer: Issuer,
    account: Account,
    allocator: Allocator,
    /// Each with the number of calls that got its grant, and may have handed it to the engine.
    frames: Slab<(Frame, Grant, usize)>,
    indexes: FxHashMap<BlockAddr, usize>,
    /// The last victim. An engine that sends its notices never fills the register.
    hand: usize,
    on_revoke: Arc<dyn Fn(BlockAddr, Grant) + Send + Sync>,
}

impl Register {
    /// Makes a register of `capacity` entries for a cluster of `shards`. Grants count on from
    /// `serial`, which is drawn at random so that those of an earlier process name nothing.
    pub fn new(
        capacity: usize,
        shards: usize,
        serial: u64,
        on_revoke: impl Fn(BlockAddr, Grant) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Ok(Self::in_lanes(1, capacity, shards, serial, on_revoke)?.remove(0))
    }

    /// The same, as one register for each lane. They share the capacity and the [`Checker`].
    pub fn in_lanes(
        lanes: usize,
        capacity: usize,
        shards: usize,
        serial: u64,
        on_revoke: impl Fn(BlockAddr, Grant) + Send + Sync + 'static,
    ) -> io::Result<Vec<Self>> {
        if capacity > MAX_CAPACITY {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let checker = Checker::new(capacity, lanes, shards, serial);
        let (budget, on_revoke) = (Budget::new(capacity, lanes), Arc::new(on_revoke));
        let allocators = Allocator::for_lanes(lanes, TRANSIT_BUFFERS, TRANSIT_BUFFERS)?;
        let register = |(lane, allocator)| Self {
            issuer: Issuer::new(checker.clone()),
            account: budget.account(lane),
            allocator,
            frames: Slab::with_capacity(capacity / lanes),
            indexes: FxHashMap::with_capacity_and_hasher(capacity / lanes, Default::default()),
            hand: 0,
            on_revoke: on_revoke.clone(),
        };
        Ok(allocators.into_iter().enumerate().map(register).collect())
    }

    /// A handle for other threads.
    pub fn checker(&self) -> Checker {
        self.issuer.checker.clone()
    }

    /// What it shares with the other lanes.
    pub fn budget(&self) -> Budget {
        self.account.budget().clone()
    }

    fn entry(&self, addr: BlockAddr) -> Option<&(Frame, Grant, usize)> {
        self.frames.get(*self.indexes.get(&addr)?)
    }

    /// It knows no ages, so the lane that has the most frames sheds.
    fn show_size(&mut self) {
        let rough = self.occupied().div_ceil(self.account.fair / 64 + 1);
        let stamp = (rough > 0).then(|| (MAX_CAPACITY * 2 - rough) as u64);
        self.account.show_queues([stamp; 2], 0);
    }
}

impl Frames for Register {
    type Page = Page;

    fn page(&mut self, bytes: &Block) -> Page {
        self.allocator.page(bytes)
    }

    fn capacity(&self) -> usize {
        self.account.capacity()
    }

    fn occupied(&self) -> usize {
        self.indexes.len()
    }

    fn slots(&self) -> usize {
        self.frames.capacity()
    }

    fn install(&mut self, frame: Frame, _: Page) {
        let index = self.frames.insert((frame, self.issuer.begin(frame.addr, frame.lease), 1));
        assert!(self.indexes.insert(frame.addr, index).is_none(), "{:?} has a frame", frame.addr);
        self.account.note_install();
        self.show_size();
    }

    fn regrant(&mut self, frame: Frame) {
        let (old, grant, _) =
            self.frames.get_mut(self.indexes[&frame.addr]).expect("it is indexed");
        *old = frame;
        self.issuer.move_to(*grant, frame.lease);
    }

    fn remove(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let (frame, grant, _) = self.frames.remove(self.indexes.remove(&addr)?);
        self.issuer.end(grant);
        self.account.note_removal();
        self.show_size();
        Some((frame, None, 0))
    }

    fn revoke(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let grant = self.grant_of(addr)?;
        let removed = self.remove(addr);
        (self.on_revoke)(addr, grant);
        removed
    }

    fn get(&self, addr: BlockAddr) -> Option<(Frame, Option<Page>)> {
        Some((self.entry(addr)?.0, None))
    }

    fn are_engines(&self) -> bool {
        true
    }

    fn grant_of(&self, addr: BlockAddr) -> Option<Grant> {
        Some(self.entry(addr)?.1)
    }

    fn block_of(&self, grant: Grant) -> Option<BlockAddr> {
        self.issuer.checker.block_of(grant)
    }

    fn share(&mut self, addr: BlockAddr, takers: usize) {
        self.frames[self.indexes[&addr]].2 = takers;
    }

    fn lose_taker(&mut self, addr: BlockAddr) -> bool {
        let (_, _, takers) = &mut self.frames[self.indexes[&addr]];
        *takers = takers.checked_sub(1).expect("each taker was counted");
        *takers == 0
    }

    fn hit(&self, _: BlockAddr, _: Time) -> Option<(Version, Page)> {
        None
    }

    fn take_recent_hits(&mut self, _: BlockAddr) -> u8 {
        0
    }

    fn make_room(&mut self) -> Option<BlockAddr> {
        let held = self.occupied();
        let overdraws = held == 0 || 2 * held < self.account.fair && self.account.may_overdraw();
        let evicts = self.account.is_full() && !overdraws;
        self.account.replace(evicts);
        evicts.then(|| self.victim())
    }

    fn surplus(&mut self) -> Option<BlockAddr> {
        (self.occupied() > 0 && self.account.is_debtor()).then(|| self.victim())
    }

    fn victim(&mut self) -> BlockAddr {
        assert!(self.occupied() > 0, "a victim is one of the frames");
        loop {
            self.hand = (self.hand + 1) % self.slots();
            if let Some(frame) = self.frame_at(self.hand) {
                return frame.addr;
            }
        }
    }

    fn frame_at(&self, index: usize) -> Option<Frame> {
        Some(self.frames.get(index)?.0)
    }

    fn set_lease(&mut self, lease: LeaseKey, until: Time) {
        self.issuer.set_lease(lease, until);
    }
}
