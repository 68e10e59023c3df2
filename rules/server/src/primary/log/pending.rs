//! The writes that a primary has ordered and not yet committed.
//!
//! They commit in order for each block, but not across blocks: one that waits for a frozen holder
//! holds up no other.

use std::collections::VecDeque;

use onecopy_protocol::versions;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{BlockAddr, Content, Version};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::only_copies::OwnCopy;
use crate::disk::{Intact, RecordId};

/// Past this many, writers are pushed back.
const MAX_PENDING: usize = 512;
const _: () = assert!((MAX_PENDING as u64) < versions::LEAST_STEP);

pub(crate) struct Pending {
    pub addr: BlockAddr,
    pub version: Version,
    pub(super) id: WriteId,
    pub(super) record_id: RecordId,
    pub(super) own_copy: OwnCopy,
    /// Kept to be sent again or put in RAM.
    pub(super) block: Option<Intact>,
    /// It has no bytes, and is no discard.
    pub(super) is_lost: bool,
}

impl Pending {
    pub fn content(&self) -> Option<Content<'_>> {
        self.block.as_ref().map(Intact::content)
    }

    pub fn record(&self) -> Record<'_> {
        let Self { addr, version, id, .. } = *self;
        match self.is_lost {
            true => Record::Lost { addr, version, id },
            false => Record::Write { addr, version, id, content: self.content() },
        }
    }

    /// The position that it follows.
    pub fn after(&self) -> Version {
        Version(self.version.0 - 1)
    }
}

#[derive(Default)]
pub(super) struct Uncommitted {
    /// Every write up to here has committed.
    committed: Version,
    /// How many have committed ahead of an earlier one, since that count was last taken.
    overtakers: usize,
    /// One for each later version, or `None` where that has committed too.
    entries: VecDeque<Option<Pending>>,
    pending: usize,
    /// Their versions, in order.
    by_block: FxHashMap<BlockAddr, SmallVec<[Version; 2]>>,
    /// Writes up to here were found durable, and have committed unless something else held them up.
    examined: Version,
}

impl Uncommitted {
    pub fn after(committed: Version) -> Self {
        Self { committed, examined: committed, ..Self::default() }
    }

    pub fn committed(&self) -> Version {
        self.committed
    }

    /// Whether so many have committed ahead of an earlier one. If so, it counts anew.
    pub fn take_overtakers(&mut self, count: usize) -> bool {
        let is_reached = self.overtakers >= count;
        if is_reached {
            self.overtakers = 0;
        }
        is_reached
    }

    pub fn next_version(&self) -> Version {
        Version(self.committed.0 + self.entries.len() as u64).next()
    }

    pub fn is_empty(&self) -> bool {
        self.pending == 0
    }

    pub fn is_full(&self) -> bool {
        self.pending >= MAX_PENDING
    }

    /// Whether no write after this one has committed.
    pub fn has_all_after(&self, version: Version) -> bool {
        self.iter().filter(|it| it.version > version).count() == self.count_after(version)
    }

    /// How many writes have been ordered after this one.
    pub fn count_after(&self, version: Version) -> usize {
        self.next_version().0.saturating_sub(version.next().0) as usize
    }

    pub fn push(&mut self, write: Pending) {
        assert_eq!(write.version, self.next_version(), "versions rise by one");
        assert!(!self.is_full(), "a full log takes no write");
        self.by_block.entry(write.addr).or_default().push(write.version);
        self.entries.push_back(Some(write));
        self.pending += 1;
    }

    pub fn get(&self, version: Version) -> Option<&Pending> {
        self.entries.get(self.index(version)?)?.as_ref()
    }

    pub fn get_mut(&mut self, version: Version) -> Option<&mut Pending> {
        self.entries.get_mut(self.index(version)?)?.as_mut()
    }

    /// The versions of a block's writes, in order.
    pub fn of(&self, addr: BlockAddr) -> &[Version] {
        self.by_block.get(&addr).map_or(&[], |versions| versions)
    }

    /// Removes the block's first write, which commits.
    pub fn take_first(&mut self, addr: BlockAddr) -> Pending {
        let versions = self.by_block.get_mut(&addr).expect("the block has a write");
        let version = versions.remove(0);
        if versions.is_empty() {
            self.by_block.remove(&addr);
        }
        let write = self.index(version).and_then(|at| self.entries[at].take());
        let write = write.filter(|it| it.addr == addr).expect("a write is listed under its block");
        self.pending -= 1;
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.committed = self.committed.next();
        }
        let ahead = self.entries.len() - self.pending;
        self.overtakers = ahead.min(self.overtakers + usize::from(version > self.committed));
        assert_eq!(self.is_empty(), self.entries.is_empty(), "the count matches the log");
        write
    }

    /// The first write that has not been examined.
    pub fn unexamined(&self) -> Option<&Pending> {
        self.entries.range(self.index(self.examined.next()).unwrap_or(0)..).flatten().next()
    }

    pub fn note_examined(&mut self, version: Version) {
        self.examined = version;
    }

    pub fn examine_again(&mut self) {
        self.examined = self.committed;
    }

    pub fn free_slack(&mut self) {
        crate::slack::free_slack(&mut self.entries);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pending> {
        self.entries.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Pending> {
        self.entries.iter_mut().flatten()
    }

    fn index(&self, version: Version) -> Option<usize> {
        version.0.checked_sub(self.committed.next().0).map(|index| index as usize)
    }
}
