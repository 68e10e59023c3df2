//! Begins and names a group of snapshots with an order for each, as coordinators of version 7 need.

use std::collections::BTreeSet;

use onecopy_cluster::{ControlError, Refusal};
use onecopy_map_rules::{SnapshotEdit, VolumeRef};
use onecopy_wire::VolumeId;
use onecopy_wire::map::Volume;
use onecopy_wire::snapshot::{Snapshot, SnapshotState};

use super::Snapshots;

impl Snapshots {
    /// If one fails, it gives the others up, into `spoiled`. So two tools cannot wait for each other.
    pub(super) fn begin_singly(
        &self,
        wanted: &[(Volume, String)],
        spoiled: &mut BTreeSet<VolumeId>,
    ) -> Result<Vec<VolumeId>, ControlError> {
        let mut ids = Vec::new();
        let begun = wanted
            .iter()
            .try_for_each(|(volume, name)| self.begin_one(volume, name).map(|id| ids.push(id)));
        if begun.is_err() {
            for ((volume, _), &id) in wanted.iter().zip(&ids) {
                self.control.edit_snapshots(volume, SnapshotEdit::GiveUp(id))?;
                spoiled.insert(id);
            }
        }
        begun.map(|()| ids)
    }

    /// The answer has no id, and another tool may since have begun a snapshot of the same name. The one
    /// under way is this tool's if its name is a random one, or if no earlier id can have been.
    fn begin_one(&self, volume: &Volume, name: &str) -> Result<VolumeId, ControlError> {
        let before = self.control.volumes()?.last_id;
        self.control.edit_snapshots(volume, SnapshotEdit::Begin(name.into()))?;
        let volumes = self.control.volumes()?;
        let is_anothers = |id| {
            let listed = volumes.snapshot(id).map(|(of, it)| of.id != volume.id || it.name != name);
            listed.unwrap_or_else(|| volumes.by_id.contains_key(&id))
        };
        let is_own = |it: &&Snapshot| {
            let mut earlier = (before.0 + 1..it.id.0).map(VolumeId);
            (it.state == SnapshotState::Taking && it.name == name)
                && (name.starts_with(Snapshot::TEMPORARY) || earlier.all(is_anothers))
        };
        let own = volumes.snapshots_of(volume.id).last().filter(is_own);
        Ok(own.ok_or_else(|| Refusal::SnapshotUnderWay(volume.name.clone()))?.id)
    }

    /// If one fails, it deletes those that it has named.
    pub(super) fn name_singly(&self, begun: &[(VolumeRef, VolumeId)]) -> Result<(), ControlError> {
        for (named, (volume, id)) in begun.iter().enumerate() {
            if let Err(error) = self.control.edit_snapshots(volume.clone(), SnapshotEdit::Name(*id))
            {
                for (volume, id) in &begun[..named] {
                    self.control.edit_snapshots(volume.clone(), SnapshotEdit::Delete(*id))?;
                }
                return Err(error);
            }
        }
        Ok(())
    }
}
