//! Two stores seen as one, in which flash shadows the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use onecopy_server_rules::disk::Stored;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::Store;
use crate::format::Place;
use crate::index::{Cursor, Tally, order};
use crate::store::listed;

impl super::Tiers {
    /// The shards that it has anything of.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.flash.shards()
    }

    /// The shards that either tier has blocks of. Their states may have been lost.
    pub fn shards_with_blocks(&self) -> BTreeSet<ShardId> {
        let tiers = [&self.flash].into_iter().chain(self.backing.as_ref().map(|it| &it.disk));
        let mut shards = BTreeSet::new();
        shards.extend(tiers.flat_map(|tier| tier.index().blocks()).map(|(shard, ..)| shard));
        shards
    }

    /// The highest volume that it has blocks of.
    pub fn last_volume(&self) -> Option<VolumeId> {
        let below = self.backing.as_ref().and_then(|backing| backing.disk.last_volume());
        self.flash.last_volume().max(below)
    }
}

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub flash: &'a Store,
    pub disk: &'a Store,
}

impl View<'_> {
    pub fn place(self, shard: ShardId, addr: BlockAddr) -> Place {
        let above = self.flash.place(shard, addr);
        if above.is_unwritten() { self.disk.place(shard, addr) } else { above }
    }

    /// As [`onecopy_server_rules::disk::DiskBlocks::list`].
    pub fn list(self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored> {
        let [above, below] = [self.flash, self.disk].map(|tier| tier.region(shard, region, from));
        merge(above, below, |&(addr, _)| addr).filter_map(listed).take(limit).collect()
    }

    /// As [`onecopy_server_rules::disk::DiskBlocks::list_after`].
    pub fn list_after(self, from: Cursor, after: Version, limit: usize) -> Vec<Stored> {
        let [above, below] = [self.flash, self.disk].map(|it| it.index().region_after(from, after));
        let below = below.filter(|&(addr, _)| self.flash.place(from.shard, addr).is_unwritten());
        merge(above, below, |&(addr, _)| addr).filter_map(listed).take(limit).collect()
    }

    /// As [`onecopy_server_rules::disk::DiskRepair::damaged`].
    pub fn damaged(self, shard: ShardId, after: Option<BlockAddr>, limit: usize) -> Vec<BlockAddr> {
        let [above, below] = [self.flash, self.disk].map(|tier| tier.index().damaged(shard, after));
        let shows = |&addr: &BlockAddr| self.place(shard, addr).flaw.is_some();
        merge(above, below, |&addr| order(addr)).filter(shows).take(limit).collect()
    }
}

/// As [`onecopy_server_rules::disk::DiskBlocks::first_kept`], of the blocks that one tier has.
pub fn first_kept(
    tier: &Store,
    (shard, block): (ShardId, u64),
    snapshots: &[Snapshot],
    has_version: impl Fn(BlockAddr) -> bool,
) -> Option<BlockAddr> {
    let (first, last) = (BlockAddr::new(snapshots.first()?.id, block), snapshots.last()?.id);
    (tier.index().ids_with(shard, first).take_while(|&id| id <= last))
        .filter(|id| snapshots.binary_search_by_key(id, |it| it.id).is_ok())
        .map(|id| first.within(id))
        .find(|&addr| has_version(addr))
}

/// Whether the disk's place can be read, and should have the very bytes of the one on flash.
pub fn is_copy(below: Place, above: Place) -> bool {
    let bytes = |place: Place| (place.version, place.location().map(|it| it.sum));
    !below.is_barred() && bytes(below) == bytes(above)
}

/// Merges two series that rise by `key`. Of two items with one key, the one from above stays.
fn merge<T, K: Ord>(
    above: impl Iterator<Item = T>,
    below: impl Iterator<Item = T>,
    key: impl Fn(&T) -> K,
) -> impl Iterator<Item = T> {
    let (mut above, mut below) = (above.peekable(), below.peekable());
    iter::from_fn(move || {
        let next = above.peek().map(&key);
        below.next_if(|it| next.as_ref() == Some(&key(it)));
        below.next_if(|it| next.is_none_or(|next| key(it) < next)).or_else(|| above.next())
    })
}

/// The part of the disk's digest and counts that one block on flash hides.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Shadow {
    digest: u64,
    tally: Tally,
}

impl Shadow {
    pub fn of(view: View<'_>, shard: ShardId, addr: BlockAddr) -> Self {
        if view.flash.place(shard, addr).is_unwritten() {
            return Self::default();
        }
        let below = view.disk.place(shard, addr);
        Self { digest: addr.digest(below.version), tally: Tally::of(below) }
    }
}

/// The shadows of one volume in one shard.
#[derive(Default)]
struct Sums {
    /// In the order of the regions, and none that is zero.
    digests: Vec<(usize, u64)>,
    tally: Tally,
}

/// The sums of all shadows. A block that only one tier has costs nothing here.
#[derive(Default)]
pub struct Shadows(BTreeMap<(ShardId, VolumeId), Sums>);

impl Shadows {
    pub fn change(&mut self, shard: ShardId, addr: BlockAddr, before: Shadow, after: Shadow) {
        if before == after {
            return;
        }
        let Sums { digests, tally } = self.0.entry((shard, addr.volume())).or_default();
        let at = digests.binary_search_by_key(&addr.region(), |it| it.0).unwrap_or_else(|at| {
            digests.insert(at, (addr.region(), 0));
            at
        });
        digests[at].1 ^= before.digest ^ after.digest;
        *tally += after.tally - before.tally;
        if digests[at].1 == 0 {
            digests.remove(at);
        }
        if digests.is_empty() && *tally == Tally::default() {
            self.0.remove(&(shard, addr.volume()));
        }
    }

    pub fn digests(&self, view: View<'_>, shard: ShardId) -> Vec<u64> {
        let mut digests = view.disk.index().digests(shard);
        let hidden = self.of(shard).flat_map(|(_, it)| it.digests.iter().copied());
        for (region, part) in
            view.flash.index().digests(shard).into_iter().enumerate().chain(hidden)
        {
            digests[region] ^= part;
        }
        digests
    }

    pub fn tally(&self, view: View<'_>, shard: ShardId) -> Tally {
        let mut tally = view.disk.index().tally(shard);
        tally += view.flash.index().tally(shard);
        self.of(shard).fold(tally, |tally, (_, it)| tally - it.tally)
    }

    /// What the two tiers' own counts have too much.
    pub fn blocks_by_volume(&self, shard: ShardId) -> impl Iterator<Item = (VolumeId, i64)> {
        self.of(shard).map(|(volume, it)| (volume, it.tally.blocks))
    }

    pub fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        self.0.retain(|&(_, volume), _| !is_deleted(volume));
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = (VolumeId, &Sums)> {
        let sums = self.0.range((shard, VolumeId(0))..=(shard, VolumeId::MAX));
        sums.map(|(&(_, volume), sums)| (volume, sums))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_block_that_hides_one_of_the_disk_takes_memory() {
        let (mut shadows, shard, none) = (Shadows::default(), ShardId(0), Shadow::default());
        shadows.change(shard, Snapshot::marker(VolumeId(2), shard), none, none);
        assert!(shadows.0.is_empty());
        let (addr, hidden) = (BlockAddr::new(VolumeId(1), 0), Shadow { digest: 7, ..none });
        shadows.change(shard, addr, none, hidden);
        assert_eq!(shadows.0[&(shard, addr.volume())].digests, [(addr.region(), 7)]);
        shadows.change(shard, addr, hidden, none);
        assert!(shadows.0.is_empty());
    }
}
