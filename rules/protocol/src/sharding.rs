//! Finds the shard of a block that a node asks for.
//!
//! A clone's blocks lie by its root's id. A process remembers that for good, as requests and copies
//! outlast their volume. All its threads may share that memory, and read it without a lock.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use onecopy_wire::map::Volumes;
use onecopy_wire::{BlockAddr, ShardId, VolumeId};

use crate::guard::Guard;

/// A page has so many ids, and so many pages have them all.
const PAGE: usize = 1 << 12;

/// Each id's root, or zero.
type Page = Box<[AtomicU32]>;

/// How a cluster's blocks are dealt to its shards. Copies share what they learn.
#[derive(Clone, Debug, Default)]
pub struct Sharding {
    shards: usize,
    /// Empty until the first clone, so that a cluster without any pays one branch.
    roots: Arc<OnceLock<Box<[OnceLock<Page>]>>>,
}

impl Sharding {
    /// For a cluster of `shards`, with no clone yet.
    pub fn new(shards: usize) -> Self {
        Self { shards, roots: Arc::default() }
    }

    /// Learns the roots of these clones. Call it before any of their blocks is used.
    pub fn follow(&self, volumes: &Volumes) {
        for (id, clone) in volumes.clones.0.iter().filter(|_| Guard::CloneLiesWithRoot.holds()) {
            let pages = self.roots.get_or_init(|| (0..PAGE).map(|_| OnceLock::new()).collect());
            let Some(page) = pages.get(id.0 as usize / PAGE) else { continue };
            let page = page.get_or_init(|| (0..PAGE).map(|_| AtomicU32::new(0)).collect());
            page[id.0 as usize % PAGE].store(clone.root.0, Ordering::Release);
        }
    }

    /// `None` unless the volume is a clone, or was one when it was deleted.
    #[inline]
    pub fn root_of(&self, volume: VolumeId) -> Option<VolumeId> {
        let page = self.roots.get()?[volume.0 as usize / PAGE].get()?;
        Some(VolumeId(page[volume.0 as usize % PAGE].load(Ordering::Acquire))).filter(|it| it.0 > 0)
    }

    /// The shard of a volume's block.
    #[inline]
    pub fn shard_of(&self, addr: BlockAddr) -> ShardId {
        self.root_of(addr.volume()).map_or(addr, |root| addr.within(root)).shard(self.shards)
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::clones::Cloned;

    use super::*;

    #[test]
    fn every_copy_keeps_a_clone_with_its_root_after_its_deletion() {
        let (sharding, mut volumes) = (Sharding::new(1000), Volumes::default());
        let (copy, root) = (sharding.clone(), VolumeId(7));
        let clones = [VolumeId(9), VolumeId(VolumeId::MAX.0 - 1)];
        volumes.clones.0.extend(
            clones.map(|id| (id, Cloned { root, parent: None, is_sealed: Default::default() })),
        );
        sharding.follow(&volumes);
        sharding.follow(&Volumes::default());
        let at = |id| BlockAddr::new(id, 12345);
        assert_eq!(clones.map(|id| copy.shard_of(at(id))), [at(root).shard(1000); 2]);
        let plain = [root, VolumeId(8), VolumeId(5000), VolumeId::MAX];
        assert_eq!(plain.map(|id| copy.shard_of(at(id))), plain.map(|id| at(id).shard(1000)));
    }
}
