//! Refuses a rollback or a promotion that a program with a library of 0.6.0 or earlier would not notice.

use anyhow::{Result, ensure};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_map_rules::awaits_older_tool;
use onecopy_map_rules::upgrade::{Holdout, describe};
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::version::{ClusterVersion, Party};

/// From this one on, a library fails its handles after a rollback.
const KNOWS_HISTORIES: ClusterVersion = ClusterVersion(8);

#[derive(clap::Args, Clone, Copy)]
pub struct OlderLibraries {
    /// Vouch that every listed library of 0.6.0 or earlier has stopped, as when its host has died
    // The coordinators list a dead host's links for many minutes; no gain was measured. Off, as a host
    // that is only cut off looks the same. See journal/handles-and-histories.md.
    #[arg(long)]
    older_libraries_stopped: bool,
}

/// Call it before an open volume goes back. The coordinators cannot tell which volumes a library has open.
pub fn refuse_rollback(file: &ClusterFile, name: &str, word: OlderLibraries) -> Result<()> {
    if word.older_libraries_stopped {
        return Ok(());
    }
    let control = Control::new(file);
    let mut builds = control.builds(&control.coordinators());
    builds.retain(|(party, it)| matches!(party, Party::Client(..)) && it.newest < KNOWS_HISTORIES);
    let older = builds.into_iter().map(|(party, it)| Holdout { party, build: Some(it) });
    let older = Vec::from_iter(older);
    ensure!(
        older.is_empty(),
        "an older library would not notice that {name} has gone back, and may have it open; {}, \
         or stop it. If its host has died, add --older-libraries-stopped",
        describe(&older)
    );
    Ok(())
}

/// The order that closes the volume names what `volumes` shows, so no such command can begin in between.
pub fn refuse_promotion(volumes: &Volumes, volume: &Volume, word: OlderLibraries) -> Result<()> {
    ensure!(
        word.older_libraries_stopped || !awaits_older_tool(volumes, volume.id),
        "0.6.0's `volume replicate` has just begun on {}, and would overwrite it even after a \
         promotion; try again. If that command or its host has ended, add --older-libraries-stopped",
        volume.name
    );
    Ok(())
}
