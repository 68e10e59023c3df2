//! Why a server cannot start or go on.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use onecopy_auth::CredentialError;
use onecopy_cluster::{DataDirError, FileError, format_size};
use onecopy_store::StoreError;
use onecopy_wire::ServerId;

/// Why a server cannot start or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ServerError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    #[error(
        "cannot listen on {address}: {cause}; \
         stop what uses that port, or give this server another in the cluster file"
    )]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(
        "cannot set aside {} of cache RAM: {cause}; lower `ram` in the cluster file",
        format_size(*bytes)
    )]
    Ram { bytes: u64, cause: io::Error },
    #[error(
        "the coordinators' map is older than this server's data, which is left as it is; \
         stop every coordinator, put back their latest data directories, and start them again"
    )]
    MapLost,
    #[error(
        "server {id} already runs as another process, with the address {address}, so this one \
         is a copy and stops; remove it, or stop the other first if this one is to replace it"
    )]
    AlreadyRuns { id: ServerId, address: String },
    #[error("{0} is damaged; if the coordinators were not restored from a backup, delete it")]
    BookmarkDamaged(PathBuf),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    System(#[from] io::Error),
}
