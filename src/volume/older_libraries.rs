//! Refuses what would harm a database that links a library of 0.6.0 or earlier.

use std::time::Duration;

use anyhow::{Result, ensure};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_map_rules::upgrade::{Holdout, describe};
use onecopy_wire::map::Volume;
use onecopy_wire::version::{ClusterVersion, Party};

/// From this one on, a library fails its handles after a rollback.
const KNOWS_HISTORIES: ClusterVersion = ClusterVersion(8);
/// How an SQLite database begins while 0.6.0 has its last commit only at the volume's far end.
const COMMIT_AT_THE_END: &[u8] = b"onecopy sqlite\n\x03";
/// A shrink goes on without a shard. The extension then reports any commit that it has cut off.
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);

/// Call it before an open volume goes back. The coordinators cannot tell which volumes a library has open.
pub fn refuse_rollback(file: &ClusterFile, name: &str) -> Result<()> {
    let control = Control::new(file);
    let mut builds = control.builds(&control.coordinators());
    builds.retain(|(party, it)| matches!(party, Party::Client(..)) && it.newest < KNOWS_HISTORIES);
    let older = builds.into_iter().map(|(party, it)| Holdout { party, build: Some(it) });
    let older = Vec::from_iter(older);
    ensure!(
        older.is_empty(),
        "an older library would not notice that {name} has gone back, and may have it open; {}, or stop it",
        describe(&older)
    );
    Ok(())
}

/// Call it before a volume shrinks.
pub fn refuse_shrink(file: &ClusterFile, volume: &Volume) -> Result<()> {
    let first = crate::block::open_again(file, volume)?.with_timeout(LOOK_TIMEOUT).scan(0);
    ensure!(
        !first.is_ok_and(|it| it.starts_with(COMMIT_AT_THE_END)),
        "the end of {} has the last commit of an SQLite extension of 0.6.0; stop that writer, read \
         the database once with a credential that may write, and repeat this",
        volume.name
    );
    Ok(())
}
