//! Stops hits on a deleted volume at once, as the sweep that frees its frames takes a while.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_wire::VolumeId;
use onecopy_wire::map::Volumes;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Deletions {
    /// For each volume that was opened and still exists, the flag that its handles share.
    flags: FxHashMap<VolumeId, Arc<AtomicBool>>,
    /// Of the volumes that the flags stand for.
    revision: u64,
}

impl Deletions {
    pub fn watch(&mut self, volumes: &Volumes, id: VolumeId) -> Arc<AtomicBool> {
        match volumes.is_deleted(id) {
            true => Arc::new(true.into()),
            false => Arc::clone(self.flags.entry(id).or_default()),
        }
    }

    pub fn publish(&mut self, volumes: &Volumes) {
        if std::mem::replace(&mut self.revision, volumes.revision) != volumes.revision {
            for (_, flag) in self.flags.extract_if(|&id, _| volumes.is_deleted(id)) {
                flag.store(true, SeqCst);
            }
        }
    }
}
