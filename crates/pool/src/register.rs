//! The frames of an engine that keeps the bytes itself: which blocks it holds, and by what right.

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

/// A grant is a serial number above its entry's index.
const INDEX_BITS: u32 = 28;
/// Buffers for bytes on their way to or from the engine. More are mapped if need be.
const TRANSIT_BUFFERS: usize = 256;

/// What other threads see of an entry.
#[derive(Default)]
struct Badge {
    /// Zero while the entry is vacant.
    grant: AtomicU64,
    /// The shard above the epoch.
    lease: AtomicU64,
}

struct Shared {
    badges: Box<[Badge]>,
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
        self.0.badges.get(index_of(grant)).filter(|badge| badge.grant.load(SeqCst) == grant.0.get())
    }
}

fn index_of(grant: Grant) -> usize {
    (grant.0.get() & ((1 << INDEX_BITS) - 1)) as usize
}

/// An engine's frames. No read is answered from it.
pub struct Register {
    checker: Checker,
    allocator: Allocator,
    frames: Vec<Option<Frame>>,
    indexes: FxHashMap<BlockAddr, u32>,
    vacant: Vec<u32>,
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
        if capacity > 1 << INDEX_BITS {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let shared = Shared {
            badges: iter::repeat_with(Badge::default).take(capacity).collect(),
            leases: iter::repeat_with(Lease::default).take(shards).collect(),
        };
        Ok(Self {
            checker: Checker(Arc::new(shared)),
            allocator: Allocator::new(TRANSIT_BUFFERS, TRANSIT_BUFFERS)?,
            frames: vec![None; capacity],
            indexes: FxHashMap::with_capacity_and_hasher(capacity, Default::default()),
            vacant: (0..capacity as u32).rev().collect(),
            hand: 0,
            serial,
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

    fn record(&mut self, index: u32, frame: Frame) {
        let LeaseKey { shard, epoch } = frame.lease;
        self.badge(index).lease.store(u64::from(shard.0) << 32 | u64::from(epoch), SeqCst);
        self.frames[index as usize] = Some(frame);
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
        let index = self.vacant.pop().expect("the register has room");
        assert!(self.indexes.insert(frame.addr, index).is_none(), "{:?} has a frame", frame.addr);
        self.record(index, frame);
        self.serial = self.serial.wrapping_add(1);
        // The top bit keeps a grant from being zero.
        let grant = 1 << 63 | self.serial << INDEX_BITS | u64::from(index);
        self.badge(index).grant.store(grant, SeqCst);
    }

    fn regrant(&mut self, frame: Frame) {
        self.record(self.indexes[&frame.addr], frame);
    }

    fn remove(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let index = self.indexes.remove(&addr)?;
        self.badge(index).grant.store(0, SeqCst);
        self.vacant.push(index);
        Some((self.frames[index as usize].take()?, None, 0))
    }

    fn revoke(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let grant = self.grant_of(addr)?;
        let removed = self.remove(addr);
        (self.on_revoke)(addr, grant);
        removed
    }

    fn get(&self, addr: BlockAddr) -> Option<(Frame, Option<Page>)> {
        Some((self.frame_at(*self.indexes.get(&addr)? as usize)?, None))
    }

    fn grant_of(&self, addr: BlockAddr) -> Option<Grant> {
        NonZeroU64::new(self.badge(*self.indexes.get(&addr)?).grant.load(SeqCst)).map(Grant)
    }

    fn block_of(&self, grant: Grant) -> Option<BlockAddr> {
        self.checker.badge(grant)?;
        Some(self.frame_at(index_of(grant))?.addr)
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
