//! Two stores seen as one, in which flash shadows the disk.

use std::collections::BTreeSet;

use std::collections::BTreeMap;
use std::iter;

use onecopy_server_rules::disk::Stored;
use onecopy_wire::block::REGIONS;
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

/// What one block on flash changes in the disk's digest and counts.
#[derive(Clone, Copy, Default)]
pub struct Shadow {
    digest: u64,
    tally: Tally,
}

impl Shadow {
    pub fn of(view: View<'_>, shard: ShardId, addr: BlockAddr) -> Self {
        let above = view.flash.place(shard, addr);
        if above.is_unwritten() {
            return Self::default();
        }
        let below = view.disk.place(shard, addr);
        let digest = addr.digest(above.version) ^ addr.digest(below.version);
        Self { digest, tally: Tally::of(above) - Tally::of(below) }
    }
}

/// The shadows of one volume in one shard: their part in each region's digest, and in the counts.
type Sums = (Box<[u64; REGIONS]>, Tally);

/// The sums of all shadows.
#[derive(Default)]
pub struct Shadows(BTreeMap<(ShardId, VolumeId), Sums>);

impl Shadows {
    pub fn change(&mut self, shard: ShardId, addr: BlockAddr, before: Shadow, after: Shadow) {
        let blank = || (Box::new([0; REGIONS]), Tally::default());
        let (regions, tally) = self.0.entry((shard, addr.volume())).or_insert_with(blank);
        regions[addr.region()] ^= before.digest ^ after.digest;
        *tally += after.tally - before.tally;
    }

    pub fn digests(&self, disk: &Store, shard: ShardId) -> Vec<u64> {
        let mut digests = disk.index().digests(shard);
        for (regions, _) in self.of(shard) {
            digests.iter_mut().zip(regions.iter()).for_each(|(digest, part)| *digest ^= part);
        }
        digests
    }

    pub fn tally(&self, disk: &Store, shard: ShardId) -> Tally {
        let mut tally = disk.index().tally(shard);
        self.of(shard).for_each(|(_, part)| tally += *part);
        tally
    }

    /// What flash adds to the disk's counts.
    pub fn blocks_by_volume(&self, shard: ShardId) -> impl Iterator<Item = (VolumeId, i64)> {
        let sums = self.0.range((shard, VolumeId(0))..=(shard, VolumeId::MAX));
        sums.map(|(&(_, volume), (_, tally))| (volume, tally.blocks))
    }

    pub fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        self.0.retain(|&(_, volume), _| !is_deleted(volume));
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = &Sums> {
        self.0.range((shard, VolumeId(0))..=(shard, VolumeId::MAX)).map(|(_, sums)| sums)
    }
}
