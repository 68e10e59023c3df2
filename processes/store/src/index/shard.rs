//! One shard's part of the index.
//!
//! The regions cut even a full-size shard into sorted lists of a few thousand stripes, so no table
//! is ever rehashed, and a volume is dropped by unhooking its lists.

use std::collections::BTreeMap;

use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS};
use onecopy_wire::{BlockAddr, VolumeId};

use super::leaves::{LeafId, Leaves};
use super::{Tally, addresses, order};
use crate::format::{Place, STRIPE};

/// A region, and an address in it or before it.
pub type Order = (usize, BlockAddr);

type RunKey = (u16, VolumeId);

fn run_key((region, addr): Order) -> RunKey {
    (region as u16, addr.volume())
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
    fn leaves(&self, key: RunKey, from: Order) -> impl Iterator<Item = (Order, LeafId)> {
        let skip = if key == run_key(from) { self.find(from.1).unwrap_or_else(|at| at) } else { 0 };
        (self.stripes[skip..].iter())
            .map(move |it| ((key.0.into(), BlockAddr(it.stripe * STRIPE_BLOCKS)), it.leaf))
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
    runs: BTreeMap<RunKey, Run>,
    pub leaves: Leaves,
    /// The sum of the runs' own.
    pub tally: Tally,
    /// Of dropped volumes. Their leaves and slots are given back bit by bit.
    dropped: Vec<Run>,
}

impl ShardIndex {
    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.runs.keys().map(|&(_, volume)| volume)
    }

    pub fn get(&self, addr: BlockAddr) -> Option<Place> {
        let run = self.runs.get(&run_key(order(addr)))?;
        Some(self.leaves.get(run.stripes[run.find(addr).ok()?].leaf, within_stripe(addr)))
    }

    /// As [`super::Index::swap`]. Says whether the volume may be new to the shard.
    pub fn swap(&mut self, first: BlockAddr, places: &mut [Place]) -> bool {
        let run = self.runs.entry(run_key(order(first))).or_default();
        let is_new = run.stripes.is_empty();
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
        run.tally += change;
        self.tally += change;
        if self.leaves.is_unwritten(leaf) {
            self.leaves.remove(run.stripes.remove(at).leaf);
        }
        is_new
    }

    pub fn digests(&self) -> Vec<u64> {
        let mut digests = vec![0; REGIONS];
        self.runs.iter().for_each(|(key, run)| digests[usize::from(key.0)] ^= run.digest);
        digests
    }

    pub fn stripes(&self, from: Order) -> impl Iterator<Item = (Order, [Place; STRIPE])> {
        let runs = self.runs.range(run_key(from)..);
        runs.flat_map(move |(&key, run)| run.leaves(key, from))
            .map(|(at, leaf)| (at, self.leaves.places(leaf)))
    }

    pub fn owed(&self, after: Option<Order>) -> impl Iterator<Item = BlockAddr> {
        let from = after.unwrap_or_default();
        (self.runs.range(run_key(from)..).take_while(|_| self.tally.owed > 0))
            .filter(|(_, run)| run.tally.owed > 0)
            .flat_map(move |(&key, run)| run.leaves(key, from))
            .filter(|&(_, leaf)| self.leaves.has_flaw(leaf))
            .flat_map(|((_, first), leaf)| addresses(first).zip(self.leaves.places(leaf)))
            .filter(move |&(addr, place)| place.flaw.is_some() && Some(order(addr)) > after)
            .map(|(addr, _)| addr)
    }

    pub fn drop_volume(&mut self, volume: VolumeId) {
        for (_, run) in self.runs.extract_if(.., |key, _| key.1 == volume) {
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

fn within_stripe(addr: BlockAddr) -> usize {
    (addr.0 % STRIPE_BLOCKS) as usize
}
