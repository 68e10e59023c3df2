//! Reads caches, directories, versions and digests from the processes that a census found.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control};
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_protocol::known_map::merge_volumes;
use onecopy_wire::inspect::{Answer, FramePage, PAGE, Query, Scope};
use onecopy_wire::{BlockAddr, NodeId, ServerId, ShardId, Version};
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::allowance::{Allowances, Strays};
use crate::census::{Census, Silence};
use crate::contents::{Missed, differing_regions};
use crate::findings::{Cache, Count, DirectoryPage, Scan, Suspicion};
use crate::parallel;
use crate::plan::{Plan, Reach};
use crate::watch::{Borrowed, Watch};
use crate::words::name_some;

/// A stream asks for one page at a time, so a few pairs of servers get several each.
const LEAST_STREAMS: usize = 12;

/// How many servers are tried as the way to one node. A frozen node makes each of them wait.
const ROUTES: usize = 2;

/// Without the coordinators no primary tells a version anyway.
const VOLUMES_TIMEOUT: Duration = Duration::from_secs(2);

/// A process that gave no answer, so that its cache was not seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Unreachable {
    /// Which.
    pub node: String,
    /// Why.
    pub cause: String,
}

const UNLISTED: &str = "it is not in this cluster file";

impl Unreachable {
    /// Whether it is a server that has shards, and was not asked.
    pub fn is_unlisted(&self) -> bool {
        self.cause == UNLISTED
    }
}

pub struct Scanner<'a> {
    file: &'a ClusterFile,
    watch: Watch,
    pub census: Census,
    /// Who failed to answer. They are not asked again.
    missed: BTreeMap<Cache, String>,
    allowances: Allowances,
    strays: Strays,
    /// The coordinators have failed to answer, and are not asked again.
    lacks_volumes: bool,
}

impl<'a> Scanner<'a> {
    pub fn new(file: &'a ClusterFile) -> Self {
        let watch = Watch::default();
        let census = Census::take_by(&watch, file, DEFAULT_TIMEOUT);
        Self {
            file,
            lacks_volumes: false,
            watch,
            missed: silent_in(&census).collect(),
            census,
            allowances: Allowances::default(),
            strays: Strays::default(),
        }
    }

    /// Takes another census. The servers that do not answer it count as unreachable.
    pub fn recount(&mut self) -> Census {
        let census = Census::take_by(&self.watch, self.file, DEFAULT_TIMEOUT);
        self.missed.extend(silent_in(&census));
        census
    }

    /// Looks for the blocks in every cache.
    pub fn search(&mut self, blocks: BTreeSet<BlockAddr>) -> Scan {
        let reach = Reach::Blocks(Arc::new(Vec::from_iter(blocks)));
        let caches = self.census.caches().map(|cache| (cache, reach.clone())).collect();
        self.scan(&Plan { caches, ..Plan::default() })
    }

    /// Reads what `plan` names, and then the committed version of each copy found.
    pub fn scan(&mut self, plan: &Plan) -> Scan {
        let mut scan = self.read(plan);
        let blocks = Vec::from_iter(scan.copies().map(|(copy, _)| copy.addr));
        scan.committed.extend(self.committed(blocks));
        scan
    }

    /// Reads only what `plan` names.
    pub fn read(&mut self, plan: &Plan) -> Scan {
        let keep = |all: &mut FramePage, page: FramePage| {
            all.rows.extend(page.rows);
            (all.next, all.counted) = (page.next, page.counted);
        };
        Scan {
            caches: self.read_caches(&plan.caches, keep),
            directories: self.gather(&plan.directories, Cache::Ram, Self::read_directory),
            counts: self.read_caches(&plan.counts, |count: &mut Count, page| count.add(&page)),
            digests: self.digests(&plan.shards),
            ..Scan::default()
        }
    }

    /// Gives up on the nodes that show far more copies than the directories in `across` list. Each
    /// one earns its node more time, so such a node could go on for ever.
    pub fn give_up_on_inventors(&mut self, slice: &Scan, across: &Scan) {
        let listed = FxHashSet::from_iter(across.listed().map(|(copy, _)| copy));
        for (copy, _) in slice.copies() {
            if let Cache::Node(node) = copy.cache
                && !self.strays.count(node, listed.contains(&copy))
            {
                let cause = || "it shows too many copies that no server lists".into();
                self.missed.entry(copy.cache).or_insert_with(cause);
            }
        }
    }

    /// The primary and the committed version of each block whose primary can say.
    pub fn committed(&mut self, blocks: Vec<BlockAddr>) -> Vec<(BlockAddr, (ServerId, Version))> {
        let known = self.ask_primaries(&blocks);
        // The others may be a clone's, which lie in other shards.
        match known.len() < blocks.len() && self.learn_volumes() {
            true => self.ask_primaries(&blocks),
            false => known,
        }
    }

    /// Says whether the coordinators have told of other volumes than it knew.
    fn learn_volumes(&mut self) -> bool {
        let ask = || Control::new(self.file).with_timeout(VOLUMES_TIMEOUT).volumes().ok();
        let heard = (!self.lacks_volumes).then(ask).flatten();
        self.lacks_volumes = heard.is_none();
        heard.and_then(|it| merge_volumes(&mut self.census.map.volumes, it)).is_some()
    }

    fn ask_primaries(&mut self, blocks: &[BlockAddr]) -> Vec<(BlockAddr, (ServerId, Version))> {
        let mut by_primary = BTreeMap::<ServerId, Vec<BlockAddr>>::new();
        for &addr in blocks {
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

    /// Finds where the two disks of these shards have other bytes for the same version.
    pub fn compare_contents(&mut self, shards: impl Iterator<Item = ShardId>) -> Vec<Suspicion> {
        let mut by_pair = BTreeMap::<[ServerId; 2], Vec<ShardId>>::new();
        for shard in shards {
            if let Some(pair) = self.census.pair(&self.census.map.shards[shard.0 as usize]) {
                by_pair.entry(pair).or_default().push(shard);
            }
        }
        let streams = by_pair.iter().flat_map(|(&pair, shards)| {
            let each = LEAST_STREAMS.div_ceil(by_pair.len());
            shards.chunks(shards.len().div_ceil(each)).map(move |it| (pair, it))
        });
        let results = parallel::map(&Vec::from_iter(streams), |&([one, other], shards)| {
            let dial = |id| self.dial(id).map(|link| (id, link)).map_err(|why| (id, why));
            let (mut links, mut found) = ([dial(one)?, dial(other)?], Vec::new());
            for &shard in shards {
                let diverged = |region| Suspicion::Diverged { shard, region, difference: 0 };
                found.extend(differing_regions(&mut links, shard)?.into_iter().map(diverged));
            }
            Ok::<_, Missed>(found)
        });
        let mut found = Vec::new();
        for result in results {
            match result {
                Ok(more) => found.extend(more),
                Err((id, why)) => drop(self.missed.insert(Cache::Ram(id), why.to_string())),
            }
        }
        found
    }

    /// Who did not answer. A database node that has left since then is not missed. Nor is one
    /// that has never asked for a block, as it can hold none.
    pub fn unreachable(&self) -> Vec<Unreachable> {
        let any_node = self.missed.keys().any(|cache| matches!(cache, Cache::Node(_)));
        let now = any_node.then(|| Census::take_by(&self.watch, self.file, DEFAULT_TIMEOUT));
        let name = |cache: &Cache| match cache {
            Cache::Ram(server) => Some(format!("server {server}")),
            Cache::Node(node) => {
                // The server that it asked may have missed the second census.
                let had_asked = self.census.nodes.get(node).is_some_and(|it| it.has_asked);
                let known = now.as_ref()?.nodes.get(node).filter(|it| it.has_asked || had_asked)?;
                let label = known.label.escape_debug();
                Some(format!("database node {node} ({label})"))
            }
        };
        let named = |(cache, cause): (&Cache, &String)| {
            Some(Unreachable { node: name(cache)?, cause: cause.clone() })
        };
        let mut all = Vec::from_iter(self.missed.iter().filter_map(named));
        if all.is_empty() {
            all.extend(name_some("shard", self.census.unreported()).map(|shards| Unreachable {
                node: format!("the servers of {shards}"),
                cause: "no server of the cluster file has reported those".into(),
            }));
        }
        all
    }

    /// Does each process's part at once, and notes the processes that fail.
    fn gather<Key: Copy + Ord + Sync, Part: Sync, Found: Send>(
        &mut self,
        parts: &BTreeMap<Key, Part>,
        process: impl Fn(Key) -> Cache,
        read: impl Fn(&Self, Key, &Part) -> Result<Found, Silence> + Sync,
    ) -> BTreeMap<Key, Found> {
        let parts = Vec::from_iter(parts.iter().filter(|&(&key, _)| self.may_ask(process(key))));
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

    /// A directory may name a node that came after the census.
    fn may_ask(&self, cache: Cache) -> bool {
        let is_new = matches!(cache, Cache::Node(node) if !self.census.nodes.contains_key(&node));
        !is_new && !self.missed.contains_key(&cache)
    }

    /// Reads the caches, and adds up each one's pages.
    fn read_caches<Sum: Default + Send>(
        &mut self,
        caches: &BTreeMap<Cache, Reach>,
        add: impl Fn(&mut Sum, FramePage) + Sync,
    ) -> BTreeMap<Cache, Sum> {
        let read = |scanner: &Self, cache, reach: &Reach| {
            let through = |server| {
                let (mut client, mut sum) = (scanner.dial(server)?, Sum::default());
                reach.walk(|scope| {
                    let page = match cache {
                        Cache::Ram(_) => frames(client.ask(&Query::Ram(scope))?)?,
                        Cache::Node(node) => scanner.ask_node(&mut client, node, scope)?,
                    };
                    let progress = (page.rows.len(), page.next);
                    add(&mut sum, page);
                    Ok::<_, Silence>(progress)
                })?;
                Ok(sum)
            };
            match cache {
                Cache::Ram(server) => through(server),
                Cache::Node(node) => scanner.relay_to(node, through),
            }
        };
        self.gather(caches, |it| it, read)
    }

    /// A node is not trusted to bring its listing to an end.
    fn ask_node(
        &self,
        client: &mut ServerClient,
        node: NodeId,
        scope: Scope,
    ) -> Result<FramePage, Silence> {
        if let Scope::Blocks(blocks) = &scope {
            self.allowances.add(node, blocks.len());
        }
        let asked = Instant::now();
        let page = frames(client.ask(&Query::Frames(node, scope.clone()))?)?;
        let goes_back =
            matches!((scope, page.next), (Scope::Page(from), Some(next)) if next <= from);
        if goes_back || !self.allowances.spend(node, asked.elapsed()) {
            return Err(Silence::Declined("its list of frames did not end".into()));
        }
        Ok(page)
    }

    /// Calls `ask` with a server that can reach the node, and with another if that fails.
    fn relay_to<T>(
        &self,
        node: NodeId,
        ask: impl Fn(ServerId) -> Result<T, Silence>,
    ) -> Result<T, Silence> {
        let all = self.census.nodes[&node].routes.iter().copied();
        let routes = Vec::from_iter(all.filter(|&server| self.may_ask(Cache::Ram(server))));
        let mut result = Err(Silence::Declined("it holds a lease but has no connection".into()));
        // Node ids are random, so this spreads the nodes over the servers.
        let first = node.0 as usize % routes.len().max(1);
        for &server in routes.iter().cycle().skip(first).take(routes.len().min(ROUTES)) {
            result = result.or_else(|_| ask(server));
        }
        result
    }

    fn read_directory(&self, server: ServerId, reach: &Reach) -> Result<DirectoryPage, Silence> {
        let (mut client, mut all) = (self.dial(server)?, DirectoryPage::default());
        reach.walk(|scope| match client.ask(&Query::Directory(scope))? {
            Answer::Directory { rows, next } => {
                let holders = rows.iter().filter_map(|row| row.holder);
                holders.for_each(|node| self.allowances.add(node, 1));
                all.rows.extend(&rows);
                all.next = next;
                Ok((rows.len(), next))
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
                    moved if moved == Answer::not_stored(shard) => None,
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

    fn dial(&self, server: ServerId) -> Result<Borrowed<'_>, Silence> {
        let entry = self.file.server(server).map_err(|it| Silence::Declined(it.to_string()))?;
        Ok(self.watch.connect(self.file, entry, DEFAULT_TIMEOUT)?)
    }
}

fn frames(answer: Answer) -> Result<FramePage, Silence> {
    if let Answer::Frames(page) = answer { Ok(page) } else { Err(answer.into()) }
}

fn silent_in(census: &Census) -> impl Iterator<Item = (Cache, String)> {
    let silent = census.servers.iter().filter_map(|(&server, answer)| {
        Some((Cache::Ram(server), answer.as_ref().err()?.to_string()))
    });
    let unlisted = |server| (Cache::Ram(server), UNLISTED.into());
    silent.chain(census.unlisted().into_iter().map(unlisted))
}
