//! Tells a last commit that the disk has spoiled from one that a crash tore.
//!
//! Nothing in the store does. But a write is witnessed only once the disks in sync have flushed it, and
//! a disk that then dropped it would be behind the floor. Release 0.4.0 even acknowledged it unsealed.

use std::os::fd::BorrowedFd;
use std::thread;
use std::time::Duration;

use onecopy_cluster::{ControlError, MapLink};
use onecopy_server_rules::disk::surely_flushed;
use onecopy_store::Store;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId, Version};

use super::{STOP_CHECK, is_readable};
use crate::directories::Directories;
use crate::{ServerError, labels};

/// No release that acknowledges before the seal runs in a directory of this version.
const SEALS_FIRST: ClusterVersion = ClusterVersion(6);
/// Enough for a dial and a confirmed map on the slowest link that makes a majority.
const ASK_TIMEOUT: Duration = Duration::from_secs(6);

/// Of the commits that the store would drop, the last that was witnessed, or zero. `None` if the server
/// was stopped while it waited to know. The answer is acted on for good, so it comes only from
/// coordinators whose map `link` has taken.
pub fn last_flushed(
    id: ServerId,
    directories: &Directories,
    link: impl Fn() -> MapLink,
    stop: BorrowedFd<'_>,
) -> Result<Option<u64>, ServerError> {
    let commits = Store::commits_in_doubt(directories.data.path())?;
    if commits.is_empty() {
        return Ok(Some(0));
    }
    let is_old = is_of_0_4(directories)?;
    while !is_readable(stop)? {
        // Other coordinators may answer each try.
        let link = link();
        let witnesses = link.control().with_timeout(ASK_TIMEOUT);
        match link.first_map(ASK_TIMEOUT).and_then(|_| witnesses.witnessed_map()) {
            Ok(map) => {
                let last = commits.iter().rfind(|it| must_keep(id, is_old, &it.first_writes, &map));
                return Ok(Some(last.map_or(0, |it| it.number)));
            }
            Err(ControlError::SetBack) => return Err(ServerError::MapLost),
            Err(ControlError::OtherHistory) => return Err(ServerError::OtherHistory),
            Err(error) => {
                tracing::warn!("waiting to learn whether the last commit was witnessed: {error}");
            }
        }
        thread::sleep(10 * STOP_CHECK);
    }
    Ok(None)
}

/// Whether the store's last commit looks torn. To open it is then to judge that for good.
pub fn looks_torn(directories: &Directories) -> Result<bool, ServerError> {
    Ok(!Store::commits_in_doubt(directories.data.path())?.is_empty())
}

/// Whether the store was last opened by a release that acknowledged a write before its seal.
pub fn is_of_0_4(directories: &Directories) -> Result<bool, ServerError> {
    let label = Store::label_in(directories.data.path())?.unwrap_or_default();
    Ok(directories.version() < SEALS_FIRST && !labels::seals_first(label))
}

/// The floor of a shard that has gone on without this disk proves no flush here. But if 0.4.0 wrote the
/// commit, it may have a block's only good copy. A tear that is kept loses nothing, unless a pair goes on from it.
fn must_keep(
    id: ServerId,
    is_of_0_4: bool,
    writes: &[(ShardId, Version)],
    map: &ClusterMap,
) -> bool {
    let known =
        || writes.iter().filter_map(|&(shard, at)| Some((map.shards.get(shard.0 as usize)?, at)));
    let is_in_a_pair = known().any(|(it, _)| it.has_in_sync(id) && it.mirror.is_some());
    let needs_proof = is_in_a_pair || !is_of_0_4;
    known()
        .any(|(it, version)| version <= if needs_proof { surely_flushed(it, id) } else { it.floor })
}

#[cfg(test)]
mod tests {
    use onecopy_cluster::{DataDir, Role};
    use onecopy_store::Label;
    use onecopy_wire::ClusterId;
    use onecopy_wire::map::ShardEntry;

    use super::*;

    #[test]
    fn a_server_that_is_out_of_sync_keeps_only_an_earlier_releases_commit() {
        let (id, shard, temporary) = (ServerId(1), ShardId(0), tempfile::tempdir().unwrap());
        let entry =
            ShardEntry { floor: Version(9), ..ShardEntry::unformed(shard, [ServerId(0), id]) };
        let map = ClusterMap { shards: vec![entry], ..ClusterMap::default() };
        let dir = DataDir::open(&temporary, ClusterId(1), Role::Server(id)).unwrap();
        let own = labels::renew(&dir, ClusterId(1), id).unwrap();
        let keeps =
            |label| must_keep(id, !labels::seals_first(label), &[(shard, Version(5))], &map);
        assert!(keeps(Label { start: 7, ..own }) && !keeps(own));
    }
}
