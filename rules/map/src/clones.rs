//! Which volumes are clones, and of which snapshots. A snapshot stays while any clone reads through it.

use onecopy_protocol::guard::Guard;
use onecopy_wire::VolumeId;
use onecopy_wire::clones::{Cloned, Parent};
use onecopy_wire::map::{ClusterMap, ShardEntry, Volume, Volumes};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::version::{ClusterVersion, Since};

use super::{Refusal, VolumeRef, volumes};

/// The most snapshots that a clone reads through. Each costs its misses a few look-ups in memory.
pub const MAX_ANCESTORS: usize = 8;

/// It starts with the settings of the snapshot's volume.
pub(super) fn create(
    volumes: &mut Volumes,
    (volume, snapshot): (&VolumeRef, VolumeId),
    name: &str,
) -> Result<Volume, Refusal> {
    let of = volumes::find(volumes, volume)?;
    let it = volumes.snapshots_of(of.id).iter().find(|it| it.id == snapshot && it.is_readable());
    let it = it.ok_or_else(|| Refusal::SnapshotDeleted(of.name.clone()))?;
    if it.state == SnapshotState::Doubtful {
        return Err(Refusal::Doubtful(format!("{}@{}", of.name, it.name)));
    } else if it.is_temporary() {
        return Err(Refusal::BadSnapshotName(it.name.clone()));
    } else if volumes.ancestors(of.id).count() >= MAX_ANCESTORS {
        return Err(Refusal::TooManyAncestors(of.name));
    } else if Cloned::base(volumes::next_id(volumes)?) > VolumeId::MAX {
        return Err(Refusal::OutOfVolumeIds);
    }
    let (blocks, parent) = (it.blocks, Some(Parent { volume: of.id, snapshot }));
    let plain = volumes::create(volumes, name, blocks, false, of.compression)?;
    let clone = Volume { victim_cache: of.victim_cache, ram_limit: of.ram_limit, ..plain };
    volumes.by_id.insert(clone.id, clone.clone());
    volumes
        .clones
        .0
        .insert(clone.id, Cloned { root: volumes.root_of(of.id), parent, is_sealed: Since(false) });
    volumes.last_id = Cloned::base(clone.id);
    Ok(clone)
}

/// An accepted loss could leave the base without some of its blocks, which would then read as zeros.
pub(super) fn finish_flatten(
    map: &mut ClusterMap,
    clone: &Volume,
    losses: u64,
) -> Result<(), Refusal> {
    let is_safe =
        losses == map.digest_of_losses() && !map.shards.iter().any(ShardEntry::may_have_old_copy);
    match map.volumes.clones.0.get_mut(&clone.id).filter(|it| it.parent.is_some()) {
        Some(_) if !is_safe => return Err(Refusal::FlattenUnmirrored(clone.name.clone())),
        Some(it) => (it.parent, it.is_sealed) = (None, Since(map.version >= ClusterVersion(8))),
        None => {}
    }
    Ok(())
}

/// A disk that has missed the fold has a clone's blocks only under the snapshot's id. It would erase
/// them on its return, and an accepted loss may make it the only one.
pub(super) fn check_drop(map: &ClusterMap, volume: VolumeId, id: VolumeId) -> Result<(), Refusal> {
    let all = map.volumes.snapshots_of(volume);
    let Some(dropped) = all.iter().find(|it| it.id == id && !it.is_live()) else { return Ok(()) };
    let mut parents = map.volumes.clones.0.values().filter_map(|it| it.parent);
    let is_read_through = parents.any(|it| it.volume == volume && it.snapshot < id);
    // A disk that left before the snapshot began has nothing of it, so an outage piles none up. A move
    // would, and needs no wait: it leaves two disks in sync that have both folded.
    let may_have_it =
        |it: &ShardEntry| it.unprotected_since.is_some_and(|at| at >= dropped.taken_at);
    match is_read_through && map.shards.iter().any(may_have_it) {
        true => Err(Refusal::FoldUnmirrored),
        false => Ok(()),
    }
}

/// Fails unless `all` can become the volume's snapshots.
pub(super) fn check_parents(
    volumes: &Volumes,
    volume: &Volume,
    all: &[Snapshot],
) -> Result<(), Refusal> {
    let stays = |id| all.iter().any(|it| it.id == id && it.is_live());
    for (clone, parent) in volumes.clones.0.iter().filter_map(|(id, it)| Some((id, it.parent?))) {
        if parent.volume == volume.id && !stays(parent.snapshot) && Guard::CloneKeepsParent.holds()
        {
            let [snapshot, clone] = [parent.snapshot, *clone].map(|id| volumes.name_of(id));
            return Err(Refusal::HasClone(snapshot.unwrap_or_default(), clone.unwrap_or_default()));
        }
    }
    Ok(())
}
