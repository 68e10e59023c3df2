//! Asks each shard's primary which blocks hold data, so that work on a thin volume can skip the rest.

mod changes;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::{Duration, Instant};
use std::{mem, thread};

use onecopy_cluster::{ClusterFile, Control, ControlError};
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_wire::inspect::{Answer, PAGE, Query};
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::{BlockAddr, ServerId, ShardId, Term, Version, VolumeId};
use roaring::RoaringTreemap;

pub use self::changes::Outdated;
use crate::census::{Silence, dial};

const RETRY: Duration = Duration::from_millis(50);
/// How often a shard is visited while its primary keeps changing.
const VISITS: usize = 10;
/// So many shards are asked at once. Their queries fit a socket's buffer.
const AT_ONCE: usize = 128;

/// Why a volume's blocks cannot be listed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ListError {
    #[error("the primary of shard {0} does not answer ({1}); see `onecopy status`")]
    Silent(ShardId, String),
    #[error("shard {0} keeps changing its primary; see `onecopy status`")]
    Unsteady(ShardId),
    #[error(
        "the volume or snapshot was deleted meanwhile; `onecopy volume list` shows what is left"
    )]
    Deleted,
    #[error(transparent)]
    Control(#[from] ControlError),
}

/// Which blocks of a range hold data, and enough of their versions to notice a change.
pub struct Listing {
    /// The blocks that hold data.
    pub with_data: RoaringTreemap,
    shards: Vec<ShardSummary>,
    /// The id by which the volume's blocks find their shards.
    root: VolumeId,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct ShardSummary {
    digest: u64,
    /// Of the blocks that hold data.
    newest: Version,
}

impl Listing {
    fn add(&mut self, shard: ShardId, page: &Page) {
        let summary = &mut self.shards[shard.0 as usize];
        summary.digest ^= page.digest;
        for &(addr, version) in &page.rows {
            self.with_data.insert(addr.block());
            summary.newest = summary.newest.max(version);
        }
    }

    /// Whether no block was written or discarded between the two listings. A discarded block keeps
    /// a version and no version recurs, so a change that was undone shows too.
    pub fn is_same_as(&self, later: &Self) -> bool {
        self.shards == later.shards
    }

    /// Whether a block that holds this version has surely been written since.
    pub fn predates(&self, addr: BlockAddr, version: Version) -> bool {
        self.newest_beside(addr) < version
    }

    /// The newest version among the listed blocks with data that are in `addr`'s shard.
    pub fn newest_beside(&self, addr: BlockAddr) -> Version {
        self.shards[addr.within(self.root).shard(self.shards.len()).0 as usize].newest
    }
}

/// Lists blocks. It follows a shard to its next primary.
pub struct Lister {
    file: ClusterFile,
    control: Control,
    patience: Duration,
    map: ClusterMap,
    links: BTreeMap<ServerId, ServerClient>,
}

impl Lister {
    /// `patience` is how long a shard may be without a primary that answers.
    pub fn new(file: &ClusterFile, patience: Duration) -> Result<Self, ListError> {
        let control = Control::new(file).with_timeout(patience);
        let map = control.map()?;
        Ok(Self { file: file.clone(), control, patience, map, links: BTreeMap::new() })
    }

    /// Those of `blocks` that hold data. Each of the others read as zeros at some time in the call.
    /// For a snapshot it also gives those that have held data only since.
    pub fn with_data(
        &mut self,
        volume: VolumeId,
        blocks: Range<u64>,
    ) -> Result<RoaringTreemap, ListError> {
        if !self.map.volumes.by_id.contains_key(&volume) {
            self.map = self.control.map()?;
        }
        let origin = self.map.volumes.origin(volume).ok_or(ListError::Deleted)?.id;
        let mut with_data = self.list(origin, blocks.clone())?.with_data;
        if origin != volume {
            // Any other block of the snapshot has been discarded since its cut.
            let cuts = self.cuts(volume)?;
            let cut = |shard: ShardId| cuts[shard.0 as usize].unwrap_or(Version::ZERO);
            with_data |= self.changed_in((origin, blocks), cut)?;
            self.size_of(volume).ok_or(ListError::Deleted)?;
        }
        Ok(with_data)
    }

    /// A volume's blocks, by the map that was read after the last listing.
    pub fn size_of(&self, volume: VolumeId) -> Option<u64> {
        self.map.volumes.blocks_of(volume)
    }

    /// Sees each of `blocks` as it was at some time in the call.
    pub fn list(&mut self, volume: VolumeId, blocks: Range<u64>) -> Result<Listing, ListError> {
        let shards = vec![ShardSummary::default(); self.map.shards.len()];
        let mut listing = Listing { with_data: RoaringTreemap::new(), shards, root: volume };
        self.each_group(|lister, group| {
            group.iter().for_each(|it| listing.shards[it.0 as usize] = ShardSummary::default());
            let mut cursors = Cursors::from_iter(group.iter().map(|&shard| (shard, None)));
            let query =
                |shard, after| Query::Stored { shard, volume, blocks: blocks.clone(), after };
            while !cursors.is_empty() {
                for (shard, page) in lister.ask(volume, mem::take(&mut cursors), query)? {
                    listing.add(shard, &page);
                    cursors.extend(page.last.map(|_| (shard, page.last)));
                }
            }
            Ok::<_, ListError>(())
        })?;
        Ok(Listing { root: self.map.volumes.root_of(volume), ..listing })
    }

    /// Has `discard` called with the blocks that hold data past the end of a volume that has shrunk,
    /// a page at a time, until none is left in the wanted shards.
    pub fn clear_past_end<E: From<ListError>>(
        &mut self,
        volume: VolumeId,
        volumes_revision: u64,
        is_wanted: fn(&ShardEntry) -> bool,
        mut discard: impl FnMut(&[(BlockAddr, Version)]) -> Result<(), E>,
    ) -> Result<(), E> {
        let query = |shard, after| Query::PastEnd { shard, volume, volumes_revision, after };
        self.each_group(|lister, group| {
            let wanted = group.iter().filter(|it| is_wanted(&lister.map.shards[it.0 as usize]));
            let mut clear_to = Cursors::from_iter(wanted.map(|&shard| (shard, None)));
            while !clear_to.is_empty() {
                let mut left = Vec::new();
                for (shard, page) in lister.ask(volume, clear_to.clone(), query)? {
                    match (page.rows.is_empty(), page.last) {
                        (false, _) => left.extend(page.rows),
                        (true, None) => _ = clear_to.remove(&shard),
                        (true, last) => _ = clear_to.insert(shard, last),
                    }
                }
                left.chunks(PAGE).try_for_each(&mut discard)?;
            }
            Ok(())
        })
    }

    /// Visits every shard, many at once, and again if it got another primary meanwhile: a deposed
    /// one goes on answering tools until its lease ends, while its successor already takes writes.
    pub fn each_group<E: From<ListError>>(
        &mut self,
        mut visit: impl FnMut(&mut Self, &[ShardId]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut left = Vec::from_iter(self.map.shards.iter().map(|entry| entry.shard));
        for _ in 0..VISITS {
            let mut visited = Vec::new();
            for group in left.chunks(AT_ONCE) {
                visited.extend(group.iter().map(|&shard| (shard, self.term(shard))));
                visit(self, group)?;
            }
            self.map = self.control.map().map_err(ListError::from)?;
            visited.retain(|&(shard, term)| term != self.term(shard));
            left = visited.into_iter().map(|(shard, _)| shard).collect();
            if left.is_empty() {
                return Ok(());
            }
        }
        Err(ListError::Unsteady(left[0]).into())
    }

    fn term(&self, shard: ShardId) -> Term {
        self.map.shards[shard.0 as usize].term
    }

    /// Gets the next page of each shard.
    fn ask(
        &mut self,
        volume: VolumeId,
        mut left: Cursors,
        query: impl Fn(ShardId, Option<BlockAddr>) -> Query,
    ) -> Result<BTreeMap<ShardId, Page>, ListError> {
        let (mut pages, mut progressed) = (BTreeMap::new(), Instant::now());
        loop {
            let take = |shard, page| (_, progressed) = (pages.insert(shard, page), Instant::now());
            let Err((shard, why)) = self.ask_primaries(&left, &query, take) else {
                return Ok(pages);
            };
            left.retain(|it, _| !pages.contains_key(it));
            // They may owe answers.
            self.links.clear();
            if self.map.volumes.is_deleted(volume) {
                return Err(ListError::Deleted);
            }
            if progressed.elapsed() >= self.patience {
                return Err(ListError::Silent(shard, why.to_string()));
            }
            thread::sleep(RETRY);
            self.map = self.control.map()?;
        }
    }

    /// Sends every query before it waits for an answer.
    fn ask_primaries(
        &mut self,
        cursors: &Cursors,
        query: impl Fn(ShardId, Option<BlockAddr>) -> Query,
        mut take: impl FnMut(ShardId, Page),
    ) -> Result<(), (ShardId, Silence)> {
        for (&shard, &after) in cursors {
            let sent = self.link(shard).and_then(|it| Ok(it.send(&query(shard, after))?));
            sent.map_err(|why| (shard, why))?;
        }
        for &shard in cursors.keys() {
            take(shard, self.receive(shard).map_err(|why| (shard, why))?);
        }
        Ok(())
    }

    fn receive(&mut self, shard: ShardId) -> Result<Page, Silence> {
        match self.link(shard)?.receive()? {
            Answer::Blocks { rows, last, digest } => Ok(Page { rows, last, digest }),
            other => Err(other.into()),
        }
    }

    /// That to the shard's primary.
    fn link(&mut self, shard: ShardId) -> Result<&mut ServerClient, Silence> {
        let none = || Silence::Declined("it has none".into());
        let primary = self.map.shards[shard.0 as usize].primary.ok_or_else(none)?.server;
        Ok(match self.links.entry(primary) {
            Entry::Occupied(link) => link.into_mut(),
            Entry::Vacant(place) => {
                let file = self.file.as_of(&self.map);
                let entry = file.server(primary).map_err(|_| none())?;
                place.insert(dial(&file, entry, self.patience.min(DEFAULT_TIMEOUT))?)
            }
        })
    }
}

/// The block after which each shard's next page begins.
type Cursors = BTreeMap<ShardId, Option<BlockAddr>>;

/// See [`Answer::Blocks`].
struct Page {
    rows: Vec<(BlockAddr, Version)>,
    last: Option<BlockAddr>,
    digest: u64,
}
