//! What holders send back, and how evicted blocks reach RAM.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::Population;
use onecopy_wire::session::{Action, Demand, Notice, Reason, Source};
use onecopy_wire::{BlockAddr, Bytes, Content, NodeId, Token};

use super::Directory;
use super::holdings::Holding;
use super::reads::{Found, Landing};
use crate::lane::host::Cx;
use crate::lane::purpose::Purpose;
use crate::primary::log::Log;
use crate::sessions::Caller;

/// A grant that has come back, and whose block has yet to land.
pub(crate) struct Returned {
    holding: Holding,
    populates: bool,
    is_overtaken: bool,
}

impl Holding {
    /// The holder's bytes, if they are still those that it was granted.
    fn verify<'a>(&self, addr: BlockAddr, bytes: Bytes<'a>) -> Option<Found<'a>> {
        let content = Content { checksum: self.checksum, bytes };
        let is_intact = content.is_intact() || !Guard::ShippedBytesChecked.holds();
        is_intact.then_some(Found { addr, version: self.version, content })
    }
}

impl Directory {
    /// Frees the grant that a notice names. Its block's writes may then commit.
    pub fn take_back(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        node: NodeId,
        notice: Notice<'_>,
    ) -> Option<Returned> {
        let Notice { addr, token, reason, hits, .. } = notice;
        let names_grant = |it: &&Holding| {
            (it.node, it.token) == (node, token) || !Guard::NoticeNamesGrant.holds()
        };
        let Some(&holding) = self.holdings.get(addr).filter(names_grant) else {
            cx.host.counters.late_notices += 1;
            return None;
        };
        let has_room = cx.host.ram.has_room();
        let populates = (reason == Reason::Evicted || reason == Reason::Scanned && has_room)
            && cx.host.caches(addr);
        if matches!(reason, Reason::Evicted | Reason::Scanned) {
            cx.host.counters.evictions += 1;
            cx.host.ram.note_eviction(addr, hits);
        }
        self.release(cx, addr);
        Some(Returned { holding, populates, is_overtaken: log.is_writing(addr) })
    }

    /// Gives what a holder has sent back to the block's readers, or to RAM.
    pub fn land(&mut self, cx: &mut Cx<'_>, log: &Log, returned: Returned, notice: Notice<'_>) {
        let (Returned { holding, populates, is_overtaken }, addr) = (returned, notice.addr);
        cx.host.ram.fetch_ahead();
        let bytes = notice.bytes.filter(|_| populates || notice.reason != Reason::Scanned);
        match bytes.map(|bytes| holding.verify(addr, bytes)) {
            Some(Some(found)) => {
                let landing = match holding.contention.is_shared(cx.host.settings.sharing) {
                    true => Landing::Shared,
                    false => Landing::ReaderOrRam,
                };
                let landed =
                    self.deliver(cx, log, found, Source::Peer, (!is_overtaken).then_some(landing));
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
        log: &Log,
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
            self.deliver(cx, log, found, Source::Peer, None);
        }
    }

    /// Forgets a grant whose frame is gone.
    pub(super) fn release(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        let is_unread = self.holdings.remove(addr).is_some_and(|it| it.fetched_from.is_some());
        cx.host.counters.reads_ahead_wasted += u64::from(is_unread);
        self.transits.update(addr, |transit| transit.recall = None);
    }

    /// Reads a block from flash to put it in RAM, unless that is already pointless.
    pub fn reload(&mut self, cx: &mut Cx<'_>, log: &Log, addr: BlockAddr, purpose: Purpose) {
        let version = cx.version(self.shard, addr);
        if log.may_cache(cx.now) && log.shows(cx, addr, version) && self.is_absent(cx, addr) {
            cx.host.counters.reloads += 1;
            self.load(cx, addr, version, purpose);
        } else {
            self.warming.end_clearance(addr);
            cx.host.counters.dropped_overtaken += 1;
        }
    }

    /// Call it first for each request. Says whether that has freed the block's grant.
    #[inline]
    pub fn note_request(&mut self, cx: &mut Cx<'_>, caller: Caller, action: Action<'_>) -> bool {
        self.warming.note_request(caller.addr);
        // A node never asks for a block whose grant it still uses. But a check may cross a grant.
        let is_holder = |it: &Holding| it.node == caller.sender.node;
        if let Action::Write(write) = action
            && write.keeps_frame.0
        {
            let holding = self.holdings.get_mut(caller.addr).filter(|it| is_holder(it));
            holding.into_iter().for_each(|it| it.is_kept = true);
            return false;
        }
        let is_check =
            matches!(action, Action::Check | Action::Glance) && Guard::CheckFreesNoGrant.holds();
        let keeps_frame = matches!(
            action,
            Action::Settle | Action::Turn { .. } | Action::Confirm(_) | Action::ReadAt(_)
        );
        let is_hint = matches!(action, Action::Fetch { .. } | Action::Stage { .. } | Action::Warm)
            && Guard::HintFreesNoGrant.holds();
        let frees = !(is_check || is_hint || keeps_frame)
            && self.holdings.get(caller.addr).is_some_and(is_holder);
        if frees {
            self.release(cx, caller.addr);
        }
        frees
    }
}
