//! What holders send back, and how evicted blocks reach RAM.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::Population;
use onecopy_wire::session::{Demand, Notice, Reason, Source};
use onecopy_wire::{BlockAddr, Bytes, Content, NodeId, Token};

use crate::lane::host::Cx;
use crate::lane::purpose::Purpose;
use crate::primary::Primary;
use crate::primary::directory::holdings::Holding;
use crate::primary::directory::reads::{Found, Landing};

impl Holding {
    /// The holder's bytes, if they are still those that it was granted.
    fn verify<'a>(&self, addr: BlockAddr, bytes: Bytes<'a>) -> Option<Found<'a>> {
        let content = Content { checksum: self.checksum, bytes };
        let is_intact = content.is_intact() || !Guard::ShippedBytesChecked.holds();
        is_intact.then_some(Found { addr, version: self.version, content })
    }
}

impl Primary {
    pub fn on_notice(&mut self, cx: &mut Cx<'_>, node: NodeId, notice: Notice<'_>) {
        let Notice { addr, token, reason, hits, bytes } = notice;
        let names_grant = |it: &&Holding| {
            (it.node, it.token) == (node, token) || !Guard::NoticeNamesGrant.holds()
        };
        let Some(&holding) = self.holdings.get(addr).filter(names_grant) else {
            cx.host.counters.late_notices += 1;
            return;
        };
        let is_overtaken = !self.transits.writes(addr).is_empty();
        let has_room = cx.host.ram.has_room();
        let populates = (reason == Reason::Evicted || reason == Reason::Scanned && has_room)
            && cx.host.caches(addr);
        let bytes = bytes.filter(|_| populates || reason != Reason::Scanned);
        if matches!(reason, Reason::Evicted | Reason::Scanned) {
            cx.host.counters.evictions += 1;
            cx.host.ram.note_eviction(addr, hits);
        }
        self.release(cx, addr);
        match bytes.map(|bytes| holding.verify(addr, bytes)) {
            Some(Some(found)) => {
                let landing = match holding.contention.is_shared(cx.host.settings.sharing) {
                    true => Landing::Shared,
                    false => Landing::ReaderOrRam,
                };
                let landed =
                    self.deliver(cx, found, Source::Peer, (!is_overtaken).then_some(landing));
                cx.host.counters.dropped_overtaken += u64::from(populates && !landed);
            }
            Some(None) => cx.host.counters.dropped_checksum += u64::from(populates),
            None if populates && !cx.host.ram.wants(addr) => cx.host.counters.declined += 1,
            None if populates => {
                let may_reload =
                    cx.host.settings.population != Population::Ship && cx.host.reloads(addr);
                let is_queued = may_reload && cx.host.work.queue_reload(addr);
                cx.host.counters.dropped_overload += u64::from(!is_queued);
            }
            None => {}
        }
    }

    pub fn on_lend(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        token: Token,
        hits: u8,
        bytes: Option<Bytes<'_>>,
    ) {
        let Some(holding) = self.holdings.get_mut(addr).filter(|it| it.token == token) else {
            return;
        };
        holding.contention.note_holder_hits(hits);
        let found = bytes.and_then(|bytes| holding.verify(addr, bytes));
        self.transits
            .update(addr, |transit| transit.recall.take_if(|it| it.demand == Demand::Lend));
        if let Some(found) = found {
            self.deliver(cx, found, Source::Peer, None);
        }
    }

    /// Forgets a grant whose frame is gone, and commits the writes that waited for that.
    pub(in crate::primary) fn release(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        let is_unread = self.holdings.remove(addr).is_some_and(|it| it.fetched_from.is_some());
        cx.host.counters.reads_ahead_wasted += u64::from(is_unread);
        if self.transits.update(addr, |transit| transit.recall = None).is_some() {
            self.commit_block(cx, addr);
        }
    }

    /// Reads a block from flash to put it in RAM, unless that is already pointless.
    pub fn reload(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, purpose: Purpose) {
        let version = cx.disk.version(self.shard, addr);
        if self.may_cache(cx.now) && self.is_current(cx, addr, version) && self.is_absent(cx, addr)
        {
            cx.host.counters.reloads += 1;
            self.load(cx, addr, version, purpose);
        } else {
            self.warming.end_clearance(addr);
            cx.host.counters.dropped_overtaken += 1;
        }
    }
}
