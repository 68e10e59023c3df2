//! Records of what database nodes sent and got, and the checks of them against the promises.
//!
//! A violation is reported only when it is certain under the measured bounds on the hosts' clocks.
//! Whatever could not be decided is reported as not checked, and never counts as a pass.

mod clocks;
mod evidence;
mod faults;
mod history;
mod host;
mod late;
mod linearizable;
mod one_copy;
pub mod record;
mod report;
mod resume;
mod updates;
pub mod values;
mod verdict;

use std::io;
use std::path::PathBuf;

pub use clocks::Sample;
pub use evidence::{Event, Evidence};
pub use faults::{Excused, Fault};
pub use report::{Report, check};
pub use resume::{RESUME_LIMIT, Resumption, Spread};
pub use verdict::Verdict;

/// Why records cannot be written, read or checked together.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or directory cannot be used.
    #[error("cannot use {}: {cause}", path.display())]
    Io {
        /// Which.
        path: PathBuf,
        /// Why.
        cause: io::Error,
    },
    /// A file or directory does not hold what it should.
    #[error("{}: {problem}", path.display())]
    Invalid {
        /// Which.
        path: PathBuf,
        /// What is wrong, and what to do.
        problem: String,
    },
    /// No directory holds an operation.
    #[error("no recorded operation was found; name the directories of `onecopy chaos record`")]
    NoOperations,
}

impl Error {
    fn io(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::Io { path: path.into(), cause }
    }

    fn invalid(path: impl Into<PathBuf>, problem: impl ToString) -> Self {
        Self::Invalid { path: path.into(), problem: problem.to_string() }
    }
}
