//! Reads that nobody waits for yet, into a small buffer beside storage RAM.
//!
//! A staged block is its one cached copy, and serves one read. It gives way to any other copy, and
//! so does one that is still being loaded.

use onecopy_protocol::guard::Guard;
use onecopy_wire::BlockAddr;
use onecopy_wire::session::{Reply, Source};

use super::Directory;
use super::reads::Found;
use super::transits::Use;
use crate::cache::Staged;
use crate::lane::host::Cx;
use crate::lane::purpose::Purpose;
use crate::primary::log::Log;
use crate::sessions::Caller;

impl Directory {
    /// Loads those of a stripe's blocks that have no copy. It sends no reply.
    pub fn stage(&mut self, cx: &mut Cx<'_>, log: &Log, addrs: impl Iterator<Item = BlockAddr>) {
        for addr in addrs {
            if !log.may_cache(cx.now) || !cx.host.caches(addr) {
                return;
            }
            let end = cx.host.volumes.by_id.get(&addr.volume()).map_or(0, |volume| volume.blocks);
            let has_copy = cx.host.ram.find(addr).is_some() || cx.host.ram.staged(addr).is_some();
            if addr.block() < end && !has_copy && self.is_quiet(log, addr) && cx.may_read_ahead() {
                if cx.reserve_staging(addr) {
                    cx.host.counters.reads_ahead += 1;
                    self.load(cx, addr, cx.version(self.shard, addr), Purpose::Read);
                } else {
                    cx.host.counters.reads_ahead_dropped += 1;
                }
            }
        }
    }

    /// Keeps a loaded block that is still to be staged, if it is current and has no copy.
    pub(super) fn finish_staging(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        found: Found<'_>,
        may_land: bool,
    ) {
        let Found { addr, version, content } = found;
        if !cx.host.ram.awaits_staging(addr) {
            return;
        }
        cx.host.counters.flash_reads += 1;
        cx.host.by_volume.count(addr, |it| it.misses += 1);
        if !may_land || !log.may_cache(cx.now) || !cx.host.caches(addr) {
            return cx.unstage(addr);
        }
        cx.fill_staging((addr, version), content, log.lease_key());
    }

    /// Answers a read if its block is staged. Says whether it did.
    pub(super) fn read_staged(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        caller: Caller,
        wanted_for: Use,
    ) -> bool {
        let Some(it @ Staged { addr, version, .. }) = cx.take_staged(caller.addr) else {
            return false;
        };
        let content = it.content();
        let may_have = wanted_for == Use::Cache && !log.is_writing(addr);
        let grant =
            may_have.then(|| self.grant(cx, log, caller, (version, content.checksum))).flatten();
        cx.host.counters.loans += u64::from(grant.is_none());
        let reply = Reply::Block { version, source: Source::Ahead, content };
        cx.reply(caller, grant, reply);
        true
    }
}

impl Cx<'_> {
    /// The block is about to get another copy.
    #[inline]
    pub(super) fn make_way(&mut self, addr: BlockAddr) {
        if Guard::StagedGivesWay.holds() {
            self.unstage(addr);
        }
    }
}
