//! The writes that a start has left out with their commits. They show that the disk is behind
//! through a spoiled commit, and was not set back.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use onecopy_wire::{ShardId, Version};

use crate::format::Entry;

/// For each shard, those of the last start that left any out.
#[derive(Default)]
pub struct LeftOut(BTreeMap<ShardId, RangeInclusive<Version>>);

impl LeftOut {
    /// Takes a write of a commit that is in doubt.
    pub(super) fn note(&mut self, (shard, version): (ShardId, Version)) {
        let writes = self.0.entry(shard).or_insert(version..=version);
        *writes = version.min(*writes.start())..=version.max(*writes.end());
    }

    /// Keeps those past each shard's position, as the rest are of commits that were whole.
    pub(super) fn keep_past(&mut self, position: impl Fn(ShardId) -> Version) {
        self.0.retain(|&shard, writes| {
            *writes = position(shard).next()..=*writes.end();
            !writes.is_empty()
        });
    }

    pub fn insert(&mut self, shard: ShardId, writes: RangeInclusive<Version>) {
        self.0.insert(shard, writes);
    }

    /// The last of them, if the shard has not moved since.
    pub fn after(&self, shard: ShardId, position: Version) -> Option<Version> {
        self.0.get(&shard).filter(|it| *it.start() == position.next()).map(|it| *it.end())
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.0.iter().map(|(&shard, writes)| Entry::LeftOut {
            shard: shard.into(),
            from: writes.start().0,
            to: writes.end().0,
        })
    }
}
