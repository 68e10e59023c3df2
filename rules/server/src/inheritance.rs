//! Finds the bytes of a block that a clone has not written.
//!
//! They are in its base, or else where its parent has them, and always in the same shard. They never
//! change, and each move of them is published at the new place first. So the disk's index is enough.

use onecopy_protocol::guard::Guard;
use onecopy_wire::clones::{Cloned, Parent};
use onecopy_wire::map::Volumes;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::disk::Disk;
use crate::lane::host::Cx;

/// Where a block's published bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Whereabouts {
    At(BlockAddr),
    Zeros,
    /// An accepted loss has taken a record that would tell.
    Unknown,
}

/// A shard's published blocks, as its volumes' readers see them.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub disk: &'a dyn Disk,
    pub volumes: &'a Volumes,
    pub shard: ShardId,
    pub shard_count: usize,
}

/// An inherited block's version has no place in the shard's history, so no disk can lack it.
pub(crate) fn is_of_a_write(version: Version) -> bool {
    version != Version::INHERITED || !Guard::InheritedShowsNoLoss.holds()
}

impl Cx<'_> {
    #[inline]
    pub fn view(&self, shard: ShardId) -> View<'_> {
        View {
            disk: self.disk,
            volumes: &self.host.volumes,
            shard,
            shard_count: self.host.shard_count,
        }
    }

    /// See [`View::version`].
    #[inline]
    pub fn version(&self, shard: ShardId, addr: BlockAddr) -> Version {
        self.view(shard).version(addr)
    }
}

impl View<'_> {
    /// The version that nodes are shown.
    #[inline]
    pub fn version(self, addr: BlockAddr) -> Version {
        match self.disk.version(self.shard, addr) {
            Version::ZERO if self.inherited(addr) != Whereabouts::Zeros => Version::INHERITED,
            version => version,
        }
    }

    /// A block that has a version of its own is at its address, also if that is a discard's.
    pub fn find(self, addr: BlockAddr) -> Whereabouts {
        if self.has(addr) { Whereabouts::At(addr) } else { self.inherited(addr) }
    }

    /// Whether the address has a version, and that is no discard's.
    pub fn has_data(self, addr: BlockAddr) -> bool {
        let listed = || self.disk.list(self.shard, addr.region(), addr, 1).pop();
        self.disk.checksum(self.shard, addr).is_some()
            || self.has(addr) && listed().is_some_and(|it| !it.discarded)
    }

    /// Whether an accepted loss has taken the snapshot's marker. Nothing then tells what it had.
    pub fn lacks_cut(self, snapshot: VolumeId) -> bool {
        !self.has(Snapshot::marker(snapshot, self.shard))
    }

    /// Whether an accepted loss has set the shard back to before the end of the clone's flatten.
    pub fn lacks_seal(self, clone: VolumeId) -> bool {
        self.volumes.cloned(clone).is_some_and(|it| it.is_sealed.0)
            && !self.has(Cloned::seal(clone, self.shard, self.shard_count))
    }

    /// Whether no record can prove that a block which the volume has not written is empty.
    pub fn lacks_records(self, volume: VolumeId) -> bool {
        let lacks = |it: Parent| self.lacks_cut(it.snapshot) || self.lacks_seal(it.volume);
        self.lacks_seal(volume) || self.volumes.ancestors(volume).any(lacks)
    }

    /// Ids that together have a version of every block which the volume inherits, unless it
    /// [lacks records](Self::lacks_records). A block is under an earlier one before it is under a later one.
    pub fn forebears(self, volume: VolumeId) -> Vec<VolumeId> {
        let base = |id| self.volumes.cloned(id).map(|_| Cloned::base(id));
        let ancestors = self.volumes.ancestors(volume).map(|it| [Some(it.volume), base(it.volume)]);
        let mut ids =
            Vec::from_iter([base(volume)].into_iter().chain(ancestors.flatten()).flatten());
        ids.reverse();
        ids
    }

    /// Whether a block that the clone inherits first came into its line under this forebear's id.
    /// No later write of any forebear changes that. Any block of a base counts.
    pub fn comes_from(self, clone: VolumeId, addr: BlockAddr) -> bool {
        self.volumes.ancestors(clone).find(|it| it.volume == addr.volume()).is_none_or(|it| {
            self.inherited(addr) == Whereabouts::Zeros
                && self.in_snapshot(it, addr) != Whereabouts::Zeros
        })
    }

    fn has(self, addr: BlockAddr) -> bool {
        self.disk.version(self.shard, addr) != Version::ZERO
    }

    /// Where the block would be, had its volume never written it.
    pub fn inherited(self, addr: BlockAddr) -> Whereabouts {
        let clone = self.volumes.cloned(addr.volume());
        let Some(clone) = clone.filter(|_| addr.block() < Snapshot::MAX_BLOCKS) else {
            return Whereabouts::Zeros;
        };
        let copy = addr.within(Cloned::base(addr.volume()));
        match clone.parent {
            _ if self.has_data(copy) => Whereabouts::At(copy),
            Some(parent) => self.in_snapshot(parent, addr),
            // Only a write of the block frees its copy.
            None if self.has(copy) || self.lacks_seal(addr.volume()) => Whereabouts::Unknown,
            None => Whereabouts::Zeros,
        }
    }

    /// As a reader of the snapshot finds it.
    fn in_snapshot(self, Parent { volume, snapshot }: Parent, addr: BlockAddr) -> Whereabouts {
        let all = self.volumes.snapshots_of(volume);
        let from_it = &all[all.partition_point(|it| it.id < snapshot)..];
        let cut = self.disk.version(self.shard, Snapshot::marker(snapshot, self.shard));
        match from_it.first().filter(|it| it.id == snapshot) {
            Some(it) if addr.block() >= it.blocks => return Whereabouts::Zeros,
            Some(_) if cut != Version::ZERO => {}
            _ => return Whereabouts::Unknown,
        }
        let live = addr.within(volume);
        let place = match self.disk.version(self.shard, live) {
            Version::ZERO => return self.inherited(live),
            version if version < cut || !Guard::CloneReadsAtCut.holds() => Some(live),
            _ => self.disk.first_kept(self.shard, from_it, addr.block()),
        };
        match place {
            Some(place) if self.has_data(place) => Whereabouts::At(place),
            Some(_) => Whereabouts::Zeros,
            None => Whereabouts::Unknown,
        }
    }
}
