//! What an operator can ask of the map, and the answers.

use onecopy_wire::map::Volume;
use onecopy_wire::{Serial, ServerId, ShardId};
use serde::{Deserialize, Serialize};

use super::{LossReport, NewServer, VolumeEdit, VolumeRef};

/// What an operator can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// As [`Self::CreateVolume`], but with compression on. Stored logs hold it.
    CreateCompressedVolume {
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
    /// [`Self::DeclareLost`] as earlier releases' logs hold it. It also refuses the server's
    /// incarnations from then on, and those logs must replay as they were applied.
    DeclareLostAndBar {
        /// The server.
        server: ServerId,
        /// Whether shards that only it held go on from the partner's outdated disk.
        accept_loss: bool,
    },
    /// Lets a server lead the shards that only it held, though its disk is old or empty. It first
    /// takes what only the shards' other holders have, except in the shards listed.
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
    /// Takes a server out of every in-sync set. If it was only paused or cut off, it rejoins as
    /// after a failover.
    DeclareLost {
        /// The server.
        server: ServerId,
        /// Whether shards that only it held go on from the partner's outdated disk.
        accept_loss: bool,
    },
    /// Gives up more disks of shards that only one server held, so that no merge waits for them.
    GiveUpHolders {
        /// That server.
        server: ServerId,
        /// The shards.
        shards: Vec<ShardId>,
        /// The servers whose disks are lost too.
        holders: Vec<ServerId>,
    },
    /// Makes a volume, with the victim cache on and compression off.
    CreateVolume {
        /// What to call it.
        name: String,
        /// Its size.
        blocks: u64,
        /// Whether it stays closed until [`VolumeEdit::FinishImport`].
        importing: bool,
    },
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
