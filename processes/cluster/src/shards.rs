//! How many shards a new cluster has. That never changes, so it bounds the cluster's growth.

use onecopy_map_rules::SHARDS_LED;
use onecopy_wire::ShardId;
use onecopy_wire::map::{ClusterMap, ServerInfo, ShardEntry};

use crate::{ClusterFile, FileError};

/// With sixteen times the servers each still leads five, so none has a fifth more than the mean.
const LED_FOR_GROWTH: usize = 16 * 5;
const FEWEST_FOR_GROWTH: usize = 256;
/// Enough for the servers of 1,000 machines.
const MOST_FOR_GROWTH: usize = 4096;
/// A server's heartbeats and its status must list all its shards in one frame.
const MOST_LED: usize = 2048;
const MOST: usize = 1 << 14;

impl ClusterFile {
    /// The `shards` with which these servers can grow sixteen times, or to 800.
    pub fn shards_for_growth(&self) -> u32 {
        let wanted =
            (self.servers.len() * LED_FOR_GROWTH).clamp(FEWEST_FOR_GROWTH, MOST_FOR_GROWTH);
        wanted.max(self.servers.len() * SHARDS_LED) as u32
    }

    /// The most that `shards` may be for a cluster that starts with these servers.
    pub fn most_shards(&self) -> u32 {
        (MOST.min(self.servers.len() * MOST_LED) as u32).max(self.shards_for_growth())
    }

    /// The map that a new cluster of these servers starts with.
    pub fn initial_map(&self) -> Result<ClusterMap, FileError> {
        let mut map = onecopy_map_rules::initial_map(&self.failure_domains()?)?;
        // Further shards repeat the pairs, so they cost no server a further partner.
        let wanted = self.shards.unwrap_or(0).min(self.most_shards());
        let homes = Vec::from_iter(map.shards.iter().map(|entry| entry.home));
        let further = (homes.len() as u32..wanted).zip(homes.iter().cycle());
        map.shards.extend(further.map(|(id, &home)| ShardEntry::unformed(ShardId(id), home)));
        for entry in &self.servers {
            let (address, domain) = (entry.address.to_string(), entry.plain_domain());
            map.servers
                .by_id
                .insert(entry.id, ServerInfo { address, domain, ..ServerInfo::default() });
        }
        Ok(map)
    }
}
