//! Why a call of the VFS fails.

use onecopy_client::Failure;
use onecopy_cluster::FileError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the database is locked")]
    Busy,
    #[error(
        "this process was silent for so long that another took its lock; retry the transaction"
    )]
    LockLost,
    #[error(
        "this connection belongs to the process that forked this one; open another in the child"
    )]
    Inherited,
    #[error(
        "a writer has come, which a read-only credential or a full disk cannot keep out; \
         retry the transaction"
    )]
    Overtaken,
    #[error(
        "a transaction that failed must be rolled back first; \
         open the database with a credential that may write, and with room on the disks"
    )]
    HotJournal,
    #[error("the credential is read-only; use one that may write")]
    ReadOnly,
    #[error("a storage server's disk is full; make room, and retry the transaction")]
    NoRoom,
    #[error("no cluster file is named; set ONECOPY_CLUSTER, or add `&cluster=FILE` to the URI")]
    NoCluster,
    #[error("`pool` in the URI: {0}")]
    BadPool(String),
    #[error("the volume holds something other than an SQLite database; use a new volume")]
    Foreign,
    #[error("the database has layout {0}, from a later release of onecopy; use that release")]
    LaterLayout(u8),
    #[error("a transaction cannot write this database together with another")]
    SeveralDatabases,
    #[error(
        "a transaction this large might write this database together with another; \
         attach the volume before any file in WAL mode"
    )]
    BehindWal,
    #[error(
        "cannot tell whether this transaction writes another database too; \
         use an unpatched SQLite, or 3.39 or later"
    )]
    HiddenDatabases,
    #[error(
        "a volume can be attached only if the main database is a volume too; \
         open the volume, and attach the other database as `file:PATH?vfs=unix`"
    )]
    ForeignMain,
    #[error("`{0}` would let SQLite read without a lock; leave it out")]
    Unlocked(String),
    #[error("a write needs a journal on the volume; set journal_mode to DELETE or TRUNCATE")]
    NoJournal,
    #[error("there is not enough memory to serialize the database; use a backup")]
    NoMemory,
    #[error("cannot start a thread: {0}")]
    Thread(#[from] std::io::Error),
    #[error(transparent)]
    ClusterFile(#[from] FileError),
    #[error("cannot tell whether the volume is empty: {0}")]
    Unlisted(#[from] onecopy_inspect::ListError),
    #[error(transparent)]
    Storage(#[from] onecopy_client::Error),
}

impl Error {
    pub fn is_disk_full(&self) -> bool {
        matches!(
            self,
            Self::Storage(onecopy_client::Error::Failed { cause: Failure::DiskFull, .. })
        )
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// Not through `io::stderr`, whose lock a fork may have left held.
pub fn say(text: &str) {
    let _ = rustix::io::write(rustix::stdio::stderr(), format!("onecopy: {text}\n").as_bytes());
}
