//! Every published block's place, in the order that resync asks for: shard, region, address.
//!
//! The regions cut even a full-size server into sorted lists of a few thousand stripes, so no table
//! is ever rehashed, and a volume is dropped by unhooking its lists.

mod leaves;
mod tally;

use std::collections::{BTreeMap, BTreeSet};

use leaves::{LeafId, Leaves};
use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS};
use onecopy_wire::{BlockAddr, ShardId, VolumeId};
pub use tally::Tally;

use crate::device::Slot;
use crate::format::{Place, STRIPE};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct RunKey {
    shard: ShardId,
    region: u16,
    volume: VolumeId,
}

impl RunKey {
    fn new(shard: ShardId, region: usize, addr: BlockAddr) -> Self {
        Self { shard, region: region as u16, volume: addr.volume() }
    }
}

/// One volume's part of a region.
#[derive(Default)]
struct Run {
    digest: u64,
    tally: Tally,
    /// In address order.
    stripes: Vec<StripeRef>,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct StripeRef {
    stripe: u64,
    leaf: LeafId,
}

impl Run {
    fn find(&self, addr: BlockAddr) -> Result<usize, usize> {
        self.stripes.binary_search_by_key(&addr.stripe(), |entry| entry.stripe)
    }

    /// Its stripes from the one at `from` on, which is in this run or an earlier one.
    fn leaves(&self, key: RunKey, from: Cursor) -> impl Iterator<Item = (Cursor, LeafId)> {
        let skip = if key == from.run() { self.find(from.addr).unwrap_or_else(|at| at) } else { 0 };
        self.stripes[skip..].iter().map(move |entry| {
            let addr = BlockAddr(entry.stripe * STRIPE_BLOCKS);
            (Cursor { shard: key.shard, region: key.region.into(), addr }, entry.leaf)
        })
    }

    fn insert(&mut self, at: usize, entry: StripeRef) {
        // Doubling would waste half a byte a block.
        if self.stripes.len() == self.stripes.capacity() {
            self.stripes.reserve_exact(self.stripes.len() / 8 + 2);
        }
        self.stripes.insert(at, entry);
    }
}

/// A stripe's place in the index's order. The default is before all others.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    pub shard: ShardId,
    pub region: usize,
    pub addr: BlockAddr,
}

impl Cursor {
    fn run(self) -> RunKey {
        RunKey::new(self.shard, self.region, self.addr)
    }
}

#[derive(Default)]
pub struct Index {
    runs: BTreeMap<RunKey, Run>,
    leaves: Leaves,
    volumes: BTreeSet<VolumeId>,
    /// The sums of the runs' own.
    tallies: BTreeMap<ShardId, Tally>,
    /// Of dropped volumes. Their leaves and slots are given back bit by bit.
    dropped: Vec<Run>,
}

impl Index {
    pub fn stripe_count(&self) -> usize {
        self.leaves.len()
    }

    pub fn block_count(&self) -> usize {
        self.leaves.block_count
    }

    pub fn tally(&self, shard: ShardId) -> Tally {
        self.tallies.get(&shard).copied().unwrap_or_default()
    }

    /// Takes in an index of other shards, which has no dropped volume left to reap.
    pub fn absorb(&mut self, mut other: Self) {
        assert!(!other.has_dropped(), "its dropped volumes would keep their slots");
        let first_leaf = self.leaves.append(other.leaves);
        let stripes = other.runs.values_mut().flat_map(|run| &mut run.stripes);
        stripes.for_each(|entry| entry.leaf += first_leaf);
        self.runs.append(&mut other.runs);
        self.volumes.append(&mut other.volumes);
        self.tallies.append(&mut other.tallies);
    }

    /// The slots of all blocks, in no order, with those that are still to be reaped.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.leaves.slots()
    }

    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.volumes.iter().copied()
    }

    pub fn get(&self, shard: ShardId, addr: BlockAddr) -> Place {
        let run = self.runs.get(&RunKey::new(shard, addr.region(), addr));
        let leaf = run.and_then(|run| Some(run.stripes[run.find(addr).ok()?].leaf));
        leaf.map_or_else(Place::default, |leaf| self.leaves.get(leaf, within_stripe(addr)))
    }

    /// Returns the block's old place.
    pub fn replace(&mut self, shard: ShardId, addr: BlockAddr, place: Place) -> Place {
        let mut places = [place];
        self.swap(shard, addr, &mut places);
        places[0]
    }

    /// Exchanges `places` with those of the blocks from `first` on, which lie in one stripe.
    pub fn swap(&mut self, shard: ShardId, first: BlockAddr, places: &mut [Place]) {
        let run = self.runs.entry(RunKey::new(shard, first.region(), first)).or_insert_with(|| {
            self.volumes.insert(first.volume());
            Run::default()
        });
        let at = run.find(first).unwrap_or_else(|at| {
            run.insert(at, StripeRef { stripe: first.stripe(), leaf: self.leaves.add() });
            at
        });
        let (leaf, mut change) = (run.stripes[at].leaf, Tally::default());
        for (addr, place) in addresses(first).zip(places) {
            let old = self.leaves.replace(leaf, within_stripe(addr), *place);
            run.digest ^= addr.digest(old.version) ^ addr.digest(place.version);
            change += Tally::of(*place) - Tally::of(old);
            *place = old;
        }
        if change != Tally::default() {
            run.tally += change;
            *self.tallies.entry(shard).or_default() += change;
        }
        if self.leaves.is_unwritten(leaf) {
            self.leaves.remove(run.stripes.remove(at).leaf);
        }
    }

    pub fn digests(&self, shard: ShardId) -> Vec<u64> {
        let mut digests = vec![0; REGIONS];
        let runs = self.runs.range(RunKey { shard, ..RunKey::default() }..);
        for (key, run) in runs.take_while(|(key, _)| key.shard == shard) {
            digests[usize::from(key.region)] ^= run.digest;
        }
        digests
    }

    /// Every stripe from the one at `from` on, with a cursor at its first block.
    pub fn stripes(&self, from: Cursor) -> impl Iterator<Item = (Cursor, [Place; STRIPE])> {
        let runs = self.runs.range(from.run()..);
        runs.flat_map(move |(&key, run)| run.leaves(key, from))
            .map(|(at, leaf)| (at, self.leaves.places(leaf)))
    }

    /// Every block that is not unwritten.
    pub fn blocks(&self) -> impl Iterator<Item = (ShardId, BlockAddr, Place)> {
        let blocks = self.stripes(Cursor::default()).flat_map(|(at, places)| {
            addresses(at.addr).zip(places).map(move |(addr, place)| (at.shard, addr, place))
        });
        blocks.filter(|(_, _, place)| !place.is_unwritten())
    }

    /// The blocks of a region that are not unwritten, at or above `from.addr`.
    pub fn region(&self, from: Cursor) -> impl Iterator<Item = (BlockAddr, Place)> {
        self.stripes(from)
            .take_while(move |(at, _)| (at.shard, at.region) == (from.shard, from.region))
            .flat_map(|(at, places)| addresses(at.addr).zip(places))
            .filter(move |&(addr, place)| addr >= from.addr && !place.is_unwritten())
    }

    /// The shard's blocks with a flaw that lie past `after` in [`order`].
    pub fn owed(
        &self,
        shard: ShardId,
        after: Option<BlockAddr>,
    ) -> impl Iterator<Item = BlockAddr> {
        let (region, addr) = after.map(order).unwrap_or_default();
        let (from, has_any) = (Cursor { shard, region, addr }, self.tally(shard).owed > 0);
        let runs = self.runs.range(from.run()..);
        runs.take_while(move |(key, _)| has_any && key.shard == shard)
            .filter(|(_, run)| run.tally.owed > 0)
            .flat_map(move |(&key, run)| run.leaves(key, from))
            .filter(|&(_, leaf)| self.leaves.has_flaw(leaf))
            .flat_map(|(at, leaf)| addresses(at.addr).zip(self.leaves.places(leaf)))
            .filter(move |&(addr, place)| {
                place.flaw.is_some() && Some(order(addr)) > after.map(order)
            })
            .map(|(addr, _)| addr)
    }

    /// Hides the volume's blocks at once. [`Self::reap`] gives up their places.
    pub fn drop_volume(&mut self, volume: VolumeId) {
        self.volumes.remove(&volume);
        for (key, run) in self.runs.extract_if(.., |key, _| key.volume == volume) {
            self.tallies.entry(key.shard).and_modify(|tally| *tally = *tally - run.tally);
            self.dropped.push(run);
        }
    }

    pub fn has_dropped(&self) -> bool {
        !self.dropped.is_empty()
    }

    /// Removes one stripe of a dropped volume.
    pub fn reap(&mut self) -> Option<[Place; STRIPE]> {
        loop {
            match self.dropped.last_mut()?.stripes.pop() {
                Some(entry) => return Some(self.leaves.remove(entry.leaf)),
                None => self.dropped.pop(),
            };
        }
    }
}

/// A block's place in the order of its shard.
pub fn order(addr: BlockAddr) -> (usize, BlockAddr) {
    (addr.region(), addr)
}

/// From `first` to the end of its stripe.
pub fn addresses(first: BlockAddr) -> impl Iterator<Item = BlockAddr> {
    (first.0..=first.0 | (STRIPE_BLOCKS - 1)).map(BlockAddr)
}

fn within_stripe(addr: BlockAddr) -> usize {
    (addr.0 % STRIPE_BLOCKS) as usize
}
