//! The new timeline that an instance owes, as its volume has gone back.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// All zeros mean that none is owed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Branch {
    /// The last timeline of which the volume had WAL.
    pub parent: u32,
    /// Those in between may have been used by histories that were abandoned.
    pub least: u32,
    /// The LSN at which that WAL ended.
    pub end: u64,
}

/// The agent sets it before it answers the start, and nobody changes it after that.
#[repr(C)]
pub struct OwedBranch(AtomicU32, AtomicU32, AtomicU64);

impl OwedBranch {
    /// For the agent.
    pub fn set(&self, Branch { parent, least, end }: Branch) {
        self.0.store(parent, SeqCst);
        self.1.store(least, SeqCst);
        self.2.store(end, SeqCst);
    }

    /// For PostgreSQL's recovery.
    pub fn get(&self) -> Branch {
        Branch { parent: self.0.load(SeqCst), least: self.1.load(SeqCst), end: self.2.load(SeqCst) }
    }
}
