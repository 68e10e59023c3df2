//! Tells whether the disks have room for a rewrite, while that can still be refused at no cost.
//!
//! A snapshot's blocks are copies, so a volume that is set back may need more room than it had.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{Lister, free_blocks};
use onecopy_wire::map::{ClusterMap, Volume, Volumes};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version};
use roaring::RoaringTreemap;

use super::{BATCH, PRIMARY_TIMEOUT};
use crate::output::size;

/// What a rewrite does to the disks.
pub struct Need {
    /// The blocks that get data.
    pub written: RoaringTreemap,
    /// Those with data that no snapshot keeps, which are overwritten or discarded.
    pub freed: RoaringTreemap,
}

/// Refuses a rollback that would stop at a full disk, with the volume closed.
pub fn check_rollback(
    file: &ClusterFile,
    volumes: &Volumes,
    volume: &Volume,
    goal: &Snapshot,
) -> Result<()> {
    let mut lister = Lister::new(file, PRIMARY_TIMEOUT)?;
    let changed = changed_since(&mut lister, volume, goal)?;
    check(file, volume, &changed, || {
        let all = volumes.snapshots_of(volume.id);
        let (mut left, mut written) = (changed.clone(), RoaringTreemap::new());
        // The first snapshot from the goal on that has kept a block has what it gets.
        for it in all.iter().filter(|it| it.id >= goal.id) {
            written |= lister.list(it.id, 0..goal.blocks)?.with_data & &left;
            left -= lister.changed(it.id, |_| Version::ZERO)?;
        }
        let newest = all.iter().rfind(|it| it.is_readable()).unwrap_or(goal);
        Ok(Need { written, freed: unkept(&mut lister, volume, Some(newest))? })
    })
}

/// The volume's blocks with data that its `newest` snapshot does not need.
pub fn unkept(
    lister: &mut Lister,
    volume: &Volume,
    newest: Option<&Snapshot>,
) -> Result<RoaringTreemap> {
    let with_data = lister.list(volume.id, 0..volume.blocks)?.with_data;
    match newest {
        Some(newest) => Ok(with_data & changed_since(lister, volume, newest)?),
        None => Ok(with_data),
    }
}

/// Refuses to rewrite `changed` unless every disk then has room to spare. `need` takes listings, so
/// it is called only if the disks are nearly too small.
pub fn check(
    file: &ClusterFile,
    volume: &Volume,
    changed: &RoaringTreemap,
    need: impl FnOnce() -> Result<Need>,
) -> Result<()> {
    if changed.is_empty() {
        return Ok(());
    }
    let map = Control::new(file).map()?;
    let free = free_blocks(&file.as_of(&map));
    let [changed] = by_server(&map, volume, [changed]);
    // The writes in flight hold their old blocks too, and the journal grows with all of them.
    let spare = |id| changed.get(id).map_or(0, |it| it.min(&(BATCH as u64)) + it / 32);
    let of = |counts: &BTreeMap<_, u64>, id| counts.get(id).copied().unwrap_or(0);
    if free.iter().all(|(id, &free)| of(&changed, id) + spare(id) <= free) {
        return Ok(());
    }
    let Need { written, freed } = need()?;
    let [written, freed] = by_server(&map, volume, [&written, &freed]);
    for (id, &free) in &free {
        // Discards that no snapshot stands in the way of pass on a full disk.
        let takes_none = of(&written, id) == 0 && of(&freed, id) >= of(&changed, id);
        let lacking = (of(&written, id) + spare(id)).saturating_sub(free + of(&freed, id));
        if lacking > 0 && !takes_none {
            bail!(
                "the disk of server {id} is too full for this, by {}, so no block of {} was \
                 changed; delete a snapshot or a volume that you can spare, or add a server",
                size(lacking),
                volume.name
            );
        }
    }
    Ok(())
}

fn changed_since(lister: &mut Lister, volume: &Volume, it: &Snapshot) -> Result<RoaringTreemap> {
    let cuts = lister.cuts(it.id)?;
    let cut = |shard: ShardId| cuts[shard.0 as usize].unwrap_or(Version(u64::MAX));
    Ok(lister.changed(volume.id, cut)?)
}

/// How many blocks of each set each server has a copy of.
fn by_server<const N: usize>(
    map: &ClusterMap,
    volume: &Volume,
    sets: [&RoaringTreemap; N],
) -> [BTreeMap<ServerId, u64>; N] {
    let root = map.volumes.root_of(volume.id);
    sets.map(|blocks| {
        let mut counts = BTreeMap::new();
        for block in blocks {
            let shard = BlockAddr::new(root, block).shard(map.shards.len());
            for member in map.shards[shard.0 as usize].in_sync() {
                *counts.entry(member.server).or_default() += 1;
            }
        }
        counts
    })
}
