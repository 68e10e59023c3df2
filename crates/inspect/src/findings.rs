//! What one scan makes suspicious, and when a suspicion becomes a finding. No I/O.
//!
//! A scan is not an instant, so it can meet a moving block twice or not at all. But a token is never
//! reused, so a suspicion that names tokens and recurs in later scans is no such accident.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use onecopy_wire::block::mix;
use onecopy_wire::inspect::{DirectoryRow, FrameRow};
use onecopy_wire::{BlockAddr, NodeId, ServerId, ShardId, Token, Version};
use rustc_hash::{FxHashMap, FxHashSet};

/// How long a grant, a notice or a mirrored write may be on its way. It is longer than a dead
/// node's lease, and than a hung disk stays in service.
pub const IN_FLIGHT: Duration = Duration::from_secs(4);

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

/// What a scan saw in one cache.
#[derive(Clone, Debug, Default)]
pub struct CacheScan {
    pub rows: Vec<FrameRow>,
    /// The process's own count, if the scan covered the whole cache.
    pub counted: Option<u64>,
}

/// What one scan saw. A process that it did not reach has no entry.
#[derive(Clone, Debug, Default)]
pub struct Scan {
    pub caches: BTreeMap<Cache, CacheScan>,
    pub directories: BTreeMap<ServerId, Vec<DirectoryRow>>,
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
    /// A cache's count is not what it holds. Any traffic changes the fingerprint of its tokens.
    Count { cache: Cache, counted: u64, found: u64, fingerprint: u64 },
    /// Two disks differ. Writes that reach both leave the difference as it is.
    Diverged { shard: ShardId, region: usize, difference: u64 },
}

impl Suspicion {
    /// Whether a message on its way could explain it. If not, seeing it twice proves it.
    fn may_be_in_flight(&self) -> bool {
        !matches!(self, Self::Duplicate(..) | Self::Outdated(..) | Self::Damaged(_))
    }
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

    /// All that looks wrong in this scan alone.
    pub fn suspicions(&self) -> BTreeSet<Suspicion> {
        let mut all = BTreeSet::from_iter(self.duplicates());
        all.extend(self.stale().chain(self.missing()).chain(self.unlisted()));
        all.extend(self.counts().chain(self.diverged()));
        all
    }

    fn duplicates(&self) -> Vec<Suspicion> {
        let mut copies: Vec<CopyId> = self.copies().map(|(copy, _)| copy).collect();
        copies.sort_unstable();
        copies.dedup();
        let mut pairs = Vec::new();
        for of_one_block in copies.chunk_by(|a, b| a.addr == b.addr) {
            for (index, &second) in of_one_block.iter().enumerate() {
                let earlier = of_one_block[..index].iter();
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

    fn listed(&self) -> impl Iterator<Item = (CopyId, ServerId)> {
        self.directories.iter().flat_map(|(&server, rows)| {
            rows.iter().map(move |row| {
                let cache = row.holder.map_or(Cache::Ram(server), Cache::Node);
                (CopyId { addr: row.addr, cache, token: row.token }, server)
            })
        })
    }

    fn missing(&self) -> impl Iterator<Item = Suspicion> {
        let present: FxHashSet<CopyId> = self.frames().map(|(copy, _)| copy).collect();
        self.listed()
            .filter(move |(copy, _)| {
                self.caches.contains_key(&copy.cache) && !present.contains(copy)
            })
            .map(|(copy, server)| Suspicion::Missing(copy, server))
    }

    fn unlisted(&self) -> impl Iterator<Item = Suspicion> {
        let listed: FxHashSet<(CopyId, ServerId)> = self.listed().collect();
        self.copies().filter_map(move |(copy, _)| {
            let &(primary, _) = self.committed.get(&copy.addr)?;
            let known = self.directories.contains_key(&primary);
            (known && !listed.contains(&(copy, primary)))
                .then_some(Suspicion::Unlisted(copy, primary))
        })
    }

    fn counts(&self) -> impl Iterator<Item = Suspicion> {
        self.caches.iter().filter_map(|(&cache, scan)| {
            let (counted, found) = (scan.counted?, scan.rows.len() as u64);
            let fingerprint = scan.rows.iter().fold(0, |sum, row| sum ^ mix(row.token.0));
            (counted != found).then_some(Suspicion::Count { cache, counted, found, fingerprint })
        })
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

/// Follows the first scan's suspicions through later scans, until each is cleared or proved.
#[derive(Debug)]
pub struct Trial {
    /// Seen in every scan so far.
    pub open: BTreeSet<Suspicion>,
    /// The findings.
    pub proved: BTreeSet<Suspicion>,
}

impl Trial {
    pub fn new(first: &Scan) -> Self {
        Self { open: first.suspicions(), proved: BTreeSet::new() }
    }

    /// Takes a scan that covers all that is open, and that began `after` the first one ended.
    pub fn recheck(&mut self, scan: &Scan, after: Duration) {
        let recurring = &self.open & &scan.suspicions();
        let undecided = |suspicion: &Suspicion| suspicion.may_be_in_flight() && after < IN_FLIGHT;
        let (open, proved): (BTreeSet<_>, BTreeSet<_>) = recurring.into_iter().partition(undecided);
        self.open = open;
        self.proved.extend(proved);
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
            Self::Count { cache, counted, found, .. } => {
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
