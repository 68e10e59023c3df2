//! One shard's part of the index.
//!
//! The regions cut even a full-size shard into sorted lists of a few thousand stripes, so no table
//! is ever rehashed. A large volume is dropped by hiding it, and then leaves a region at a time.

use std::collections::BTreeMap;
use std::{iter, mem};

use onecopy_server_rules::disk::RegionSet;
use onecopy_wire::block::REGIONS;
use onecopy_wire::{BlockAddr, Version, VolumeId};

use super::leaves::{Leaves, Stripe};
use super::namesakes::Namesakes;
use super::parts::{Growth, Part, Parts, Sums};
use super::region::Region;
use super::{Counts, Tally, addresses, order, within_stripe};
use crate::device::Slot;
use crate::format::{Place, STRIPE};

/// A region, and an address in it or before it.
pub type Order = (usize, BlockAddr);

#[derive(Default)]
pub struct ShardIndex {
    /// Empty until the shard has a block.
    regions: Vec<Region>,
    leaves: Leaves,
    pub parts: Parts,
    pub namesakes: Namesakes,
    pub tally: Tally,
    /// With the stripes that are still to be reaped.
    pub counts: Counts,
    /// The regions that still list the stripes of a dropped volume. No sum has those.
    hidden: BTreeMap<VolumeId, [bool; REGIONS]>,
    /// Of dropped volumes. Their leaves and slots are given back bit by bit.
    dropped: Vec<Region>,
}

impl ShardIndex {
    pub fn get(&self, addr: BlockAddr) -> Option<Place> {
        let region = addr.region();
        if self.is_hidden(region, addr.volume()) {
            return None;
        }
        self.regions.get(region)?.get(&self.leaves, addr)
    }

    /// As [`super::Index::swap`]. Says whether the volume may be new to the shard.
    pub fn swap(&mut self, first: BlockAddr, places: &mut [Place]) -> bool {
        self.regions.resize_with(REGIONS, Region::default);
        let (at, volume) = (first.region(), first.volume());
        if self.hidden.get_mut(&volume).is_some_and(|it| mem::take(&mut it[at])) {
            self.dropped.push(self.regions[at].extract(volume));
        }
        let (region, mut change) = (&mut self.regions[at], Sums::default());
        let (had, has) = region.change(&mut self.leaves, first, |leaves, leaf| {
            let had = leaves.written(leaf);
            for (addr, place) in addresses(first).zip(places) {
                let old = leaves.replace(leaf, within_stripe(addr), *place);
                change += Sums::of_change(addr, old, mem::replace(place, old));
            }
            (had, leaves.written(leaf))
        });
        region.digest ^= change.digest;
        region.damaged += change.tally.damaged;
        self.tally += change.tally;
        self.note_written(first, had, has);
        let growth = self.parts.note(volume, at, change);
        if growth == Growth::Outgrown {
            let sums = self.parts.regions(volume).iter().map(|it| (it, self.sums(it, volume)));
            self.parts.enlarge(volume, sums.collect());
        }
        growth == Growth::Began
    }

    /// Without what even a shard with one block takes.
    #[cfg(test)]
    pub fn memory(&self) -> usize {
        let lists: usize = self.regions.iter().map(Region::memory).sum();
        lists + self.leaves.memory() + self.parts.memory() + self.namesakes.memory()
    }

    pub fn digests(&self) -> Vec<u64> {
        (0..REGIONS).map(|at| self.regions.get(at).map_or(0, |it| it.digest)).collect()
    }

    /// In no order, with those that are still to be reaped.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let lone = self.regions.iter().chain(&self.dropped).flat_map(Region::lone_places);
        self.leaves.slots().chain(lone.filter_map(Place::slot))
    }

    pub fn stripes(&self, from: Order) -> impl Iterator<Item = (Order, [Place; STRIPE])> {
        self.starts(from).flat_map(move |start| {
            self.shown(start).map(move |(first, it)| ((start.0, first), self.leaves.places(it)))
        })
    }

    pub fn region_after(
        &self,
        from: Order,
        after: Version,
    ) -> impl Iterator<Item = (BlockAddr, Place)> {
        self.region(from, move |stripe| self.leaves.newest(stripe) > after)
            .filter(move |(_, place)| place.version > after)
    }

    /// The places from `from` to the end of its region, in the stripes that are wanted.
    pub fn region(
        &self,
        from: Order,
        is_wanted: impl Fn(Stripe<'_>) -> bool,
    ) -> impl Iterator<Item = (BlockAddr, Place)> {
        (self.shown(from).filter(move |&(_, stripe)| is_wanted(stripe)))
            .flat_map(|(first, stripe)| addresses(first).zip(self.leaves.places(stripe)))
            .filter(move |&(addr, _)| addr >= from.1)
    }

    pub fn damaged(&self, after: Option<Order>) -> impl Iterator<Item = BlockAddr> {
        (self.starts(after.unwrap_or_default()).take_while(|_| self.tally.damaged > 0))
            .filter(|start| self.regions[start.0].damaged > 0)
            .flat_map(|start| self.region(start, |stripe| self.leaves.has_flaw(stripe)))
            .filter(move |&(addr, place)| place.flaw.is_some() && Some(order(addr)) > after)
            .map(|(addr, _)| addr)
    }

    /// Says whether it had anything of the volume.
    pub fn drop_volume(&mut self, volume: VolumeId) -> bool {
        match self.parts.remove(volume) {
            None => return false,
            Some(Part::Small(regions)) => {
                for at in regions.iter() {
                    let sums = self.sums(at, volume);
                    if sums.written > 0 {
                        self.regions[at].digest ^= sums.digest;
                        self.regions[at].damaged -= sums.tally.damaged;
                        self.tally = self.tally - sums.tally;
                        self.dropped.push(self.regions[at].extract(volume));
                    }
                }
            }
            Some(Part::Large(part)) => {
                for at in 0..REGIONS {
                    if part.tally.damaged > 0 && self.regions[at].damaged > 0 {
                        self.regions[at].damaged -= self.sums(at, volume).tally.damaged;
                    }
                    self.regions[at].digest ^= part.digests[at];
                }
                self.tally = self.tally - part.tally;
                self.hidden.insert(volume, [true; REGIONS]);
            }
        }
        true
    }

    pub fn reap(&mut self) -> Option<[Place; STRIPE]> {
        loop {
            if let Some(dropped) = self.dropped.last_mut() {
                let Some((first, places)) = dropped.pop(&mut self.leaves) else {
                    self.dropped.pop();
                    continue;
                };
                let written = places.iter().rev().map(|it| u16::from(!it.is_unwritten()));
                self.note_written(first, written.fold(0, |bits, it| bits << 1 | it), 0);
                return Some(places);
            }
            self.dropped.shrink_to_fit();
            let mut hidden = self.hidden.first_entry()?;
            let Some(at) = hidden.get().iter().position(|&it| it) else {
                hidden.remove();
                continue;
            };
            hidden.get_mut()[at] = false;
            self.dropped.push(self.regions[at].extract(*hidden.key()));
        }
    }

    /// Follows the blocks that a stripe had and has, with a bit for each.
    fn note_written(&mut self, addr: BlockAddr, had: u16, has: u16) {
        let counts =
            |bits: u16| Counts { stripes: (bits != 0).into(), blocks: bits.count_ones() as usize };
        self.counts.replace(counts(had), counts(has));
        self.namesakes.note(addr, had, has);
    }

    fn is_hidden(&self, region: usize, volume: VolumeId) -> bool {
        self.hidden.get(&volume).is_some_and(|it| it[region])
    }

    /// `from`, and the start of each later region, but for some that have only hidden stripes.
    fn starts(&self, from: Order) -> impl Iterator<Item = Order> + use<> {
        let shown = if self.hidden.is_empty() { RegionSet::ALL } else { self.parts.all_regions() };
        (from.0..self.regions.len())
            .filter(move |&it| shown.has(it))
            .map(move |region| from.max((region, BlockAddr(0))))
    }

    /// The stripes from the one at `from` to the end of its region.
    fn shown(&self, (region, from): Order) -> impl Iterator<Item = (BlockAddr, Stripe<'_>)> {
        let stripes_from = move |from| self.regions.get(region).map(|it| it.stripes(from));
        let mut stripes = stripes_from(from);
        iter::from_fn(move || {
            loop {
                let (first, stripe) = stripes.as_mut()?.next()?;
                if !self.is_hidden(region, first.volume()) {
                    return Some((first, stripe));
                }
                // One by one, a compaction's step would pass all of a large volume.
                let last = BlockAddr::new(first.volume(), BlockAddr::MAX_BLOCKS - 1);
                stripes = stripes_from(BlockAddr(last.0.checked_add(1)?));
            }
        })
    }

    fn sums(&self, region: usize, volume: VolumeId) -> Sums {
        let mut sums = Sums::default();
        if self.is_hidden(region, volume) {
            return sums;
        }
        let stripes = self.regions[region].stripes(BlockAddr::new(volume, 0));
        for (first, stripe) in stripes.take_while(|(first, _)| first.volume() == volume) {
            let blocks = addresses(first).zip(self.leaves.places(stripe));
            for (addr, place) in blocks.filter(|(_, place)| !place.is_unwritten()) {
                sums += Sums::of_change(addr, Place::default(), place);
            }
        }
        sums
    }
}
