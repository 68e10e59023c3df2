//! What a primary writes for a clone: its marker, the copies in its base, and its seal.
//!
//! A flatten copies the inherited blocks there, a page at a time, as a tool asks. No block of the
//! clone changes by that, so its caches, versions and snapshots stay as they are.

use onecopy_protocol::guard::Guard;
use onecopy_wire::clones::Cloned;
use onecopy_wire::session::{Failure, Reply};
use onecopy_wire::snapshot::{Folded, Snapshot};
use onecopy_wire::{BlockAddr, Version, VolumeId};

use super::{Refused, Stored, folds};
use crate::inheritance::Whereabouts;
use crate::inspect::walk_inherited;
use crate::lane::host::Cx;
use crate::primary::Primary;

impl Primary {
    /// Call it before a node's write is ordered. Gives that write's reply, if it must not be.
    #[inline]
    pub(in crate::primary) fn mark_clone(
        &mut self,
        cx: &mut Cx<'_>,
        volume: VolumeId,
    ) -> Option<Reply<'static>> {
        cx.host.volumes.cloned(volume)?;
        self.write_marker(cx, volume).err().map(Refused::reply)
    }

    /// Call it once a write of the block has committed, and with it any keep. If this finds no room,
    /// or a failover comes first, the copy stays until the block's next write or the next flatten.
    #[inline]
    pub(in crate::primary) fn free_copy_in_base(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        if cx.host.volumes.cloned(addr.volume()).is_none() || addr.block() >= Snapshot::MAX_BLOCKS {
            return;
        }
        let copy = addr.within(Cloned::base(addr.volume()));
        let has_data = match self.in_log(self.log.last_version(cx, copy)) {
            Some(ordered) => !matches!(ordered, Stored::Zeros),
            None => cx.view(self.shard).has_data(copy),
        };
        if has_data {
            let _ = self.write_own(cx, copy, Stored::Zeros);
        }
    }

    pub(super) fn flatten(
        &mut self,
        cx: &mut Cx<'_>,
        clone: VolumeId,
        after: Option<BlockAddr>,
    ) -> Folded {
        let (view, blocks) = (cx.view(self.shard), 0..Snapshot::MAX_BLOCKS);
        let page = Vec::from_iter(walk_inherited(view, clone, blocks, after).take(folds::PAGE));
        let steps = page.iter().map(|it| self.flatten_block(cx, it.within(clone)));
        folds::progress(page.get(folds::PAGE - 1).copied(), steps)
    }

    /// The last step of a walk that has left no block. It succeeds once the seal has committed.
    pub(super) fn seal(&mut self, cx: &mut Cx<'_>, clone: VolumeId) -> Result<(), Refused> {
        let seal = Cloned::seal(clone, self.shard, cx.host.shard_count);
        if self.log.last_version(cx, seal) == Version::ZERO {
            self.write_marker(cx, clone)?;
            self.write_own(cx, seal, Stored::Zeros)?;
        }
        let is_pending = self.log.is_writing(seal) && Guard::FlattenAwaitsCommit.holds();
        (!is_pending).then_some(()).ok_or(Refused::ForNow)
    }

    /// Takes the block's next step. It succeeds once the block needs no parent.
    fn flatten_block(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) -> Result<(), Refused> {
        let copy = addr.within(Cloned::base(addr.volume()));
        match cx.view(self.shard).find(addr) {
            Whereabouts::At(own) if own == addr => self.free_copy_in_base(cx, addr),
            Whereabouts::At(place) if place == copy => {}
            Whereabouts::Zeros => {}
            // A failover may yet undo either write.
            _ if self.log.is_writing(addr) || self.log.is_writing(copy) => {
                return Guard::FlattenAwaitsCommit
                    .holds()
                    .then_some(Refused::ForNow)
                    .map_or(Ok(()), Err);
            }
            Whereabouts::At(place) if !self.is_listed_as_lost(cx, place) => {
                self.check_room_to_copy(cx, copy)?;
                self.load_for_own(cx, place, copy).flattens.insert(addr);
                return Err(Refused::ForNow);
            }
            _ => return Err(Refused::ForGood(Failure::Corrupt)),
        }
        Ok(())
    }

    /// The block may have been written meanwhile. If there is no room, the next step finds out.
    pub(super) fn on_flatten_load(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, found: Stored<'_>) {
        let copy = addr.within(Cloned::base(addr.volume()));
        let is_due = self.log.last_version(cx, addr) == Version::INHERITED
            && !self.log.is_writing(copy)
            && !cx.view(self.shard).has_data(copy);
        if is_due && self.write_marker(cx, addr.volume()).is_ok() {
            let _ = self.write_own(cx, copy, found);
        }
    }

    /// Drops the clones' cached copies of these bytes, as they are in doubt.
    pub(in crate::primary) fn distrust_heirs(&mut self, cx: &mut Cx<'_>, place: BlockAddr) {
        let blocks = cx.host.volumes.clones.0.keys().map(|&clone| place.within(clone));
        let is_heir = |it: &BlockAddr| {
            cx.host.sharding.shard_of(*it) == self.shard
                && cx.view(self.shard).find(*it) == Whereabouts::At(place)
        };
        for addr in Vec::from_iter(blocks.filter(|it| *it != place && is_heir(it))) {
            self.directory.distrust(cx, addr);
        }
    }

    fn write_marker(&mut self, cx: &mut Cx<'_>, clone: VolumeId) -> Result<(), Refused> {
        let marker = Cloned::marker(clone, self.shard);
        match self.log.last_version(cx, marker) {
            Version::ZERO => self.write_own(cx, marker, Stored::Zeros),
            _ => Ok(()),
        }
    }
}
