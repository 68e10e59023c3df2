//! Storage RAM: preallocated block-sized slots, shared by the shards that a lane
//! leads. Its index is the part of the directory that says "in RAM".

mod memory;
mod pool;
mod quotas;
mod resize;
mod shares;
#[cfg(test)]
mod tests;

use onecopy_policy::prefetch::prefetch;
use onecopy_policy::{Lookup, RamPolicy, Rank};
use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_wire::map::Volumes;
use onecopy_wire::{Block, BlockAddr, Bytes, Checksum, Content, ShardId, Token, Version};

use self::memory::Memory;
pub use self::pool::RamPool;
use self::quotas::Quotas;
use super::index::Index;
use super::primary::Readership;
use super::sweep::Sweep;
use super::{Arena, ServerNet};

/// The most slots that one step of the sweep frees, at a few cache misses each.
const MAX_SWEPT_OUT: usize = 2048;

/// What a slot holds.
#[derive(Clone, Copy)]
pub(super) struct Resident {
    pub addr: BlockAddr,
    pub version: Version,
    pub token: Token,
    pub checksum: Checksum,
    /// Set while several nodes read the block, which then stays here.
    pub readership: Option<Readership>,
}

const _: () = assert!(size_of::<Option<Resident>>() == 40);

/// Where a newcomer goes.
enum Room {
    Vacant,
    InPlaceOf(u32),
}

pub(super) struct Ram {
    memory: Memory,
    /// The slots that may be used, and how many that should become.
    capacity: usize,
    target: usize,
    /// The slots that were ever used.
    slots: Vec<Option<Resident>>,
    vacant: Vec<u32>,
    index: Index,
    quotas: Quotas,
    sweep: Sweep<ShardId>,
    shard_count: usize,
    pub policy: RamPolicy,
}

impl Ram {
    pub fn new(arena: Arena, volumes: &Volumes, shard_count: usize) -> Self {
        let capacity = arena.len() / size_of::<Block>();
        assert!(u32::try_from(capacity).is_ok(), "RAM is under 32 TiB");
        let mut ram = Self {
            memory: Memory::new(arena),
            capacity,
            target: capacity,
            slots: Vec::with_capacity(capacity),
            vacant: Vec::with_capacity(capacity),
            index: Index::new(capacity),
            quotas: Quotas::new(capacity),
            sweep: Sweep::new(capacity),
            shard_count,
            policy: RamPolicy::new(capacity),
        };
        ram.set_limits(volumes);
        ram
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// The most that it could come to have, when it leads more.
    pub fn server_capacity(&self) -> usize {
        self.quotas.server_slots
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
        self.slots[slot as usize]
    }

    /// Whether a copy is from a term that has ended, and only waits for the sweep.
    pub fn is_void(&self, it: &Resident) -> bool {
        self.sweep.is_void(it.addr.shard(self.shard_count), it.token)
    }

    pub fn find(&self, addr: BlockAddr) -> Option<(u32, Resident)> {
        let is_copy = |it: &Resident| it.addr == addr && !self.is_void(it);
        self.index
            .candidates(addr)
            .find_map(|slot| Some((slot, self.resident(slot).filter(is_copy)?)))
    }

    pub fn prefetch_bucket(&self, addr: BlockAddr) {
        self.index.prefetch_bucket(addr);
    }

    pub fn prefetch_slot(&self, addr: BlockAddr) {
        self.index.prefetch_first_candidate(addr, &self.slots);
    }

    /// Only the start of each 4 KiB, which is where the processor's own prefetcher stops.
    pub fn prefetch_bytes(&self, addr: BlockAddr) {
        if let Some((slot, it)) = self.find(addr) {
            let bytes = self.content(slot, it).bytes.0;
            (0..bytes.len()).step_by(4096).for_each(|at| prefetch(bytes, at));
        }
    }

    /// A slot's bytes. They outlast the removal of its copy, until the next insert.
    pub fn content(&self, slot: u32, resident: Resident) -> Content<'_> {
        let bytes = Bytes(self.memory.block(slot));
        Content { checksum: resident.checksum, bytes }
    }

    /// Tells the policy of a read by a node that would like to keep the block.
    pub fn note_read(&mut self, addr: BlockAddr, is_hit: bool) {
        let lookup = match is_hit {
            true => Lookup::Hit,
            false if self.quotas.is_nearly_spent(addr) => Lookup::Limited,
            false => Lookup::Miss,
        };
        self.policy.note_read(addr, lookup);
    }

    /// Notes that a copy was lent to a reader who would have liked to keep it.
    pub fn touch(&mut self, slot: u32, readership: Option<Readership>) {
        if let Some(resident) = &mut self.slots[slot as usize] {
            resident.readership = readership;
            let rank = self.policy.offer(resident.addr);
            self.policy.place(slot, rank);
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
        net: &mut dyn ServerNet,
        lease: LeaseKey,
        it: Resident,
        bytes: &Block,
    ) -> bool {
        let rank = self.policy.offer(it.addr);
        let Some(slot) = self.make_room(net, it.addr, rank) else { return false };
        let Resident { addr, token, version, .. } = it;
        net.observe(CopyEvent::Installed { addr, token, version, lease });
        self.occupy(slot, it, rank, bytes);
        true
    }

    pub fn remove(&mut self, net: &mut dyn ServerNet, slot: u32) {
        let Resident { addr, token, .. } = self.slots[slot as usize].take().expect("it is in use");
        self.index.remove(addr, slot);
        self.quotas.count(addr, -1);
        self.vacant.push(slot);
        net.observe(CopyEvent::Removed { addr, token });
    }

    /// Voids a shard's copies whose tokens are older than `token`.
    pub fn void_shard(&mut self, shard: ShardId, token: Token) {
        self.sweep.void(shard, token);
    }

    /// Takes in the volumes' limits. What is over them stays valid until it is swept.
    pub fn set_limits(&mut self, volumes: &Volumes) {
        self.quotas.adopt(volumes);
        self.sweep_excess();
    }

    /// Frees, among the next `slots`, those whose copies are void or over their volume's limit.
    /// Also takes a step towards the lane's share of the server's RAM.
    pub fn sweep(&mut self, net: &mut dyn ServerNet, slots: usize) {
        self.approach_target(net);
        let mut removals = 0;
        for _ in 0..slots {
            let Some(slot) = self.sweep.next_place() else { return };
            if let Some(Some(it)) = self.slots.get(slot)
                && (self.is_void(it) || self.quotas.is_exceeded(it.addr))
            {
                self.remove(net, slot as u32);
                removals += 1;
            }
            if removals == MAX_SWEPT_OUT {
                return;
            }
        }
    }

    fn sweep_excess(&mut self) {
        if self.quotas.is_any_exceeded() {
            self.sweep.add_lap();
        }
    }

    /// A vacant slot, unless there is no room and the policy prefers what is here.
    fn make_room(&mut self, net: &mut dyn ServerNet, addr: BlockAddr, rank: Rank) -> Option<u32> {
        if let Room::InPlaceOf(victim) = self.room_for(addr, rank)? {
            self.remove(net, victim);
        }
        Some(self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        }))
    }

    fn occupy(&mut self, slot: u32, it: Resident, rank: Rank, bytes: &Block) {
        let old = self.slots[slot as usize].replace(it);
        assert!(old.is_none(), "slot {slot} is in use");
        self.index.insert(it.addr, slot);
        self.quotas.count(it.addr, 1);
        self.policy.place(slot, rank);
        *self.memory.block_mut(slot) = *bytes;
    }

    /// A volume at its limit can only replace its own blocks.
    fn room_for(&mut self, addr: BlockAddr, rank: Rank) -> Option<Room> {
        let victim = if self.quotas.is_spent(addr) {
            let is_own = |it: Resident| it.addr.volume() == addr.volume();
            let may_go =
                |slot| self.slots.get(slot as usize).is_some_and(|it| it.is_some_and(is_own));
            self.policy.victim(rank, may_go)
        } else if self.occupied() == self.capacity() {
            self.policy.victim(rank, |_| true)
        } else {
            return Some(Room::Vacant);
        };
        victim.map(Room::InPlaceOf)
    }
}
