//! Storage RAM: preallocated frames, shared by the shards that a lane leads, and a slot for each block
//! in them. Its index is the part of the directory that says "in RAM".

mod classes;
mod codec;
mod compression;
#[cfg(test)]
mod compression_tests;
mod fetch_ahead;
mod frames;
mod history;
mod memory;
mod pool;
mod quotas;
mod resize;
mod shares;
#[cfg(test)]
mod tests;

use std::ops::Range;

use onecopy_policy::prefetch::prefetch;
use onecopy_policy::{Lookup, RamPolicy, Rank};
use onecopy_protocol::ahead::AheadBuffer;
use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::sharding::Sharding;
use onecopy_wire::map::Volumes;
use onecopy_wire::{
    BLOCK_SIZE, Block, BlockAddr, Bytes, Checksum, Content, ShardId, Token, Version, copy,
};

use self::classes::{Cell, Classes, MAX_RATIO};
pub use self::compression::ram_bytes;
use self::fetch_ahead::FetchAhead;
use self::frames::{Frames, Usage};
use self::memory::Memory;
pub use self::pool::RamPool;
use self::quotas::Quotas;
use crate::cache::{Hottest, Index, Staged, Sweep};
use crate::primary::Readership;
use crate::{Arena, CopyObserver};

/// The most slots that one step of the sweep frees, at a few cache misses each.
const MAX_SWEPT_OUT: usize = 2048;

/// What a slot holds.
#[derive(Clone, Copy)]
pub(crate) struct Resident {
    pub addr: BlockAddr,
    pub version: Version,
    pub token: Token,
    pub checksum: Checksum,
    /// Set while several nodes read the block, which then stays here.
    pub readership: Option<Readership>,
}

/// Where a block's bytes are.
#[derive(Clone, Copy)]
enum Place {
    /// In a frame of their own.
    Plain(u32),
    Compressed(Cell),
}

#[derive(Clone, Copy)]
struct Slot {
    resident: Option<Resident>,
    /// It outlasts the resident.
    place: Place,
}

const _: () = assert!(size_of::<Slot>() == 48);

impl Slot {
    fn is_used(slots: &[Self], slot: u32) -> bool {
        slots.get(slot as usize).is_some_and(|it| it.resident.is_some())
    }
}

/// Where a newcomer goes.
enum Room {
    Vacant,
    InPlaceOf(u32),
}

pub(crate) struct Ram {
    frames: Frames,
    /// How many frames it should come to have.
    target: usize,
    classes: Classes,
    /// Whether queued blocks are to be compressed.
    is_short: bool,
    buffer: Box<codec::Buffer>,
    /// The last compressed block that was read, and its token.
    expanded: Box<Block>,
    expanded_from: Option<Token>,
    /// How many slots may be used.
    slot_limit: usize,
    /// The slots that were ever used.
    slots: Vec<Slot>,
    vacant: Vec<u32>,
    index: Index,
    quotas: Quotas,
    sweep: Sweep<ShardId>,
    sharding: Sharding,
    policy: RamPolicy,
    ahead: FetchAhead,
    pub hottest: Hottest,
    pub(super) staged: AheadBuffer<Staged>,
}

impl Ram {
    pub fn new(arena: Arena, volumes: &Volumes, sharding: Sharding) -> Self {
        let capacity = arena.len() / size_of::<Block>();
        assert!(u32::try_from(capacity * MAX_RATIO).is_ok(), "RAM is under 8 TiB");
        let mut ram = Self {
            frames: Frames::new(Memory::new(arena)),
            target: capacity,
            classes: Classes::new(),
            is_short: false,
            buffer: Box::new([0; _]),
            expanded: Box::new([0; _]),
            expanded_from: None,
            slot_limit: capacity,
            slots: Vec::with_capacity(capacity),
            vacant: Vec::with_capacity(capacity),
            index: Index::new(capacity),
            quotas: Quotas::new(capacity),
            sweep: Sweep::new(capacity),
            sharding,
            policy: RamPolicy::new(capacity),
            ahead: FetchAhead::default(),
            hottest: Hottest::default(),
            staged: AheadBuffer::default(),
        };
        ram.set_limits(volumes);
        ram
    }

    /// In frames.
    pub fn capacity(&self) -> usize {
        self.frames.capacity()
    }

    /// The most blocks that it could come to have, when it leads more.
    pub fn server_capacity(&self) -> usize {
        self.quotas.server_frames * MAX_RATIO
    }

    pub fn used_frames(&self) -> usize {
        self.frames.used()
    }

    /// Whether a newcomer would displace nothing.
    pub fn has_room(&self) -> bool {
        self.frames.vacant() > 0
    }

    pub fn vacant_frames(&self) -> usize {
        self.frames.vacant()
    }

    /// The copies that stand in these slots.
    pub fn blocks_in(&self, slots: Range<usize>) -> impl Iterator<Item = BlockAddr> {
        let slots = self.slots.iter().skip(slots.start).take(slots.len());
        slots.filter_map(|it| it.resident).filter(|it| !self.is_void(it)).map(|it| it.addr)
    }

    pub fn occupied(&self) -> usize {
        self.slots.len() - self.vacant.len()
    }

    /// No slot from this one on is occupied.
    pub fn high_water(&self) -> usize {
        self.slots.len()
    }

    /// What a slot holds, even if that is void.
    pub fn resident(&self, slot: u32) -> Option<Resident> {
        self.slots[slot as usize].resident
    }

    /// Whether a copy is from a term that has ended, and only waits for the sweep.
    pub fn is_void(&self, it: &Resident) -> bool {
        self.sweep.is_void(self.sharding.shard_of(it.addr), it.token)
    }

    pub fn find(&self, addr: BlockAddr) -> Option<(u32, Resident)> {
        self.fetch_ahead();
        self.look_up(addr)
    }

    fn look_up(&self, addr: BlockAddr) -> Option<(u32, Resident)> {
        let is_copy = |it: &Resident| it.addr == addr && !self.is_void(it);
        self.index
            .candidates(addr)
            .find_map(|slot| Some((slot, self.resident(slot).filter(is_copy)?)))
    }

    pub fn prefetch_bucket(&self, addr: BlockAddr) {
        self.index.prefetch_bucket(addr);
        self.policy.prefetch(addr);
    }

    pub fn prefetch_slot(&self, addr: BlockAddr) {
        self.index.prefetch_first_candidate(addr, &self.slots);
    }

    /// At first only the start of each 4 KiB, which is where the processor's own prefetcher stops.
    pub fn prefetch_bytes(&mut self, batch: &[BlockAddr]) {
        let fetch = |(frame, at)| prefetch(self.frames.memory.block(frame), at);
        self.ahead.begin_batch();
        for &addr in batch {
            match self.look_up(addr).map(|(slot, _)| self.slots[slot as usize].place) {
                Some(Place::Plain(frame)) => {
                    [(frame, 0), (frame, 4096)].into_iter().for_each(fetch);
                    self.ahead.push(frame);
                }
                Some(Place::Compressed(cell)) => self.classes.starts(cell).for_each(fetch),
                None => {}
            }
        }
    }

    /// Prefetches a little more of that batch.
    #[inline]
    pub fn fetch_ahead(&self) {
        self.ahead.advance(&self.frames.memory);
    }

    /// The bytes of a slot that has just been opened. They outlast the removal of its copy, until
    /// the next insert.
    pub fn content(&self, slot: u32, resident: Resident) -> Content<'_> {
        let block = match self.slots[slot as usize].place {
            Place::Plain(frame) => {
                self.ahead.pass(frame);
                self.frames.memory.block(frame)
            }
            Place::Compressed(_) => {
                assert_eq!(self.expanded_from, Some(resident.token), "it has been expanded");
                &self.expanded
            }
        };
        Content { checksum: resident.checksum, bytes: Bytes(block) }
    }

    /// Tells the policy of a read by a node that would like to keep the block.
    pub fn note_read(&mut self, addr: BlockAddr, is_hit: bool) {
        self.fetch_ahead();
        let lookup = match is_hit {
            true => Lookup::Hit,
            false if self.quotas.is_nearly_spent(addr) => Lookup::Limited,
            false => Lookup::Miss,
        };
        self.policy.note_read(addr, lookup);
    }

    /// Notes that a copy was lent to a reader who would have liked to keep it.
    pub fn touch(&mut self, slot: u32, readership: Option<Readership>) {
        if let Some(resident) = &mut self.slots[slot as usize].resident {
            resident.readership = readership;
            let it = *resident;
            let rank = self.policy.offer(it.addr);
            self.policy.place(slot, rank);
            self.keep_plain(slot, it);
        }
    }

    /// Whether the block would get a slot just now.
    pub fn wants(&mut self, addr: BlockAddr) -> bool {
        let rank = self.policy.offer(addr);
        self.room_for(addr, rank).is_some()
    }

    /// Adds a copy, unless there is no room and the policy prefers what is here. Says which.
    pub fn insert(
        &mut self,
        net: &mut dyn CopyObserver,
        lease: LeaseKey,
        it: Resident,
        bytes: &Block,
    ) -> bool {
        self.fetch_ahead();
        let rank = self.policy.offer(it.addr);
        let Some(slot) = self.make_room(net, it.addr, rank) else { return false };
        let Resident { addr, token, version, .. } = it;
        net.observe(CopyEvent::Installed { addr, token, version, lease });
        self.occupy(slot, it, rank, bytes);
        true
    }

    pub fn remove(&mut self, net: &mut dyn CopyObserver, slot: u32) {
        self.fetch_ahead();
        let Slot { resident, place } = &mut self.slots[slot as usize];
        let Resident { addr, token, .. } = resident.take().expect("it is in use");
        if Guard::HotBlockGoesWithCopy.holds() {
            self.hottest.withdraw_block(addr);
        }
        let place = *place;
        match place {
            Place::Plain(frame) => self.frames.release(frame),
            Place::Compressed(cell) => self.free_cell(cell),
        }
        self.index.remove(addr, slot);
        self.quotas.count(addr, -(self.size(slot) as isize));
        self.vacant.push(slot);
        net.observe(CopyEvent::Removed { addr, token });
    }

    /// Voids a shard's copies whose tokens are older than `token`.
    pub fn void_shard(&mut self, shard: ShardId, token: Token) {
        self.sweep.void(shard, token);
    }

    /// Takes in the volumes' limits. What is over them stays valid until it is swept.
    pub fn set_limits(&mut self, volumes: &Volumes) {
        if self.quotas.adopt(volumes) && self.classes.blocks() > 0 {
            self.sweep.add_lap();
        }
        self.sweep_excess();
    }

    /// Frees, among the next `slots`, those whose copies are unwanted.
    /// Also takes a step towards the lane's share of the server's RAM.
    pub fn sweep(&mut self, net: &mut dyn CopyObserver, slots: usize) {
        self.approach_target(net);
        let mut removals = 0;
        for _ in 0..slots {
            let Some(slot) = self.sweep.next_place() else { return };
            if self.is_unwanted(slot as u32) {
                self.remove(net, slot as u32);
                removals += 1;
            }
            if removals == MAX_SWEPT_OUT {
                return;
            }
        }
    }

    /// Whether a slot's copy is void, over its volume's limit, or compressed against its choice.
    fn is_unwanted(&self, slot: u32) -> bool {
        self.slots.get(slot as usize).and_then(|it| it.resident).is_some_and(|it| {
            self.is_void(&it)
                || self.quotas.is_exceeded(it.addr)
                || self.is_compressed(slot) && !self.quotas.compresses(it.addr)
        })
    }

    fn sweep_excess(&mut self) {
        if self.quotas.is_any_exceeded() {
            self.sweep.add_lap();
        }
    }

    /// The bytes that a slot's block takes up, or took.
    fn size(&self, slot: u32) -> usize {
        match self.slots[slot as usize].place {
            Place::Plain(_) => BLOCK_SIZE,
            Place::Compressed(cell) => cell.size(),
        }
    }

    /// A vacant slot, with a frame to go with it, unless the policy prefers what is here.
    fn make_room(
        &mut self,
        net: &mut dyn CopyObserver,
        addr: BlockAddr,
        rank: Rank,
    ) -> Option<u32> {
        let mut freed = 0;
        while freed < BLOCK_SIZE || !self.has_room() {
            let Room::InPlaceOf(victim) = self.room_for(addr, rank)? else { break };
            freed += self.size(victim);
            self.remove(net, victim);
        }
        Some(self.vacant.pop().unwrap_or_else(|| {
            assert!(self.slots.len() < self.slot_limit, "a vacant frame has a slot");
            self.slots.push(Slot { resident: None, place: Place::Plain(0) });
            self.slots.len() as u32 - 1
        }))
    }

    fn occupy(&mut self, slot: u32, it: Resident, rank: Rank, bytes: &Block) {
        self.fetch_ahead();
        let may_shrink = self.quotas.compresses(it.addr) && !codec::looks_random(bytes);
        let frame =
            self.frames.take(if may_shrink { Usage::Queued(slot) } else { Usage::Plain(slot) });
        let new = Slot { resident: Some(it), place: Place::Plain(frame) };
        let old = std::mem::replace(&mut self.slots[slot as usize], new);
        assert!(old.resident.is_none(), "slot {slot} is in use");
        self.index.insert(it.addr, slot);
        self.quotas.count(it.addr, BLOCK_SIZE as isize);
        self.policy.place(slot, rank);
        copy::fill(self.frames.memory.block_mut(frame), bytes);
        if self.frames.queued() > 0 {
            self.note_arrival(it.addr);
        }
    }

    /// A volume at its limit can only replace its own blocks.
    fn room_for(&mut self, addr: BlockAddr, rank: Rank) -> Option<Room> {
        let victim = if self.quotas.is_spent(addr) {
            let is_own = |it: Resident| it.addr.volume() == addr.volume();
            let resident = |slot| self.slots.get(slot as usize).and_then(|it| it.resident);
            self.policy.victim(rank, |slot| resident(slot).is_some_and(is_own))
        } else if !self.has_room() {
            let are_all_used = self.occupied() == self.slot_limit;
            self.policy.victim(rank, |slot| are_all_used || Slot::is_used(&self.slots, slot))
        } else {
            return Some(Room::Vacant);
        };
        victim.map(Room::InPlaceOf)
    }
}
