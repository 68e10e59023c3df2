//! The device's blocking calls, which run outside the lock.

use std::io;

use super::Shared;
use crate::fault::{self, Fault};
use crate::format::PageRef;
use crate::journal::Commit;
use crate::scrub::Check;
use crate::space::Resize;

/// Only commits are under way several at a time.
pub enum Job {
    Commit(Box<Commit>),
    Resize(Resize),
    Check(Check),
}

pub enum Done {
    Commit(io::Result<PageRef>, Box<Commit>),
    Resize(io::Result<()>, Resize),
    Check(Check),
}

impl Job {
    /// Blocks. [`super::State::finish`] must hear the result.
    pub fn run(self, shared: &Shared) -> Done {
        let device = &*shared.device;
        match self {
            Self::Commit(mut commit) => {
                let mut outcome = commit.run(device);
                if fault::injected(&shared.fault_file) == Some(Fault::FailSync) {
                    outcome = Err(io::Error::other("fsync failed, as the fault file asked"));
                }
                Done::Commit(outcome, commit)
            }
            Self::Resize(resize) => Done::Resize(resize.apply(device), resize),
            Self::Check(check) => Done::Check(check.run(device)),
        }
    }
}
