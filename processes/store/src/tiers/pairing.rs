//! Finds out when one tier has been lost, set back or salvaged without the other.
//!
//! The disk's blocks change only in rounds, and it takes a new stamp as each begins and ends. Flash
//! learns a round's stamps before the disk does, and forgets the earlier one before it drops any block.
//! It does so, and the next round begins, only once the disk has given the new stamp back.

use onecopy_server_rules::disk::RecordId;
use onecopy_wire::block::mix;
use onecopy_wire::{ShardId, Time, Version};

use super::held;
use super::view::is_copy;
use crate::Store;
use crate::format::Stamp;
use crate::format::StampKind::{Reached, Round};
use crate::store::Filling;

impl Stamp {
    fn ended(self) -> Self {
        Self { has_ended: true, ..self }
    }

    /// Tells flash of a new round.
    pub fn announce(flash: &mut Store, disk: &Store, now: Time) -> (Self, RecordId) {
        let current = disk.stamp(Reached);
        let next = Self { rounds: current.rounds + 1, salt: mix(now.0) as u32, has_ended: false };
        flash.set_stamp(Reached, current);
        (next, flash.set_stamp(Round, next))
    }

    pub fn begin(self, disk: &mut Store) {
        disk.set_stamp(Reached, self);
    }

    pub fn end(self, disk: &mut Store) -> RecordId {
        disk.set_stamp(Reached, self.ended())
    }

    /// From now flash takes no earlier disk.
    pub fn rely_on(self, flash: &mut Store) {
        flash.set_stamp(Reached, self.ended());
        flash.set_stamp(Round, self.ended());
    }
}

/// Whether flash has ever moved blocks to a disk, as far as it remembers.
pub fn has_disk(flash: &Store) -> bool {
    flash.stamp(Round) != Stamp::default()
}

/// Whether flash, with these two stamps, belongs with a disk that has reached `found`.
fn is_match(found: Stamp, [reached, round]: [Stamp; 2]) -> bool {
    found == reached || [round, round.ended()].contains(&found) && round > reached
}

/// Whether they would go on without blocks that they once had. A blank disk is refused instead.
pub fn has_lost(flash: &Store, disk: &Store) -> bool {
    let (found, stamps) = (disk.stamp(Reached), [flash.stamp(Reached), flash.stamp(Round)]);
    flash.is_salvaged()
        || disk.is_salvaged()
        || !is_match(found, stamps) && found != Stamp::default()
}

/// Returns false if the disk is blank, as when it is not mounted, and flash has dropped blocks for it.
/// If either has lost something else, every shard is marked incomplete, so that none is served
/// before a resync, or before the disk that it was complete with is back.
pub fn reconcile(flash: &mut Store, disk: &mut Store) -> bool {
    let (found, stamps) = (disk.stamp(Reached), [flash.stamp(Reached), flash.stamp(Round)]);
    let is_disk_behind = found < stamps[0] && !disk.is_salvaged();
    if is_disk_behind && found == Stamp::default() {
        return false;
    }
    let shards = Vec::from_iter(flash.shards());
    let is_salvaged = flash.is_salvaged() || disk.is_salvaged();
    let is_back = |shard: &ShardId| {
        held::stamps(flash, *shard).is_some_and(|stamps| is_match(found, stamps)) && !is_salvaged
    };
    let (restored, others): (Vec<_>, Vec<_>) = shards.into_iter().partition(is_back);
    if is_salvaged || !is_match(found, stamps) {
        tracing::warn!(
            "one tier lacks something that the other relies on; resyncing from the mirrors"
        );
        flash.has_found_damage = true;
        for shard in others {
            if flash.is_salvaged() || !is_disk_behind {
                held::note_changed(flash, shard);
            } else if flash.state(shard).complete {
                held::hold(flash, shard, stamps);
            }
            flash.set_complete(shard, false);
        }
        if flash.is_salvaged() || !is_match(found, stamps) && found > stamps[0] {
            drop_outdated(flash, disk, &restored);
        }
        flash.set_stamp(Reached, found);
        flash.set_stamp(Round, found);
        flash.clear_salvaged();
        if flash.flush() {
            disk.clear_salvaged();
        }
    }
    // Last, so that no crash leaves one complete while flash has the other disk's stamps.
    for shard in restored {
        flash.set_complete(shard, true);
        held::release(flash, shard);
    }
    true
}

/// An old version on flash would be copied over the disk's newer one, and a block that had left flash
/// may have lost its slot there. If its checksum can tell, it stays until the disk's copy is read.
fn drop_outdated(flash: &mut Store, disk: &Store, spared: &[ShardId]) {
    let blocks = flash.index().blocks().filter(|(shard, ..)| !spared.contains(shard));
    let outdated = blocks.filter(|&(shard, addr, place)| {
        let below = disk.place(shard, addr);
        let may_be_last_copy = place.flaw.is_none()
            && place.slot().is_some()
            && !place.condition().is_unconfirmed
            && is_copy(below, place);
        place.version < below.version
            || place.version == below.version && below.flaw.is_none() && !may_be_last_copy
    });
    for (shard, addr, _) in Vec::from_iter(outdated) {
        flash.put(shard, (addr, Version::ZERO), Filling::Nothing);
    }
}
