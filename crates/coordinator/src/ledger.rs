//! The replicated state: the map, and when each part of it last changed.
//!
//! The second half lets any leader work out what a watcher has missed from its position alone, at a
//! cost that follows the changes and not the map. So no watcher needs a queue, however slow it is.

use std::collections::BTreeSet;
use std::fmt;
use std::time::SystemTime;

use onecopy_cluster::Interest;
use onecopy_cluster::messages::Position;
use onecopy_protocol::map_rules::{MapState, Order, Outcome, Refusal};
use onecopy_wire::ShardId;
use onecopy_wire::map::{ClusterMap, MapUpdate, Proposal};
use serde::{Deserialize, Serialize};

use crate::consensus::{LogId, Vote};

/// An entry of the log. The leader's clock travels in it, so that all apply it alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives a new cluster its map. Only the first counts.
    Form(ClusterMap),
    Propose {
        proposals: Vec<Proposal>,
        unix_seconds: u64,
    },
    Execute {
        order: Order,
        unix_seconds: u64,
    },
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Form(map) => write!(f, "form {} shards", map.shards.len()),
            Self::Propose { proposals, .. } => write!(f, "{} proposals", proposals.len()),
            Self::Execute { order, .. } => write!(f, "{order:?}"),
        }
    }
}

/// What became of an entry, if it was an order.
pub type Applied = Option<Result<Outcome, Refusal>>;

pub fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// The last entry that it reflects.
    pub applied: LogId,
    /// The coordinators' ids, which never change.
    pub voters: BTreeSet<u32>,
    pub state: MapState,
    /// Indexed by shard id.
    shard_changed: Vec<Position>,
    /// The same, oldest change first.
    by_change: BTreeSet<(Position, ShardId)>,
    volumes_changed: Position,
}

impl Ledger {
    /// What every coordinator of a new cluster starts from.
    pub fn blank(voters: BTreeSet<u32>) -> Self {
        Self {
            applied: Self::origin(),
            voters,
            state: MapState::default(),
            shard_changed: Vec::new(),
            by_change: BTreeSet::new(),
            volumes_changed: 0,
        }
    }

    /// The entry that a blank ledger stands for.
    pub fn origin() -> LogId {
        LogId::new(*Vote::new(0, 0).leader_id(), 0)
    }

    pub fn is_formed(&self) -> bool {
        !self.state.map().shards.is_empty()
    }

    pub fn position(&self) -> Position {
        self.applied.index
    }

    /// Where the last change that watchers hear of was made.
    pub fn last_change(&self) -> Position {
        self.by_change.last().map_or(0, |(position, _)| *position).max(self.volumes_changed)
    }

    pub fn apply(&mut self, id: LogId, command: Option<Command>) -> Applied {
        self.applied = id;
        match command? {
            Command::Form(_) if self.is_formed() => {}
            Command::Form(map) => {
                self.shard_changed = vec![0; map.shards.len()];
                self.state = MapState::new(map);
            }
            Command::Propose { proposals, unix_seconds } => {
                for proposal in &proposals {
                    if let Some(entry) = self.state.propose(proposal, unix_seconds) {
                        self.note_change(entry.shard);
                    }
                }
            }
            Command::Execute { order, unix_seconds } => {
                return Some(self.execute(&order, unix_seconds));
            }
        }
        None
    }

    /// What a watcher at `since` has missed, or with none the whole map.
    pub fn changes(&self, since: Option<Position>, interest: Interest) -> MapUpdate {
        let ClusterMap { shards, volumes } = self.state.map();
        let Some(since) = since else {
            return MapUpdate { shards: shards.clone(), volumes: Some(volumes.clone()) };
        };
        let changed = self.by_change.iter().rev().take_while(|(position, _)| *position > since);
        let entries = changed.map(|(_, shard)| &shards[shard.0 as usize]);
        MapUpdate {
            shards: entries.filter(|entry| interest.covers(entry)).copied().collect(),
            volumes: (self.volumes_changed > since).then(|| volumes.clone()),
        }
    }

    fn execute(&mut self, order: &Order, unix_seconds: u64) -> Result<Outcome, Refusal> {
        let (outcome, update) = self.state.execute(order, unix_seconds)?;
        for entry in &update.shards {
            self.note_change(entry.shard);
        }
        if update.volumes.is_some() {
            self.volumes_changed = self.position();
        }
        Ok(outcome)
    }

    fn note_change(&mut self, shard: ShardId) {
        let now = self.position();
        let before = std::mem::replace(&mut self.shard_changed[shard.0 as usize], now);
        self.by_change.remove(&(before, shard));
        self.by_change.insert((now, shard));
    }
}
