//! Spreads the reads of a hot block over all lanes of its server.
//!
//! Such a read can only bring a loan, so it may be given up at any time. It is, if its lane is slow
//! to answer, and the primary's lane is then asked.

use onecopy_protocol::timing::{REDIAL, TICK};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::Action;
use onecopy_wire::{BlockAddr, LaneId, ServerId, Term, Time, Token};
use rustc_hash::FxHashMap;

use super::queue::InFlight;
use super::{Frames, Io, Node};

/// One for each of the servers' lanes that has a hot block, and for a moment one more.
pub(super) type HotBlocks = FxHashMap<BlockAddr, HotBlock>;

pub(super) struct HotBlock {
    /// With the term that gave it, until a lane refuses it.
    ticket: Option<(Term, Token)>,
    pub server: ServerId,
    told: Time,
    turn: u8,
}

impl<F: Frames + ?Sized> Node<F> {
    pub(super) fn on_hot(&mut self, now: Time, server: ServerLane, addr: BlockAddr, ticket: Token) {
        // It comes just before a reply. A request of an earlier term has been given up.
        let request = self.queues.get(&addr).and_then(|it| it.in_flight);
        if request.is_some_and(|it| it.server == server) && self.generation().is_none() {
            let ticket = Some((self.shard(self.shard_of(addr)).entry.term, ticket));
            let turn = self.hot.get(&addr).map_or(0, |it| it.turn);
            self.hot.insert(addr, HotBlock { ticket, server: server.server, told: now, turn });
        }
    }

    pub(super) fn drop_ticket(&mut self, addr: BlockAddr) {
        self.hot.get_mut(&addr).into_iter().for_each(|it| it.ticket = None);
    }

    /// Sends a read to another lane than the `primary`'s, if it is that one's turn.
    pub(super) fn borrow(
        &mut self,
        io: &mut Io<'_, F>,
        primary: ServerLane,
        addr: BlockAddr,
        covers: usize,
    ) -> Option<InFlight> {
        let hot = self.hot.get_mut(&addr)?;
        let (term, ticket) = hot.ticket?;
        hot.turn = (hot.turn + 1) % self.lanes.of(primary.server).count() as u8;
        let server = ServerLane { lane: LaneId(hot.turn), ..primary };
        if server == primary
            || !self.reach(io, server)
            || io.now < self.link(server).lends_from
            || self.frames.get(addr).is_some()
            || self.shard(self.shard_of(addr)).entry.term != term
        {
            return None;
        }
        let id = self.send_action(io, server, addr, Action::Borrow { ticket, is_check: false });
        Some(InFlight { ticket: Some(ticket), ..InFlight::new(id, server, io.now, covers) })
    }

    /// Call it at each tick.
    pub(super) fn tend_borrowing(&mut self, now: Time) {
        self.hot.retain(|addr, hot| {
            let queue = self.queues.get_mut(addr);
            let Some(queue) = queue.filter(|it| it.in_flight.is_some_and(|it| it.ticket.is_some()))
            else {
                return now - hot.told < REDIAL;
            };
            let InFlight { server, sent, .. } = queue.in_flight.expect("it was just found");
            let link = self.links.get_mut(&server);
            if link.as_ref().is_none_or(|it| now - sent > TICK + 2 * it.round_trip) {
                link.into_iter().for_each(|it| it.lends_from = now + REDIAL);
                queue.waiters.iter_mut().for_each(|it| it.check = None);
                (queue.in_flight, self.has_unsent) = (None, true);
            }
            true
        });
    }
}
