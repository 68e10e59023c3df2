//! Waits until a deleted volume answers no more.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control, ControlError};
use onecopy_protocol::timing::LEASE;
use onecopy_wire::ServerId;
use onecopy_wire::inspect::{Duty, ShardStatus};
use onecopy_wire::map::{ClusterMap, ShardEntry};

use crate::census::Census;

const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// Time for a failover, and for a server to find a new leader of the coordinators.
const NEWS_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(10);

/// The servers through which a deleted volume may still be used.
#[derive(Debug, Default)]
pub struct Uninformed {
    /// They answer, and have not heard from the coordinators.
    pub behind: Vec<ServerId>,
    /// They do not answer here, and may yet answer nodes.
    pub silent: Vec<ServerId>,
}

/// Waits until every server that could lead a shard knows the volumes as they are now, or has been
/// dropped, and then for the leases that were given before.
///
/// A mirror counts, as it can learn of its promotion from its partner without hearing of the volumes.
pub fn await_deletion(file: &ClusterFile) -> Result<Uninformed, ControlError> {
    let (control, began) = (Control::new(file), Instant::now());
    let mut map = control.map()?;
    let revision = map.volumes.revision;
    loop {
        let census = ask_possible_primaries(file, &map);
        let mut left = Uninformed::default();
        for (&id, answer) in &census.servers {
            match answer {
                Ok(status) if status.volumes_revision >= revision => {}
                Ok(status) if status.hung_lanes().next().is_none() => left.behind.push(id),
                _ => left.silent.push(id),
            }
        }
        if left.behind.is_empty() && left.silent.is_empty() {
            // A primary that is starting may not know all the nodes of the one before it.
            let serves = |entry: &ShardEntry| {
                let account = census.account(entry.primary, entry.shard);
                account.is_some_and(|it| it.duty == Duty::Serving)
            };
            if !census.nodes.is_empty() || !map.shards.iter().all(serves) {
                await_leases();
            }
            return Ok(left);
        }
        if began.elapsed() > NEWS_PATIENCE {
            return Ok(left);
        }
        thread::sleep(PAUSE);
        map = control.map()?;
    }
}

/// Waits until every lease that has been given is over, or has been extended.
pub fn await_leases() {
    thread::sleep(LEASE);
}

fn ask_possible_primaries(file: &ClusterFile, map: &ClusterMap) -> Census {
    let mut asked = possible_primaries(map, &[]);
    loop {
        let mut file = file.as_of(map);
        file.servers.retain(|server| asked.contains(&server.id));
        let census = Census::take(&file, ANSWER_PATIENCE);
        let shards = Vec::from_iter(census.present().flat_map(|status| &status.shards));
        let named = possible_primaries(&census.map, &shards);
        if named.is_subset(&asked) {
            return census;
        }
        asked.extend(named);
    }
}

/// A resync counts too, as its end may have carried the volumes from before the deletion.
fn possible_primaries(map: &ClusterMap, shards: &[&ShardStatus]) -> BTreeSet<ServerId> {
    let in_sync = map.shards.iter().flat_map(ShardEntry::in_sync).map(|member| member.server);
    in_sync.chain(shards.iter().filter_map(|shard| Some(shard.resync?.server))).collect()
}
