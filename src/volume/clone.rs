//! `volume clone` and `volume flatten`.

use anyhow::{Context, Result, bail};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{Flattening, Snapshots};
use onecopy_wire::map::Volume;

use crate::snapshot::{Name, PATIENCE, volume_or_snapshot};

pub fn create(control: &Control, snapshot: &Name, name: &str) -> Result<Volume> {
    let volumes = control.volumes()?;
    let id = volume_or_snapshot(&volumes, &snapshot.to_string())?.id;
    Ok(control.clone_snapshot(volumes.origin(id).expect("it was just found"), id, name)?)
}

pub fn flatten(file: &ClusterFile, volume: &Volume) -> Result<Volume> {
    let name = &volume.name;
    let flattening = Snapshots::new(file, PATIENCE).flatten(volume).with_context(|| {
        format!("{name} is unchanged, and `onecopy volume flatten {name}` goes on from here")
    })?;
    match flattening {
        Flattening::Whole(flattened) => Ok(flattened),
        Flattening::Unfinished => bail!(
            "{name} still needs its snapshot, as a disk is full or some blocks that it inherits are \
             lost; make room, or overwrite in {name} those that `onecopy lost-blocks` shows for it \
             or its parent, and run `onecopy volume flatten {name}` again"
        ),
    }
}
