//! Repeats a hung lane's part of the catalog for it, so that a compaction can end.
//!
//! Only that lane may touch its index, so its shards are replayed from the journal, as at a start.
//! That is done for one at a time, to bound the memory. The result holds only as long as the lane
//! adds no entry, so any sign of life from it ends the stand-in.

use std::cmp::Reverse;
use std::mem;

use onecopy_wire::ShardId;

use super::{Journal, Reader};
use crate::catalog::Catalog;
use crate::device::Device;
use crate::error::Unusable;
use crate::format::{Entry, Head, decode};

pub struct StandIn {
    /// The journal with every entry of the lane, and the commit that makes that durable.
    head: Head,
    commit: u64,
    /// Those that are left, the next last. They go in the index's order, as the lane's own steps do.
    shards: Vec<ShardId>,
    pub step: Step,
}

pub enum Step {
    Waiting,
    Replaying,
    /// A shard, and whether its preamble has been added.
    Repeating(Box<Catalog>, bool),
}

impl StandIn {
    /// The open group must be closed next.
    pub fn new(journal: &Journal, mut shards: Vec<ShardId>) -> Self {
        shards.sort_by_key(|&shard| Reverse(shard));
        let (head, commit) = (journal.chain.head.clone(), journal.open_commit());
        Self { head, commit, shards, step: Step::Waiting }
    }

    pub fn is_through(&self) -> bool {
        matches!(self.step, Step::Waiting) && self.shards.is_empty()
    }

    pub fn next_replay(&mut self, journal: &Journal) -> Option<Replay> {
        let is_due = matches!(self.step, Step::Waiting) && self.commit <= journal.durable_commit();
        let shard = is_due.then(|| self.shards.pop())??;
        self.step = Step::Replaying;
        Some(Replay { head: self.head.clone(), commit: self.commit, shard })
    }

    /// No two stand-ins have the same commit.
    pub fn awaits(&self, replay: &Replay) -> bool {
        self.commit == replay.commit
    }

    /// The shard to repeat, if one is ready.
    pub fn take_shard(&mut self) -> Option<(Box<Catalog>, bool)> {
        match mem::replace(&mut self.step, Step::Waiting) {
            Step::Repeating(catalog, is_begun) => Some((catalog, is_begun)),
            other => {
                self.step = other;
                None
            }
        }
    }
}

pub struct Replay {
    head: Head,
    commit: u64,
    shard: ShardId,
}

impl Replay {
    /// Blocks. `None` if a page has no good copy, or once it is not awaited any more.
    pub fn run(&self, device: &dyn Device, is_awaited: impl Fn() -> bool) -> Option<Box<Catalog>> {
        let mut catalog = Box::<Catalog>::default();
        let mut note = |entry: Entry| {
            let is_own = entry.shard().is_some_and(|it| it.id() == self.shard);
            if is_own || matches!(entry, Entry::Dropped { .. }) {
                catalog.replay(entry, &[]);
            }
        };
        let mut visit = |entries: &[u8]| match is_awaited() {
            true => decode(entries, &mut note),
            false => Err(Unusable::Unsteady),
        };
        Reader { device, head: &self.head }.read_all(&mut visit).ok()?;
        Some(catalog)
    }
}
