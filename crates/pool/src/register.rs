//! The frames of an engine that keeps the bytes itself: which blocks it holds, and by what right.
//!
//! A grant is a round's number above a badge's index. There are more badges than frames, and the
//! spares are used in turn, so no badge is used twice in a round. Whatever the capacity, a grant
//! could recur only after 2^58 others, which is 18,000 years at 500,000 a second.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, iter};

use onecopy_protocol::copies::LeaseKey;
use onecopy_protocol::node::{Frame, Frames, Grant};
use onecopy_wire::{Block, BlockAddr, Time, Version};
use rustc_hash::FxHashMap;

use crate::arena::{Allocator, Page};
use crate::leases::Lease;

const MAX_CAPACITY: usize = 1 << 28;
/// There is a spare badge for so many frames, and a round has one grant for each spare.
const FRAMES_A_SPARE: usize = 16;
/// Buffers for bytes on their way to or from the engine. More are mapped if need be.
const TRANSIT_BUFFERS: usize = 256;

/// What other threads see of a grant.
#[derive(Default)]
struct Badge {
    /// Zero while it is spare.
    grant: AtomicU64,
    /// The shard above the epoch.
    lease: AtomicU64,
}

struct Shared {
    /// The first is never used, so that no grant is zero.
    badges: Box<[Badge]>,
    index_bits: u32,
    leases: Box<[Lease]>,
}

/// Checks a [`Register`]'s grants from any thread, without a lock.
#[derive(Clone)]
pub struct Checker(Arc<Shared>);

impl Checker {
    /// Whether the grant's buffer is readable at `now`, a reading taken since the read was called.
    #[inline]
    pub fn holds(&self, grant: Grant, now: Time) -> bool {
        let Some(badge) = self.badge(grant) else { return false };
        let lease = badge.lease.load(SeqCst);
        // The second look shows that the lease was this grant's, and not the next one's.
        self.0.leases[(lease >> 32) as usize].covers(lease as u32, now)
            && self.badge(grant).is_some()
    }

    fn badge(&self, grant: Grant) -> Option<&Badge> {
        self.0
            .badges
            .get(self.index_of(grant))
            .filter(|badge| badge.grant.load(SeqCst) == grant.0.get())
    }

    fn index_of(&self, grant: Grant) -> usize {
        (grant.0.get() & ((1 << self.0.index_bits) - 1)) as usize
    }
}

/// Where a block's frame and badge are.
#[derive(Clone, Copy)]
struct Place {
    frame: u32,
    badge: u32,
}

/// An engine's frames. No read is answered from it.
pub struct Register {
    checker: Checker,
    allocator: Allocator,
    frames: Vec<Option<Frame>>,
    indexes: FxHashMap<BlockAddr, Place>,
    vacant: Vec<u32>,
    /// By badge, its block.
    blocks: Vec<BlockAddr>,
    /// The longest unused first.
    spare_badges: VecDeque<u32>,
    round_length: u64,
    /// The last victim. An engine that sends its notices never fills the register.
    hand: usize,
    serial: u64,
    on_revoke: Box<dyn FnMut(BlockAddr, Grant) + Send>,
}

impl Register {
    /// Makes a register of `capacity` entries for a cluster of `shards`. Grants count on from
    /// `serial`, which is drawn at random so that those of an earlier process name nothing.
    pub fn new(
        capacity: usize,
        shards: usize,
        serial: u64,
        on_revoke: impl FnMut(BlockAddr, Grant) + Send + 'static,
    ) -> io::Result<Self> {
        if capacity > MAX_CAPACITY {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let spares = capacity / FRAMES_A_SPARE + 1;
        let badges = 1 + capacity + spares;
        let shared = Shared {
            badges: iter::repeat_with(Badge::default).take(badges).collect(),
            index_bits: badges.next_power_of_two().ilog2(),
            leases: iter::repeat_with(Lease::default).take(shards).collect(),
        };
        Ok(Self {
            checker: Checker(Arc::new(shared)),
            allocator: Allocator::new(TRANSIT_BUFFERS, TRANSIT_BUFFERS)?,
            frames: vec![None; capacity],
            indexes: FxHashMap::with_capacity_and_hasher(capacity, Default::default()),
            vacant: (0..capacity as u32).rev().collect(),
            blocks: vec![BlockAddr(0); badges],
            spare_badges: (1..badges as u32).collect(),
            round_length: spares as u64,
            hand: 0,
            // With room to count.
            serial: serial & (u64::MAX >> 1),
            on_revoke: Box::new(on_revoke),
        })
    }

    /// A handle for other threads.
    pub fn checker(&self) -> Checker {
        self.checker.clone()
    }

    fn badge(&self, index: u32) -> &Badge {
        &self.checker.0.badges[index as usize]
    }

    fn record(&mut self, place: Place, frame: Frame) {
        let LeaseKey { shard, epoch } = frame.lease;
        self.badge(place.badge).lease.store(u64::from(shard.0) << 32 | u64::from(epoch), SeqCst);
        self.frames[place.frame as usize] = Some(frame);
    }
}

impl Frames for Register {
    type Page = Page;

    fn page(&mut self, bytes: &Block) -> Page {
        self.allocator.page(bytes)
    }

    fn capacity(&self) -> usize {
        self.frames.len()
    }

    fn occupied(&self) -> usize {
        self.indexes.len()
    }

    fn install(&mut self, frame: Frame, _: Page) {
        let place = Place {
            frame: self.vacant.pop().expect("the register has room"),
            badge: self.spare_badges.pop_front().expect("there are more badges than frames"),
        };
        assert!(self.indexes.insert(frame.addr, place).is_none(), "{:?} has a frame", frame.addr);
        self.record(place, frame);
        self.blocks[place.badge as usize] = frame.addr;
        self.serial += 1;
        let round = self.serial / self.round_length;
        let grant = round << self.checker.0.index_bits | u64::from(place.badge);
        let shown = &self.badge(place.badge).grant;
        assert_eq!(shown.load(SeqCst), 0, "a spare badge has no grant");
        shown.store(grant, SeqCst);
    }

    fn regrant(&mut self, frame: Frame) {
        self.record(self.indexes[&frame.addr], frame);
    }

    fn remove(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let Place { frame, badge } = self.indexes.remove(&addr)?;
        self.badge(badge).grant.store(0, SeqCst);
        self.spare_badges.push_back(badge);
        self.vacant.push(frame);
        assert_eq!(self.occupied() + self.vacant.len(), self.capacity(), "no frame is lost");
        Some((self.frames[frame as usize].take().expect("it was in the index"), None, 0))
    }

    fn revoke(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let grant = self.grant_of(addr)?;
        let removed = self.remove(addr);
        (self.on_revoke)(addr, grant);
        removed
    }

    fn get(&self, addr: BlockAddr) -> Option<(Frame, Option<Page>)> {
        Some((self.frame_at(self.indexes.get(&addr)?.frame as usize)?, None))
    }

    fn grant_of(&self, addr: BlockAddr) -> Option<Grant> {
        NonZeroU64::new(self.badge(self.indexes.get(&addr)?.badge).grant.load(SeqCst)).map(Grant)
    }

    fn block_of(&self, grant: Grant) -> Option<BlockAddr> {
        self.checker.badge(grant)?;
        Some(self.blocks[self.checker.index_of(grant)])
    }

    fn hit(&self, _: BlockAddr, _: Time) -> Option<(Version, Page)> {
        None
    }

    fn take_recent_hits(&mut self, _: BlockAddr) -> u8 {
        0
    }

    fn victim(&mut self) -> BlockAddr {
        self.hand = (self.hand + 1) % self.capacity();
        self.frame_at(self.hand).expect("the register is full").addr
    }

    fn frame_at(&self, index: usize) -> Option<Frame> {
        self.frames[index]
    }

    fn set_lease(&mut self, lease: LeaseKey, until: Time) {
        self.checker.0.leases[lease.shard.0 as usize].set(lease.epoch, until);
    }
}
