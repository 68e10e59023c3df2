//! What a storage server needs from its durable store.

mod blocks;
mod health;
mod intact;
mod repair;

use std::collections::BTreeSet;

pub use blocks::*;
pub use health::*;
pub use intact::{Buffer, Intact};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions::LEAST_STEP;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{ServerId, ShardId, Version};
pub use repair::*;

/// Release 0.3.0 left so many versions out behind a write that it acknowledged with no witness.
pub(crate) const BARRIERS: u64 = 2;

/// A whole store. No method blocks or fails; results come later, as events.
pub trait Disk: DiskBlocks + DiskRepair + DiskHealth {}

impl<T: DiskBlocks + DiskRepair + DiskHealth> Disk for T {}

/// The position up to which a server is known to have flushed a shard's writes. A start keeps a commit
/// with one of those though it looks torn, or it would be behind the floor.
///
/// `entry` must have a majority's answer as its floor. No note leaves before every disk in sync has flushed.
pub fn surely_flushed(entry: &ShardEntry, server: ServerId) -> Version {
    if !Guard::StartDropsUnwitnessedCommit.holds() {
        return Version(u64::MAX);
    }
    let has_proof = entry.has_in_sync(server) && Guard::StartKeepsWitnessedCommit.holds();
    if has_proof { entry.floor } else { Version::ZERO }
}

impl dyn Disk + '_ {
    /// The position up to which it has every write and has seen each commit, if its copy is complete.
    pub fn last_committed(&self, shard: ShardId) -> Option<Version> {
        let in_doubt = self.uncommitted(shard).into_iter();
        let before_each = in_doubt.map(|it| Version(it.version.0.saturating_sub(1)));
        Some(before_each.fold(self.state(shard).complete_position()?, Version::min))
    }

    /// Whether two or more versions are missing behind a write of its last term that has yet to commit.
    pub fn has_gap_in_doubt(&self, shard: ShardId) -> bool {
        let writes = self.uncommitted(shard).into_iter().filter(|it| it.version > it.replaced);
        let versions = BTreeSet::from_iter(writes.map(|it| it.version.0));
        let expected = (0..=self.state(shard).position.0).rev();
        let mut missing = versions.iter().rev().zip(expected).map(|(&it, due)| due.abs_diff(it));
        missing.any(|it| (BARRIERS..LEAST_STEP).contains(&it))
    }

    /// The torn writes that may still be undone. One that has committed since, with another disk's
    /// bytes, stays listed as torn until its block is written again.
    pub fn torn_in_doubt(&self, shard: ShardId) -> Vec<Torn> {
        let (mut torn, uncommitted) = (self.torn(shard), self.uncommitted(shard));
        // An undo that a crash has cut short leaves a missing version, under which nothing waits for a commit.
        let is_missing =
            |it| self.condition(shard, it).flaw.is_some_and(|it| it.cause == Cause::Missing);
        torn.retain(|write| {
            uncommitted.iter().any(|it| it.version == write.version) || is_missing(write.addr)
        });
        torn
    }
}
