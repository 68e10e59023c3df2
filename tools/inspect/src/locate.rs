//! Finds one block: its servers, its version and its cached copy.

use std::collections::BTreeSet;

use onecopy_cluster::ClusterFile;
use onecopy_wire::map::Volumes;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version};
use serde::Serialize;

use crate::findings::{Cache, CopyId};
use crate::scanner::{Scanner, Unreachable};

/// Where a block is. The field names are those of `where --json`.
#[derive(Clone, Debug, Serialize)]
pub struct Location {
    /// Its shard.
    pub shard: ShardId,
    /// The server that leads the shard.
    pub primary: Option<ServerId>,
    /// The in-sync mirror, if there is one.
    pub mirror: Option<ServerId>,
    /// The committed version, if the primary can say. Zero if the block was never written.
    pub version: Option<Version>,
    /// Its readable copies. More than one is a broken promise.
    pub copies: Vec<CachedCopy>,
    /// The processes that did not answer, and so may hold a copy.
    pub unreachable: Vec<Unreachable>,
}

/// A readable copy.
#[derive(Clone, Debug, Serialize)]
pub struct CachedCopy {
    /// The kind of cache.
    pub tier: Tier,
    /// The process that holds it.
    pub node: Holder,
    /// A database node's description of itself. Untrusted text.
    pub label: Option<String>,
    /// The version held.
    pub version: Version,
}

/// A kind of cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    /// A database node's frames.
    Database,
    /// A storage server's RAM.
    Ram,
}

/// The id of a process that holds a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Holder {
    /// A server's.
    Server(ServerId),
    /// A database node's, in hexadecimal.
    Database(String),
}

/// Asks every server's RAM and every database node for a plain volume's block.
pub fn locate(file: &ClusterFile, addr: BlockAddr) -> Location {
    locate_among(file, Volumes::default(), addr)
}

/// The same of a block of any of these volumes or their snapshots.
pub fn locate_among(file: &ClusterFile, volumes: Volumes, addr: BlockAddr) -> Location {
    let mut scanner = Scanner::new(file);
    scanner.census.map.volumes = volumes;
    let scan = scanner.search(BTreeSet::from([addr]));
    let mut found = Vec::from_iter(scan.copies());
    if found.len() > 1 {
        let again = scanner.search(BTreeSet::from([addr]));
        let lasting = |(copy, _): &&(CopyId, _)| again.copies().any(|(other, _)| other == *copy);
        if found.iter().filter(lasting).count() < 2 {
            // It moved during the scan, and was met twice. Each sighting was true in its moment.
            found = Vec::from_iter(found.into_iter().max_by_key(|(copy, _)| copy.token));
        }
    }
    let committed = scan.committed.get(&addr).copied();
    let committed = committed.or_else(|| Some(scanner.committed(vec![addr]).pop()?.1));
    let copies = found.into_iter().map(|(copy, row)| match copy.cache {
        Cache::Ram(server) => CachedCopy {
            tier: Tier::Ram,
            node: Holder::Server(server),
            label: None,
            version: row.version,
        },
        Cache::Node(node) => CachedCopy {
            tier: Tier::Database,
            node: Holder::Database(node.to_string()),
            label: Some(scanner.census.nodes[&node].label.clone()),
            version: row.version,
        },
    });
    let entry = scanner.census.map.locate(addr);
    Location {
        shard: entry.shard,
        primary: entry.primary.map(|member| member.server),
        mirror: entry.mirror.map(|member| member.server),
        version: committed.map(|(_, version)| version),
        copies: copies.collect(),
        unreachable: scanner.unreachable(),
    }
}
