//! What an operator can ask of the map, and the answers.

use onecopy_wire::map::Volume;
use onecopy_wire::{Serial, ServerId, ShardId};
use serde::{Deserialize, Serialize};

use super::{LossReport, NewServer, VolumeEdit, VolumeRef};

/// What an operator can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Makes a volume, with the victim cache on.
    CreateVolume {
        /// What to call it.
        name: String,
        /// Its size.
        blocks: u64,
        /// Whether it stays closed until [`VolumeEdit::FinishImport`].
        importing: bool,
    },
    /// Changes a volume.
    Volume {
        /// The volume.
        volume: VolumeRef,
        /// The change.
        edit: VolumeEdit,
    },
    /// Takes a stopped server out of every in-sync set, and refuses its incarnations from then on.
    DeclareLost {
        /// The server.
        server: ServerId,
        /// Whether shards that only it held go on from the partner's outdated disk.
        accept_loss: bool,
    },
    /// Lets a server lead the shards that only it held, though its disk is old or empty. It first
    /// takes what only its partners have, except in the shards listed.
    AcceptDiskLoss(ServerId, Vec<ShardId>),
    /// Changes the set of servers in one step, so that no shard moves twice.
    Servers {
        /// A server to give a share of the shards.
        add: Option<NewServer>,
        /// Servers to empty.
        drain: Vec<ServerId>,
    },
    /// Makes everyone refuse a credential, for good.
    Revoke(Serial),
    /// Gives servers other addresses or domains, and moves apart the copies that then share one.
    Relocate(Vec<NewServer>),
    /// Lets a server's partners lead some of the shards that only it held, as their disks are better.
    PreferPartners(ServerId, Vec<ShardId>),
}

/// An action that applies at most once, however often it is sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// Drawn at random, and the same in every retry.
    pub id: u64,
    /// What [`super::MapState::basis`] was when the sender looked.
    pub basis: u64,
    /// What to do.
    pub action: Action,
}

/// What an order did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The volume as the order left it, or as it was when deleted.
    Volume(Volume),
    /// What became of a server's shards.
    Loss(LossReport),
    /// The shards that are moving now.
    Moving(Vec<ShardId>),
    /// The credential is revoked.
    Revoked,
}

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
         resize it to its present size to finish that"
    )]
    StillShrinking(String),
    #[error("the cluster has as many volumes as it can hold; delete some")]
    TooManyVolumes,
    #[error("every volume id has been used; copy the data to a new cluster")]
    OutOfVolumeIds,
    #[error("server {0} holds no shard of this cluster; `onecopy status` lists the servers")]
    NoSuchServer(ServerId),
    #[error(
        "the cluster already has server {0}; only a drained one can be added again, in its own domain"
    )]
    ServerExists(ServerId),
    #[error("server {0} has that address; give each server its own port")]
    AddressTaken(ServerId),
    #[error("either every server has a failure domain or none has; check --domain")]
    DomainMismatch,
    #[error("that would leave fewer than two failure domains; add a server first")]
    TooFewDomains,
    #[error(
        "volume '{0}' is attached exclusively to a database engine; stop that engine, \
         or if it has crashed for good, run `onecopy volume detach {0}`"
    )]
    Attached(String),
}
