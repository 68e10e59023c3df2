//! Keeps a restore from taking a clone for a plain volume, whose blocks would lie in other shards.

use std::collections::BTreeSet;

use onecopy_wire::VolumeId;
use onecopy_wire::clones::Cloned;
use onecopy_wire::map::Volumes;

use super::{Findings, Survey};

/// A later id may be another thing's on the disks than in the list.
pub(super) fn drop_unproven(volumes: &mut Volumes, last_proven: VolumeId) {
    for (id, _) in volumes.clones.0.extract_if(.., |&id, _| id > last_proven) {
        volumes.by_id.remove(&id);
    }
}

/// The clones that only the disks know of. The largest plain volumes reach a marker's address, so a
/// discard there shows no clone if the list vouches for either id as a volume's.
pub(super) fn unlisted(
    volumes: &Volumes,
    surveys: &[Survey],
    last_proven: VolumeId,
) -> BTreeSet<VolumeId> {
    let is_listed = |id| id <= last_proven && volumes.by_id.contains_key(&id);
    let copies = surveys.iter().flat_map(|it| it.shards.values());
    let mut marked = BTreeSet::from_iter(copies.flat_map(|it| &it.clones.0).copied());
    marked.retain(|&id| !is_listed(id) && !is_listed(Cloned::base(id)));
    marked
}

/// Nothing says where an unlisted clone's blocks lie, nor what it inherits. They stay for a restore
/// that knows, and nothing opens them.
pub(super) fn close(volumes: &mut Volumes, unlisted: BTreeSet<VolumeId>, findings: &mut Findings) {
    for id in unlisted.into_iter().flat_map(|id| [id, Cloned::base(id)]) {
        let Some(volume) = volumes.by_id.get_mut(&id) else { continue };
        volume.importing = true;
        findings.recovered.retain(|it| *it != volume.name);
        findings.importing.retain(|it| *it != volume.name);
        findings.unlisted_clones.0.push(volume.name.clone());
    }
}
