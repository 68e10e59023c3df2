//! Every published block's place, in the order that resync asks for: shard, region, address.
//!
//! Shards share no memory, so each can be replayed on a thread of its own, and handed to its lane.

mod discards;
mod leaves;
mod shard;
mod tally;

use std::collections::{BTreeMap, BTreeSet};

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
    has_dropped: bool,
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
        Self { stripes: shard.leaves.len(), blocks: shard.leaves.block_count }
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
        self.shards.get(&shard).into_iter().flat_map(|shard| shard.blocks_by_volume.clone())
    }

    /// Takes in an index of other shards.
    pub fn absorb(&mut self, mut other: Self) {
        self.shards.append(&mut other.shards);
        self.volumes.append(&mut other.volumes);
        self.has_dropped |= other.has_dropped;
        self.counts.replace(Counts::default(), other.counts);
    }

    /// Takes the chosen shards out.
    pub fn extract(&mut self, is_chosen: impl Fn(ShardId) -> bool) -> Self {
        let shards = BTreeMap::from_iter(self.shards.extract_if(.., |&shard, _| is_chosen(shard)));
        let volumes = shards.values().flat_map(ShardIndex::volumes).collect();
        let mut counts = Counts::default();
        shards.values().for_each(|shard| counts.replace(Counts::default(), Counts::of(shard)));
        self.counts.replace(counts, Counts::default());
        Self { shards, volumes, has_dropped: self.has_dropped, counts }
    }

    /// The slots of all blocks, in no order, with those that are still to be reaped.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.shards.values().flat_map(|shard| shard.leaves.slots())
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
        self.has_dropped |= self.volumes.remove(&volume);
        self.shards.values_mut().for_each(|shard| shard.drop_volume(volume));
    }

    pub fn has_dropped(&self) -> bool {
        self.has_dropped
    }

    /// Removes one stripe of a dropped volume.
    pub fn reap(&mut self) -> Option<[Place; STRIPE]> {
        let stripe =
            self.shards.values_mut().find_map(|it| self.counts.follow(it, ShardIndex::reap));
        self.has_dropped = stripe.is_some();
        stripe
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Body, Location, Sum};

    const BLOCKS: u64 = 16_000;

    /// Writes blocks that lie `step` apart, discards them, and moves on. Gives the bytes that each
    /// leaves behind, once the first round has made room for the live ones.
    fn cost_of_a_discard(step: u64) -> f64 {
        let (mut index, shard, mut version) = (Index::default(), ShardId(0), Version(1 << 44));
        let written = Body::At(Location { slot: 9, sum: Sum::Checksum(9) });
        let mut round = |round: u64| {
            for body in [written, Body::Empty] {
                for number in round * BLOCKS..(round + 1) * BLOCKS {
                    let addr = BlockAddr::new(VolumeId(1), number * step);
                    version = version.next();
                    index.replace(shard, addr, Place::sound(version, body));
                    assert_eq!(index.get(shard, addr), Place::sound(version, body));
                }
            }
            assert_eq!(index.blocks().count() as u64, (round + 1) * BLOCKS);
            assert_eq!(index.block_count() as u64, (round + 1) * BLOCKS);
            index.shards[&shard].memory()
        };
        let memory = [0, 1, 2, 3, 4].map(&mut round);
        (memory[4] - memory[0]) as f64 / (4 * BLOCKS) as f64
    }

    #[test]
    fn a_stripe_of_discards_takes_little_memory() {
        let (alone, together) = (cost_of_a_discard(STRIPE_BLOCKS), cost_of_a_discard(1));
        assert!(alone < 32.0 && together < 4.0, "{alone} and {together} bytes");
    }

    #[test]
    fn the_totals_follow_every_change_of_the_shards() {
        let check = |index: &Index| {
            let counts = || index.shards.values().map(Counts::of);
            assert_eq!(index.stripe_count(), counts().map(|it| it.stripes).sum::<usize>());
            assert_eq!(index.block_count(), counts().map(|it| it.blocks).sum::<usize>());
        };
        let mut index = Index::default();
        for number in 0..200 {
            let addr = BlockAddr::new(VolumeId(1 + number % 2), u64::from(number % 90) * 5);
            let place = Place::sound(Version(u64::from(number) + 1), Body::Empty);
            index.replace(ShardId(number % 3), addr, place);
        }
        let part = index.extract(|shard| shard == ShardId(1));
        [&index, &part].into_iter().for_each(check);
        index.absorb(part);
        assert_eq!(index.block_count(), 90);
        index.drop_volume(VolumeId(1));
        while index.reap().is_some() {
            check(&index);
        }
        assert_eq!(index.block_count(), 45);
    }

    // A known issue: a discard's version must outlast any disk that may come back.
    #[test]
    #[should_panic(expected = "a discard takes memory")]
    fn discarded_blocks_take_no_memory() {
        assert!(cost_of_a_discard(STRIPE_BLOCKS) < 1.0, "a discard takes memory");
    }
}
