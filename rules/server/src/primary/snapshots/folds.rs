//! Empties a deleted snapshot, a page at a time, as a tool asks.
//!
//! A block that the next older snapshot reads through it is written there. Each block is discarded
//! once that one finds it earlier. So a fold needs room for a page at most, and on a full disk it
//! still frees all that no snapshot needs. A needed block that cannot be read stays, as it may yet be.

use onecopy_protocol::guard::Guard;
use onecopy_wire::session::Failure;
use onecopy_wire::snapshot::{Fold, Folded, Snapshot};
use onecopy_wire::{BlockAddr, VolumeId};

use super::{Refused, Stored};
use crate::disk;
use crate::inspect::walk;
use crate::lane::host::Cx;
use crate::primary::Primary;

/// The blocks of a step. They share a commit with callers' writes.
pub(super) const PAGE: usize = 64;

/// What a block of the deleted snapshot is to the next older one.
enum Need {
    /// That one would read it, and is to get it at this place.
    HandOver(BlockAddr),
    /// What that one reads instead has yet to commit.
    Pending,
    None,
}

/// How far the walk through an id has got. The primary keeps it, as it vouches for the whole walk.
#[derive(Clone, Copy, Default)]
pub(super) struct Walk {
    after: Option<BlockAddr>,
    has_left_some: bool,
}

impl Primary {
    /// `None` while it cannot. Tools that ask at the same time share one walk.
    pub fn fold(&mut self, cx: &mut Cx<'_>, fold: Fold) -> Option<Folded> {
        let volumes = &cx.host.volumes;
        let is_informed = fold.term <= self.log.term() && fold.volumes_revision <= volumes.revision;
        if !is_informed || !self.log.is_open() {
            return None;
        } else if volumes.is_deleted(fold.snapshot) {
            return Some(Folded::WHOLE);
        }
        let walk = self.snapshots.walks.get(&fold.snapshot).copied().unwrap_or_default();
        let clone = volumes.clone_with_base(fold.snapshot);
        let mut step = match clone {
            Some(clone) => self.flatten(cx, clone, walk.after),
            None => self.fold_page(cx, fold.snapshot, walk.after)?,
        };
        if let Some(clone) = clone.filter(|_| step == Folded::WHOLE && !walk.has_left_some) {
            step = progress(None, [self.seal(cx, clone)].into_iter());
        }
        let Folded::Passed { last, has_left_some } = step else { return Some(step) };
        let (walks, has_left_some) =
            (&mut self.snapshots.walks, has_left_some || walk.has_left_some);
        if last.is_some() {
            walks.insert(fold.snapshot, Walk { after: last, has_left_some });
        } else {
            walks.retain(|&id, _| id != fold.snapshot && !cx.host.volumes.is_deleted(id));
        }
        Some(Folded::Passed { last, has_left_some })
    }

    fn fold_page(
        &mut self,
        cx: &mut Cx<'_>,
        snapshot: VolumeId,
        after: Option<BlockAddr>,
    ) -> Option<Folded> {
        // Any other id has blocks that somebody needs.
        cx.host.volumes.snapshot(snapshot).filter(|(_, it)| !it.is_live())?;
        // The disk lists only what has committed.
        let is_its = |addr: BlockAddr| addr.volume() == snapshot;
        let mut loads = self.snapshots.loads.iter().filter(|(_, it)| it.is_for_fold);
        if self.log.is_writing_any(is_its) || loads.any(|(&(addr, _), _)| is_its(addr)) {
            return Some(Folded::Working);
        }
        let blocks = walk(cx.disk, self.shard, snapshot, 0..Snapshot::MAX_BLOCKS, after);
        let page = Vec::from_iter(blocks.take(PAGE));
        let last = page.get(PAGE - 1).map(|it| it.addr);
        Some(progress(last, page.iter().map(|&it| self.fold_block(cx, it))))
    }

    /// Takes the block's next step. It succeeds once the block is not needed.
    fn fold_block(&mut self, cx: &mut Cx<'_>, block: disk::Stored) -> Result<(), Refused> {
        match self.need(cx, block.addr) {
            Need::HandOver(place) if block.discarded => self.write_own(cx, place, Stored::Zeros)?,
            Need::HandOver(_) if self.is_listed_as_lost(cx, block.addr) => {
                return Err(Refused::ForGood(Failure::Corrupt));
            }
            Need::HandOver(place) => {
                self.check_room_to_copy(cx, place)?;
                self.load_for_own(cx, block.addr, place).is_for_fold = true;
            }
            Need::Pending => {}
            Need::None if block.discarded => return Ok(()),
            Need::None => return self.write_own(cx, block.addr, Stored::Zeros),
        }
        Err(Refused::ForNow)
    }

    /// The older snapshot may have been deleted meanwhile. If there is no room, the next step finds out.
    pub(super) fn on_fold_load(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, found: Stored<'_>) {
        if let Need::HandOver(place) = self.need(cx, addr) {
            let _ = self.write_own(cx, place, found);
        }
    }

    fn need(&self, cx: &Cx<'_>, addr: BlockAddr) -> Need {
        let Some(older) = since_next_older(cx, addr) else { return Need::None };
        let looked_at = if Guard::FoldSkipsShadowed.holds() { older } else { &older[..1] };
        match self.first_kept(cx, looked_at, addr.block()) {
            Some(earlier) if self.log.is_writing(earlier) => Need::Pending,
            None if Guard::FoldHandsOver.holds() => {
                Need::HandOver(BlockAddr::new(older[0].id, addr.block()))
            }
            _ => Need::None,
        }
    }
}

/// Takes the `steps` of a page's blocks. Only a full page has a `last`.
pub(super) fn progress(
    last: Option<BlockAddr>,
    steps: impl Iterator<Item = Result<(), Refused>>,
) -> Folded {
    let left = Vec::from_iter(steps.filter_map(Result::err));
    match left.contains(&Refused::ForNow) {
        true => Folded::Working,
        false => Folded::Passed { last, has_left_some: !left.is_empty() },
    }
}

/// The last live snapshot before that of `addr`, and the deleted ones between the two. `None` if no
/// older one is large enough to have the block.
fn since_next_older<'a>(cx: &'a Cx<'_>, addr: BlockAddr) -> Option<&'a [Snapshot]> {
    let snapshot = addr.volume();
    let all = cx.host.volumes.snapshots_of(cx.host.volumes.snapshot(snapshot)?.0.id);
    let before = &all[..all.partition_point(|it| it.id < snapshot)];
    before.iter().find(|it| it.is_live() && addr.block() < it.blocks)?;
    Some(&before[before.iter().rposition(Snapshot::is_live)?..])
}
