//! The owner's and the readers' views of the pool.

use std::sync::Arc;
use std::{io, iter};

use onecopy_policy::FramePolicy;
use onecopy_protocol::copies::LeaseKey;
use onecopy_protocol::node::{Frame, Frames};
use onecopy_wire::{Block, BlockAddr, Time, Version};

use crate::arena::{Allocator, Label, Page};
use crate::index::Index;
use crate::leases::Lease;

struct Shared {
    index: Index,
    leases: Box<[Lease]>,
}

/// Hits a [`Pool`] from any thread.
#[derive(Clone)]
pub struct Reader(Arc<Shared>);

impl Reader {
    /// Pins a block if its frame is readable at `now`, a reading taken since the read was called.
    ///
    /// While the owner is changing a neighbouring frame, this can miss a block that is there.
    #[inline]
    pub fn hit(&self, addr: BlockAddr, now: Time) -> Option<(Version, Page)> {
        let Shared { index, leases } = &*self.0;
        let readable = |label: Label| {
            label.addr == addr && leases[label.shard as usize].covers(label.epoch, now)
        };
        // The first look keeps hits on a hidden frame from being counted. Only the second is sure,
        // as the buffer may have gone to another frame before it was pinned.
        let page = Page::hit(index.find(addr).filter(|header| readable(header.label()))?)?;
        let label = page.header().label();
        readable(label).then_some((label.version, page))
    }
}

/// The frames of one database node. Dropping it hides them all.
pub struct Pool {
    reader: Reader,
    allocator: Allocator,
    frames: Vec<Option<(Frame, Page)>>,
    vacant: Vec<u32>,
    policy: FramePolicy,
}

impl Pool {
    /// Makes a pool of `capacity` frames, which may be zero, for a cluster of `shards`.
    ///
    /// It also maps spare buffers for pages that have no frame, and more if callers pin them all.
    /// A buffer takes up memory from its first use.
    pub fn new(capacity: usize, shards: usize) -> io::Result<Self> {
        let frames = u32::try_from(capacity).map_err(|_| io::ErrorKind::OutOfMemory)?;
        let spare = capacity.clamp(64, 4096);
        let allocator = Allocator::new(capacity + spare, spare)?;
        let shared = Shared {
            index: Index::new(capacity, allocator.arena()),
            leases: iter::repeat_with(Lease::default).take(shards).collect(),
        };
        Ok(Self {
            reader: Reader(Arc::new(shared)),
            allocator,
            frames: vec![None; capacity],
            vacant: (0..frames).rev().collect(),
            policy: FramePolicy::new(frames),
        })
    }

    /// A handle for other threads.
    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    /// How many block-sized buffers it has mapped, for frames and spares.
    pub fn buffers(&self) -> usize {
        self.allocator.buffers()
    }

    fn index(&self) -> &Index {
        &self.reader.0.index
    }
}

impl Frames for Pool {
    type Page = Page;

    fn page(&mut self, bytes: &Block) -> Page {
        self.allocator.page(bytes)
    }

    fn capacity(&self) -> usize {
        self.frames.len()
    }

    fn occupied(&self) -> usize {
        self.frames.len() - self.vacant.len()
    }

    fn install(&mut self, frame: Frame, page: Page) {
        assert!(self.index().find(frame.addr).is_none(), "{:?} has a frame", frame.addr);
        let index = self.vacant.pop().expect("the pool has room");
        let usable = self.allocator.owns(&page) && page.header().may_open();
        let page = if usable { page } else { self.allocator.page(&page) };
        page.header().open(Label {
            addr: frame.addr,
            version: frame.version,
            shard: frame.lease.shard.0,
            epoch: frame.lease.epoch,
            frame: index,
        });
        self.index().insert(page.header());
        let old = self.frames[index as usize].replace((frame, page));
        assert!(old.is_none(), "frame {index} is in use");
        self.policy.insert(index, frame.is_proven);
    }

    fn remove(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let index = self.index().remove(addr)?.label().frame;
        let (frame, page) = self.frames[index as usize].take().expect("it was in the index");
        assert_eq!(frame.addr, addr, "a label names its own frame");
        let hits = page.close();
        self.policy.remove(index);
        self.vacant.push(index);
        Some((frame, Some(page), hits))
    }

    fn get(&self, addr: BlockAddr) -> Option<(Frame, Option<Page>)> {
        let (frame, page) = self.frames[self.index().find(addr)?.label().frame as usize].clone()?;
        Some((frame, Some(page)))
    }

    fn hit(&self, addr: BlockAddr, now: Time) -> Option<(Version, Page)> {
        self.reader.hit(addr, now)
    }

    fn take_recent_hits(&mut self, addr: BlockAddr) -> u8 {
        self.index().find(addr).map_or(0, |header| header.take_recent_hits())
    }

    fn victim(&mut self) -> BlockAddr {
        let at = |index: u32| self.frames[index as usize].as_ref().expect("the policy has it");
        at(self.policy.victim(|index| at(index).1.header().spend_credit())).0.addr
    }

    fn frame_at(&self, index: usize) -> Option<Frame> {
        self.frames[index].as_ref().map(|(frame, _)| *frame)
    }

    fn set_lease(&mut self, lease: LeaseKey, until: Time) {
        self.reader.0.leases[lease.shard.0 as usize].set(lease.epoch, until);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // Readers may outlive the pool, and an open buffer must never lose its frame's pin.
        for (_, page) in self.frames.iter().flatten() {
            page.close();
        }
    }
}
