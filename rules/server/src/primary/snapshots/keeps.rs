//! Keeps a block for the newest snapshot, just before its first write after that one's cut.
//!
//! The write is held while the old bytes are read. Both then go to the disks together. A keep that
//! its write does not follow is still right, as the block has not changed since the cut.

use onecopy_protocol::guard::Guard;
use onecopy_wire::session::Reply;
use onecopy_wire::{BlockAddr, Version};

use super::{Own, Refused, Stored};
use crate::admission::Cover;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::repair::search::{LoadFailure, Wanted};

impl Primary {
    /// Whether a write of the block must wait for a read of the disk.
    #[inline]
    pub(in crate::primary) fn lacks_old_bytes(&self, cx: &Cx<'_>, addr: BlockAddr) -> bool {
        self.due_keep(cx, addr).is_some() && self.old_bytes(cx, addr).is_err()
    }

    /// The same, and it sees to that read.
    pub(in crate::primary) fn awaits_old_bytes(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        cover: Cover,
    ) -> bool {
        let old = self.due_keep(cx, addr).and_then(|_| self.old_bytes(cx, addr).err());
        let waiting = old.map(|old| match cover {
            Cover::Credited => self.load_for_snapshot(cx, old),
            Cover::Uncredited => self.load_for_own(cx, old, addr),
        });
        waiting.map(|it| it.keeps.insert(addr)).is_some()
    }

    /// Call it before a node's write is ordered. Gives that write's reply, if it must not be.
    #[inline]
    pub(in crate::primary) fn keep(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        cover: Cover,
    ) -> Option<Reply<'static>> {
        let place = self.due_keep(cx, addr)?;
        let old = self.old_bytes(cx, addr).or(Err(Refused::ForNow));
        let write = old.and_then(|old| self.own_write(cx, (place, old), (addr.volume(), cover)));
        write.map(|it| self.order_keep(cx, addr, it)).err().map(Refused::reply)
    }

    /// The read for a held write has ended.
    pub(super) fn on_old_bytes(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        (loaded, version): Wanted,
        old: Result<Stored<'_>, LoadFailure>,
    ) {
        let old = match old {
            Ok(old) => Some(old),
            Err(LoadFailure::NoAnswer) => None,
            Err(LoadFailure::Unreadable) if is_rewritten(cx, addr) => {
                self.is_past_hope(cx, loaded, LoadFailure::Lost).then_some(Stored::Lost)
            }
            Err(why) => {
                self.tell_of_wait(cx, addr, (loaded, version), why);
                self.is_past_hope(cx, loaded, why).then_some(Stored::Lost)
            }
        };
        let is_current = self.old_bytes(cx, addr).err() == Some(loaded)
            && cx.disk.version(self.shard, loaded) == version;
        let due = self.due_keep(cx, addr).filter(|_| is_current);
        if let Some((place, cover)) = due.zip(self.writes.cover_of_held(addr)) {
            let old = old.ok_or(Refused::ForNow);
            match old.and_then(|old| self.own_write(cx, (place, old), (addr.volume(), cover))) {
                Ok(write) => self.order_keep(cx, addr, write),
                Err(refused) => return self.refuse_held(cx, addr, refused.reply()),
            }
        }
        self.release_held(cx, addr);
    }

    /// Whether the block's writes must not commit yet, as the only disk may have spoiled its keep.
    #[inline]
    pub(in crate::primary) fn awaits_keep(&self, addr: BlockAddr) -> bool {
        let keep = self.snapshots.keeps.get(&addr);
        keep.is_some_and(|&it| self.log.uncommitted(it).is_some())
    }

    /// Call it after commits.
    #[inline]
    pub(in crate::primary) fn forget_committed_keeps(&mut self) {
        if !self.snapshots.keeps.is_empty() {
            self.snapshots.keeps.retain(|_, it| self.log.uncommitted(*it).is_some());
        }
    }

    /// The write would destroy the last copy that a disk which is away, or fails its reads, has.
    fn is_past_hope(&self, cx: &Cx<'_>, addr: BlockAddr, why: LoadFailure) -> bool {
        let partner = cx.host.partners.of(self.shard, self.log.partner());
        let may_heal = !cx.conduct().keeps_lead || partner.fails_reads && self.log.has_mirror(cx);
        why == LoadFailure::Lost && self.is_listed_as_lost(cx, addr) && !may_heal
            || !Guard::KeepAwaitsHolders.holds()
    }

    /// The writer sees only a timeout, and this wait may never end by itself.
    fn tell_of_wait(&mut self, cx: &Cx<'_>, addr: BlockAddr, old: Wanted, why: LoadFailure) {
        if why == LoadFailure::Unreadable
            && let Some(volume) = cx.host.volumes.by_id.get(&addr.volume())
            && self.snapshots.unreadable.insert(old)
        {
            tracing::warn!(
                "a write of block {} of {:?} waits, as a snapshot needs its old bytes and both \
                 disks fail to read them; if that lasts, delete the snapshots that have the block, \
                 or replace one of the disks",
                addr.block(),
                volume.name
            );
        }
    }

    fn order_keep(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, write: Own) {
        let version = self.order_own(cx, write);
        self.snapshots.keeps.insert(addr, version);
    }

    /// Where the block has to be kept before it changes, if anywhere.
    #[inline]
    fn due_keep(&self, cx: &Cx<'_>, addr: BlockAddr) -> Option<BlockAddr> {
        let all = cx.host.volumes.snapshots_of(addr.volume());
        let mut live = all.iter().rev().filter(|it| it.is_live());
        let (newest, cut) = live.find_map(|it| Some((it, self.cut_of(cx, it.id)?)))?;
        let (last, place) =
            (self.log.last_version(cx, addr), BlockAddr::new(newest.id, addr.block()));
        let is_due = last < cut
            && all.iter().rev().any(|it| it.is_live() && addr.block() < it.blocks)
            && self.log.last_version(cx, place) == Version::ZERO
            && (last != Version::ZERO || Guard::KeepOfUnwritten.holds())
            && Guard::KeepBeforeWrite.holds();
        is_due.then_some(place)
    }

    fn old_bytes(&self, cx: &Cx<'_>, addr: BlockAddr) -> Result<Stored<'_>, BlockAddr> {
        match self.log.last_version(cx, addr) {
            Version::INHERITED if !Guard::KeepOfInherited.holds() => Ok(Stored::Zeros),
            last if Guard::KeepTakesLastOrdered.holds() => self.in_memory(cx, addr, last),
            _ => self.in_memory(cx, addr, cx.disk.version(self.shard, addr)),
        }
    }
}

/// Whether a tool writes the block, in a closed volume or past a shrunken one's end. Its wait would
/// hold up the whole volume, which costs more than a snapshot's block.
fn is_rewritten(cx: &Cx<'_>, addr: BlockAddr) -> bool {
    let volumes = &cx.host.volumes;
    volumes.closure(addr.volume()).is_some()
        || volumes.by_id.get(&addr.volume()).is_some_and(|it| addr.block() >= it.blocks)
}
