//! Runs a whole cluster as child processes on this machine, for `up`, `demo`, `chaos` and tests.
//!
//! No child outlives its parent, a directory has one launcher at a time, and a port stays reserved
//! while the process that listened on it is dead. A child that dies is left dead.

mod child;
mod cluster;
pub mod cores;
mod dealer;
mod directory;
mod freeze;
mod ports;
mod spawner;
mod stop;
mod suspects;
mod usage;

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use onecopy_auth::CredentialError;
pub use onecopy_cluster::Role;
use onecopy_cluster::{DataDirError, FileError};

pub use self::cluster::LocalCluster;
pub use self::dealer::Dealer;
pub use self::directory::{Spec, Threads};
pub use self::freeze::freeze;
pub use self::ports::Port;
pub use self::spawner::{Process, spawn_tied};
pub use self::stop::Stop;
pub use self::suspects::clear_mended_disks;
pub use self::usage::{Usage, UsageMeter};

/// Why a local cluster did not do what was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LaunchError {
    #[error("cannot use {path}: {cause}; --dir must be a directory that you can write to")]
    Path { path: PathBuf, cause: io::Error },
    #[error(
        "{0} is already in use by another `onecopy up`; stop that one, or choose another --dir"
    )]
    InUse(PathBuf),
    #[error(
        "{role} of this cluster is still running, started by hand, and {path} is in use; \
         stop it first (`onecopy status` shows its pid)"
    )]
    StillRunning { role: Role, path: PathBuf },
    #[error(
        "{0} holds a cluster's data but no cluster.toml; put that file back, or choose another --dir"
    )]
    NoClusterFile(PathBuf),
    #[error(
        "the cluster in {dir} has {found} servers, not {wanted}; \
         leave out --servers, or choose another --dir"
    )]
    OtherSize { dir: PathBuf, found: usize, wanted: u32 },
    #[error(
        "{role} has the address {address}, which is not on 127.0.0.1; \
         start such a cluster with `onecopy coordinator` and `onecopy server`"
    )]
    NotLocal { role: Role, address: String },
    #[error("cannot reserve enough loopback ports: {0}; run fewer servers, or raise `ulimit -n`")]
    Ports(io::Error),
    #[error("cannot start or signal {role}: {cause}")]
    Process { role: Role, cause: io::Error },
    #[error("cannot pause the processes: {0}")]
    Freeze(io::Error),
    #[error("{role} stopped ({status}); the end of {log}:\n{last_words}")]
    Exited { role: Role, status: ExitStatus, log: PathBuf, last_words: String },
    #[error("the cluster was not ready after {waited:?}: {problems}")]
    NotReady { waited: Duration, problems: String },
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    DataDir(#[from] DataDirError),
}

impl LaunchError {
    fn at(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Path { path: path.into(), cause }
    }
}
