//! Thin clones: their lines in the map, and where their blocks lie.
//!
//! A clone is a volume whose unwritten blocks read as those of a snapshot, its parent. So that one
//! primary has both, each of its blocks lies in the shard of its root's block. The id after its own is
//! its base, where a flatten puts the clone's own copy of those blocks.

use serde::{Deserialize, Serialize};

use crate::map::{ClusterMap, Volumes};
use crate::snapshot::Snapshot;
use crate::version::Since;
use crate::{BlockAddr, ShardId, Version, VolumeId};

/// What a volume keeps of having been made from a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cloned {
    /// The first of its ancestors, which may have been deleted since. It never changes.
    pub root: VolumeId,
    /// `None` once it has been flattened.
    pub parent: Option<Parent>,
    /// It was flattened in version 8 or later, so every shard has stored its [seal](Self::seal).
    #[serde(default)]
    pub is_sealed: Since<8, bool>,
}

/// The snapshot that a clone reads through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parent {
    /// Whose snapshot it is.
    pub volume: VolumeId,
    /// The snapshot.
    pub snapshot: VolumeId,
}

impl Cloned {
    /// A base's markers lie so far past those that a snapshot would have.
    pub(crate) const MARKERS: u64 = 1 << 31;

    /// The base of the clone with this id.
    pub const fn base(clone: VolumeId) -> VolumeId {
        VolumeId(clone.0 + 1)
    }

    /// What a shard stores before anything else of a clone, so that its disks alone tell it for one.
    pub const fn marker(clone: VolumeId, shard: ShardId) -> BlockAddr {
        BlockAddr::new(Self::base(clone), Snapshot::MAX_BLOCKS + Self::MARKERS + shard.0 as u64)
    }

    /// What one of so many `shards` stores once the base has all its blocks. A disk from before that
    /// would otherwise pass for one where the parent had only holes.
    pub const fn seal(clone: VolumeId, shard: ShardId, shards: usize) -> BlockAddr {
        BlockAddr(Self::marker(clone, shard).0 + shards as u64)
    }

    /// The clone whose marker this is.
    pub fn marked_by(addr: BlockAddr, shard: ShardId) -> Option<VolumeId> {
        let clone = VolumeId(addr.volume().0.checked_sub(1)?);
        (addr == Self::marker(clone, shard)).then_some(clone)
    }
}

impl Version {
    /// That of a clone's block which has data, and which the clone has not written. It is before all
    /// of the clone's writes, and no flatten changes it. Since version 7.
    pub const INHERITED: Self = Self(1);
}

impl Volumes {
    /// `None` unless the volume was made as a clone.
    #[inline]
    pub fn cloned(&self, volume: VolumeId) -> Option<Cloned> {
        self.clones.0.get(&volume).copied()
    }

    /// The id by which a volume's blocks find their shards.
    pub fn root_of(&self, volume: VolumeId) -> VolumeId {
        self.cloned(volume).map_or(volume, |it| it.root)
    }

    /// The clone whose base this is.
    pub fn clone_with_base(&self, base: VolumeId) -> Option<VolumeId> {
        Some(VolumeId(base.0.checked_sub(1)?)).filter(|id| self.clones.0.contains_key(id))
    }

    /// The snapshots that a volume reads through, the nearest first.
    pub fn ancestors(&self, volume: VolumeId) -> impl Iterator<Item = Parent> {
        let parent_of = |id| self.cloned(id)?.parent;
        std::iter::successors(parent_of(volume), move |it| parent_of(it.volume))
    }

    /// The clones whose parent this snapshot is.
    pub fn clones_of(&self, snapshot: VolumeId) -> impl Iterator<Item = VolumeId> {
        let is_its = move |it: &Cloned| it.parent.is_some_and(|it| it.snapshot == snapshot);
        self.clones.0.iter().filter(move |it| is_its(it.1)).map(|it| *it.0)
    }
}

impl ClusterMap {
    /// Changes with each accepted loss.
    pub fn digest_of_losses(&self) -> u64 {
        self.shards.iter().fold(0, |sum, it| sum.wrapping_add(it.loss_accepted_below.0))
    }
}
