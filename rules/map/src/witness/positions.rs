//! The highest position of each shard.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::notes::ShardNote;
use onecopy_wire::{ShardId, Version};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use super::floor_of;

/// They only rise. A coordinator has one in memory, and one that it has flushed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions(FxHashMap<ShardId, Version>);

impl Positions {
    /// Of no shard.
    pub const NONE: Self = Self(FxHashMap::with_hasher(FxBuildHasher));

    /// Zero for a shard that it has not heard of.
    pub fn of(&self, shard: ShardId) -> Version {
        self.0.get(&shard).copied().unwrap_or_default()
    }

    /// All of them, in no order.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, Version)> {
        self.0.iter().map(|(&shard, &position)| (shard, position))
    }

    /// Keeps the higher.
    pub fn raise(&mut self, shard: ShardId, position: Version) {
        if position > self.of(shard) {
            self.0.insert(shard, position);
        }
    }

    /// Keeps the higher for every shard.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(shard, position)| self.raise(shard, position));
    }

    /// Whether it has the position of this part of a note.
    pub(super) fn covers(&self, part: &ShardNote) -> bool {
        part.position.is_none_or(|at| at <= self.of(part.shard))
            || !Guard::AnswerFollowsFlush.holds()
    }

    /// What copies a shard's position into the map, if that would raise its floor.
    pub fn floor_for(&self, entry: &ShardEntry) -> Option<Proposal> {
        let ShardEntry { shard, revision, .. } = *entry;
        let floor = floor_of(entry, self.of(shard));
        (floor > entry.floor).then_some(Proposal { shard, revision, change: Change::Floor(floor) })
    }
}
