//! Has every lane of a server lend each lane's [hottest block](super::hot_block).

use onecopy_protocol::guard::Guard;
use onecopy_wire::session::{Reply, Source, ToNode};
use onecopy_wire::{Bytes, Content, Time, Token};

use super::hot_block::{HotBlock, Showing};
use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::sessions::Caller;

impl Shards {
    /// Call it at each tick.
    pub(crate) fn show_hottest(&self, cx: &mut Cx<'_>) {
        if cx.host.siblings.is_empty() {
            return;
        }
        let (hottest, least) = (&mut cx.host.ram.hottest, cx.host.settings.hot_loans);
        // This lane sees only its share of the loans of a block that is shown.
        let shown =
            hottest.showing.as_ref().map_or(0, |it| it.loans) * cx.host.lanes.count() as u32;
        let (slot, loans) = hottest.take_leader();
        if loans >= least.max(2 * shown + 1) {
            cx.host.ram.hottest.showing = cx.show(slot);
        } else if 4 * shown < least {
            hottest.withdraw();
        }
        let Some(showing) = &mut cx.host.ram.hottest.showing else { return };
        let primary = self.by_id.get(&self.id_of(showing.block.addr)).and_then(|it| it.primary());
        match primary.and_then(|it| it.log.lends_until(cx.now)) {
            Some(until) if Guard::HotBlockNeedsLease.holds() => showing.tick(until),
            Some(_) => showing.tick(Time::NEVER),
            None => cx.host.ram.hottest.withdraw(),
        }
    }
}

impl Cx<'_> {
    fn show(&mut self, slot: u32) -> Option<Showing> {
        let addr = self.host.ram.blocks_in(slot as usize..slot as usize + 1).next()?;
        let (slot, resident) = self.open_in_ram(addr)?;
        let (ticket, version) = (self.host.next_token(), resident.version);
        let Content { checksum, bytes } = self.host.ram.content(slot, resident);
        let (bytes, shown, until) = (*bytes.0, self.now, 0.into());
        Some(Showing::new(HotBlock { addr, version, checksum, bytes, ticket, shown, until }))
    }

    /// A limited node gets no ticket, as each version that it is shown needs its primary's proof.
    pub fn note_loan(&mut self, Caller { sender, addr, .. }: Caller, slot: u32) {
        if let Some(ticket) = self.host.ram.hottest.note_loan(addr, slot, sender.conn)
            && sender.account.is_none()
        {
            self.net.to_node(sender.conn, &ToNode::Hot(addr, ticket));
        }
    }

    /// Answers a node that has a ticket from another lane.
    pub fn lend_for_sibling(&mut self, caller: Caller, ticket: Token, is_check: bool) {
        let host = &mut *self.host;
        let mut shown = host.siblings.last().filter_map(|it| it?.hot_block.as_deref());
        let block = shown.find(|it| (it.addr, it.ticket) == (caller.addr, ticket)).filter(|it| {
            it.stands(self.now) && it.shown > host.clock_jumped && caller.sender.account.is_none()
        });
        host.counters.ram_hits += u64::from(block.is_some());
        host.counters.loans += u64::from(block.is_some());
        host.counters.version_checks += u64::from(block.is_some() && is_check);
        let reply = match block {
            _ if is_check => Reply::Checked(block.map(|it| it.version)),
            Some(it) => {
                let content = Content { checksum: it.checksum, bytes: Bytes(&it.bytes) };
                Reply::Block { version: it.version, source: Source::Ram, content }
            }
            None => Reply::Skipped,
        };
        self.net.to_node(caller.sender.conn, &caller.reply(host.nodes.time(), None, reply));
    }
}
