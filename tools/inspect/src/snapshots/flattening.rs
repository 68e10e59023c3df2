//! Gives a clone its own copy of every block that it inherits, and then lets its parent go.

use std::thread;
use std::time::Instant;

use onecopy_cluster::{ControlError, Refusal};
use onecopy_wire::clones::Cloned;
use onecopy_wire::map::Volume;

use super::{RETRY, SnapshotError, Snapshots};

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
        if !self.walk_to_end(&map, Cloned::base(volume.id))? {
            return Ok(Flattening::Unfinished);
        }
        // A mirror that has just restarted is soon back.
        let give_up = Instant::now() + self.patience;
        loop {
            match self.control.finish_flatten(volume, map.digest_of_losses()) {
                Err(ControlError::Refused(Refusal::FlattenUnmirrored(_)))
                    if Instant::now() < give_up =>
                {
                    thread::sleep(10 * RETRY);
                }
                finished => return Ok(Flattening::Whole(finished?)),
            }
        }
    }
}
