//! Why a coordinator cannot start, or cannot go on.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use onecopy_auth::CredentialError;
use onecopy_cluster::{Address, DataDirError, FileError, Gone};

use crate::Unreadable;

/// Why a coordinator cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Error {
    #[error(
        "another process took this coordinator's address, so its state is outdated; \
         start it again only if that one has stopped"
    )]
    Replaced,
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    #[error(
        "cannot listen on {address}: {cause}; stop what uses that port, or change the cluster file"
    )]
    Listen { address: Address, cause: io::Error },
    #[error(
        "cannot use {path}: {cause}; repair the disk, or see \"Replace a coordinator\" in the manual"
    )]
    Disk { path: PathBuf, cause: io::Error },
    #[error("{path} {why}")]
    Log { path: PathBuf, why: Unreadable },
    #[error(
        "the cluster was formed with coordinators {formed:?}, but its file lists {listed:?}; \
         no change leads from or to a single one, so restore the ids"
    )]
    OtherVoters { formed: BTreeSet<u32>, listed: BTreeSet<u32> },
    #[error("{gone}, so this coordinator stops; {fate}; mount its disk, and start it again")]
    Gone { gone: Gone, fate: String },
    #[error("the coordinator cannot go on: {0}; correct that, and start it again")]
    Raft(String),
    #[error("the system refused the coordinator a thread, a socket or a signal")]
    System(#[from] io::Error),
}
