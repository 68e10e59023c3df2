//! The cluster map: who leads and mirrors each shard, and which volumes exist.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::attachment::Attachment;
use crate::{BlockAddr, Member, ServerId, ShardId, Term, Version, VolumeId};

/// One shard's line in the map. Only committed entries ever leave a coordinator, so anyone may pass
/// one on, and the higher revision is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardEntry {
    /// The shard.
    pub shard: ShardId,
    /// Rises with every change, except to `floor`.
    pub revision: u64,
    /// Rises when another process becomes primary.
    pub term: Term,
    /// The servers that store it. The first leads when both are well.
    pub home: [ServerId; 2],
    /// `None` only in term zero.
    pub primary: Option<Member>,
    /// The in-sync mirror, if there is one.
    pub mirror: Option<Member>,
    /// A committed position. A disk that is behind it has lost writes, and may not lead.
    pub floor: Version,
    /// An operator accepted the loss of writes from terms below this. While it equals `term`, the
    /// primary's server may lead with whatever its disk holds.
    pub loss_accepted_below: Term,
    /// The cluster's newest attachment when the entry was made. A new primary answers nothing until
    /// it knows that revision of the volumes.
    pub generation: u64,
    /// Since when it has had no in-sync mirror, in Unix seconds. For display only.
    pub unprotected_since: Option<u64>,
}

impl ShardEntry {
    /// The home server that is not `server`.
    pub fn partner_of(&self, server: ServerId) -> ServerId {
        if self.home[0] == server { self.home[1] } else { self.home[0] }
    }

    /// The in-sync set.
    pub fn in_sync(&self) -> impl Iterator<Item = Member> {
        self.primary.into_iter().chain(self.mirror)
    }
}

/// A thin array of blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// Part of every block address.
    pub id: VolumeId,
    /// What users call it.
    pub name: String,
    /// Its size.
    pub blocks: u64,
    /// Whether its evicted blocks land in storage RAM.
    pub victim_cache: bool,
    /// The most that it may have of each server's RAM.
    pub ram_limit: Option<Share>,
    /// A shrink has yet to discard the blocks past the end. It cannot grow until then.
    pub shrinking: bool,
    /// While it has one, no other node may read or write it.
    pub attachment: Option<Attachment>,
}

/// A part of a whole, in millionths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(pub u32);

impl Share {
    /// All of it.
    pub const WHOLE: Self = Self(1_000_000);

    /// The nearest to a fraction, from none to all.
    pub fn nearest(fraction: f64) -> Self {
        Self((fraction.clamp(0.0, 1.0) * f64::from(Self::WHOLE.0)).round() as u32)
    }

    /// As a number from 0 to 1.
    pub fn fraction(self) -> f64 {
        f64::from(self.0) / f64::from(Self::WHOLE.0)
    }

    /// This share of `whole`, rounded down.
    pub fn of(self, whole: usize) -> usize {
        (whole as u64 * u64::from(self.0) / u64::from(Self::WHOLE.0)) as usize
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(self.0) / f64::from(Self::WHOLE.0 / 100))
    }
}

/// Every volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volumes {
    /// Rises with every change.
    pub revision: u64,
    /// The highest id ever given out.
    pub last_id: VolumeId,
    /// The volumes that exist.
    pub by_id: BTreeMap<VolumeId, Volume>,
}

impl Volumes {
    /// Finds a volume by name.
    pub fn named(&self, name: &str) -> Option<&Volume> {
        self.by_id.values().find(|volume| volume.name == name)
    }

    /// A volume's exclusive attachment, if it has one.
    pub fn attachment(&self, id: VolumeId) -> Option<Attachment> {
        self.by_id.get(&id)?.attachment
    }

    /// Whether `id` once existed and no longer does. A later map cannot undo that.
    pub fn is_deleted(&self, id: VolumeId) -> bool {
        id <= self.last_id && !self.by_id.contains_key(&id)
    }
}

/// The whole map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Indexed by shard id. Their number is fixed for the cluster's life.
    pub shards: Vec<ShardEntry>,
    /// The volumes.
    pub volumes: Volumes,
}

impl ClusterMap {
    /// The entry of the shard that holds `addr`.
    pub fn locate(&self, addr: BlockAddr) -> &ShardEntry {
        &self.shards[addr.shard(self.shards.len()).0 as usize]
    }
}

/// Some committed parts of the map. Receivers keep what is newer than their own, so updates may be
/// repeated, late or out of order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    /// Entries that may have changed.
    pub shards: Vec<ShardEntry>,
    /// The volumes, if they may have changed.
    pub volumes: Option<Volumes>,
}

/// A server's compare-and-swap on one shard's entry. It does nothing unless `revision` is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The shard.
    pub shard: ShardId,
    /// The revision that the proposer saw.
    pub revision: u64,
    /// What to change.
    pub change: Change,
}

/// The changes that a server can propose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Replaces the in-sync set and raises the revision, even if the set is the same. If the
    /// primary changes, it also raises the term, and is refused when `position` is below the floor.
    Members {
        /// The proposer.
        primary: Member,
        /// Its in-sync mirror.
        mirror: Option<Member>,
        /// How far the proposer's disk has got.
        position: Version,
    },
    /// Raises the floor. The revision stays, and watchers are not told.
    Floor(Version),
}
