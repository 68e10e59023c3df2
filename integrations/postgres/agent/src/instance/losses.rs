//! Notices that a part of the volume may have gone back. The head shows that only of its own shard.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_wire::Version;

use super::REBUILD;

/// Each shard whose loss an operator has accepted, and below which version.
pub type Losses = BTreeMap<u32, Version>;

/// Reads the cluster's. Fails if there are more than a directory has `known`.
pub fn check(file: &ClusterFile, known: Option<&Losses>) -> Result<Losses> {
    let shards = Control::new(file).map()?.shards.into_iter();
    let losses = shards.map(|it| (it.shard.0, it.loss_accepted_below));
    let losses = Losses::from_iter(losses.filter(|it| it.1 > Version::ZERO));
    let known = known.unwrap_or(&losses);
    ensure!(
        losses.iter().all(|(shard, below)| known.get(shard) >= Some(below)),
        "a loss has been accepted, so perhaps a part of it is older than this data directory. \
         Restore a backup; or make a directory with {REBUILD}, copy this one's pg_wal into that, \
         start it and check the data"
    );
    Ok(losses)
}
