//! Reads caches, directories, versions and digests from the processes that a census found.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_cluster::ClusterFile;
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_wire::inspect::{Answer, DirectoryRow, PAGE, Query, Scope};
use onecopy_wire::{BlockAddr, NodeId, ServerId, ShardId, Version};
use serde::Serialize;

use crate::census::{Census, Silence, dial};
use crate::findings::{Cache, CacheScan, Scan};
use crate::parallel;
use crate::plan::{Plan, Reach};

/// How many servers are tried as the way to one node. A frozen node makes each of them wait.
const ROUTES: usize = 2;

/// A process that gave no answer, so that its cache was not seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Unreachable {
    /// Which.
    pub node: String,
    /// Why.
    pub cause: String,
}

pub struct Scanner<'a> {
    file: &'a ClusterFile,
    pub census: Census,
    /// Who failed to answer. They are not asked again.
    missed: BTreeMap<Cache, String>,
}

impl<'a> Scanner<'a> {
    pub fn new(file: &'a ClusterFile) -> Self {
        let census = Census::take(file, DEFAULT_TIMEOUT);
        let silent = census.servers.iter().filter_map(|(&server, answer)| {
            Some((Cache::Ram(server), answer.as_ref().err()?.to_string()))
        });
        Self { file, missed: silent.collect(), census }
    }

    /// The same reach in every cache.
    pub fn every_cache(&self, reach: &Reach) -> Plan {
        let servers = self.census.servers.keys().map(|&server| Cache::Ram(server));
        let caches = servers.chain(self.census.nodes.keys().map(|&node| Cache::Node(node)));
        Plan { caches: caches.map(|cache| (cache, reach.clone())).collect(), ..Plan::default() }
    }

    /// Every cache, directory and shard, whole.
    pub fn everything(&self) -> Plan {
        Plan {
            directories: self.census.servers.keys().map(|&id| (id, Reach::Whole)).collect(),
            shards: self.census.map.shards.iter().map(|entry| entry.shard).collect(),
            ..self.every_cache(&Reach::Whole)
        }
    }

    /// Reads what `plan` names, and then the committed version of each copy found.
    pub fn scan(&mut self, plan: &Plan) -> Scan {
        let caches = self.gather(&plan.caches, |it| it, Self::read_cache);
        let directories = self.gather(&plan.directories, Cache::Ram, Self::read_directory);
        let mut scan = Scan { caches, directories, ..Scan::default() };
        let blocks = Vec::from_iter(scan.copies().map(|(copy, _)| copy.addr));
        scan.committed.extend(self.committed(blocks));
        scan.digests = self.digests(&plan.shards);
        scan
    }

    /// The primary and the committed version of each block whose primary can say.
    pub fn committed(&mut self, blocks: Vec<BlockAddr>) -> Vec<(BlockAddr, (ServerId, Version))> {
        let mut by_primary = BTreeMap::<ServerId, Vec<BlockAddr>>::new();
        for addr in blocks {
            if let Some(primary) = self.census.map.locate(addr).primary {
                by_primary.entry(primary.server).or_default().push(addr);
            }
        }
        let answers = self.gather(&by_primary, Cache::Ram, |scanner, server, blocks| {
            let (mut client, mut known) = (scanner.dial(server)?, Vec::new());
            for page in blocks.chunks(PAGE) {
                let versions = match client.ask(&Query::Versions(page.to_vec()))? {
                    Answer::Versions(versions) => page.iter().zip(versions),
                    other => return Err(other.into()),
                };
                known.extend(versions.filter_map(|(&addr, it)| Some((addr, (server, it?)))));
            }
            Ok(known)
        });
        answers.into_values().flatten().collect()
    }

    /// Who did not answer. A database node that has left since then is not missed.
    pub fn unreachable(&self) -> Vec<Unreachable> {
        let any_node = self.missed.keys().any(|cache| matches!(cache, Cache::Node(_)));
        let now = any_node.then(|| Census::take(self.file, DEFAULT_TIMEOUT));
        let name = |cache: &Cache| match cache {
            Cache::Ram(server) => Some(format!("server {server}")),
            Cache::Node(node) => {
                let label = now.as_ref()?.nodes.get(node)?.label.escape_debug();
                Some(format!("database node {node} ({label})"))
            }
        };
        let missed = self.missed.iter();
        missed
            .filter_map(|(cache, cause)| {
                Some(Unreachable { node: name(cache)?, cause: cause.clone() })
            })
            .collect()
    }

    /// Does each process's part at once, and notes the processes that fail.
    fn gather<Key: Copy + Ord + Sync, Part: Sync, Found: Send>(
        &mut self,
        parts: &BTreeMap<Key, Part>,
        process: impl Fn(Key) -> Cache,
        read: impl Fn(&Self, Key, &Part) -> Result<Found, Silence> + Sync,
    ) -> BTreeMap<Key, Found> {
        let parts = parts.iter().filter(|&(&key, _)| !self.missed.contains_key(&process(key)));
        let parts = Vec::from_iter(parts);
        let results = parallel::map(&parts, |&(&key, part)| read(self, key, part));
        let mut found = BTreeMap::new();
        for ((&key, _), result) in parts.into_iter().zip(results) {
            match result {
                Ok(result) => drop(found.insert(key, result)),
                Err(silence) => drop(self.missed.insert(process(key), silence.to_string())),
            }
        }
        found
    }

    fn read_cache(&self, cache: Cache, reach: &Reach) -> Result<CacheScan, Silence> {
        match cache {
            Cache::Ram(server) => self.read_frames(server, reach, Query::Ram),
            Cache::Node(node) => self.read_node(node, reach),
        }
    }

    fn read_node(&self, node: NodeId, reach: &Reach) -> Result<CacheScan, Silence> {
        let routes = self.census.nodes.get(&node).map_or(&[][..], |known| &known.routes);
        let mut result = Err(Silence::Declined("it holds a lease but has no connection".into()));
        // Node ids are random, so this spreads the nodes over the servers.
        let first = node.0 as usize % routes.len().max(1);
        for &server in routes.iter().cycle().skip(first).take(routes.len().min(ROUTES)) {
            result =
                result.or_else(|_| self.read_frames(server, reach, |it| Query::Frames(node, it)));
        }
        result
    }

    fn read_frames(
        &self,
        server: ServerId,
        reach: &Reach,
        query: impl Fn(Scope) -> Query,
    ) -> Result<CacheScan, Silence> {
        let (mut client, mut scan) = (self.dial(server)?, CacheScan::default());
        reach.walk(|scope| match client.ask(&query(scope))? {
            Answer::Frames(page) => {
                scan.rows.extend(page.rows);
                scan.counted = (*reach == Reach::Whole).then_some(page.counted);
                Ok(page.next)
            }
            other => Err(Silence::from(other)),
        })?;
        Ok(scan)
    }

    fn read_directory(
        &self,
        server: ServerId,
        reach: &Reach,
    ) -> Result<Vec<DirectoryRow>, Silence> {
        let (mut client, mut all) = (self.dial(server)?, Vec::new());
        reach.walk(|scope| match client.ask(&Query::Directory(scope))? {
            Answer::Directory { rows, next } => {
                all.extend(rows);
                Ok(next)
            }
            other => Err(Silence::from(other)),
        })?;
        Ok(all)
    }

    fn digests(&mut self, shards: &BTreeSet<ShardId>) -> BTreeMap<ShardId, [Vec<u64>; 2]> {
        let entries = shards.iter().map(|shard| &self.census.map.shards[shard.0 as usize]);
        let pairs =
            Vec::from_iter(entries.filter_map(|it| Some((it.shard, self.census.pair(it)?))));
        let mut by_server = BTreeMap::<ServerId, Vec<ShardId>>::new();
        for &(shard, pair) in &pairs {
            pair.into_iter().for_each(|server| by_server.entry(server).or_default().push(shard));
        }
        let mut answers = self.gather(&by_server, Cache::Ram, |scanner, server, shards| {
            let (mut client, mut digests) = (scanner.dial(server)?, BTreeMap::new());
            for &shard in shards {
                match client.ask(&Query::Digests(shard))? {
                    Answer::Digests(regions) => digests.insert(shard, regions),
                    other => return Err(other.into()),
                };
            }
            Ok(digests)
        });
        let both = |(shard, pair): (ShardId, [ServerId; 2])| {
            let [primary, mirror] = pair.map(|server| answers.get_mut(&server)?.remove(&shard));
            Some((shard, [primary?, mirror?]))
        };
        pairs.into_iter().filter_map(both).collect()
    }

    fn dial(&self, server: ServerId) -> Result<ServerClient, Silence> {
        let entry = self.file.server(server).map_err(|it| Silence::Declined(it.to_string()))?;
        Ok(dial(self.file, entry, DEFAULT_TIMEOUT)?)
    }
}
