//! The newest volumes that any lane has heard of, and what their handles must see without a lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use onecopy_protocol::sharding::Sharding;
use onecopy_wire::VolumeId;
use onecopy_wire::map::Volumes;
use rustc_hash::FxHashMap;

/// What the handles of one volume share.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// It stops hits at once, as the sweep that frees the frames takes a while.
    is_deleted: AtomicBool,
    blocks: AtomicU64,
}

impl Watch {
    /// Ask it after the lease, which may have been extended since the node heard.
    #[inline]
    pub fn is_deleted(&self) -> bool {
        self.is_deleted.load(SeqCst)
    }

    /// Zero once it is deleted.
    #[inline]
    pub fn blocks(&self) -> u64 {
        self.blocks.load(SeqCst)
    }

    /// Tells whether the volume still exists.
    fn update(&self, volumes: &Volumes, id: VolumeId) -> bool {
        let is_deleted =
            volumes.is_deleted(id) || volumes.snapshot(id).is_some_and(|(_, it)| !it.is_live());
        self.blocks.store(volumes.blocks_of(id).unwrap_or(0), SeqCst);
        self.is_deleted.store(is_deleted, SeqCst);
        !is_deleted
    }
}

pub(crate) struct Catalog {
    volumes: Volumes,
    /// It knows each clone before that can be opened.
    sharding: Sharding,
    /// For each volume that was opened and still exists.
    watches: FxHashMap<VolumeId, Arc<Watch>>,
}

impl Catalog {
    pub fn new(volumes: Volumes, sharding: Sharding) -> Self {
        sharding.follow(&volumes);
        Self { volumes, sharding, watches: FxHashMap::default() }
    }

    pub fn volumes(&self) -> &Volumes {
        &self.volumes
    }

    pub fn watch(&mut self, id: VolumeId) -> Arc<Watch> {
        let watch = Arc::clone(self.watches.entry(id).or_default());
        if !watch.update(&self.volumes, id) {
            self.watches.remove(&id);
        }
        watch
    }

    pub fn merge(&mut self, heard: &Volumes) {
        if heard.revision > self.volumes.revision {
            self.sharding.follow(heard);
            self.volumes.clone_from(heard);
            self.watches.retain(|&id, watch| watch.update(&self.volumes, id));
        }
    }
}
