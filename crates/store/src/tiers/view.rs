//! Two stores seen as one, in which flash shadows the disk.

use std::collections::BTreeMap;

use onecopy_protocol::disk::{Disk, Stored};
use onecopy_wire::block::REGIONS;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::Store;

/// On flash, the version of a block that a resync made unwritten again. Zero would let the disk's
/// block show through.
pub const ERASED: Version = Version(u64::MAX);

pub fn version(flash: &Store, disk: &Store, shard: ShardId, addr: BlockAddr) -> Version {
    match flash.version(shard, addr) {
        Version::ZERO => disk.version(shard, addr),
        ERASED => Version::ZERO,
        version => version,
    }
}

/// As [`Disk::list`]. A later tier shadows an earlier one.
pub fn list(
    tiers: [&Store; 2],
    shard: ShardId,
    region: usize,
    from: BlockAddr,
    limit: usize,
) -> Vec<Stored> {
    let (mut found, mut from) = (Vec::new(), Some(from));
    while let Some(start) = from.filter(|_| found.len() < limit) {
        let pages = tiers.map(|tier| tier.list(shard, region, start, limit));
        // A full page says nothing of the blocks past its last.
        let end = pages.iter().filter_map(|page| Some(page.get(limit - 1)?.addr)).min();
        let merged: BTreeMap<_, _> = pages.iter().flatten().map(|it| (it.addr, *it)).collect();
        let known = merged.into_values().take_while(|it| end.is_none_or(|end| it.addr <= end));
        found.extend(known.filter(|it| it.version != ERASED));
        from = end.and_then(|end| end.0.checked_add(1)).map(BlockAddr);
    }
    found.truncate(limit);
    found
}

/// What the blocks on flash change in the disk's region digests.
#[derive(Default)]
pub struct Shadows(BTreeMap<(ShardId, VolumeId), Box<[u64; REGIONS]>>);

impl Shadows {
    /// Adds a block's part, or takes it out again. Call it before and after each change.
    pub fn toggle(&mut self, flash: &Store, disk: &Store, shard: ShardId, addr: BlockAddr) {
        let regions =
            self.0.entry((shard, addr.volume())).or_insert_with(|| Box::new([0; REGIONS]));
        regions[addr.region()] ^=
            addr.digest(version(flash, disk, shard, addr)) ^ addr.digest(disk.version(shard, addr));
    }

    pub fn digests(&self, disk: &Store, shard: ShardId) -> Vec<u64> {
        let mut digests = disk.digests(shard);
        for (_, regions) in self.0.range((shard, VolumeId(0))..=(shard, VolumeId::MAX)) {
            digests.iter_mut().zip(regions.iter()).for_each(|(digest, part)| *digest ^= part);
        }
        digests
    }

    pub fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool) {
        self.0.retain(|&(_, volume), _| !is_deleted(volume));
    }
}
