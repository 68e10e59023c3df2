//! What would be left if some servers stopped now.

use onecopy_cluster::{ClusterFile, Control, ControlError};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{Member, ServerId, ShardId};

use crate::census::Census;
use crate::status::PATIENCE;

/// The shards that rest on `stopping`: no other server that answers, hears the coordinators and is
/// in the nodes' reach has them in sync and undamaged.
///
/// It fails without a majority of the coordinators, as then no shard could be handed over.
pub fn last_copies(
    file: &ClusterFile,
    stopping: &[ServerId],
) -> Result<Vec<ShardId>, ControlError> {
    let map = Control::new(file).map()?;
    let mut census = Census::take(&file.as_of(&map), PATIENCE);
    census.learn(map.shards);
    let remains = |member: Member, shard| {
        !stopping.contains(&member.server)
            && census.is_sound(member, shard)
            && census.can_go_on_alone(member)
    };
    // Without a sound copy in sync, one that is outdated, joining or has left may be the best.
    let rests_on_them = |entry: &&ShardEntry| {
        stopping.iter().any(|&server| entry.may_be_on(server))
            && !entry.in_sync().any(|member| remains(member, entry.shard))
    };
    Ok(census.map.shards.iter().filter(rests_on_them).map(|entry| entry.shard).collect())
}
