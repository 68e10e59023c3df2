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
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version, VolumeId};
use roaring::RoaringTreemap;

use crate::census::{Silence, dial};

const RETRY: Duration = Duration::from_millis(50);

/// Why a volume's blocks cannot be listed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ListError {
    #[error("the primary of shard {0} does not answer ({1}); see `onecopy status`")]
    Silent(ShardId, String),
    #[error(transparent)]
    Control(#[from] ControlError),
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

    /// Every shard of the cluster.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.map.shards.len() as u32).map(ShardId)
    }

    /// Those of `blocks` that hold data. Each of the others read as zeros at some time in the call.
    pub fn with_data(
        &mut self,
        volume: VolumeId,
        blocks: Range<u64>,
    ) -> Result<RoaringTreemap, ListError> {
        let mut found = RoaringTreemap::new();
        for shard in self.shards() {
            let mut after = None;
            loop {
                let query = Query::Stored { shard, volume, blocks: blocks.clone(), after };
                let (rows, last) = self.ask(shard, &query)?;
                found.extend(rows.iter().map(|(addr, _)| addr.block()));
                after = last;
                if after.is_none() {
                    break;
                }
            }
        }
        Ok(found)
    }

    /// Some of a shard's blocks that hold data past the end of a volume that has shrunk.
    pub fn past_end(
        &mut self,
        shard: ShardId,
        volume: VolumeId,
        volumes_revision: u64,
    ) -> Result<Vec<(BlockAddr, Version)>, ListError> {
        Ok(self.ask(shard, &Query::PastEnd { shard, volume, volumes_revision })?.0)
    }

    fn ask(&mut self, shard: ShardId, query: &Query) -> Result<Page, ListError> {
        let started = Instant::now();
        loop {
            match self.ask_primary(shard, query) {
                Ok(page) => return Ok(page),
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
            Answer::Blocks { rows, last } => Ok((rows, last)),
            other => Err(other.into()),
        }
    }
}

/// Some blocks, and where to go on from.
type Page = (Vec<(BlockAddr, Version)>, Option<BlockAddr>);
