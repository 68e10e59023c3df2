//! What can be wrong with a cluster file, and what to do about it.

use std::io;
use std::path::PathBuf;

use onecopy_protocol::map_rules::PlacementError;
use onecopy_wire::ServerId;

use crate::Address;

/// Why a cluster file cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum FileError {
    #[error(
        "cannot read the cluster file {path}: {cause}; `onecopy up` or `onecopy init` makes one"
    )]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write the cluster file {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("in the cluster file {path}: {cause}")]
    In { path: PathBuf, cause: Box<FileError> },
    #[error("{0}")]
    Syntax(Box<toml::de::Error>),
    #[error(transparent)]
    Placement(#[from] PlacementError),
    #[error("a cluster needs 1, 3 or 5 coordinators, and has {0}")]
    CoordinatorCount(usize),
    #[error("two coordinators have id {0}; give each its own")]
    DuplicateCoordinator(u32),
    #[error("two processes have the address {0}; give each its own port")]
    DuplicateAddress(Address),
    #[error("server {0} has no `domain`, but others do; give every server one, or none")]
    MissingDomain(ServerId),
    #[error("`{key}` is {bytes} bytes, less than one block; write it with a unit, like \"64MiB\"")]
    UnderOneBlock { key: &'static str, bytes: u64 },
    #[error("`remirror_after` must be 2s or more, and should outlast a reboot, like \"10m\"")]
    HastyRemirror,
    #[error("{0:?} is not UTF-8, so a cluster file cannot name it; choose another directory")]
    NotText(PathBuf),
    #[error("the cluster file has no server {0}; check --id")]
    NoSuchServer(ServerId),
    #[error("the cluster file has no coordinator {0}; check --id")]
    NoSuchCoordinator(u32),
}
