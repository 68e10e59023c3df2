//! Decides which snapshots a restore can vouch for.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::VolumeId;
use onecopy_wire::map::{ClusterMap, Volumes};
use onecopy_wire::snapshot::SnapshotState;

use super::{Findings, ShardCopy, Survey};
use crate::snapshots;

/// Whether a whole disk has the cut of each named snapshot, and no cut that the list lacks. Otherwise
/// the shard may have gone on elsewhere, and cut or folded one there.
pub(super) fn are_those_of(volumes: &Volumes, copy: &ShardCopy) -> bool {
    let (listed, cuts) = (|| volumes.snapshots.0.values().flatten(), &copy.snapshots.0);
    listed().all(|it| it.state != SnapshotState::Named || cuts.contains(&it.id))
        && listed().filter(|it| cuts.contains(&it.id)).count() == cuts.len()
}

/// Takes the ids of snapshots and bases out of `ends`: their blocks lie in another id's shards, and make no volume.
pub(super) fn vet(
    ClusterMap { volumes, shards, .. }: &mut ClusterMap,
    ends: &mut BTreeMap<VolumeId, u64>,
    surveys: &[Survey],
    (last_proven, may_lack_keeps): (VolumeId, bool),
    findings: &mut Findings,
) {
    let copies = surveys.iter().flat_map(|it| it.shards.values());
    let marked = BTreeSet::from_iter(copies.flat_map(|it| &it.snapshots.0).copied());
    let listed = Vec::from_iter(volumes.snapshots.0.values().flatten().map(|it| it.id));
    let is_list_proven =
        findings.uninformed.is_empty() && marked.iter().chain(&listed).all(|&id| id <= last_proven);
    // A later id may be another thing's on the disks than in the list.
    volumes.by_id.retain(|id, _| *id <= last_proven || !marked.contains(id));
    for (volume, mut all) in volumes.snapshots.0.clone() {
        all.retain(|it| it.id <= last_proven);
        snapshots::set(volumes, volume, all);
    }
    ends.retain(|&id, _| {
        volumes.by_id.contains_key(&id) || !marked.contains(&id) && volumes.origin(id).is_none()
    });
    let has_every_write = findings.behind.is_empty() && !may_lack_keeps;
    if !is_list_proven || !has_every_write || shards.iter().any(|it| it.awaits_merge) {
        snapshots::doubt_all(volumes);
    }
    let all = volumes.snapshots.0.values().flatten();
    let doubtful = all.filter(|it| it.state == SnapshotState::Doubtful);
    findings.doubtful_snapshots.0.extend(doubtful.filter_map(|it| volumes.name_of(it.id)));
}
