//! The owner's and the readers' views of the pool.

use std::sync::Arc;
use std::{io, iter};

use onecopy_node_rules::{Frame, Frames};
use onecopy_policy::{FramePolicy, FrameQueue};
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::{Block, BlockAddr, ShardId, Time, Version};
use slab::Slab;

use crate::arena::{Allocator, Label, Page};
use crate::budget::{Account, Budget};
use crate::index::Index;
use crate::leases::Lease;
use crate::search::{Entry, Search, Seeker};

/// A smaller cache would miss the frame that is freed for a block that then comes as a loan.
const SPARES_A_FRAME: usize = 256;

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
        readable(label).then(|| {
            leases[label.shard as usize].note_use();
            (label.version, page)
        })
    }
}

/// One lane's frames of a database node. Dropping it hides them all.
pub struct Pool {
    reader: Reader,
    allocator: Allocator,
    account: Account,
    frames: Slab<Entry>,
    policy: FramePolicy,
}

impl Pool {
    /// Makes a pool of `capacity` frames, which may be zero, for a cluster of `shards`.
    ///
    /// It also maps spare buffers for pages that have no frame, and more if callers pin them all.
    /// A buffer takes up memory from its first use.
    pub fn new(capacity: usize, shards: usize) -> io::Result<Self> {
        Ok(Self::in_lanes(1, capacity, shards)?.remove(0))
    }

    /// The same, as one pool for each lane. They share the memory, and any may come to have it all.
    pub fn in_lanes(lanes: usize, capacity: usize, shards: usize) -> io::Result<Vec<Self>> {
        i32::try_from(capacity).map_err(|_| io::ErrorKind::OutOfMemory)?;
        let (spare, fair) = (capacity.clamp(64, 4096), capacity / lanes);
        // Only in a small cache does a lane get many times its share.
        let buckets = 2 * capacity.min(2 * fair + 4096);
        let budget = Budget::new(capacity, lanes);
        let pool = |(lane, allocator): (usize, Allocator)| Self {
            reader: Reader(Arc::new(Shared {
                index: Index::new(buckets, allocator.arena()),
                leases: iter::repeat_with(Lease::default).take(shards).collect(),
            })),
            allocator,
            account: budget.account(lane),
            frames: Slab::with_capacity(buckets / 2),
            policy: FramePolicy::new(buckets as u32 / 2),
        };
        let allocators = Allocator::for_lanes(lanes, capacity + spare, spare)?;
        Ok(allocators.into_iter().enumerate().map(pool).collect())
    }

    /// What it shares with the other lanes.
    pub fn budget(&self) -> Budget {
        self.account.budget().clone()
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

    fn search(&mut self, seeker: Seeker) -> Option<BlockAddr> {
        let found = Search::new(&mut self.account, &mut self.frames, seeker).run(&mut self.policy);
        if found.is_none() {
            self.show_queues();
        }
        Some(self.frames[found? as usize].frame.addr)
    }

    fn show_queues(&mut self) {
        if self.account.lanes() > 1 && !self.account.is_replacing() {
            let stamp = |queue| Some(self.frames[self.policy.head(queue)? as usize].stamp);
            let heads = [FrameQueue::Probation, FrameQueue::Main].map(stamp);
            self.account.show_queues(heads, self.policy.lengths()[0]);
        }
    }
}

impl Frames for Pool {
    type Page = Page;

    fn page(&mut self, bytes: &Block) -> Page {
        self.allocator.page(bytes)
    }

    fn capacity(&self) -> usize {
        self.account.capacity()
    }

    fn occupied(&self) -> usize {
        self.frames.len()
    }

    fn slots(&self) -> usize {
        self.frames.capacity()
    }

    fn install(&mut self, frame: Frame, page: Page) {
        assert!(self.index().find(frame.addr).is_none(), "{:?} has a frame", frame.addr);
        let index = self.frames.vacant_key() as u32;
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
        self.frames.insert(Entry { frame, page, stamp: self.account.note_install() });
        self.policy.insert(index, frame.is_proven);
        self.show_queues();
    }

    fn remove(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Page>, u8)> {
        let index = self.index().remove(addr)?.label().frame;
        let Entry { frame, page, .. } = self.frames.remove(index as usize);
        assert_eq!(frame.addr, addr, "a label names its own frame");
        let hits = page.close();
        self.policy.remove(index);
        self.account.note_removal();
        self.show_queues();
        Some((frame, Some(page), hits))
    }

    fn get(&self, addr: BlockAddr) -> Option<(Frame, Option<Page>)> {
        let entry = &self.frames[self.index().find(addr)?.label().frame as usize];
        Some((entry.frame, Some(entry.page.clone())))
    }

    fn hit(&self, addr: BlockAddr, now: Time) -> Option<(Version, Page)> {
        self.reader.hit(addr, now)
    }

    fn take_recent_hits(&mut self, addr: BlockAddr) -> u8 {
        self.index().find(addr).map_or(0, |header| header.take_recent_hits())
    }

    fn make_room(&mut self) -> Option<BlockAddr> {
        if !self.account.is_full() {
            return None;
        }
        let victim = self.search(Seeker::Installer);
        self.account.replace(victim.is_some());
        victim
    }

    fn early_victim(&mut self) -> Option<BlockAddr> {
        let is_due = self.account.is_full() && self.capacity() >= SPARES_A_FRAME;
        is_due.then(|| self.search(Seeker::Installer))?
    }

    fn surplus(&mut self) -> Option<BlockAddr> {
        self.account.is_debtor().then(|| self.search(Seeker::Debtor))?
    }

    fn victim(&mut self) -> BlockAddr {
        self.search(Seeker::Alone).expect("it has a frame")
    }

    fn frame_at(&self, index: usize) -> Option<Frame> {
        Some(self.frames.get(index)?.frame)
    }

    fn take_lease_use(&mut self, shard: ShardId) -> bool {
        self.reader.0.leases[shard.0 as usize].take_use()
    }

    fn set_lease(&mut self, lease: LeaseKey, until: Time) {
        self.reader.0.leases[lease.shard.0 as usize].set(lease.epoch, until);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // Readers may outlive the pool, and an open buffer must never lose its frame's pin.
        for (_, entry) in &self.frames {
            entry.page.close();
        }
    }
}
