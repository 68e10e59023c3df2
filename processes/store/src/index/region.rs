//! One region's stripes, of all ids together, so that an id with few blocks costs no list of its own.

use std::iter;
use std::ops::Range;

use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BlockAddr, VolumeId};

use super::leaves::{LeafId, Leaves, Lone, Stripe};
use super::{splice, within_stripe};
use crate::format::{Place, STRIPE};

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct StripeRef {
    stripe: u64,
    leaf: LeafId,
}

impl StripeRef {
    fn first(self) -> BlockAddr {
        BlockAddr(self.stripe * STRIPE_BLOCKS)
    }
}

/// Both lists are in address order, and no stripe is in both.
#[derive(Default)]
pub struct Region {
    stripes: Vec<StripeRef>,
    /// The blocks of stripes that have too few for a leaf.
    lone: Vec<Lone>,
    pub digest: u64,
    /// How many of its blocks have a flaw.
    pub damaged: i64,
}

impl Region {
    pub fn get(&self, leaves: &Leaves, addr: BlockAddr) -> Option<Place> {
        Some(match self.find(addr) {
            Ok(at) => leaves.get(self.stripes[at].leaf, within_stripe(addr)),
            Err(_) => self.lone[self.lone.binary_search_by_key(&addr, Lone::addr).ok()?].place(),
        })
    }

    /// Lets `work` change the stripe of `addr` as a leaf, and then stores it in its smallest form.
    pub fn change<T>(
        &mut self,
        leaves: &mut Leaves,
        addr: BlockAddr,
        work: impl FnOnce(&mut Leaves, LeafId) -> T,
    ) -> T {
        let (listed, leaf, lone) = match self.find(addr) {
            Ok(at) => (at..at + 1, leaves.expand(self.stripes[at].leaf), None),
            Err(at) => {
                let lone = self.lone_beside(addr);
                (at..at, leaves.gather(&self.lone[lone.clone()]), Some(lone))
            }
        };
        let result = work(leaves, leaf);
        let leaf = leaves.shrink(leaf);
        let scattered = leaves.scatter(leaf, addr);
        if scattered.is_some() || lone.is_some() {
            let lone = lone.unwrap_or_else(|| self.lone_beside(addr));
            splice(&mut self.lone, lone, scattered.as_deref().unwrap_or_default());
        }
        let entry = scattered.is_none().then_some(StripeRef { stripe: addr.stripe(), leaf });
        splice(&mut self.stripes, listed, entry.as_slice());
        result
    }

    /// Its stripes from the one at `from` on, each with the address of its first block.
    pub fn stripes(&self, from: BlockAddr) -> impl Iterator<Item = (BlockAddr, Stripe<'_>)> {
        let mut listed = self.stripes[self.find(from).unwrap_or_else(|at| at)..].iter().peekable();
        let lone = self.lone[self.lone_beside(from).start..].chunk_by(Lone::shares_stripe);
        let mut lone = lone.map(|it| (it[0].first(), Stripe::Lone(it))).peekable();
        iter::from_fn(move || {
            let next = lone.peek().map(|it| it.0);
            let leaf = listed.next_if(|it| next.is_none_or(|next| it.first() < next));
            leaf.map(|it| (it.first(), Stripe::Leaf(it.leaf))).or_else(|| lone.next())
        })
    }

    /// Takes a volume's stripes out. The sums stay here.
    pub fn extract(&mut self, volume: VolumeId) -> Self {
        Self {
            stripes: extract(&mut self.stripes, volume, |it| it.first()),
            lone: extract(&mut self.lone, volume, Lone::addr),
            ..Self::default()
        }
    }

    /// Removes any stripe, and gives its leaf back.
    pub fn pop(&mut self, leaves: &mut Leaves) -> Option<(BlockAddr, [Place; STRIPE])> {
        if let Some(entry) = self.stripes.pop() {
            return Some((entry.first(), leaves.remove(entry.leaf)));
        }
        let last = self.lone.chunk_by(Lone::shares_stripe).next_back()?;
        let stripe = (last[0].first(), leaves.places(Stripe::Lone(last)));
        self.lone.truncate(self.lone.len() - last.len());
        Some(stripe)
    }

    /// Those of its blocks that are in no leaf.
    pub fn lone_places(&self) -> impl Iterator<Item = Place> {
        self.lone.iter().map(Lone::place)
    }

    #[cfg(test)]
    pub fn memory(&self) -> usize {
        self.stripes.capacity() * size_of::<StripeRef>() + self.lone.capacity() * size_of::<Lone>()
    }

    fn find(&self, addr: BlockAddr) -> Result<usize, usize> {
        self.stripes.binary_search_by_key(&addr.stripe(), |entry| entry.stripe)
    }

    /// Where the lone blocks of that stripe are, or would be.
    fn lone_beside(&self, addr: BlockAddr) -> Range<usize> {
        let start = self.lone.partition_point(|it| it.addr().stripe() < addr.stripe());
        let own = self.lone[start..].iter().take_while(|it| it.addr().stripe() == addr.stripe());
        start..start + own.count()
    }
}

fn extract<T: Copy>(list: &mut Vec<T>, volume: VolumeId, addr: impl Fn(&T) -> BlockAddr) -> Vec<T> {
    let start = list.partition_point(|it| addr(it).volume() < volume);
    let own = start..list.partition_point(|it| addr(it).volume() <= volume);
    let taken = list[own.clone()].to_vec();
    splice(list, own, &[]);
    taken
}
