//! Reads that nobody waits for yet, into a small buffer beside storage RAM.
//!
//! A staged block is its one cached copy, and serves one read. It gives way to any other copy, and
//! so does one that is still being loaded.

use onecopy_protocol::ahead::Hint;
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::guard::Guard;
use onecopy_wire::session::{Reply, Source};
use onecopy_wire::{Block, BlockAddr, Bytes, Checksum, Content, Token, Version};

use crate::lane::host::Cx;
use crate::lane::purpose::Purpose;
use crate::primary::Primary;
use crate::primary::cache::reads::Found;
use crate::primary::cache::transits::Use;
use crate::sessions::Caller;

/// The buffer has a place for so many slots of RAM, within these bounds.
const SLOTS_A_PLACE: usize = 16;
const LEAST_PLACES: usize = 128;
const MOST_PLACES: usize = 1024;

pub(crate) struct Staged {
    pub addr: BlockAddr,
    pub version: Version,
    pub token: Token,
    checksum: Checksum,
    bytes: Box<Block>,
}

impl Staged {
    pub fn content(&self) -> Content<'_> {
        Content { checksum: self.checksum, bytes: Bytes(&self.bytes) }
    }
}

impl Primary {
    /// Loads those of a stripe's blocks that have no copy. It sends no reply.
    pub(in crate::primary) fn stage(&mut self, cx: &mut Cx<'_>, first: BlockAddr, blocks: u16) {
        if !self.may_cache(cx.now) || !cx.host.caches(first) {
            return;
        }
        let slots = cx.host.ram.capacity();
        let limit = (slots / SLOTS_A_PLACE).clamp(LEAST_PLACES.min(slots), MOST_PLACES);
        let end = cx.host.volumes.by_id.get(&first.volume()).map_or(0, |volume| volume.blocks);
        for addr in (Hint { first, blocks, is_scan: false }).addrs() {
            let has_copy = cx.host.ram.find(addr).is_some() || cx.host.staged.get(addr).is_some();
            if addr.block() >= end || has_copy || !self.is_quiet(addr) || !cx.may_read_ahead() {
                continue;
            }
            match cx.host.staged.reserve(addr, cx.now, limit) {
                Ok(displaced) => displaced.iter().for_each(|it| cx.note_unused(it)),
                Err(_) => {
                    cx.host.counters.reads_ahead_dropped += 1;
                    continue;
                }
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
        let Found { addr, version, content: Content { checksum, bytes } } = found;
        if !cx.host.staged.awaits(addr) {
            return;
        }
        cx.host.counters.flash_reads += 1;
        if !may_land || !self.may_cache(cx.now) || !cx.host.caches(addr) {
            return cx.unstage(addr);
        }
        let token = cx.host.next_token();
        cx.net.observe(CopyEvent::Installed { addr, token, version, lease: self.lease_key() });
        let bytes = Box::new(*bytes.0);
        cx.host.staged.fill(addr, Staged { addr, version, token, checksum, bytes });
    }

    /// Answers a read if its block is staged. Says whether it did.
    pub(in crate::primary) fn read_staged(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        wanted_for: Use,
    ) -> bool {
        let Some(staged) = cx.host.staged.take(caller.addr) else { return false };
        cx.host.counters.reads_ahead_used += 1;
        let Some(it @ Staged { addr, version, token, .. }) = staged else { return false };
        cx.net.observe(CopyEvent::Removed { addr, token });
        let may_have = wanted_for == Use::Cache && self.transits.writes(addr).is_empty();
        let grant = may_have.then(|| self.grant(cx, caller, (version, it.checksum))).flatten();
        cx.host.counters.loans += u64::from(grant.is_none());
        let reply = Reply::Block { version, source: Source::Ahead, content: it.content() };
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

    /// Drops the block if it is staged, or about to be.
    #[inline]
    pub(in crate::primary) fn unstage(&mut self, addr: BlockAddr) {
        match self.host.staged.take(addr) {
            Some(Some(staged)) => self.note_unused(&staged),
            Some(None) => self.host.counters.reads_ahead_wasted += 1,
            None => {}
        }
    }

    pub(crate) fn unstage_all(&mut self, is_chosen: impl Fn(BlockAddr) -> bool) {
        self.host.staged.take_all(is_chosen).iter().for_each(|it| self.note_unused(it));
    }

    fn note_unused(&mut self, &Staged { addr, token, .. }: &Staged) {
        self.host.counters.reads_ahead_wasted += 1;
        self.net.observe(CopyEvent::Removed { addr, token });
    }
}
