//! What an operator can ask of the map, and the answers.

use onecopy_wire::map::Volume;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{NodeId, Serial, ServerId, ShardId, VolumeId};
use serde::{Deserialize, Serialize};

use super::{
    Counter, LossReport, NewServer, RewriteEdit, SnapshotEdit, Succession, VolumeEdit, VolumeRef,
};

/// What an operator can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// As [`Self::CreateVolume`], but with compression on.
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
    /// Takes a server out of every in-sync set. If it was only paused or cut off, it rejoins as
    /// after a failover.
    DeclareLost {
        /// The server.
        server: ServerId,
        /// The id of the coordinators' epoch, as the operator saw it.
        epoch: u64,
        /// For shards that only it held. The rest of those go on waiting for it.
        successions: Vec<Succession>,
    },
    /// Goes on with shards that only one server held, whose disk is old, empty or incomplete.
    AcceptLoss {
        /// That server.
        server: ServerId,
        /// The shards, and their heirs.
        successions: Vec<Succession>,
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
    /// Raises the cluster's version to this one. The leader first looks for [`crate::upgrade::holdouts`].
    Finalize(ClusterVersion),
    /// Changes a volume's snapshots. Since version 7.
    Snapshot {
        /// The volume.
        volume: VolumeRef,
        /// The change.
        edit: SnapshotEdit,
    },
    /// A step of a rollback, or of a copy from another cluster. Since version 7.
    Rewrite {
        /// The volume.
        volume: VolumeRef,
        /// The tool's node.
        node: NodeId,
        /// The step.
        edit: RewriteEdit,
    },
    /// Makes a volume that begins as a snapshot is. Since version 7.
    Clone {
        /// Whose snapshot it is.
        volume: VolumeRef,
        /// The snapshot.
        snapshot: VolumeId,
        /// What to call the new volume.
        name: String,
    },
    /// Lists a snapshot of each volume, under the name beside it, as being taken. They get
    /// consecutive ids, and the outcome has the first in place of its volume's. Since version 8.
    BeginSnapshots(Vec<(VolumeRef, String)>),
    /// Every shard has committed the cuts of these, in the term that held the writes for them. All
    /// are named, or none. Since version 8.
    NameSnapshots(Vec<(VolumeRef, VolumeId)>),
    /// Raises a counter for this volume's engine, unless it is that high already. Since version 8.
    RaiseCounter(VolumeRef, Counter),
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
    /// The cluster's version has risen.
    Finalized,
    /// The counter had this value before. Since version 8.
    Counted(u32),
}
