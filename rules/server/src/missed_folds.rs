//! Finds what a clone loses when a disk erases a snapshot whose fold it has missed.
//!
//! The older snapshot would then read the next keep of the block, which is of a later moment. So the
//! disk first stores that snapshot's keep as missing. A resync replaces it, and without one it is lost.

use std::collections::BTreeMap;

use onecopy_wire::map::Volumes;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::disk::Disk;
use crate::inspect::walk;

/// The keeps that the shard lacks, each with the version of the one that was to be handed over.
/// `known` are the volumes as of the disk's last run.
pub fn missed_keeps(
    disk: &dyn Disk,
    shard: ShardId,
    known: &Volumes,
    current: &Volumes,
) -> BTreeMap<BlockAddr, Version> {
    let mut missed = BTreeMap::new();
    for (&volume, then) in &known.snapshots.0 {
        let all = current.snapshots_of(volume);
        for dropped in then.iter().map(|it| it.id) {
            let older = &all[..all.partition_point(|it| it.id < dropped)];
            let Some(heir) = older.iter().rposition(Snapshot::is_live) else { continue };
            let is_listed = all.get(older.len()).is_some_and(|it| it.id == dropped);
            let Some(blocks) = (!is_listed).then(|| inherited_size(current, older)).flatten()
            else {
                continue;
            };
            for keep in walk(disk, shard, dropped, 0..blocks, None) {
                let has_it =
                    |id: VolumeId| disk.version(shard, keep.addr.within(id)) != Version::ZERO;
                if !older[heir..].iter().any(|it| has_it(it.id)) {
                    missed.entry(keep.addr.within(older[heir].id)).or_insert(keep.version);
                }
            }
        }
    }
    missed
}

/// The most blocks that a clone reads through one of them. Any other reader knows of the loss, as
/// that makes every snapshot doubtful.
fn inherited_size(volumes: &Volumes, snapshots: &[Snapshot]) -> Option<u64> {
    let parents = snapshots.iter().filter(|it| volumes.clones_of(it.id).next().is_some());
    parents.map(|it| it.blocks).max()
}
