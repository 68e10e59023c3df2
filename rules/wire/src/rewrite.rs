//! What the map has of a volume that a tool writes to make it equal a snapshot: one of its own in a
//! rollback, or one in another cluster. Files hold these types, so no field may be added or moved.

use serde::{Deserialize, Serialize};

use crate::history::MapMark;
use crate::map::Volumes;
use crate::{ClusterId, NodeId, Version, VolumeId};

/// The line of a volume that has ever been closed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    /// While it has one, its blocks may be of no single moment.
    pub closure: Option<Closure>,
    /// If it is a replica, or was one until its promotion.
    pub pairing: Option<Pairing>,
    /// See [`Volumes::rollbacks`].
    pub rollbacks: u64,
}

/// Keeps a volume attached, so that the servers refuse every user, and lets only a tool attach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    /// That tool's node.
    pub node: NodeId,
    /// If not, it is being rolled back.
    pub is_replica: bool,
    /// The whole moment that it would open with. A new replica has none.
    pub snapshot: Option<VolumeId>,
}

/// What a replica has in common with its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairing {
    /// The source's cluster.
    pub cluster: ClusterId,
    /// The source.
    pub volume: VolumeId,
    /// How often either has been promoted. Only the one that has counted more may overwrite the other.
    pub promotions: u64,
    /// When the source had its last whole moment, or else when the copy began, in Unix seconds.
    pub taken_at: u64,
    /// The seconds between two rounds, if they repeat.
    pub interval: Option<u64>,
    /// Bases at which the two were equal: its own, and the source's.
    pub bases: Option<[Base; 2]>,
}

/// A moment of a volume, from which its changes can be listed. It needs no snapshot to stay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The volume.
    pub volume: VolumeId,
    /// A map that does not descend from this may have given the same versions to other writes.
    pub mark: MapMark,
    /// A digest of the losses that had been accepted. A loss sets blocks back, which no version shows.
    pub losses: u64,
    /// By shard: every later change has a higher version.
    pub cuts: Vec<Version>,
}

impl Volumes {
    /// Why a volume is closed, if it is.
    pub fn closure(&self, id: VolumeId) -> Option<Closure> {
        self.rewrites.0.get(&id)?.closure
    }

    /// Rises before a tool sets any of a volume's blocks back, so that an engine can tell that its
    /// own files are of another history.
    pub fn rollbacks(&self, id: VolumeId) -> u64 {
        self.rewrites.0.get(&id).map_or(0, |it| it.rollbacks)
    }

    /// What a volume has in common with one in another cluster.
    pub fn pairing(&self, id: VolumeId) -> Option<&Pairing> {
        self.rewrites.0.get(&id)?.pairing.as_ref()
    }
}
