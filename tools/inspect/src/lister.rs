//! Asks each shard's primary which blocks hold data, so that work on a thin volume can skip the rest.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control, ControlError};
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Term, Version, VolumeId};
use roaring::RoaringTreemap;

use crate::census::{Silence, dial};

const RETRY: Duration = Duration::from_millis(50);
/// How often a shard is visited while its primary keeps changing.
const VISITS: usize = 10;

/// Why a volume's blocks cannot be listed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ListError {
    #[error("the primary of shard {0} does not answer ({1}); see `onecopy status`")]
    Silent(ShardId, String),
    #[error("shard {0} keeps changing its primary; see `onecopy status`")]
    Unsteady(ShardId),
    #[error("the volume was deleted meanwhile; `onecopy volume list` shows what is left")]
    Deleted,
    #[error(transparent)]
    Control(#[from] ControlError),
}

/// Which blocks of a range hold data, and enough of their versions to notice a change.
pub struct Listing {
    /// The blocks that hold data.
    pub with_data: RoaringTreemap,
    shards: Vec<ShardSummary>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct ShardSummary {
    digest: u64,
    /// Of the blocks that hold data.
    newest: Version,
}

impl Listing {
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
        self.shards[addr.shard(self.shards.len()).0 as usize].newest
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
    pub fn with_data(
        &mut self,
        volume: VolumeId,
        blocks: Range<u64>,
    ) -> Result<RoaringTreemap, ListError> {
        Ok(self.list(volume, blocks)?.with_data)
    }

    /// A volume's blocks, by the map that was read after the last listing.
    pub fn size_of(&self, volume: VolumeId) -> Option<u64> {
        self.map.volumes.by_id.get(&volume).map(|it| it.blocks)
    }

    /// Sees each of `blocks` as it was at some time in the call.
    pub fn list(&mut self, volume: VolumeId, blocks: Range<u64>) -> Result<Listing, ListError> {
        let shards = vec![ShardSummary::default(); self.map.shards.len()];
        let mut listing = Listing { with_data: RoaringTreemap::new(), shards };
        self.each_shard(|lister, shard| {
            let (mut summary, mut after) = (ShardSummary::default(), None);
            loop {
                let query = Query::Stored { shard, volume, blocks: blocks.clone(), after };
                let Page { rows, last, digest } = lister.ask(shard, volume, &query)?;
                summary.digest ^= digest;
                for (addr, version) in rows {
                    listing.with_data.insert(addr.block());
                    summary.newest = summary.newest.max(version);
                }
                after = last;
                if after.is_none() {
                    listing.shards[shard.0 as usize] = summary;
                    return Ok::<_, ListError>(());
                }
            }
        })?;
        Ok(listing)
    }

    /// Visits every shard, and again if it got another primary meanwhile: a deposed one goes on
    /// answering tools until its lease ends, while its successor already takes writes.
    pub fn each_shard<E: From<ListError>>(
        &mut self,
        mut visit: impl FnMut(&mut Self, ShardId) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut left = Vec::from_iter(self.map.shards.iter().map(|entry| entry.shard));
        for _ in 0..VISITS {
            let mut visited = Vec::new();
            for shard in left {
                visited.push((shard, self.term(shard)));
                visit(self, shard)?;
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

    /// Some of a shard's blocks that hold data past the end of a volume that has shrunk, or none if
    /// none is left. `clear_to` starts as `None`, and moves past each page that has no data.
    pub fn past_end(
        &mut self,
        (shard, volume): (ShardId, VolumeId),
        volumes_revision: u64,
        clear_to: &mut Option<BlockAddr>,
    ) -> Result<Vec<(BlockAddr, Version)>, ListError> {
        loop {
            let query = Query::PastEnd { shard, volume, volumes_revision, after: *clear_to };
            let Page { rows, last, .. } = self.ask(shard, volume, &query)?;
            if !rows.is_empty() || last.is_none() {
                return Ok(rows);
            }
            *clear_to = last;
        }
    }

    fn term(&self, shard: ShardId) -> Term {
        self.map.shards[shard.0 as usize].term
    }

    fn ask(&mut self, shard: ShardId, volume: VolumeId, query: &Query) -> Result<Page, ListError> {
        let started = Instant::now();
        loop {
            match self.ask_primary(shard, query) {
                Ok(page) => return Ok(page),
                Err(_) if self.map.volumes.is_deleted(volume) => return Err(ListError::Deleted),
                Err(_) if started.elapsed() < self.patience => thread::sleep(RETRY),
                Err(why) => return Err(ListError::Silent(shard, why.to_string())),
            }
            self.links.clear();
            self.map = self.control.map()?;
        }
    }

    fn ask_primary(&mut self, shard: ShardId, query: &Query) -> Result<Page, Silence> {
        let none = || Silence::Declined("it has none".into());
        let primary = self.map.shards[shard.0 as usize].primary.ok_or_else(none)?.server;
        let link = match self.links.entry(primary) {
            Entry::Occupied(link) => link.into_mut(),
            Entry::Vacant(place) => {
                let file = self.file.as_of(&self.map);
                let entry = file.server(primary).map_err(|_| none())?;
                place.insert(dial(&file, entry, self.patience.min(DEFAULT_TIMEOUT))?)
            }
        };
        match link.ask(query)? {
            Answer::Blocks { rows, last, digest } => Ok(Page { rows, last, digest }),
            other => Err(other.into()),
        }
    }
}

/// See [`Answer::Blocks`].
struct Page {
    rows: Vec<(BlockAddr, Version)>,
    last: Option<BlockAddr>,
    digest: u64,
}
