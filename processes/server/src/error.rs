//! Why a server cannot start or go on.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use onecopy_auth::CredentialError;
use onecopy_cluster::{DataDirError, FileError, Gone, format_size};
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
        "cannot set aside memory for {} of cache RAM and {lanes} lanes: {cause}; \
         give it more, or lower `ram` or `threads` in the cluster file",
        format_size(*bytes)
    )]
    Ram { bytes: u64, lanes: usize, cause: io::Error },
    #[error(
        "the coordinators' map lacks changes that this server has seen, and its data is left as it \
         is; stop every coordinator, put back their latest data directories, and start them again; \
         if only a backup is left, see `onecopy restore --help`; \
         if this directory is from a copy of the cluster, use the original's; \
         if all are on their latest, it once ran under a backup, so follow `onecopy status`"
    )]
    MapLost,
    #[error(
        "this server's data is of another history than the coordinators' map, and is left as it is; \
         one of the two was founded on empty directories, so mount the right disks on every host, \
         and restart the processes there; or finish the `onecopy restore` that was begun"
    )]
    OtherHistory,
    #[error(
        "the files in {0} are of two histories of the cluster, and are left as they are; \
         mount the right disks there, and start the server again"
    )]
    TiersOfTwoHistories(PathBuf),
    #[error(
        "reads of the disk have failed, and their count could not be saved in {0}; \
         free some space there or replace the disk; the next start reads every block"
    )]
    FailedReadsNotSaved(PathBuf),
    #[error(
        "{0}/blocks is the store of another server or cluster, and is left as it is; \
         put this server's own back, or start it on another directory"
    )]
    ForeignStore(PathBuf),
    #[error(
        "{0}/blocks comes from another copy of this directory, or from a much older backup, and is \
         left as it is; put this directory's own back, or restore the whole directory"
    )]
    StoreOfCopy(PathBuf),
    #[error(
        "{0}, so this server has stopped; start it on its own disk, or if that is lost on an empty one"
    )]
    Gone(Gone),
    #[error(
        "the cluster file has moved server {id} to the failure domain of server {partner}, which \
         has the other copy of some of its shards; run `onecopy update-servers` with this file to \
         move those apart, and start the server again"
    )]
    SameDomain { id: ServerId, partner: ServerId },
    #[error("{0}, and start the server again")]
    BookmarkFailed(String),
    #[error(
        "{0} is damaged and the coordinators have restarted, so this server cannot tell whether \
         its data belongs with their map; keep its directory and start it on an empty one, or if \
         it has a shard's only copy, see `onecopy restore --help`"
    )]
    BookmarkDamaged(PathBuf),
    #[error(
        "{0} has blocks but no map.seen, so it may be from a copy of the cluster, and is left as it \
         is; start this server on its own directory or on an empty one, or if this one has a \
         shard's only copy, see `onecopy restore --help`"
    )]
    BookmarkMissing(PathBuf),
    #[error("{0} is no directory; check --data, and that its disk is mounted")]
    NoDirectory(PathBuf),
    #[error(
        "{0} is not as any survey in the plan shows it, and is left as it is; name the directory \
         that was surveyed, or if the server has run since, survey it and plan again"
    )]
    NotSurveyed(PathBuf),
    #[error(
        "cannot read {path}, which lists the writes that a restore undoes: {cause}; run \
         `onecopy restore apply` with the plan on this directory again"
    )]
    UndoneUnreadable { path: PathBuf, cause: io::Error },
    #[error(
        "server {id} already runs as another process, with the address {address}, so this one \
         is a copy and stops; remove it, or stop the other first if this one is to replace it"
    )]
    AlreadyRuns { id: ServerId, address: String },
    #[error(
        "this process may open only {open_files} files, too few for {lanes} lanes; raise \
         `ulimit -Hn` or LimitNOFILE, or lower `threads`"
    )]
    TooFewFiles { lanes: usize, open_files: u64 },
    #[error("lane {0} has failed, as the log says above; start the server again, and report this")]
    LanePanicked(usize),
    #[error("lane {0} had hung, so the server stopped as in a crash; start it again")]
    LaneHung(usize),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    System(#[from] io::Error),
}
