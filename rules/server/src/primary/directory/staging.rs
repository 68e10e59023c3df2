//! Reads that nobody waits for yet, into a small buffer beside storage RAM.
//!
//! A staged block is its one cached copy, and serves one read. It gives way to any other copy, and
//! so does one that is still being loaded.

use onecopy_protocol::ahead::Hint;
use onecopy_protocol::guard::Guard;
use onecopy_wire::BlockAddr;
use onecopy_wire::session::{Reply, Source};

use crate::cache::Staged;
use crate::lane::host::Cx;
use crate::lane::purpose::Purpose;
use crate::primary::Primary;
use crate::primary::directory::reads::Found;
use crate::primary::directory::transits::Use;
use crate::sessions::Caller;

impl Primary {
    /// Loads those of a stripe's blocks that have no copy. It sends no reply.
    pub(in crate::primary) fn stage(&mut self, cx: &mut Cx<'_>, first: BlockAddr, blocks: u16) {
        if !self.may_cache(cx.now) || !cx.host.caches(first) {
            return;
        }
        let end = cx.host.volumes.by_id.get(&first.volume()).map_or(0, |volume| volume.blocks);
        for addr in (Hint { first, blocks, is_scan: false }).addrs() {
            let has_copy = cx.host.ram.find(addr).is_some() || cx.host.ram.staged(addr).is_some();
            if addr.block() >= end || has_copy || !self.is_quiet(addr) || !cx.may_read_ahead() {
                continue;
            }
            if !cx.reserve_staging(addr) {
                cx.host.counters.reads_ahead_dropped += 1;
                continue;
            }
            cx.host.counters.reads_ahead += 1;
            self.load(cx, addr, cx.disk.version(self.shard, addr), Purpose::Read);
        }
    }

    /// Keeps a loaded block that is still to be staged, if it is current and has no copy.
    pub(in crate::primary) fn finish_staging(
        &mut self,
        cx: &mut Cx<'_>,
        found: Found<'_>,
        may_land: bool,
    ) {
        let Found { addr, version, content } = found;
        if !cx.host.ram.awaits_staging(addr) {
            return;
        }
        cx.host.counters.flash_reads += 1;
        cx.host.by_volume.count(addr, |it| it.misses += 1);
        if !may_land || !self.may_cache(cx.now) || !cx.host.caches(addr) {
            return cx.unstage(addr);
        }
        cx.fill_staging((addr, version), content, self.lease_key());
    }

    /// Answers a read if its block is staged. Says whether it did.
    pub(in crate::primary) fn read_staged(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        wanted_for: Use,
    ) -> bool {
        let Some(it @ Staged { addr, version, .. }) = cx.take_staged(caller.addr) else {
            return false;
        };
        let content = it.content();
        let may_have = wanted_for == Use::Cache && self.transits.writes(addr).is_empty();
        let grant = may_have.then(|| self.grant(cx, caller, (version, content.checksum))).flatten();
        cx.host.counters.loans += u64::from(grant.is_none());
        let reply = Reply::Block { version, source: Source::Ahead, content };
        cx.reply(caller, grant, reply);
        true
    }
}

impl Cx<'_> {
    /// The block is about to get another copy.
    #[inline]
    pub(in crate::primary) fn make_way(&mut self, addr: BlockAddr) {
        if Guard::StagedGivesWay.holds() {
            self.unstage(addr);
        }
    }
}
