//! Remembers that the store has none of release 0.3.0's barriers.
//!
//! They left a gap in the versions behind writes that were acknowledged with no witness. A deleted
//! volume leaves the same gap, so only a start that finds no gap at all can rule barriers out.

use std::io;

use onecopy_cluster::replace_file;
use onecopy_server_rules::disk::Disk;
use onecopy_store::Tiers;
use onecopy_wire::version::ClusterVersion;

use super::converted::remove;
use crate::ServerError;
use crate::directories::Directories;
use crate::start::last_commit::is_of_0_4;

const NAME: &str = "blocks.no-barriers";
/// The first version that only a finalize brings to a store of 0.3.0, after it has served again.
const PAST_BARRIERS: ClusterVersion = ClusterVersion(6);

/// The note is not of a store that an earlier release has opened last, as that may be a backup.
pub fn review_before_opening(directories: &Directories) -> Result<(), ServerError> {
    if directories.version() < PAST_BARRIERS && is_of_0_4(directories)? {
        remove(&directories.data.path().join(NAME))?;
    }
    Ok(())
}

/// Call it before the store takes any record.
pub fn may_be_kept(directories: &Directories, store: &Tiers) -> io::Result<bool> {
    let path = directories.data.path().join(NAME);
    if directories.version() >= PAST_BARRIERS || path.try_exists()? {
        return Ok(false);
    }
    let has_gap = store.shards().any(|shard| <dyn Disk>::has_gap_in_doubt(store, shard));
    if !has_gap && let Err(cause) = directories.data.with_reserve(|| replace_file(&path, &[])) {
        tracing::warn!("cannot write {NAME}: {cause}");
    }
    Ok(has_gap)
}
