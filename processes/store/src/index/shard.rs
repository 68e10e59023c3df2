//! One shard's part of the index.
//!
//! The regions cut even a full-size shard into sorted lists of a few thousand stripes, so no table
//! is ever rehashed, and a volume is dropped by unhooking its lists.

use std::collections::BTreeMap;

use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS};
use onecopy_wire::{BlockAddr, Version, VolumeId};
use smallvec::SmallVec;

use super::leaves::{LeafId, Leaves};
use super::{Tally, addresses, order};
use crate::format::{Place, STRIPE};

/// A region, and an address in it or before it.
pub type Order = (usize, BlockAddr);

/// One volume's part of a region.
#[derive(Default)]
struct VolumePart {
    volume: VolumeId,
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

impl VolumePart {
    fn find(&self, addr: BlockAddr) -> Result<usize, usize> {
        self.stripes.binary_search_by_key(&addr.stripe(), |entry| entry.stripe)
    }

    /// Its stripes from the one at `from` on.
    fn leaves(&self, region: usize, from: Order) -> impl Iterator<Item = (Order, LeafId)> {
        let skip = if region == from.0 { self.find(from.1).unwrap_or_else(|at| at) } else { 0 };
        (self.stripes[skip..].iter())
            .map(move |it| ((region, BlockAddr(it.stripe * STRIPE_BLOCKS)), it.leaf))
    }

    fn insert(&mut self, at: usize, entry: StripeRef) {
        // Doubling would waste half a byte a block.
        if self.stripes.len() == self.stripes.capacity() {
            self.stripes.reserve_exact(self.stripes.len() / 8 + 2);
        }
        self.stripes.insert(at, entry);
    }
}

#[derive(Default)]
pub struct ShardIndex {
    /// The runs of each region, by volume. Empty until the shard has a block.
    regions: Vec<SmallVec<[VolumePart; 1]>>,
    pub leaves: Leaves,
    /// The sum of the runs' own.
    pub tally: Tally,
    /// Each volume's part of its blocks.
    pub blocks_by_volume: BTreeMap<VolumeId, i64>,
    /// Of dropped volumes. Their leaves and slots are given back bit by bit.
    dropped: Vec<VolumePart>,
}

impl ShardIndex {
    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.regions.iter().flatten().map(|run| run.volume)
    }

    /// Each with its region.
    fn runs(&self, from_region: usize) -> impl Iterator<Item = (usize, &VolumePart)> {
        let regions = self.regions.iter().enumerate().skip(from_region);
        regions.flat_map(|(region, runs)| runs.iter().map(move |run| (region, run)))
    }

    pub fn get(&self, addr: BlockAddr) -> Option<Place> {
        let runs = self.regions.get(addr.region())?;
        let run = &runs[find_run(runs, addr.volume()).ok()?];
        Some(self.leaves.get(run.stripes[run.find(addr).ok()?].leaf, within_stripe(addr)))
    }

    /// As [`super::Index::swap`]. Says whether the volume may be new to the shard.
    pub fn swap(&mut self, first: BlockAddr, places: &mut [Place]) -> bool {
        self.regions.resize_with(REGIONS, SmallVec::new);
        let (runs, volume) = (&mut self.regions[first.region()], first.volume());
        let at = find_run(runs, volume).unwrap_or_else(|at| {
            runs.insert(at, VolumePart { volume, ..VolumePart::default() });
            at
        });
        let run = &mut runs[at];
        let is_new = run.stripes.is_empty();
        let at = run.find(first).unwrap_or_else(|at| {
            run.insert(at, StripeRef { stripe: first.stripe(), leaf: self.leaves.add() });
            at
        });
        let (leaf, mut change) = (self.leaves.expand(run.stripes[at].leaf), Tally::default());
        for (addr, place) in addresses(first).zip(places) {
            let old = self.leaves.replace(leaf, within_stripe(addr), *place);
            run.digest ^= addr.digest(old.version) ^ addr.digest(place.version);
            change += Tally::of(*place) - Tally::of(old);
            *place = old;
        }
        run.tally += change;
        self.tally += change;
        if change.blocks != 0 {
            *self.blocks_by_volume.entry(volume).or_default() += change.blocks;
        }
        if self.leaves.is_unwritten(leaf) {
            run.stripes.remove(at);
            self.leaves.remove(leaf);
        } else {
            run.stripes[at].leaf = self.leaves.shrink(leaf);
        }
        is_new
    }

    #[cfg(test)]
    pub fn memory(&self) -> usize {
        let references: usize = self.runs(0).map(|(_, run)| run.stripes.capacity()).sum();
        references * size_of::<StripeRef>() + self.leaves.memory()
    }

    pub fn digests(&self) -> Vec<u64> {
        let mut digests = vec![0; REGIONS];
        self.runs(0).for_each(|(region, run)| digests[region] ^= run.digest);
        digests
    }

    pub fn stripes(&self, from: Order) -> impl Iterator<Item = (Order, [Place; STRIPE])> {
        self.runs(from.0)
            .flat_map(move |(region, run)| run.leaves(region, from))
            .map(|(at, leaf)| (at, self.leaves.places(leaf)))
    }

    pub fn region_after(
        &self,
        from: Order,
        after: Version,
    ) -> impl Iterator<Item = (BlockAddr, Place)> {
        self.region(from, move |leaf| self.leaves.newest(leaf) > after)
            .filter(move |(_, place)| place.version > after)
    }

    /// The places from `from` to the end of its region, in the leaves that are wanted.
    pub fn region(
        &self,
        from: Order,
        is_wanted: impl Fn(LeafId) -> bool,
    ) -> impl Iterator<Item = (BlockAddr, Place)> {
        (self.regions.get(from.0).into_iter().flatten())
            .flat_map(move |run| run.leaves(from.0, from))
            .filter(move |&(_, leaf)| is_wanted(leaf))
            .flat_map(|((_, first), leaf)| addresses(first).zip(self.leaves.places(leaf)))
            .filter(move |&(addr, _)| addr >= from.1)
    }

    pub fn damaged(&self, after: Option<Order>) -> impl Iterator<Item = BlockAddr> {
        let from = after.unwrap_or_default();
        (self.runs(from.0).take_while(|_| self.tally.damaged > 0))
            .filter(|(_, run)| run.tally.damaged > 0)
            .flat_map(move |(region, run)| run.leaves(region, from))
            .filter(|&(_, leaf)| self.leaves.has_flaw(leaf))
            .flat_map(|((_, first), leaf)| addresses(first).zip(self.leaves.places(leaf)))
            .filter(move |&(addr, place)| place.flaw.is_some() && Some(order(addr)) > after)
            .map(|(addr, _)| addr)
    }

    pub fn drop_volume(&mut self, volume: VolumeId) {
        self.blocks_by_volume.remove(&volume);
        let take = |runs: &mut SmallVec<_>| Some(runs.remove(find_run(runs, volume).ok()?));
        for run in self.regions.iter_mut().filter_map(take) {
            self.tally = self.tally - run.tally;
            self.dropped.push(run);
        }
    }

    pub fn reap(&mut self) -> Option<[Place; STRIPE]> {
        loop {
            match self.dropped.last_mut()?.stripes.pop() {
                Some(entry) => return Some(self.leaves.remove(entry.leaf)),
                None => self.dropped.pop(),
            };
        }
    }
}

fn find_run(runs: &[VolumePart], volume: VolumeId) -> Result<usize, usize> {
    runs.binary_search_by_key(&volume, |run| run.volume)
}

fn within_stripe(addr: BlockAddr) -> usize {
    (addr.0 % STRIPE_BLOCKS) as usize
}
