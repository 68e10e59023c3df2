//! What a write does to its block's copy: the old one goes before the commit, and a new one may follow.

use onecopy_protocol::guard::Guard;
use onecopy_wire::BlockAddr;
use onecopy_wire::session::{Demand, LeasedGrant, Placement};

use super::{Directory, Found, Readership};
use crate::lane::host::Cx;
use crate::primary::log::Log;
use crate::sessions::Caller;

impl Directory {
    /// A write of the block has been ordered, or is about to be.
    pub fn expect_write(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        if self.holdings.get(addr).is_some_and(|it| !it.is_kept) {
            self.recall(cx, addr, Demand::Drop);
        }
    }

    /// A write is safe. Says whether it may commit, as no node can read the block any more.
    /// Otherwise the holder has now been recalled.
    pub fn clear_for_commit(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) -> bool {
        self.recall(cx, addr, Demand::Drop);
        self.holdings.get(addr).is_none() || !Guard::CommitAfterRecall.holds()
    }

    /// Drops this server's copy just before a commit. Returns its readers, if it was shared.
    pub fn drop_old_copy(&self, cx: &mut Cx<'_>, addr: BlockAddr) -> Option<Readership> {
        let readership = cx.drop_from_ram(addr);
        if Guard::CommitEndsStaged.holds() {
            cx.unstage(addr);
        }
        readership
    }

    /// Puts a write that has just committed where its writer asked, or in RAM if it is shared.
    /// A writer that `keeps_frame` gets it even under later writes, unless one is about to commit.
    pub fn place(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        (writer, placement, keeps_frame): (Caller, Placement, bool),
        (found, readership): (Found<'_>, Option<Readership>),
    ) -> Option<LeasedGrant> {
        let stays = keeps_frame && placement == Placement::Keep && readership.is_none();
        let is_overtaken = log.is_writing(found.addr) && (!stays || log.can_commit(cx, found.addr));
        if !log.may_cache(cx.now) || is_overtaken {
            return None;
        }
        if placement == Placement::Evict {
            cx.host.ram.note_eviction(found.addr, 0);
        }
        match placement {
            Placement::Keep if readership.is_none() => {
                return self.grant(cx, log, writer, (found.version, found.content.checksum));
            }
            Placement::Keep | Placement::Evict if cx.host.caches(found.addr) => {
                self.populate(cx, log, found, readership);
            }
            _ => {}
        }
        None
    }

    /// Drops the block's copy wherever it is, as the bytes that it came from are in doubt.
    pub fn distrust(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        cx.drop_from_ram(addr);
        self.recall(cx, addr, Demand::Drop);
    }
}

impl Cx<'_> {
    pub(super) fn drop_from_ram(&mut self, addr: BlockAddr) -> Option<Readership> {
        let (slot, resident) = self.host.ram.find(addr)?;
        self.host.ram.remove(self.net, slot);
        resident.readership
    }
}
