//! Fits the last known list of volumes to the blocks that the disks hold.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::VolumeId;
use onecopy_wire::map::{Volume, Volumes};

use super::{Findings, Survey};
use crate::rewrites;

/// Servers erase a volume whose id the map has passed and does not list, so each gets a name.
pub(super) fn name(
    volumes: &mut Volumes,
    ends: &BTreeMap<VolumeId, u64>,
    surveys: &[Survey],
    last_proven: VolumeId,
    doubted: &BTreeSet<VolumeId>,
    findings: &mut Findings,
) {
    let is_current = findings.uninformed.is_empty();
    for (&id, &blocks) in ends {
        let may_erase = is_current && !doubted.contains(&id);
        match volumes.by_id.get_mut(&id) {
            None if id <= last_proven && may_erase => {}
            // An import that has finished unknown to the list would be replaced by the next one.
            Some(volume) if id <= last_proven && (is_current || !volume.importing) => {
                if blocks <= volume.blocks {
                    continue;
                }
                // No primary takes a write past the size that it knows, so a shrink cut them off.
                let may_have_grown =
                    !findings.missing.is_empty() && surveys.iter().any(|it| has_outgrown(it, id));
                if may_erase && (volume.shrinking || !may_have_grown) {
                    volume.shrinking = true;
                } else {
                    (volume.blocks, volume.shrinking) = (blocks, false);
                    findings.grown.push(volume.name.clone());
                }
            }
            _ => {
                let volume = recovered(volumes, id, blocks);
                findings.recovered.push(volume.name.clone());
                volumes.by_id.insert(id, volume);
            }
        }
    }
    // A later id may be another thing's on the disks than in the list.
    volumes.rewrites.0.retain(|id, _| *id <= last_proven && volumes.by_id.contains_key(id));
    if !is_current {
        ends.keys().for_each(|&id| findings.recovered.extend(open_if_unguarded(volumes, id)));
    }
    for volume in volumes.by_id.values_mut() {
        volume.attachment = None;
        if volumes.rewrites.0.get(&volume.id).is_some_and(|it| it.closure.is_some()) {
            rewrites::keep_attached(volume, volumes.revision);
        }
        let may_be_deleted = !is_current && !ends.contains_key(&volume.id);
        findings.empty.extend(may_be_deleted.then(|| volume.name.clone()));
        findings.importing.extend(volume.importing.then(|| volume.name.clone()));
        findings.shrinking.extend(volume.shrinking.then(|| volume.name.clone()));
    }
}

/// A rollback or a replica's first round may have finished unknown to the list, and running it again
/// would overwrite all that came later. So its volume opens under another name, which this gives.
/// A replica with a moment stays closed, as the tools see that this is doubtful.
fn open_if_unguarded(volumes: &mut Volumes, id: VolumeId) -> Option<String> {
    let goal = volumes.closure(id)?.snapshot.and_then(|it| volumes.snapshot(it));
    if goal.is_some_and(|it| it.1.is_temporary()) {
        return None;
    }
    let (name, rewrite) = (unused_name(volumes, id), volumes.rewrites.0.get_mut(&id)?);
    (rewrite.closure, rewrite.pairing) = (None, None);
    volumes.by_id.get_mut(&id)?.name.clone_from(&name);
    Some(name)
}

/// Whether the disk has mirrored writes past the size that its own server knew.
fn has_outgrown(survey: &Survey, id: VolumeId) -> bool {
    let known = survey.known.volumes.as_ref().and_then(|it| it.by_id.get(&id));
    let mut ends =
        survey.shards.values().filter(|it| it.complete).filter_map(|it| it.ends.get(&id));
    known.is_some_and(|volume| !volume.shrinking && ends.any(|&end| end > volume.blocks))
}

fn unused_name(volumes: &Volumes, id: VolumeId) -> String {
    let mut name = format!("recovered-{}", id.0);
    while volumes.named(&name).is_some() {
        name.push('_');
    }
    name
}

fn recovered(volumes: &Volumes, id: VolumeId, blocks: u64) -> Volume {
    Volume {
        id,
        name: unused_name(volumes, id),
        blocks,
        victim_cache: true,
        // Its owner may have opted out.
        compression: false,
        ram_limit: None,
        shrinking: false,
        importing: false,
        attachment: None,
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::ServerId;

    use super::*;

    #[test]
    fn blocks_are_not_left_to_be_erased_by_a_list_that_no_server_confirms() {
        for (uninformed, kept) in [(vec![], 0), (vec![ServerId(0)], 1)] {
            let (mut volumes, id) = (Volumes::default(), VolumeId(1));
            let mut findings = Findings { uninformed, ..Findings::default() };
            name(&mut volumes, &[(id, 8)].into(), &[], id, &[].into(), &mut findings);
            assert_eq!((volumes.by_id.len(), findings.recovered.len()), (kept, kept));
        }
    }

    #[test]
    fn a_doubted_delete_or_shrink_cuts_off_no_block() {
        let [deleted, shrunk] = [1, 2].map(VolumeId);
        let sizes = |doubted: BTreeSet<VolumeId>| {
            let mut volumes = Volumes::default();
            let volume = Volume { shrinking: true, ..recovered(&volumes, shrunk, 4) };
            volumes.by_id.insert(shrunk, volume);
            let ends = [(deleted, 8), (shrunk, 8)].into();
            name(&mut volumes, &ends, &[], shrunk, &doubted, &mut Findings::default());
            Vec::from_iter(volumes.by_id.values().map(|it| (it.id, it.blocks, it.shrinking)))
        };
        assert_eq!(sizes([].into()), [(shrunk, 4, true)]);
        assert_eq!(sizes([deleted, shrunk].into()), [(deleted, 8, false), (shrunk, 8, false)]);
    }
}
