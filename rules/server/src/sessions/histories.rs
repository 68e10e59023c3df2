//! Tells a request that was sent before its volume's last rollback from one that was sent after.

use onecopy_wire::VolumeId;
use onecopy_wire::map::Volumes;
use rustc_hash::FxHashMap;

/// For each volume that has been rolled back, the first revision in which this lane saw its present
/// count of rollbacks. The rollback began then or earlier, so a node that knows that revision knows of it.
#[derive(Default)]
pub(crate) struct Histories(FxHashMap<VolumeId, u64>);

impl Histories {
    pub fn new(volumes: &Volumes) -> Self {
        let mut histories = Self::default();
        histories.follow(&Volumes::default(), volumes);
        histories
    }

    /// Says whether some volume has begun a new one.
    pub fn follow(&mut self, old: &Volumes, new: &Volumes) -> bool {
        self.0.retain(|id, _| new.by_id.contains_key(id));
        let mut has_begun = false;
        // A restore may lower a count, or forget it.
        for &id in new.rewrites.0.keys().chain(old.rewrites.0.keys()) {
            if old.rollbacks(id) != new.rollbacks(id) && new.by_id.contains_key(&id) {
                self.0.insert(id, new.revision);
                has_begun = true;
            }
        }
        has_begun
    }

    /// Whether a node that knew this revision may have meant an earlier history of the volume.
    pub fn may_be_earlier(&self, volume: VolumeId, revision: u64) -> bool {
        self.0.get(&volume).is_some_and(|&began| revision < began)
    }
}
