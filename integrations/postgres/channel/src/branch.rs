//! The new timeline that an instance owes, as its volume has gone back.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// All zeros mean that the volume has not gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Branch {
    /// The last timeline of which the volume had WAL. It is zero once none is owed.
    pub parent: u32,
    /// Those in between may have been used by histories that were abandoned.
    pub least: u32,
    /// The LSN at which that WAL ended.
    pub end: u64,
}

/// The agent sets it before it answers the start.
#[repr(C)]
pub struct OwedBranch(AtomicU32, AtomicU32, AtomicU64);

impl OwedBranch {
    /// For the agent.
    pub fn set(&self, Branch { parent, least, end }: Branch) {
        self.0.store(parent, SeqCst);
        self.1.store(least, SeqCst);
        self.2.store(end, SeqCst);
    }

    /// For a standby that has caught up with a history that others share.
    pub fn waive(&self) {
        self.0.store(0, SeqCst);
    }

    /// For PostgreSQL's recovery.
    pub fn get(&self) -> Branch {
        Branch { parent: self.0.load(SeqCst), least: self.1.load(SeqCst), end: self.2.load(SeqCst) }
    }
}
