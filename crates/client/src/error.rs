//! Why a call failed.

use std::io;

use onecopy_auth::{AuthError, CredentialError};
use onecopy_cluster::ControlError;
use onecopy_map_rules::Refusal;
use onecopy_wire::session::Failure;
use onecopy_wire::{BLOCK_SIZE, Version};

/// The result of a call.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call failed. A failed write changed nothing, unless [`Error::is_outcome_unknown`].
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// No volume has this name.
    #[error("there is no volume {0:?}; see `onecopy volume list`, or create it")]
    UnknownVolume(String),
    /// No snapshot has this name.
    #[error("{}", Refusal::NoSuchSnapshot(.0.clone()))]
    UnknownSnapshot(String),
    /// The call would change a snapshot.
    #[error("{0} is a snapshot, and can only be read; export and import it to get a volume")]
    Snapshot(String),
    /// A discard frees nothing while a snapshot has the block, and a disk is full.
    #[error(
        "block {block}: a storage server's disk is full, and a snapshot must keep what is \
         discarded; make room with `onecopy snapshot delete {oldest}`"
    )]
    NoRoomToKeep {
        /// The block's number.
        block: u64,
        /// The volume's oldest snapshot.
        oldest: String,
    },
    /// The volume's import has not finished.
    #[error("{}", Refusal::Importing(.0.clone()))]
    Importing(String),
    /// The volume has been set back since this handle was opened.
    #[error(
        "volume {0:?} has been rolled back since it was opened; drop all that was read from it, \
         and open it again"
    )]
    RolledBack(String),
    /// The node [ends at a loss](crate::Options::ends_at_loss), and has closed.
    #[error(
        "an operator has accepted a loss, so blocks may have gone back; drop all that was read, \
         and connect again"
    )]
    LossAccepted,
    /// The bytes to write are not one block.
    #[error("a block is exactly {BLOCK_SIZE} bytes, and this is {0}")]
    WrongLength(usize),
    /// A conditional write did nothing.
    #[error("the block has changed, and is now at version {current}; read it and try again")]
    Conflict {
        /// The version that it met.
        current: Version,
    },
    /// The block is out of range, its volume is gone, or storage cannot serve it.
    #[error("block {block}: {cause}")]
    Failed {
        /// The block's number.
        block: u64,
        /// What went wrong.
        cause: Failure,
    },
    /// A [`crate::Queue`] holds as many operations as its depth allows.
    #[error("the queue is full; collect a completion first")]
    QueueFull,
    /// A volume was used with a queue of another client.
    #[error("the volume was opened through another client than the queue")]
    ForeignVolume,
    /// The client was closed.
    #[error("the client is closed; connect again")]
    Closed,
    /// The handle came through `fork`.
    #[error("this handle belongs to the process that forked this one; connect again in the child")]
    Inherited,
    /// The process is a copy of one that still runs, and its client has closed.
    #[error(
        "another running process has this node's id, so this one is a copy of its memory, \
         as on a cloned machine; stop it, or connect again as a new node"
    )]
    Cloned,
    /// Another engine has the volume, and is alive.
    #[error("volume {0:?} is attached to a running engine; stop that one, or ask to take over")]
    Attached(String),
    /// A newer attachment has the volume.
    #[error("another engine has taken the volume over; stop, and use none of the buffers")]
    Superseded,
    /// An engine tried to detach, and a write that was still in flight failed.
    #[error(
        "a write in flight did not succeed, so the volume stays attached; write it again first"
    )]
    UnfinishedWrite,
    /// Some shard did not answer an engine that was attaching.
    #[error(
        "cannot attach, as some shard has no server that answers; see `onecopy status`, and try \
         again; the volume may stay attached until then, or until `onecopy volume detach`"
    )]
    ShardUnavailable,
    /// A setting is out of bounds.
    #[error("`{name}` must be {allowed}")]
    InvalidOption {
        /// The setting.
        name: &'static str,
        /// What it may be.
        allowed: &'static str,
    },
    /// The node has no credential that it can use.
    #[error(transparent)]
    Credential(#[from] CredentialError),
    /// The node's credential does not name the volume.
    #[error(transparent)]
    Forbidden(#[from] AuthError),
    /// The block's servers did not answer, and this is why one has turned the node away.
    #[error("{0}")]
    Refused(String),
    /// The coordinators did not answer.
    #[error(transparent)]
    Coordinators(ControlError),
    /// The operating system refused a resource.
    #[error("cannot {action}: {cause}")]
    System {
        /// What was tried.
        action: &'static str,
        /// What the system said.
        cause: io::Error,
    },
}

impl From<ControlError> for Error {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Thread(cause) => Self::System { action: "start a thread", cause },
            error => Self::Coordinators(error),
        }
    }
}

impl Error {
    /// For `map_err`.
    pub(crate) fn system<E: Into<io::Error>>(action: &'static str) -> impl FnOnce(E) -> Self {
        move |cause| Self::System { action, cause: cause.into() }
    }

    /// Whether the write may have been applied, or may be later, once at most.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Failed { cause: Failure::OutcomeUnknown, .. })
    }
}
