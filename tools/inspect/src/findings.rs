//! What one scan makes suspicious. No I/O.
//!
//! A scan is not an instant, so it can meet a moving block twice or not at all. But a token is never
//! reused, so a suspicion that names tokens and recurs in later scans is no such accident.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use onecopy_wire::block::mix;
use onecopy_wire::inspect::{DirectoryRow, FramePage, FrameRow};
use onecopy_wire::{BlockAddr, NodeId, ServerId, ShardId, Token, Version};
use rustc_hash::{FxHashMap, FxHashSet};

/// A node can show thousands of copies of one block, whose pairs would fill the memory.
const PAIRS_PER_COPY: usize = 8;

/// A process's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cache {
    /// A storage server's RAM.
    Ram(ServerId),
    /// A database node's frames.
    Node(NodeId),
}

/// One cached copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CopyId {
    pub addr: BlockAddr,
    pub cache: Cache,
    pub token: Token,
}

/// How many frames a cache says that it holds, and how many were found in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Count {
    pub counted: u64,
    pub found: u64,
    /// Of their tokens, so that any traffic changes it.
    fingerprint: u64,
}

impl Count {
    pub fn add(&mut self, page: &FramePage) {
        self.counted = page.counted;
        self.found += page.rows.len() as u64;
        page.rows.iter().for_each(|row| self.fingerprint ^= mix(row.token.0));
    }
}

/// What a scan saw of one directory.
#[derive(Clone, Debug, Default)]
pub struct DirectoryPage {
    pub rows: Vec<DirectoryRow>,
    pub next: Option<u64>,
}

/// What one scan saw. A process that it did not reach has no entry.
#[derive(Clone, Debug, Default)]
pub struct Scan {
    pub caches: BTreeMap<Cache, FramePage>,
    pub directories: BTreeMap<ServerId, DirectoryPage>,
    /// Of whole caches.
    pub counts: BTreeMap<Cache, Count>,
    /// Each block's primary and committed version, asked after the caches were read.
    pub committed: FxHashMap<BlockAddr, (ServerId, Version)>,
    /// The region digests of a shard's two in-sync disks.
    pub digests: BTreeMap<ShardId, [Vec<u64>; 2]>,
}

/// Something that looks wrong. Two that are equal concern the very same copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspicion {
    /// Two readable copies of a block.
    Duplicate(CopyId, CopyId),
    /// A readable copy of a version that is not the committed one.
    Outdated(CopyId, Version),
    /// A readable copy that fails its checksum.
    Damaged(CopyId),
    /// This server's directory lists a copy that is not there.
    Missing(CopyId, ServerId),
    /// A readable copy that its primary's directory does not list.
    Unlisted(CopyId, ServerId),
    /// A cache's count is not what it holds.
    Count(Cache, Count),
    /// Two disks differ. Writes that reach both leave the difference of their digests as it is.
    Diverged { shard: ShardId, region: usize, difference: u64 },
}

impl Scan {
    /// Every frame and slot seen, hidden ones too.
    pub fn frames(&self) -> impl Iterator<Item = (CopyId, &FrameRow)> {
        self.caches.iter().flat_map(|(&cache, scan)| {
            let id = move |row: &FrameRow| CopyId { addr: row.addr, cache, token: row.token };
            scan.rows.iter().map(move |row| (id(row), row))
        })
    }

    /// The copies from which a read could be answered.
    pub fn copies(&self) -> impl Iterator<Item = (CopyId, &FrameRow)> {
        self.frames().filter(|(_, row)| row.readable)
    }

    /// The directories' rows whose frames it did not see.
    pub fn unmet(&self) -> impl Iterator<Item = (CopyId, ServerId)> {
        let present = self.present();
        self.listed().filter(move |(copy, _)| !present.contains(copy))
    }

    /// All that looks wrong in this scan. `across` has looked for the rows of its copies and the
    /// frames of its rows, and may be the same scan.
    pub fn suspicions(&self, across: &Self) -> BTreeSet<Suspicion> {
        let mut all = BTreeSet::from_iter(self.duplicates());
        all.extend(self.stale().chain(self.missing(across)).chain(self.unlisted(across)));
        all.extend(self.miscounts().chain(self.diverged()));
        all
    }

    /// The cached blocks for which no directory answered, or one lists two copies. Any other block's
    /// second copy would be unlisted.
    pub fn unvouched(&self, across: &Self) -> Vec<BlockAddr> {
        let unanswered = self.copies().filter(|(copy, _)| self.lister(copy, across).is_none());
        // A block's rows come together.
        let rows = across.directories.values().flat_map(|page| page.rows.windows(2));
        let doubled = rows.filter(|pair| pair[0].addr == pair[1].addr).map(|pair| pair[0].addr);
        unanswered.map(|(copy, _)| copy.addr).chain(doubled).collect()
    }

    fn duplicates(&self) -> Vec<Suspicion> {
        let mut copies: Vec<CopyId> = self.copies().map(|(copy, _)| copy).collect();
        copies.sort_unstable();
        copies.dedup();
        let mut pairs = Vec::new();
        for of_one_block in copies.chunk_by(|a, b| a.addr == b.addr) {
            for (index, &second) in of_one_block.iter().enumerate() {
                let earlier = of_one_block[..index].iter().take(PAIRS_PER_COPY);
                pairs.extend(earlier.map(|&first| Suspicion::Duplicate(first, second)));
            }
        }
        pairs
    }

    fn stale(&self) -> impl Iterator<Item = Suspicion> {
        self.copies().filter_map(|(copy, row)| match self.committed.get(&copy.addr) {
            _ if !row.intact => Some(Suspicion::Damaged(copy)),
            Some(&(_, committed)) if committed != row.version => {
                Some(Suspicion::Outdated(copy, row.version))
            }
            _ => None,
        })
    }

    /// The directories' rows, each with its server.
    pub fn listed(&self) -> impl Iterator<Item = (CopyId, ServerId)> {
        self.directories.iter().flat_map(|(&server, page)| {
            page.rows.iter().map(move |row| {
                let cache = row.holder.map_or(Cache::Ram(server), Cache::Node);
                (CopyId { addr: row.addr, cache, token: row.token }, server)
            })
        })
    }

    fn present(&self) -> FxHashSet<CopyId> {
        self.frames().map(|(copy, _)| copy).collect()
    }

    /// The server that should list the copy, if `across` has read its directory.
    fn lister(&self, copy: &CopyId, across: &Self) -> Option<ServerId> {
        let &(primary, _) = self.committed.get(&copy.addr)?;
        across.directories.contains_key(&primary).then_some(primary)
    }

    fn missing(&self, across: &Self) -> impl Iterator<Item = Suspicion> {
        let present = across.present();
        self.unmet()
            .filter(move |(it, _)| across.caches.contains_key(&it.cache) && !present.contains(it))
            .map(|(copy, server)| Suspicion::Missing(copy, server))
    }

    fn unlisted(&self, across: &Self) -> impl Iterator<Item = Suspicion> {
        let listed: FxHashSet<(CopyId, ServerId)> = across.listed().collect();
        self.copies()
            .filter_map(|(copy, _)| Some((copy, self.lister(&copy, across)?)))
            .filter(move |row| !listed.contains(row))
            .map(|(copy, primary)| Suspicion::Unlisted(copy, primary))
    }

    fn miscounts(&self) -> impl Iterator<Item = Suspicion> {
        let wrong = self.counts.iter().filter(|(_, count)| count.counted != count.found);
        wrong.map(|(&cache, &count)| Suspicion::Count(cache, count))
    }

    fn diverged(&self) -> impl Iterator<Item = Suspicion> {
        self.digests.iter().flat_map(|(&shard, [primary, mirror])| {
            let differences = primary.iter().zip(mirror).map(|(a, b)| a ^ b).enumerate();
            differences
                .filter(|&(_, difference)| difference != 0)
                .map(move |(region, difference)| Suspicion::Diverged { shard, region, difference })
        })
    }
}

impl fmt::Display for Cache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ram(server) => write!(f, "the RAM of server {server}"),
            Self::Node(node) => write!(f, "node {node}"),
        }
    }
}

impl fmt::Display for CopyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (block, volume) = (self.addr.block(), self.addr.volume());
        write!(f, "block {block} of volume {volume} in {} (token {})", self.cache, self.token)
    }
}

impl fmt::Display for Suspicion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Duplicate(first, CopyId { cache, token, .. }) => {
                write!(f, "{first} has a second copy in {cache} (token {token})")
            }
            Self::Outdated(copy, version) => {
                write!(f, "{copy} is at version {version}, which is not the committed one")
            }
            Self::Damaged(copy) => write!(f, "{copy} fails its checksum"),
            Self::Missing(copy, server) => {
                write!(f, "server {server} lists {copy}, which is not there")
            }
            Self::Unlisted(copy, server) => write!(f, "server {server} does not list {copy}"),
            Self::Count(cache, Count { counted, found, .. }) => {
                write!(f, "{cache} counts {counted} blocks and holds {found}")
            }
            Self::Diverged { shard, region, .. } => {
                write!(f, "the mirrors of shard {shard} differ in region {region}")
            }
        }
    }
}

#[cfg(test)]
mod tests;
