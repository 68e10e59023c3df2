//! How a server or a node takes in parts of the map, which may arrive late or out of order.

use onecopy_wire::map::{ShardEntry, Volumes};
use onecopy_wire::{BlockAddr, VolumeId};

use crate::guard::Guard;

/// Keeps the newer of two entries. Returns the one that was replaced.
pub fn merge_entry(known: &mut ShardEntry, heard: ShardEntry) -> Option<ShardEntry> {
    if heard.revision == known.revision {
        known.floor = known.floor.max(heard.floor);
        known.awaits_merge &= heard.awaits_merge;
        return None;
    }
    let is_news = heard.revision > known.revision || !Guard::MapNeverGoesBack.holds();
    is_news.then(|| std::mem::replace(known, heard))
}

/// Keeps the newer list of volumes. Returns the one that was replaced.
pub fn merge_volumes(known: &mut Volumes, heard: Volumes) -> Option<Volumes> {
    (heard.revision > known.revision).then(|| std::mem::replace(known, heard))
}

/// Whether a volume's evicted blocks land in storage RAM.
pub fn has_victim_cache(volumes: &Volumes, id: VolumeId) -> bool {
    volumes.by_id.get(&id).is_some_and(|volume| volume.victim_cache)
}

/// Whether a block went with its volume.
pub fn is_deleted(volumes: &Volumes, addr: BlockAddr) -> bool {
    volumes.is_deleted(addr.volume())
}
