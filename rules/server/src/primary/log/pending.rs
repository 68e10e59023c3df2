//! The writes that a primary has ordered and not yet committed.
//!
//! They commit in order for each block, but not across blocks: one that waits for a frozen holder
//! holds up no other.

use std::collections::VecDeque;

use onecopy_protocol::versions;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::session::Placement;
use onecopy_wire::{Content, LogicalTime, Time, Version};

use crate::disk::{Intact, Ticket};
use crate::sessions::Caller;

/// Past this many, writers are pushed back.
const MAX_PENDING: usize = 512;
const _: () = assert!((MAX_PENDING as u64) < versions::LEAST_STEP);

pub(in crate::primary) struct Pending {
    pub version: Version,
    pub id: WriteId,
    /// Of the attempt that was ordered.
    pub arrival: LogicalTime,
    pub ticket: Ticket,
    /// When all its disks were first found to have it.
    pub stored: Option<Time>,
    /// Kept to be sent again or put in RAM.
    pub block: Option<Intact>,
    pub placement: Placement,
    /// The latest attempt's request.
    pub caller: Caller,
    /// Conditional writes that lost to this one, and may be told so once it commits.
    pub conflicts: Vec<Caller>,
}

impl Pending {
    pub fn content(&self) -> Option<Content<'_>> {
        self.block.as_ref().map(Intact::content)
    }

    pub fn record(&self) -> Record<'_> {
        let Self { version, id, caller, .. } = *self;
        Record::Write { addr: caller.addr, version, id, content: self.content() }
    }

    /// The position that it follows.
    pub fn after(&self) -> Version {
        Version(self.version.0 - 1)
    }
}

pub(in crate::primary) struct Log {
    /// Every write up to here has committed.
    committed: Version,
    /// One for each later version, or `None` where that has committed too.
    entries: VecDeque<Option<Pending>>,
    pending: usize,
    /// Writes up to here were found durable, and have committed unless something else held them up.
    examined: Version,
}

impl Log {
    pub fn after(committed: Version) -> Self {
        Self { committed, entries: VecDeque::new(), pending: 0, examined: committed }
    }

    pub fn committed(&self) -> Version {
        self.committed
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
        self.pending().filter(|it| it.version > version).count() == self.count_after(version)
    }

    /// How many writes have been ordered after this one.
    pub fn count_after(&self, version: Version) -> usize {
        self.next_version().0.saturating_sub(version.next().0) as usize
    }

    pub fn push(&mut self, write: Pending) {
        assert_eq!(write.version, self.next_version(), "versions rise by one");
        assert!(!self.is_full(), "a full log takes no write");
        self.entries.push_back(Some(write));
        self.pending += 1;
    }

    pub fn get(&self, version: Version) -> Option<&Pending> {
        self.entries.get(self.index(version)?)?.as_ref()
    }

    pub fn get_mut(&mut self, version: Version) -> Option<&mut Pending> {
        self.entries.get_mut(self.index(version)?)?.as_mut()
    }

    /// Removes a write that commits.
    pub fn take(&mut self, version: Version) -> Option<Pending> {
        let write = self.entries.get_mut(self.index(version)?)?.take()?;
        self.pending -= 1;
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.committed = self.committed.next();
        }
        assert_eq!(self.is_empty(), self.entries.is_empty(), "the count matches the log");
        Some(write)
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

    pub fn pending(&self) -> impl Iterator<Item = &Pending> {
        self.entries.iter().flatten()
    }

    pub fn pending_mut(&mut self) -> impl Iterator<Item = &mut Pending> {
        self.entries.iter_mut().flatten()
    }

    pub fn into_pending(self) -> impl Iterator<Item = Pending> {
        self.entries.into_iter().flatten()
    }

    fn index(&self, version: Version) -> Option<usize> {
        version.0.checked_sub(self.committed.next().0).map(|index| index as usize)
    }
}
