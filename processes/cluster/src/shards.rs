//! How many shards a new cluster has. That never changes, so it bounds the cluster's growth.

use onecopy_map_rules::SHARDS_LED;
use onecopy_wire::map::{ClusterMap, ServerInfo, ShardEntry};
use onecopy_wire::{ServerId, ShardId};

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

    /// [`Self::initial_map`], for the founding itself. Later the file may list fewer servers.
    pub fn founding_map(&self) -> Result<ClusterMap, FileError> {
        match (self.shards, self.most_shards()) {
            (Some(wanted), most) if wanted > most => Err(FileError::TooManyShards { wanted, most }),
            _ => self.initial_map(),
        }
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

/// How many servers the map's shards need, if draining these would leave fewer.
pub fn servers_needed(map: &ClusterMap, drained: &[ServerId]) -> Option<usize> {
    let members = map.servers.by_id.keys().filter(|&&id| !map.servers.is_draining(id));
    let (leaving, staying): (Vec<ServerId>, _) = members.partition(|id| drained.contains(id));
    let needed = map.shards.len().div_ceil(MOST_LED);
    // The map itself refuses to go below two.
    (!leaving.is_empty() && (2..needed).contains(&staying.len())).then_some(needed)
}

#[cfg(test)]
mod tests {
    use onecopy_wire::frame::framed;
    use onecopy_wire::space::SpaceReport;

    use super::*;
    use crate::messages::{FromLink, MAX_SERVER_REQUEST};

    #[test]
    fn a_server_can_report_the_space_of_every_shard() {
        let blocks = (0..MOST as u32).map(|id| (ShardId(id), u64::MAX)).collect();
        let report = FromLink::Space(SpaceReport { blocks, ..SpaceReport::default() });
        assert!(framed(&report).len() <= MAX_SERVER_REQUEST);
    }

    #[test]
    fn a_cluster_is_not_founded_with_fewer_shards_than_its_file_asks_for() {
        let address = |port| format!("127.0.0.1:{port}").parse().unwrap();
        let mut file = ClusterFile::new([1].map(address), [2, 3].map(address));
        file.shards = Some(file.most_shards());
        assert_eq!(file.founding_map().unwrap().shards.len(), 4096);
        file.shards = Some(4097);
        assert!(matches!(file.founding_map(), Err(FileError::TooManyShards { most: 4096, .. })));
    }
}
