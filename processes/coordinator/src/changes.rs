//! When each part of the map last changed.
//!
//! From this any leader can work out what a watcher has missed from its position alone, at a cost that
//! follows the changes and not the map. So no watcher needs a queue, however slow it is.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_cluster::Interest;
use onecopy_map_rules::MapEdit;
use onecopy_wire::map::{ClusterMap, MapUpdate, ShardEntry};
use onecopy_wire::{ServerId, ShardId};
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
    /// Since version 7. It is neither sent nor stored.
    #[serde(skip)]
    last_moves: LastMoves,
}

/// Of each shard that this process has seen move: its entry before that, and since when its servers
/// had been those. It only spares watchers some entries, so it is no part of the replicated state.
#[derive(Clone, Debug, Default)]
struct LastMoves(BTreeMap<ShardId, (ShardEntry, Position)>);

impl PartialEq for LastMoves {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Changes {
    pub fn new(
        shards: Vec<(Position, Position)>,
        [volumes, servers, revoked]: [Position; 3],
    ) -> Self {
        let by_position = shards.iter().map(|it| it.0).zip((0..).map(ShardId)).collect();
        Self { shards, by_position, volumes, servers, revoked, last_moves: LastMoves::default() }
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
                    let before = (map.shards[index], std::mem::replace(moved, now));
                    self.last_moves.0.insert(entry.shard, before);
                }
                assert_eq!(self.by_position.len(), map.shards.len(), "each shard is listed once");
            }
            MapEdit::Volumes { .. }
            | MapEdit::Snapshot(..)
            | MapEdit::Rewrite(..)
            | MapEdit::Cloned(..) => self.volumes = now,
            MapEdit::Servers { .. } | MapEdit::Version(_) => self.servers = now,
            MapEdit::Revoked(_) => self.revoked = now,
            // Watchers hear of these with a shard's next change.
            MapEdit::Floor { .. } | MapEdit::Generation(_) => {}
            MapEdit::Lost(_)
            | MapEdit::Detacher(..)
            | MapEdit::Awaited(..)
            | MapEdit::Stranded(..)
            | MapEdit::Cuts(..)
            | MapEdit::Counter(..)
            | MapEdit::Receipt(..)
            | MapEdit::ExpiredReceipts(_) => {}
        }
    }

    /// The parts of `map` that a watcher at `since` has missed.
    pub fn after(&self, since: Position, interest: Interest, map: &ClusterMap) -> MapUpdate {
        let changed = self.by_position.iter().rev().take_while(|(position, _)| *position > since);
        let entries = changed.map(|(_, shard)| map.shards[shard.0 as usize]);
        let is_told = |entry: &ShardEntry| match interest {
            Interest::Server(id) if self.may_have_moved(entry, since, id) => true,
            _ => interest.covers(entry),
        };
        MapUpdate {
            shards: entries.filter(is_told).collect(),
            volumes: (self.volumes > since).then(|| map.volumes.clone()),
            servers: (self.servers > since).then(|| map.servers.clone()),
            version: (self.servers > since).then_some(map.version),
            revoked: map.revoked.iter().copied().take_while(|_| self.revoked > since).collect(),
        }
    }

    /// Whether the shard has moved after `since`, and may have been on `server` at any time from then.
    fn may_have_moved(&self, entry: &ShardEntry, since: Position, server: ServerId) -> bool {
        let earlier = self.last_moves.0.get(&entry.shard).filter(|(_, from)| *from <= since);
        self.shards[entry.shard.0 as usize].1 > since
            && (entry.may_be_on(server) || earlier.is_none_or(|(it, _)| it.may_be_on(server)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Server 2 is made its newcomer at position 5, and then server 3 at position 9.
    fn told_since(since: Position, restarts: bool) -> Vec<u32> {
        let first = ShardEntry::unformed(ShardId(0), [0, 1].map(ServerId));
        let mut map = ClusterMap { shards: vec![first], ..ClusterMap::default() };
        let mut changes = Changes::all_at(0, &map);
        for (position, newcomer) in [(5, 2), (9, 3)] {
            let entry = ShardEntry { newcomer: Some(ServerId(newcomer)), ..first };
            let edit = MapEdit::Shard { entry: entry.into(), floor_read: entry.floor };
            changes.note(position, &edit, &map);
            map.shards[0] = entry;
        }
        if restarts {
            let (shards, lists) = changes.positions();
            changes = Changes::new(shards, lists);
        }
        let update = |id| changes.after(since, Interest::Server(ServerId(id)), &map);
        (0..6).filter(|&id| !update(id).shards.is_empty()).collect()
    }

    #[test]
    fn a_move_reaches_only_its_own_servers_unless_those_are_unknown() {
        assert_eq!(told_since(9, false), [0; 0]);
        assert_eq!(told_since(5, false), [0, 1, 2, 3]);
        assert_eq!([told_since(4, false), told_since(5, true)], [[0, 1, 2, 3, 4, 5]; 2]);
    }
}
