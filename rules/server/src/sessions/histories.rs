//! Tells a request that was sent before its volume's last rollback from one that was sent after.

use onecopy_wire::map::Volumes;
use onecopy_wire::{NodeId, VolumeId};
use rustc_hash::FxHashMap;

/// For each volume that has been rolled back, the first revision in which this lane saw its present
/// count of rollbacks. The rollback began then or earlier, so a node that knows that revision knows of it.
#[derive(Default)]
pub(crate) struct Histories {
    began: FxHashMap<VolumeId, u64>,
    /// For each node that would not notice a rollback, the count of those when it first used a volume.
    /// It outlasts the node's connections, since one that was paused or cut off dials again.
    first_seen: FxHashMap<NodeId, FxHashMap<VolumeId, u64>>,
}

impl Histories {
    pub fn new(volumes: &Volumes) -> Self {
        let mut histories = Self::default();
        histories.follow(&Volumes::default(), volumes);
        histories
    }

    /// Says whether some volume has begun a new one.
    pub fn follow(&mut self, old: &Volumes, new: &Volumes) -> bool {
        self.began.retain(|id, _| new.by_id.contains_key(id));
        let mut has_begun = false;
        // A restore may lower a count, or forget it.
        for &id in new.rewrites.0.keys().chain(old.rewrites.0.keys()) {
            if old.rollbacks(id) != new.rollbacks(id) && new.by_id.contains_key(&id) {
                self.began.insert(id, new.revision);
                has_begun = true;
            }
        }
        has_begun
    }

    /// Whether a node that knew this revision may have meant an earlier history of the volume.
    pub fn may_be_earlier(&self, volume: VolumeId, revision: u64) -> bool {
        self.began.get(&volume).is_some_and(|&began| revision < began)
    }

    /// Notes that such a node uses a volume, and says whether it has used it in another history.
    /// `revision` is that of the volumes which the node knows.
    pub fn has_outlived(
        &mut self,
        node: NodeId,
        (volume, revision): (VolumeId, u64),
        volumes: &Volumes,
    ) -> bool {
        let (seen, count) = (self.first_seen.entry(node).or_default(), volumes.rollbacks(volume));
        // A server that is behind may have the count of a history that the node never saw.
        if revision <= volumes.revision && volumes.by_id.contains_key(&volume) {
            seen.entry(volume).or_insert(count);
        }
        seen.get(&volume).is_some_and(|&first| first != count)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.first_seen.remove(&node);
    }
}
