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
        self.recall(cx, addr, Demand::Drop);
    }

    /// Whether a write that is safe may commit, as no node can read the block any more.
    pub fn allows_commit(&self, addr: BlockAddr) -> bool {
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
    pub fn place(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        (writer, placement): (Caller, Placement),
        (found, readership): (Found<'_>, Option<Readership>),
    ) -> Option<LeasedGrant> {
        if !log.may_cache(cx.now) || log.is_writing(found.addr) {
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
