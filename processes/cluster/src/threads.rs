//! How many lanes a server runs.

use onecopy_map_rules::SHARDS_LED;

use crate::{ClusterFile, ServerEntry};

/// The most that `threads` may be.
pub const MAX_THREADS: u32 = 64;
/// Only a node's requests for the same lane can share a packet. So a cluster has at most this many
/// lanes, or one for each server. See journal/few-lanes-lead.md.
const LANES_IN_CLUSTER: usize = 64;
/// With less RAM, chance decides too much of what a lane's blocks need.
const LEAST_LANE_RAM: u64 = 4 << 20;

impl ClusterFile {
    /// The lanes of a server whose process may use so many `cores`. Unless the file says otherwise,
    /// they are at `most` so many.
    pub fn threads_of(&self, server: &ServerEntry, cores: usize, most: usize) -> usize {
        let given = server.threads.or(self.threads);
        given.map_or_else(|| self.default_threads(server, cores, most), |it| it as usize)
    }

    fn default_threads(&self, server: &ServerEntry, cores: usize, most: usize) -> usize {
        // Only this machine can reach a loopback address, so the database nodes run here too.
        let cores = if server.address.is_loopback() { cores / 2 } else { cores };
        let on_host = self.servers.iter().filter(|it| it.address.shares_host(&server.address));
        let most = most
            .min(cores / on_host.count().max(1))
            .min(LANES_IN_CLUSTER / self.servers.len().max(1))
            .min((self.ram_of(server) / LEAST_LANE_RAM) as usize);
        // Further lanes would leave the busiest with as many shards.
        SHARDS_LED.div_ceil(SHARDS_LED.div_ceil(most.max(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(servers: usize, host: impl Fn(usize) -> String) -> ClusterFile {
        let address = |id| format!("{}:{}", host(id), 7400 + id).parse().unwrap();
        ClusterFile::new([], (0..servers).map(address))
    }

    fn threads(file: &ClusterFile, cores: usize) -> usize {
        file.threads_of(&file.servers[0], cores, usize::MAX)
    }

    #[test]
    fn a_cluster_on_loopback_leaves_half_of_the_cores_to_its_nodes() {
        let local =
            |servers| file(servers, |id| ["127.0.0.1", "localhost", "[::1]"][id % 3].into());
        for (servers, cores, lanes) in [(2, 32, 8), (3, 32, 4), (36, 32, 1), (3, 2, 1), (2, 1, 1)] {
            assert_eq!(threads(&local(servers), cores), lanes, "{servers} on {cores} cores");
        }
    }

    #[test]
    fn a_server_takes_its_share_of_its_host_and_fewer_in_a_large_cluster() {
        let apart = |servers| file(servers, |id| format!("store{id}"));
        for (servers, cores, lanes) in
            [(2, 8, 8), (2, 3, 3), (8, 64, 8), (16, 64, 4), (32, 64, 2), (750, 64, 1)]
        {
            assert_eq!(threads(&apart(servers), cores), lanes, "{servers} with {cores} cores");
        }
        assert_eq!(threads(&file(4, |id| format!("store{}", id / 2)), 8), 4);
        assert_eq!(apart(2).threads_of(&apart(2).servers[0], 64, 2), 2);
        assert_eq!(threads(&ClusterFile { ram: 8 << 20, ..apart(2) }, 64), 2);
    }

    #[test]
    fn a_node_needs_at_most_64_connections_or_one_for_each_server() {
        for servers in 2..=130 {
            let file = file(servers, |id| format!("store{id}"));
            let lanes = file.servers.iter().map(|it| file.threads_of(it, 64, usize::MAX));
            let connections: usize = lanes.sum();
            assert!(connections <= servers.max(64), "{connections} to {servers} servers");
        }
    }

    #[test]
    fn a_servers_own_setting_comes_before_the_files() {
        let mut file = ClusterFile { threads: Some(5), ..file(2, |_| "store".into()) };
        assert_eq!(threads(&file, 1), 5);
        file.servers[0].threads = Some(3);
        assert_eq!([threads(&file, 1), file.threads_of(&file.servers[1], 1, 1)], [3, 5]);
    }
}
