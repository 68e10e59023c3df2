//! What would be left if some servers stopped now.

use onecopy_cluster::{ClusterFile, Control, ControlError};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{Member, ServerId, ShardId};

use crate::census::Census;
use crate::status::PATIENCE;

/// The shards that rest on `stopping`: no other server that answers has them in sync and undamaged.
///
/// It fails without a majority of the coordinators, as then no shard could be handed over.
pub fn last_copies(
    file: &ClusterFile,
    stopping: &[ServerId],
) -> Result<Vec<ShardId>, ControlError> {
    let map = Control::new(file).map()?;
    let mut census = Census::take(&file.as_of(&map), PATIENCE);
    census.learn(map.shards);
    let is_stopping = |member: Member| stopping.contains(&member.server);
    let rests_on_them = |entry: &&ShardEntry| {
        let remains = |it| !is_stopping(it) && census.is_sound(it, entry.shard);
        // What the in-sync disks cannot read may still be on one that is joining or has left.
        let is_damaged = |it| {
            census.account(Some(it), entry.shard).is_some() && !census.is_sound(it, entry.shard)
        };
        let may_mend = entry.in_sync().any(is_damaged)
            && stopping
                .iter()
                .any(|&server| entry.involves(server) || entry.former.contains(server));
        (entry.in_sync().any(is_stopping) || may_mend) && !entry.in_sync().any(remains)
    };
    Ok(census.map.shards.iter().filter(rests_on_them).map(|entry| entry.shard).collect())
}
