//! What a server remembers of the map, for when the coordinators have lost it or are out of reach.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::history::{Epoch, MapMark};
use onecopy_wire::map::{MapUpdate, Servers, ShardEntry, Volumes};
use onecopy_wire::version::Since;
use onecopy_wire::{Serial, ShardId};
use serde::{Deserialize, Serialize};

use onecopy_protocol::known_map::{merge_entry, merge_volumes};

use crate::stored::{self, load_all, store_all};

/// How many epochs are remembered.
const EPOCHS: usize = 64;

/// The newest of each part of the map that a server has heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct LastKnown {
    /// Its first mark in each of the epochs that it ran in, oldest first.
    pub epochs: Vec<MapMark>,
    /// The credentials that it knows to be revoked, in whichever history.
    pub revoked: BTreeSet<Serial>,
    /// The volumes, unless its disk had no room for them.
    pub volumes: Option<Volumes>,
    /// The servers.
    pub servers: Servers,
    /// The shards' entries. Those of other servers' shards are from its last start.
    pub shards: BTreeMap<ShardId, ShardEntry>,
}

/// As `map.known` holds it.
#[derive(Serialize, Deserialize)]
struct Stored {
    epochs: Vec<MapMark>,
    revoked: BTreeSet<Serial>,
    volumes: Option<stored::Volumes>,
    servers: stored::Servers,
    shards: BTreeMap<ShardId, stored::ShardEntry>,
    /// Only a survey has them here. The file has them beside this.
    #[serde(default)]
    snapshots: Since<7, stored::Snapshots>,
}

impl From<LastKnown> for Stored {
    fn from(LastKnown { epochs, revoked, volumes, servers, shards }: LastKnown) -> Self {
        let snapshots = Since(stored::Snapshots::of(volumes.as_ref()));
        let (volumes, servers) = (volumes.as_ref().map(Into::into), (&servers).into());
        Self { epochs, revoked, volumes, servers, shards: store_all(&shards), snapshots }
    }
}

impl From<Stored> for LastKnown {
    fn from(Stored { epochs, revoked, volumes, servers, shards, snapshots }: Stored) -> Self {
        let (mut volumes, servers) = (volumes.map(Into::into), servers.into());
        if let Some(volumes) = &mut volumes {
            snapshots.0.join(volumes);
        }
        Self { epochs, revoked, volumes, servers, shards: load_all(shards) }
    }
}

impl LastKnown {
    /// Takes in an update. Says whether it changed more than a floor.
    pub fn note(&mut self, update: &MapUpdate) -> bool {
        let before = (self.revoked.len(), self.servers.revision);
        self.revoked.extend(&update.revoked);
        if let Some(heard) = &update.servers
            && heard.revision >= self.servers.revision
        {
            self.servers = heard.clone();
        }
        let mut is_news = before != (self.revoked.len(), self.servers.revision);
        if let Some(heard) = update.volumes.clone() {
            is_news |= match &mut self.volumes {
                Some(known) => merge_volumes(known, heard).is_some(),
                None => self.volumes.replace(heard).is_none(),
            };
        }
        for &heard in &update.shards {
            is_news |=
                merge_entry(self.shards.entry(heard.shard).or_insert(heard), heard).is_some();
        }
        is_news
    }

    /// Notes that the server has come to `mark`. Says whether its epoch is new.
    pub fn enter(&mut self, mark: MapMark) -> bool {
        self.epochs.retain(|it| it.history == mark.history);
        let is_new = !self.ran_in(mark.epoch);
        if is_new {
            self.epochs.push(mark);
            self.epochs.sort();
            self.epochs.drain(..self.epochs.len().saturating_sub(EPOCHS));
        }
        is_new
    }

    /// Whether the server has kept this record in `epoch`.
    pub fn ran_in(&self, epoch: Epoch) -> bool {
        self.epochs.iter().any(|it| it.epoch == epoch)
    }

    /// Only the parts that outlast a start, which brings a whole map.
    pub fn lasting(&self) -> Self {
        Self { epochs: self.epochs.clone(), revoked: self.revoked.clone(), ..Self::default() }
    }
}
