//! Every published block's place, in the order that resync asks for: shard, region, address.
//!
//! Shards share no memory, so each can be replayed on a thread of its own, and handed to its lane.

mod discards;
mod leaves;
mod namesakes;
mod parts;
mod region;
mod shard;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use onecopy_server_rules::disk::RegionSet;
use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS};
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};
use shard::{Order, ShardIndex};
pub use tally::Tally;

use crate::device::Slot;
use crate::format::{Place, STRIPE};

/// A stripe's place in the index's order. The default is before all others.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    pub shard: ShardId,
    pub region: usize,
    pub addr: BlockAddr,
}

#[derive(Default)]
pub struct Index {
    shards: BTreeMap<ShardId, ShardIndex>,
    volumes: BTreeSet<VolumeId>,
    /// Those that may have stripes of dropped volumes.
    unreaped: BTreeSet<ShardId>,
    /// Of all shards, as each commit needs them.
    counts: Counts,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    stripes: usize,
    blocks: usize,
}

impl Counts {
    fn of(shard: &ShardIndex) -> Self {
        shard.counts
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.stripes = self.stripes + new.stripes - old.stripes;
        self.blocks = self.blocks + new.blocks - old.blocks;
    }

    /// Follows a change of one of the shards that it counts.
    fn follow<T>(
        &mut self,
        shard: &mut ShardIndex,
        change: impl FnOnce(&mut ShardIndex) -> T,
    ) -> T {
        let (old, result) = (Self::of(shard), change(shard));
        self.replace(old, Self::of(shard));
        result
    }
}

impl Index {
    pub fn stripe_count(&self) -> usize {
        self.counts.stripes
    }

    pub fn block_count(&self) -> usize {
        self.counts.blocks
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    pub fn tally(&self, shard: ShardId) -> Tally {
        self.shards.get(&shard).map(|shard| shard.tally).unwrap_or_default()
    }

    pub fn blocks_by_volume(&self, shard: ShardId) -> impl Iterator<Item = (VolumeId, i64)> {
        self.shards.get(&shard).into_iter().flat_map(|it| it.parts.blocks()).filter(|it| it.1 > 0)
    }

    pub fn regions_of(&self, shard: ShardId, volume: VolumeId) -> RegionSet {
        self.shards.get(&shard).map_or(RegionSet::NONE, |it| it.parts.regions(volume))
    }

    /// In rising order, every id from that of `from` on which has a block of its number, and rarely
    /// another. It knows only of the numbers that a snapshot can have.
    pub fn ids_with(&self, shard: ShardId, from: BlockAddr) -> impl Iterator<Item = VolumeId> {
        self.shards.get(&shard).into_iter().flat_map(move |it| it.namesakes.ids(from))
    }

    /// Takes in an index of other shards.
    pub fn absorb(&mut self, mut other: Self) {
        self.shards.append(&mut other.shards);
        self.volumes.append(&mut other.volumes);
        self.unreaped.append(&mut other.unreaped);
        self.counts.replace(Counts::default(), other.counts);
    }

    /// Takes the chosen shards out.
    pub fn extract(&mut self, is_chosen: impl Fn(ShardId) -> bool) -> Self {
        let shards = BTreeMap::from_iter(self.shards.extract_if(.., |&shard, _| is_chosen(shard)));
        let volumes = shards.values().flat_map(|it| it.parts.blocks()).map(|it| it.0).collect();
        let unreaped = self.unreaped.extract_if(.., |&shard| is_chosen(shard)).collect();
        let mut counts = Counts::default();
        shards.values().for_each(|shard| counts.replace(Counts::default(), Counts::of(shard)));
        self.counts.replace(counts, Counts::default());
        Self { shards, volumes, unreaped, counts }
    }

    /// The slots of all blocks, in no order, with those that are still to be reaped.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.shards.values().flat_map(ShardIndex::slots)
    }

    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.volumes.iter().copied()
    }

    pub fn get(&self, shard: ShardId, addr: BlockAddr) -> Place {
        self.shards.get(&shard).and_then(|shard| shard.get(addr)).unwrap_or_default()
    }

    /// Returns the block's old place.
    pub fn replace(&mut self, shard: ShardId, addr: BlockAddr, place: Place) -> Place {
        let mut places = [place];
        self.swap(shard, addr, &mut places);
        places[0]
    }

    /// Exchanges `places` with those of the blocks from `first` on, which lie in one stripe.
    pub fn swap(&mut self, shard: ShardId, first: BlockAddr, places: &mut [Place]) {
        if self.counts.follow(self.shards.entry(shard).or_default(), |it| it.swap(first, places)) {
            self.volumes.insert(first.volume());
        }
    }

    pub fn digests(&self, shard: ShardId) -> Vec<u64> {
        self.shards.get(&shard).map_or_else(|| vec![0; REGIONS], ShardIndex::digests)
    }

    /// Every stripe from the one at `from` on, with a cursor at its first block.
    pub fn stripes(&self, from: Cursor) -> impl Iterator<Item = (Cursor, [Place; STRIPE])> {
        self.shards.range(from.shard..).flat_map(move |(&shard, index)| {
            let first = (shard == from.shard).then_some((from.region, from.addr));
            (index.stripes(first.unwrap_or_default()))
                .map(move |((region, addr), places)| (Cursor { shard, region, addr }, places))
        })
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
        let shard = self.shards.get(&from.shard).into_iter();
        (shard.flat_map(move |shard| shard.region((from.region, from.addr), |_| true)))
            .filter(|(_, place)| !place.is_unwritten())
    }

    /// Those of them whose versions are later than `after`.
    pub fn region_after(
        &self,
        from: Cursor,
        after: Version,
    ) -> impl Iterator<Item = (BlockAddr, Place)> {
        let shard = self.shards.get(&from.shard).into_iter();
        shard.flat_map(move |shard| shard.region_after((from.region, from.addr), after))
    }

    /// The shard's blocks with a flaw that lie past `after` in [`order`].
    pub fn damaged(
        &self,
        shard: ShardId,
        after: Option<BlockAddr>,
    ) -> impl Iterator<Item = BlockAddr> {
        self.shards.get(&shard).into_iter().flat_map(move |shard| shard.damaged(after.map(order)))
    }

    /// Hides the volume's blocks at once. [`Self::reap`] gives up their places.
    pub fn drop_volume(&mut self, volume: VolumeId) {
        if self.volumes.remove(&volume) {
            let shards = self.shards.iter_mut();
            self.unreaped
                .extend(shards.filter_map(|(&id, it)| it.drop_volume(volume).then_some(id)));
        }
    }

    pub fn has_dropped(&self) -> bool {
        !self.unreaped.is_empty()
    }

    /// Removes one stripe of a dropped volume.
    pub fn reap(&mut self) -> Option<[Place; STRIPE]> {
        loop {
            let shard = self.shards.get_mut(self.unreaped.first()?).expect("it has dropped some");
            match self.counts.follow(shard, ShardIndex::reap) {
                None => self.unreaped.pop_first(),
                stripe => return stripe,
            };
        }
    }
}

/// A block's place in the order of its shard.
pub fn order(addr: BlockAddr) -> Order {
    (addr.region(), addr)
}

/// From `first` to the end of its stripe.
pub fn addresses(first: BlockAddr) -> impl Iterator<Item = BlockAddr> {
    (first.0..=first.0 | (STRIPE_BLOCKS - 1)).map(BlockAddr)
}

fn within_stripe(addr: BlockAddr) -> usize {
    (addr.0 % STRIPE_BLOCKS) as usize
}

/// Replaces a stretch of a list. That keeps little spare room, as most of the index is in lists.
fn splice<T: Copy>(list: &mut Vec<T>, old: Range<usize>, new: &[T]) {
    if old.len() == new.len() {
        return list[old].copy_from_slice(new);
    }
    let length = list.len() - old.len() + new.len();
    if length > list.capacity() {
        list.reserve_exact(length + length / 8 - list.len());
    }
    list.splice(old, new.iter().copied());
    if list.capacity() > length + length / 4 {
        list.shrink_to(length + length / 8);
    }
}
