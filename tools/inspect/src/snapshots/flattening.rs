//! Gives a clone its own copy of every block that it inherits, and then lets its parent go.

use onecopy_cluster::Refusal;
use onecopy_wire::clones::Cloned;
use onecopy_wire::map::Volume;

use super::{SnapshotError, Snapshots};

/// How far a flatten has got. Either way the volume reads as before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flattening {
    /// The volume needs no snapshot.
    Whole(Volume),
    /// Some of its blocks are lost, or found no room.
    Unfinished,
}

impl Snapshots {
    /// For one that is flat already, it frees the copies of blocks that have been written since.
    pub fn flatten(&self, volume: &Volume) -> Result<Flattening, SnapshotError> {
        let map = self.control.map()?;
        if !map.volumes.by_id.contains_key(&volume.id) {
            return Err(Refusal::VolumeDeleted(volume.name.clone()).into());
        } else if map.volumes.cloned(volume.id).is_none() {
            return Ok(Flattening::Whole(volume.clone()));
        }
        let finish = || self.control.finish_flatten(volume, map.digest_of_losses());
        let flattened = self.walk_to_end(&map, Cloned::base(volume.id), finish)?;
        Ok(flattened.map_or(Flattening::Unfinished, Flattening::Whole))
    }
}
