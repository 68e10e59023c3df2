//! Why a call of the VFS fails.

use std::sync::Arc;

use onecopy_client::Failure;
use onecopy_cluster::{ControlError, FileError};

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
        "writers have replaced pages of this transaction, which has no lock, before it could \
         copy them; retry the transaction, and enlarge the volume if that is small or nearly full"
    )]
    SnapshotLost,
    #[error(
        "the volume lacks blocks of the database's last commit, as after a shrink or an accepted \
         loss; go back to a snapshot or a backup"
    )]
    CommitMissing,
    #[error(
        "the volume lacks blocks of the journal that would undo a failed transaction, as after a \
         shrink or an accepted loss; go back to a snapshot or a backup"
    )]
    JournalMissing,
    #[error("cannot keep this transaction's pages in a temporary file; set TMPDIR: {0}")]
    Copy(std::io::Error),
    #[error(
        "{cause}. Close this connection and open another first: \
         its statements now fail, also as \"not authorized\" or \"interrupted\""
    )]
    Fatal { cause: Arc<Self>, is_inside_write: bool },
    #[error(
        "a transaction that failed must be rolled back first; \
         open the database with a credential that may write, and with room on the disks"
    )]
    HotJournal,
    #[error("{0}. A commit was under way: look whether the database has it before you repeat it")]
    CutShort(Box<Self>),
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
    #[error(
        "a volume must be its connection's only database, apart from files with `immutable=1`; \
         detach the other, and copy through a temporary table or use a second connection"
    )]
    Attached,
    #[error(
        "cannot tell whether another database is attached; use an unpatched SQLite or 3.39 or later, \
         and no VFS on top that drops file controls"
    )]
    HiddenDatabases,
    #[error("locking_mode must be NORMAL")]
    LockingMode,
    #[error("`{0}` would let SQLite read without a lock; leave it out")]
    Unlocked(String),
    #[error("a write needs a journal on the volume; set journal_mode to DELETE or TRUNCATE")]
    NoJournal,
    #[error(
        "the volume could not be read as this connection opened, so sqlite3_serialize has \
         guessed its page size; call it again"
    )]
    GuessedPageSize,
    #[error("a transaction has failed while a virtual table was reading")]
    Stranded,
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
    pub fn failure(&self) -> Option<Failure> {
        match self {
            Self::Storage(onecopy_client::Error::Failed { cause, .. }) => Some(*cause),
            Self::Storage(onecopy_client::Error::NoRoomToKeep { .. }) => Some(Failure::DiskFull),
            _ => None,
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.failure() == Some(Failure::DiskFull)
    }

    /// Whether the volume has gone back, so that every later call of the connection fails too.
    pub fn ends_history(&self) -> bool {
        use onecopy_client::Error::{LossAccepted, RolledBack};
        matches!(self, Self::Storage(RolledBack(_) | LossAccepted))
    }

    /// Whether it only denies a lock, before anything has been done under that.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Busy | Self::ReadOnly | Self::NoRoom | Self::Inherited)
    }

    /// Whether it ends by itself once the cluster is back.
    pub fn is_outage(&self) -> bool {
        self.failure() == Some(Failure::Unavailable)
            || matches!(
                self,
                Self::Storage(onecopy_client::Error::Coordinators(ControlError::Unavailable(_)))
            )
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// Not through `io::stderr`, whose lock a fork may have left held.
pub fn say(text: &str) {
    let _ = rustix::io::write(rustix::stdio::stderr(), format!("onecopy: {text}\n").as_bytes());
}
