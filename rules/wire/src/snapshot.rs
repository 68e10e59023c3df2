//! A volume's snapshots: their lines in the map, where their blocks lie, and how a tool takes one.
//!
//! A snapshot has an id of the same kind as a volume's. Under it lie the blocks that were kept for
//! it, each in the shard of its volume's block, and in every shard a marker whose version is the cut.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::clones::Cloned;
use crate::map::{Volume, Volumes};
use crate::{BlockAddr, ShardId, Term, VolumeId};

/// A volume as it was at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// A later snapshot has a higher one.
    pub id: VolumeId,
    /// What follows the `@`.
    pub name: String,
    /// The volume's size at that moment.
    pub blocks: u64,
    /// When it was begun, in Unix seconds by the leader's clock.
    pub taken_at: u64,
    /// How far it has come.
    pub state: SnapshotState,
}

/// The steps of a snapshot's life. It never goes back to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotState {
    /// Some shards may have its cut. Only a volume's newest is ever in this state.
    Taking,
    /// Every shard has a cut of the same moment.
    Named,
    /// Writes have been lost since, so it may have blocks of other moments.
    Doubtful,
    /// It is listed only until the older snapshots have taken over the blocks that they need.
    Deleted,
}

impl Snapshot {
    /// The most blocks that its volume can have. The markers lie past them.
    pub const MAX_BLOCKS: u64 = BlockAddr::MAX_BLOCKS - (1 << u32::BITS);

    /// How a temporary one's name begins.
    pub const TEMPORARY: &str = ".";
    /// How that of a replica's whole moment does. A closed volume gets no other snapshot.
    pub const MOMENT: &str = ".moment-";

    /// Where the snapshot with this id has its marker in a shard.
    pub const fn marker(id: VolumeId, shard: ShardId) -> BlockAddr {
        BlockAddr::new(id, Self::MAX_BLOCKS + shard.0 as u64)
    }

    /// Whether blocks are kept for it.
    pub fn is_live(&self) -> bool {
        self.state != SnapshotState::Deleted
    }

    /// Whether it is a tool's own. The coordinators delete it once nothing needs it.
    pub fn is_temporary(&self) -> bool {
        self.name.starts_with(Self::TEMPORARY)
    }

    /// Whether users can open it.
    pub fn is_readable(&self) -> bool {
        matches!(self.state, SnapshotState::Named | SnapshotState::Doubtful)
    }
}

/// Each snapshot's volume, as of the first search of a list. That may have been edited since, so this
/// only tells where to look first.
#[derive(Default)]
pub struct Owners(OnceLock<Box<[(VolumeId, VolumeId)]>>);

impl Owners {
    fn of(&self, id: VolumeId, lists: &BTreeMap<VolumeId, Vec<Snapshot>>) -> Option<VolumeId> {
        let pairs = self.0.get_or_init(|| {
            let all =
                lists.iter().flat_map(|(&volume, all)| all.iter().map(move |it| (it.id, volume)));
            BTreeMap::from_iter(all).into_iter().collect()
        });
        Some(pairs[pairs.binary_search_by_key(&id, |it| it.0).ok()?].1)
    }
}

/// A list is often copied to be edited.
impl Clone for Owners {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for Owners {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Owners {}

impl fmt::Debug for Owners {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

impl Volumes {
    /// A volume's snapshots, oldest first.
    #[inline]
    pub fn snapshots_of(&self, volume: VolumeId) -> &[Snapshot] {
        self.snapshots.0.get(&volume).map_or(&[], Vec::as_slice)
    }

    /// The snapshot with this id, and its volume. If there is none, it looks through every volume
    /// that has any.
    pub fn snapshot(&self, id: VolumeId) -> Option<(&Volume, &Snapshot)> {
        let lists = &self.snapshots.0;
        let likely = self.owners.of(id, lists).and_then(|it| lists.get_key_value(&it));
        likely.into_iter().chain(lists).find_map(|(volume, all)| {
            let at = all.binary_search_by_key(&id, |it| it.id).ok()?;
            Some((self.by_id.get(volume)?, &all[at]))
        })
    }

    /// The snapshot called `VOLUME@NAME`, unless it has been deleted.
    pub fn snapshot_named(&self, name: &str) -> Option<(&Volume, &Snapshot)> {
        let (volume, name) = name.split_once('@')?;
        let volume = self.named(volume)?;
        let all = self.snapshots_of(volume.id);
        Some((volume, all.iter().find(|it| it.name == name && it.is_live())?))
    }

    /// The volume itself, or the one that a snapshot or a base is of.
    pub fn origin(&self, id: VolumeId) -> Option<&Volume> {
        let of_base = || self.by_id.get(&self.clone_with_base(id)?);
        self.by_id.get(&id).or_else(of_base).or_else(|| Some(self.snapshot(id)?.0))
    }

    /// The size of a volume, or of a snapshot that can be read.
    pub fn blocks_of(&self, id: VolumeId) -> Option<u64> {
        let of_snapshot = || Some(self.snapshot(id).filter(|it| it.1.is_readable())?.1.blocks);
        self.by_id.get(&id).map(|it| it.blocks).or_else(of_snapshot)
    }

    /// What users call a volume or a snapshot. A base goes by its clone's name.
    pub fn name_of(&self, id: VolumeId) -> Option<String> {
        let of_snapshot = || self.snapshot(id).map(|(of, it)| format!("{}@{}", of.name, it.name));
        let volume = self.clone_with_base(id).unwrap_or(id);
        self.by_id.get(&volume).map(|it| it.name.clone()).or_else(of_snapshot)
    }

    /// The shard that stores a volume's block, a kept one or a marker, in a cluster of `shards`.
    pub fn shard_of(&self, addr: BlockAddr, shards: usize) -> ShardId {
        let Some(volume) = self.origin(addr.volume()) else { return addr.shard(shards) };
        match addr.block().checked_sub(Snapshot::MAX_BLOCKS).filter(|_| volume.id != addr.volume())
        {
            Some(marker) => ShardId((marker % Cloned::MARKERS % shards as u64) as u32),
            None => addr.within(self.root_of(volume.id)).shard(shards),
        }
    }
}

/// A step of taking snapshots at one moment, for every shard that a server leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutStep {
    /// Changes nothing.
    Look,
    /// Turn their volumes' writes away for a moment. A tool uses each number once.
    Hold(u64),
    /// Where that hold has lasted, order the markers and end it.
    Cut(u64),
    /// End that hold.
    Release(u64),
    /// Where that hold has lasted, let it last as long again. It gets no rows. Since version 8.
    Prolong(u64),
}

/// How far a shard has come with the snapshots that are being taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutState {
    /// A disk cannot take the markers.
    NoRoom,
    /// It has no marker, and holds no write for this tool.
    Ready,
    /// This very step has begun the hold.
    Held,
    /// This very step has cut. The markers come before any further write of their volumes.
    Ordered,
    /// Some of the markers, or of the writes before them, have yet to commit.
    Committing,
    /// They have all committed.
    Committed,
}

/// A shard that the server leads in an open term, and whose primary knows of the snapshots.
pub type CutRow = (ShardId, Term, CutState);

/// Asks a primary for the next step in handing a deleted snapshot's blocks over, or in filling a
/// clone's base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    /// The shard.
    pub shard: ShardId,
    /// Its term in a map that shows the deletion. No later term keeps a block for the snapshot.
    pub term: Term,
    /// The revision of the volumes in that map.
    pub volumes_revision: u64,
    /// The snapshot, or the base.
    pub snapshot: VolumeId,
    /// Where the last page ended. Only a primary of version 7 heeds it: a later one keeps its own.
    pub after: Option<BlockAddr>,
}

/// The answer to a [`Fold`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Folded {
    /// The step is under way. Ask the same again.
    Working,
    /// The blocks up to `last` have been passed, or all of them.
    Passed {
        /// Where to go on, if more may follow.
        last: Option<BlockAddr>,
        /// Some of them are still needed, and cannot be read or find no room.
        has_left_some: bool,
    },
}

impl Folded {
    /// The end of a walk that has left no block.
    pub const WHOLE: Self = Self::Passed { last: None, has_left_some: false };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(volumes: &mut Volumes, volume: u32, snapshot: u32) {
        let (id, name) = (VolumeId(volume), String::new());
        let (blocks, victim_cache, compression, ram_limit, shrinking, importing, attachment) =
            Default::default();
        let record = Volume {
            id,
            name,
            blocks,
            victim_cache,
            compression,
            ram_limit,
            shrinking,
            importing,
            attachment,
        };
        volumes.by_id.insert(id, record);
        let (name, state) = (String::new(), SnapshotState::Named);
        let snapshot = Snapshot { id: VolumeId(snapshot), name, blocks, taken_at: 0, state };
        volumes.snapshots.0.entry(id).or_default().push(snapshot);
    }

    #[test]
    fn a_snapshot_is_found_by_its_id_also_after_the_list_has_been_edited() {
        let owner = |volumes: &Volumes, id| volumes.snapshot(VolumeId(id)).map(|it| it.0.id.0);
        let mut volumes = Volumes::default();
        add(&mut volumes, 1, 4);
        add(&mut volumes, 2, 3);
        assert_eq!([3, 4, 5].map(|id| owner(&volumes, id)), [Some(2), Some(1), None]);
        assert_eq!(volumes.owners.of(VolumeId(3), &BTreeMap::new()), Some(VolumeId(2)));
        volumes.snapshots.0.remove(&VolumeId(2));
        add(&mut volumes, 1, 5);
        assert_eq!([3, 4, 5].map(|id| owner(&volumes, id)), [None, Some(1), Some(1)]);
    }
}
