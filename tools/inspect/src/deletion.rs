//! Waits until a deleted volume answers no more.

use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control, ControlError};
use onecopy_protocol::timing::LEASE;
use onecopy_wire::ServerId;
use onecopy_wire::inspect::Duty;
use onecopy_wire::map::{ClusterMap, ShardEntry};

use crate::census::Census;

const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// Time for a failover, and for a server to find a new leader of the coordinators.
const NEWS_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(10);

/// The primaries through which a deleted volume may still be used.
#[derive(Debug, Default)]
pub struct Uninformed {
    /// They answer, and have not heard from the coordinators.
    pub behind: Vec<ServerId>,
    /// They do not answer here, and may yet answer nodes.
    pub silent: Vec<ServerId>,
}

/// Waits until every primary knows the volumes as they are now, or has been replaced by one that
/// does, and then for the leases that were given before.
pub fn await_deletion(file: &ClusterFile) -> Result<Uninformed, ControlError> {
    let (control, began) = (Control::new(file), Instant::now());
    let mut map = control.map()?;
    let revision = map.volumes.revision;
    loop {
        let census = ask_primaries(file, &map);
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
                thread::sleep(LEASE);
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

fn ask_primaries(file: &ClusterFile, map: &ClusterMap) -> Census {
    let mut file = file.as_of(map);
    let primaries = || map.shards.iter().filter_map(|shard| shard.primary);
    file.servers.retain(|server| primaries().any(|it| it.server == server.id));
    Census::take(&file, ANSWER_PATIENCE)
}
