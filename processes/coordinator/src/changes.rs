//! When each part of the map last changed.
//!
//! From this any leader can work out what a watcher has missed from its position alone, at a cost that
//! follows the changes and not the map. So no watcher needs a queue, however slow it is.

use std::collections::BTreeSet;

use onecopy_cluster::Interest;
use onecopy_map_rules::MapEdit;
use onecopy_wire::ShardId;
use onecopy_wire::map::{ClusterMap, MapUpdate, ShardEntry};
use serde::{Deserialize, Serialize};

/// An index into the log.
pub type Position = u64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    /// Indexed by shard id: when its entry last changed, and when the servers that it involves did.
    shards: Vec<(Position, Position)>,
    /// The shards, oldest change first.
    by_position: BTreeSet<(Position, ShardId)>,
    volumes: Position,
    /// The servers, or the cluster's version.
    servers: Position,
    revoked: Position,
}

impl Changes {
    pub fn new(
        shards: Vec<(Position, Position)>,
        [volumes, servers, revoked]: [Position; 3],
    ) -> Self {
        let by_position = shards.iter().map(|it| it.0).zip((0..).map(ShardId)).collect();
        Self { shards, by_position, volumes, servers, revoked }
    }

    /// Every part of `map` changed at `position`.
    pub fn all_at(position: Position, map: &ClusterMap) -> Self {
        Self::new(vec![(position, position); map.shards.len()], [position; 3])
    }

    /// What [`Self::new`] takes.
    pub fn positions(&self) -> (Vec<(Position, Position)>, [Position; 3]) {
        (self.shards.clone(), [self.volumes, self.servers, self.revoked])
    }

    /// Where the last change that watchers hear of was made.
    pub fn last(&self) -> Position {
        let shards = self.by_position.last().map_or(0, |(position, _)| *position);
        shards.max(self.volumes).max(self.servers).max(self.revoked)
    }

    /// Call it before `edit` is made to `map`.
    pub fn note(&mut self, now: Position, edit: &MapEdit, map: &ClusterMap) {
        match edit {
            MapEdit::Shard { entry, .. } => {
                let index = entry.shard.0 as usize;
                let (changed, moved) = &mut self.shards[index];
                self.by_position.remove(&(std::mem::replace(changed, now), entry.shard));
                self.by_position.insert((now, entry.shard));
                let involved = |it: &ShardEntry| (it.home, it.newcomer, it.former.servers);
                if involved(&map.shards[index]) != involved(entry) {
                    *moved = now;
                }
                assert_eq!(self.by_position.len(), map.shards.len(), "each shard is listed once");
            }
            MapEdit::Volumes { .. } | MapEdit::Snapshot(..) => self.volumes = now,
            MapEdit::Servers { .. } | MapEdit::Version(_) => self.servers = now,
            MapEdit::Revoked(_) => self.revoked = now,
            // Watchers hear of these with a shard's next change.
            MapEdit::Floor { .. } | MapEdit::Generation(_) => {}
            MapEdit::Lost(_)
            | MapEdit::Detacher(..)
            | MapEdit::Awaited(..)
            | MapEdit::Stranded(..)
            | MapEdit::Receipt(..)
            | MapEdit::ExpiredReceipts(_) => {}
        }
    }

    /// The parts of `map` that a watcher at `since` has missed.
    pub fn after(&self, since: Position, interest: Interest, map: &ClusterMap) -> MapUpdate {
        let changed = self.by_position.iter().rev().take_while(|(position, _)| *position > since);
        let entries = changed.map(|(_, shard)| map.shards[shard.0 as usize]);
        // Any server may be the one that a shard has left.
        let has_moved = |entry: &ShardEntry| self.shards[entry.shard.0 as usize].1 > since;
        MapUpdate {
            shards: entries.filter(|entry| interest.covers(entry) || has_moved(entry)).collect(),
            volumes: (self.volumes > since).then(|| map.volumes.clone()),
            servers: (self.servers > since).then(|| map.servers.clone()),
            version: (self.servers > since).then_some(map.version),
            revoked: map.revoked.iter().copied().take_while(|_| self.revoked > since).collect(),
        }
    }
}
