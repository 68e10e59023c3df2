//! The failures that reach callers, in the words that they are shown.

use serde::{Deserialize, Serialize};

/// Why an operation failed. Except where it says so, a failed write changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// No such volume.
    #[error("the volume does not exist any more; see `onecopy volume list`")]
    UnknownVolume,
    /// Past the volume's end.
    #[error("the block is out of range: the volume has {blocks} blocks, numbered from 0")]
    OutOfRange {
        /// The volume's size.
        blocks: u64,
    },
    /// A disk has no room.
    #[error("a storage server's disk is full; free space on it, see `onecopy status`")]
    DiskFull,
    /// No mirror has the block intact.
    #[error(
        "the block fails its checksum on every in-sync mirror; see what the disks still keep of it \
         with `onecopy recover`, or write it again from a backup"
    )]
    Corrupt,
    /// The bytes changed on the way.
    #[error(
        "the block was damaged between the node and the server; check their memory and network"
    )]
    DamagedInTransit,
    /// The only disk left for the shard has lost acknowledged writes.
    #[error(
        "the shard's disk is missing acknowledged writes and refuses to serve; see `onecopy status`"
    )]
    DiskBehind,
    /// No primary answered in time.
    #[error("no server for this block answered in time; see `onecopy status`")]
    Unavailable,
    /// The write may have been applied, or may be later: once at most, and never on a later write.
    #[error(
        "the write's outcome is unknown; to learn it, read the block from this node or a newly \
         connected one, or call `settle` first on any other; see `onecopy status`"
    )]
    OutcomeUnknown,
    /// Another node has attached the volume.
    #[error(
        "the volume is attached exclusively to a database engine; stop that engine, \
         or if it has crashed for good, run `onecopy volume detach`"
    )]
    Attached,
    /// The node's credential does not name the volume.
    #[error("this node's credential does not name the volume; see `onecopy credential issue`")]
    Forbidden,
    /// The shard has no version left for a write.
    #[error("the block's shard has used every 64-bit version; copy the volumes to a new cluster")]
    OutOfVersions,
    /// The node's credential lets it read only.
    #[error("this node's credential is read-only; see `onecopy credential issue`")]
    ReadOnly,
    /// Writes were lost after the snapshot was taken. Since version 7.
    #[error(
        "the cluster has lost writes since the snapshot was taken, so it may have blocks of other \
         moments; `onecopy volume export --salvage` saves what is left of it"
    )]
    Doubtful,
    /// A snapshot's block is not lost, but cannot be read now. Since version 8.
    #[error(
        "no server in service can read the block, but one that is away may have it; start that \
         server, or if it is gone for good, run `onecopy declare-lost`; see `onecopy status`"
    )]
    HolderAway,
}
