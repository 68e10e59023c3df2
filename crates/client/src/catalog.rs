//! The newest volumes that any lane has heard of, and what their handles must see without a lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use onecopy_protocol::sharding::Sharding;
use onecopy_wire::VolumeId;
use onecopy_wire::map::Volumes;
use rustc_hash::FxHashMap;

/// A volume from one rollback to the next.
#[derive(Clone, Copy)]
pub(crate) struct History {
    pub volume: VolumeId,
    pub rollbacks: u64,
}

impl History {
    /// A restore may lower the count. A deleted volume has none, and an error of its own.
    pub fn has_ended(self, volumes: &Volumes) -> bool {
        volumes.rollbacks(self.volume) != self.rollbacks && volumes.by_id.contains_key(&self.volume)
    }
}

/// What the handles of one history of a volume share.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// `None` for a tool's, which follows the volume from one history to the next.
    pub rollbacks: Option<u64>,
    is_rolled_back: AtomicBool,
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

    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back.load(SeqCst)
    }

    /// Zero once it is deleted or rolled back.
    #[inline]
    pub fn blocks(&self) -> u64 {
        self.blocks.load(SeqCst)
    }

    /// Tells whether the volume still exists, in this history.
    fn update(&self, volumes: &Volumes, id: VolumeId) -> bool {
        let history = self.rollbacks.map(|rollbacks| History { volume: id, rollbacks });
        if history.is_some_and(|it| it.has_ended(volumes)) {
            self.is_rolled_back.store(true, SeqCst);
            self.blocks.store(0, SeqCst);
            return false;
        }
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
    /// For each volume that was opened and still exists, by its id and [`Watch::rollbacks`].
    watches: FxHashMap<(VolumeId, Option<u64>), Arc<Watch>>,
}

impl Catalog {
    pub fn new(volumes: Volumes, sharding: Sharding) -> Self {
        sharding.follow(&volumes);
        Self { volumes, sharding, watches: FxHashMap::default() }
    }

    pub fn volumes(&self) -> &Volumes {
        &self.volumes
    }

    /// Of the volume's present history.
    pub fn watch(&mut self, id: VolumeId) -> Arc<Watch> {
        self.watch_in(id, Some(self.volumes.rollbacks(id)))
    }

    pub fn watch_across_rollbacks(&mut self, id: VolumeId) -> Arc<Watch> {
        self.watch_in(id, None)
    }

    fn watch_in(&mut self, id: VolumeId, rollbacks: Option<u64>) -> Arc<Watch> {
        let new = || Arc::new(Watch { rollbacks, ..Watch::default() });
        let watch = Arc::clone(self.watches.entry((id, rollbacks)).or_insert_with(new));
        if !watch.update(&self.volumes, id) {
            self.watches.remove(&(id, rollbacks));
        }
        watch
    }

    pub fn merge(&mut self, heard: &Volumes) {
        if heard.revision > self.volumes.revision {
            self.sharding.follow(heard);
            self.volumes.clone_from(heard);
            self.watches.retain(|&(id, _), watch| watch.update(&self.volumes, id));
        }
    }
}
