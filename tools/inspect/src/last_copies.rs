//! What would be left if some servers stopped now.

use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control, ControlError};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{Member, ServerId, ShardId};

use crate::census::Census;
use crate::status::{ANSWER_TIMEOUT, catch_up};

/// By then a running node has found a server that has come back, by some way.
const NODE_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

/// The shards that rest on `stopping`: no other server that answers, hears the coordinators and
/// stays in the nodes' reach has them in sync and undamaged. Nodes get time to find one.
///
/// It fails without a majority of the coordinators, as then no shard could be handed over.
pub fn last_copies(
    file: &ClusterFile,
    stopping: &[ServerId],
) -> Result<Vec<ShardId>, ControlError> {
    let started = Instant::now();
    loop {
        let map = Control::new(file).map()?;
        let current = file.as_of(&map);
        let census = catch_up(&current, Census::take(&current, ANSWER_TIMEOUT), &map.shards);
        let last = resting_on(&census, stopping, |it| census.can_go_on_alone(it));
        if !last.is_empty() || !census.may_strand_a_node(stopping) {
            return Ok(last);
        } else if started.elapsed() >= NODE_PATIENCE {
            let is_reached = !census.strands_a_node(stopping);
            return Ok(resting_on(&census, stopping, |_| is_reached));
        }
        thread::sleep(POLL);
    }
}

fn resting_on(
    census: &Census,
    stopping: &[ServerId],
    can_go_on: impl Fn(Member) -> bool,
) -> Vec<ShardId> {
    let remains = |member: Member, shard| {
        !stopping.contains(&member.server) && census.is_sound(member, shard) && can_go_on(member)
    };
    // Without a sound copy in sync, one that is outdated, joining or has left may be the best.
    let rests_on_them = |entry: &&ShardEntry| {
        stopping.iter().any(|&server| entry.may_be_on(server))
            && (census.is_behind(entry)
                || !entry.in_sync().any(|member| remains(member, entry.shard)))
    };
    census.map.shards.iter().filter(rests_on_them).map(|entry| entry.shard).collect()
}
