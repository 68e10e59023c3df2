//! Waits until a deleted volume answers no more.

use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::ClusterFile;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::ServerId;
use onecopy_wire::map::ClusterMap;

use crate::census::Census;

const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// Time for a server to find a new leader of the coordinators.
const NEWS_PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(10);

/// The primaries through which a deleted volume may still be used.
#[derive(Debug, Default)]
pub struct Uninformed {
    /// They answer, and have not heard from the coordinators.
    pub behind: Vec<ServerId>,
    /// They do not answer, so they are probably not running.
    pub silent: Vec<ServerId>,
}

/// Waits until every primary knows the volumes of `map`, and then for the leases that it gave before.
pub fn await_deletion(file: &ClusterFile, map: &ClusterMap) -> Uninformed {
    let (mut file, began) = (file.as_of(map), Instant::now());
    let primaries = || map.shards.iter().filter_map(|shard| shard.primary);
    file.servers.retain(|server| primaries().any(|it| it.server == server.id));
    loop {
        let (census, mut left) = (Census::take(&file, ANSWER_PATIENCE), Uninformed::default());
        for (&id, answer) in &census.servers {
            match answer {
                Ok(status) if status.volumes_revision >= map.volumes.revision => {}
                Ok(status) if status.hung_lanes().next().is_some() => left.silent.push(id),
                Ok(_) => left.behind.push(id),
                Err(_) => left.silent.push(id),
            }
        }
        if left.behind.is_empty() || began.elapsed() > NEWS_PATIENCE {
            if !census.nodes.is_empty() || !left.silent.is_empty() {
                thread::sleep(LEASE);
            }
            return left;
        }
        thread::sleep(PAUSE);
    }
}
