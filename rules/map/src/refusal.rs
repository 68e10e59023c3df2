//! The reasons for which the map turns an order down.

use onecopy_wire::{ServerId, ShardId};
use serde::{Deserialize, Serialize};

use crate::upgrade::{Holdout, describe};

/// Why an order changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error("the map changed meanwhile; try again")]
    Stale,
    #[error("volume '{0}' already exists; choose another name, or delete it first")]
    VolumeExists(String),
    #[error("there is no volume '{0}'; `onecopy volume list` shows them all")]
    NoSuchVolume(String),
    #[error(
        "volume '{0}' was deleted meanwhile, and any that has its name now is another; \
         see `onecopy volume list`"
    )]
    VolumeDeleted(String),
    #[error(
        "the import of volume '{0}' has not finished; wait for it, or if it was interrupted, \
         run it again or run `onecopy volume delete {0}`"
    )]
    Importing(String),
    #[error(
        "'{0}' cannot name a volume; use 1 to 64 letters, digits, '-', '_' or '.', \
         starting with a letter or a digit"
    )]
    BadName(String),
    #[error("a volume cannot have {0} blocks; choose a size from 8 KiB to 8 PiB")]
    BadSize(u64),
    #[error(
        "volume '{0}' cannot grow until its last shrink has finished; \
         once every shard has its mirror and none is moving, resize it to its present size"
    )]
    StillShrinking(String),
    #[error("the cluster has as many volumes and snapshots as it can hold; delete some")]
    TooManyVolumes,
    #[error("every volume id has been used; copy the data to a new cluster")]
    OutOfVolumeIds,
    #[error("server {0} holds no shard of this cluster; `onecopy status` lists the servers")]
    NoSuchServer(ServerId),
    #[error(
        "the cluster already has server {0}; only a drained one can be added again, in its own \
         domain; for another, take it out of the cluster file once it is empty"
    )]
    ServerExists(ServerId),
    #[error("server {0} has that address; give each server its own port")]
    AddressTaken(ServerId),
    #[error(
        "either every server has a failure domain or none has, and a host's servers must share one; \
         check --domain, or the domains in the cluster file"
    )]
    DomainMismatch,
    #[error("that would leave fewer than two failure domains; add a server first")]
    TooFewDomains,
    #[error(
        "volume '{0}' is attached exclusively to a database engine; stop that engine, \
         or if it has crashed for good, run `onecopy volume detach {0}`"
    )]
    Attached(String),
    #[error("the upgrade cannot be finalized yet: {}", describe(.0))]
    HeldBack(Vec<Holdout>),
    /// Since version 7.
    #[error(
        "snapshots need cluster version 7; see `onecopy status`, and then finalize the upgrade"
    )]
    SnapshotsNeedUpgrade,
    /// Since version 7.
    #[error("snapshot '{0}' already exists; choose another name, or delete it first")]
    SnapshotExists(String),
    /// Since version 7.
    #[error("there is no snapshot '{0}'; `onecopy snapshot list` shows them all")]
    NoSuchSnapshot(String),
    /// Since version 7.
    #[error(
        "'{0}' cannot name a snapshot; use 1 to 64 letters, digits, '-', '_' or '.', \
         starting with a letter or a digit"
    )]
    BadSnapshotName(String),
    /// Since version 7.
    #[error("another snapshot of volume '{0}' is being taken; try again")]
    SnapshotUnderWay(String),
    /// Since version 7.
    #[error("the snapshot of volume '{0}' was given up while it was being taken; try again")]
    SnapshotGivenUp(String),
    /// Since version 7.
    #[error("volume '{0}' is too large for snapshots; shrink it to 8160 TiB or less")]
    TooLargeForSnapshots(String),
    /// Since version 7.
    #[error("the volume has snapshots; delete those first, as by `onecopy snapshot delete {0}`")]
    HasSnapshot(String),
    /// Since version 7.
    #[error(
        "volume '{0}' is a replica of one in another cluster; you can export the moment that \
         `onecopy snapshot list` shows, or end the replication by `onecopy volume promote {0}`"
    )]
    Replica(String),
    /// Since version 7.
    #[error(
        "volume '{0}' is closed until its rollback or promotion ends; if that was interrupted, run it again"
    )]
    RollingBack(String),
    /// Since version 7.
    #[error(
        "volume '{0}' is no replica, or has been promoted; `onecopy volume list` shows replicas"
    )]
    NoReplica(String),
    /// Since version 7.
    #[error(
        "replica '{0}' has yet to receive a whole moment; let `onecopy volume replicate` finish"
    )]
    NoWholeMoment(String),
    /// Since version 7.
    #[error(
        "volume '{1}' is a clone of snapshot '{0}'; first run `onecopy volume flatten {1}`, \
         or delete that volume"
    )]
    HasClone(String, String),
    /// Since version 7.
    #[error("that snapshot of volume '{0}' was deleted meanwhile; see `onecopy snapshot list`")]
    SnapshotDeleted(String),
    /// Since version 7.
    #[error(
        "snapshot '{0}' may have blocks of other moments, since writes were lost; \
         take a new one, or copy it with `onecopy volume export --salvage`"
    )]
    Doubtful(String),
    /// Since version 7.
    #[error(
        "volume '{0}' reads through as many snapshots as a clone can; \
         first run `onecopy volume flatten {0}`"
    )]
    TooManyAncestors(String),
    /// Since version 7.
    #[error(
        "volume '{0}' needs its snapshot until its own copies are safe; \
         once every shard has its mirror and none is moving, run `onecopy volume flatten {0}` again"
    )]
    FlattenUnmirrored(String),
    /// Since version 8.
    #[error(
        "a command of release 0.6.0 cannot do this safely; use the release that the cluster runs"
    )]
    ToolTooOld,
    /// Since version 8.
    #[error("the primary of shard {0} has yet to vouch that its blocks were moved; try again")]
    Unfolded(ShardId),
    /// Since version 8.
    #[error("one moment takes a snapshot of 1 to 64 volumes")]
    BadGroup,
    /// Since version 8.
    #[error(
        "a rollback or a replica needs version 8 in its cluster; see `onecopy status`, and then \
         finalize the upgrade; until then, use the last release's `onecopy`"
    )]
    RewritesNeedUpgrade,
    /// Since version 8.
    #[error(
        "another command or an engine has had volume '{0}' meanwhile, so this one has stopped; \
         `onecopy volume list` shows what has become of it"
    )]
    TakenOver(String),
    /// Since version 8.
    #[error(
        "the cluster has lost writes since that snapshot of '{0}' was taken, so it may have blocks \
         of other moments; to go on with what is left of it, add --salvage"
    )]
    GoalDoubtful(String),
    /// Since version 8.
    #[error("a clone may need the deleted snapshot until every shard has its mirror")]
    FoldUnmirrored,
    /// Since version 8.
    #[error(
        "0.6.0's `volume replicate` has begun on '{0}' and is yet to attach it, which nothing could \
         prevent later; try again, and if that command has ended, run it once more first"
    )]
    OlderRoundBegun(String),
}
