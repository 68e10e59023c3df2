//! Deleting a volume, so that no node answers from it afterwards.

use anyhow::{Context, Result, bail};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{await_deletion, name_some};
use onecopy_wire::map::Volume;

pub fn run(file: &ClusterFile, control: &Control, volume: &Volume) -> Result<Volume> {
    let deleted = control.delete_volume(volume)?;
    let name = &deleted.name;
    let left = await_deletion(file).with_context(|| {
        format!("{name} is deleted, but nodes may use it until their servers have heard")
    })?;
    if let Some(behind) = name_some("server", left.behind) {
        bail!(
            "{name} is deleted, but {behind} cannot hear the coordinators, and may serve it until \
             then; see `onecopy status`"
        );
    }
    if let Some(silent) = name_some("server", left.silent) {
        bail!(
            "{name} is deleted, but {silent} did not confirm that, and if running may serve it \
             until it hears the coordinators; see `onecopy status`"
        );
    }
    Ok(deleted)
}
