//! Reads that nobody waits for yet, into a node. They cost no other reader anything.

use onecopy_wire::session::{Reply, Source};
use onecopy_wire::{BlockAddr, NodeId, Token};

use super::Directory;
use super::reads::Found;
use super::transits::{Reader, Use};
use crate::lane::host::Cx;
use crate::lane::purpose::Purpose;
use crate::primary::log::Log;
use crate::sessions::Caller;

impl Directory {
    /// Grants a block that is nowhere, or that is in RAM for nobody else and would leave it anyway.
    pub fn fetch(&mut self, cx: &mut Cx<'_>, log: &Log, caller: Caller, is_scan: bool) {
        let addr = caller.addr;
        if !self.is_quiet(log, addr) || !self.may_grant_now(cx, log, caller.sender.node, addr) {
            return cx.reply(caller, None, Reply::Skipped);
        }
        match cx.open_in_ram(addr) {
            Some((slot, it)) if !is_scan && it.readership.is_none() => {
                self.read_ram(cx, log, caller, Use::Fetch, slot, it);
            }
            None if cx.host.ram.staged(addr).is_none() && cx.may_read_ahead() => {
                let since = cx.version(self.shard, addr);
                let reader = Reader { caller, since, wanted_for: Use::Fetch, _place: None };
                self.transits.begin(addr).readers.push(reader);
                cx.host.counters.reads_ahead += 1;
                self.load(cx, addr, since, Purpose::Read);
            }
            _ => cx.reply(caller, None, Reply::Skipped),
        }
    }

    /// Answers a fetch with a grant, or else without the bytes. Says which.
    pub(super) fn answer_fetch(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        caller: Caller,
        (found, source): (Found<'_>, Source),
        may_have: bool,
    ) -> bool {
        let Found { version, content, .. } = found;
        let grant = may_have
            .then(|| self.grant_ahead(cx, log, caller, (version, content.checksum), Some(source)))
            .flatten();
        cx.host.counters.flash_reads += 1;
        cx.host.by_volume.count(caller.addr, |it| it.misses += 1);
        cx.host.counters.reads_ahead_wasted += u64::from(grant.is_none());
        let reply = grant.map_or(Reply::Skipped, |_| Reply::Block { version, source, content });
        cx.reply(caller, grant, reply);
        grant.is_some()
    }

    /// A fetched block has found its reader. Only now does the policy hear of a read.
    pub fn on_used(&mut self, cx: &mut Cx<'_>, grant: (NodeId, BlockAddr, Token), is_kept: bool) {
        let (node, addr, token) = grant;
        let holding = self.holdings.get_mut(addr).filter(|it| (it.node, it.token) == (node, token));
        let Some(source) = holding.and_then(|it| it.fetched_from.take()) else { return };
        cx.host.counters.reads_ahead_used += 1;
        if is_kept {
            cx.host.ram.note_read(addr, source == Source::Ram);
            cx.host.ram.note_grant(addr);
        }
    }

    /// Whether nobody holds, reads or writes the block.
    pub(super) fn is_quiet(&self, log: &Log, addr: BlockAddr) -> bool {
        self.holdings.get(addr).is_none() && !self.transits.has(addr) && !log.is_writing(addr)
    }
}

impl Cx<'_> {
    /// Whether the disk has time for a read ahead. If not, that counts as dropped.
    pub(super) fn may_read_ahead(&mut self) -> bool {
        let has_time = self.host.work.has_time_ahead(self.host.health.disk());
        self.host.counters.reads_ahead_dropped += u64::from(!has_time);
        has_time
    }
}
