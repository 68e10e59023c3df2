//! What a coordinator takes of a note, and what it answers.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::{Change, ClusterMap, Proposal, ShardEntry};
use onecopy_wire::notes::{Note, ShardNote, ShardPromise};
use onecopy_wire::{ServerId, ShardId, Version};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use super::floor_of;

/// The highest position of each shard. A coordinator has one in memory, and one that it has flushed.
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

    /// Takes a note that came from `sender`, and returns the answer, which the flushed positions
    /// must yet [limit](Self::limit). `map` is the applied one, and `may_end` says whether a
    /// later entry of the log, committed or not, may end a term.
    ///
    /// Read both under the lock that guards `self`. A position is taken only from the primary that
    /// `map` names, so none of an earlier term can then follow the answer to a new primary.
    pub fn take(
        &mut self,
        (sender, note): (ServerId, &Note),
        map: &ClusterMap,
        may_end: impl Fn(&ShardNote) -> bool,
    ) -> Vec<ShardPromise> {
        let answer = |part: &ShardNote| {
            let entry = map.shards.get(part.shard.0 as usize).filter(|it| it.involves(sender))?;
            if (entry.term > part.term || may_end(part)) && Guard::EndedTermIsRefused.holds() {
                return None;
            }
            let is_unknown = entry.term < part.term
                || entry.term == part.term && entry.primary != Some(note.author);
            let position =
                part.position.filter(|_| !is_unknown || !Guard::GiverKnowsPrimary.holds());
            let known = self.of(part.shard);
            let highest = known.max(position.unwrap_or_default());
            if highest > known {
                self.0.insert(part.shard, highest);
            }
            Some(ShardPromise { taken: ShardNote { position, ..*part }, highest })
        };
        note.shards.iter().filter_map(answer).collect()
    }

    /// Whether it has every position that an answer says was taken.
    pub fn covers(&self, answer: &[ShardPromise]) -> bool {
        answer.iter().all(|it| it.taken.position.is_none_or(|at| at <= self.of(it.taken.shard)))
            || !Guard::AnswerFollowsFlush.holds()
    }

    /// Lowers each position that an answer says was taken to what it has.
    pub fn limit(&self, answer: &mut [ShardPromise]) {
        for part in answer.iter_mut().filter(|it| !self.covers(&[**it])) {
            part.taken.position = Some(self.of(part.taken.shard));
        }
        debug_assert!(self.covers(answer), "an answer promises a position that is not flushed");
    }

    /// What copies a shard's position into the map, if that would raise its floor.
    pub fn floor_for(&self, entry: &ShardEntry) -> Option<Proposal> {
        let ShardEntry { shard, revision, .. } = *entry;
        let floor = floor_of(entry, self.of(shard));
        (floor > entry.floor).then_some(Proposal { shard, revision, change: Change::Floor(floor) })
    }
}
