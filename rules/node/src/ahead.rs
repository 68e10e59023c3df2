//! Acts on hints, and keeps the blocks that were fetched until their readers come.
//!
//! Such a block has a grant like any frame, but is not in the cache. So a hit knows nothing of it,
//! its first read is still seen as a miss, and it displaces nothing until a reader keeps it.

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::{Action, Demand, Notice, Reason, Source, ToServer};
use onecopy_wire::{BlockAddr, Bytes, ShardId, Token};
use rustc_hash::FxHashMap;

use super::queue::Queue;
use super::{Frame, Frames, Io, Node, Operation, Outcome};
use onecopy_protocol::ahead::{AheadBuffer, Hint, node_room};
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::is_deleted;

/// Beyond its share of the node's room, a lane may hold a few stripes, as they fall unevenly.
const LANE_SLACK: usize = 64;

pub(super) struct Fetched<P> {
    pub frame: Frame,
    pub page: P,
    /// The tier that answered.
    pub source: Source,
    /// A reader was waiting when it came.
    pub is_late: bool,
}

pub(super) struct Ahead<P> {
    pub fetched: AheadBuffer<Fetched<P>>,
    /// A bit for each block that an attached engine may have in its buffers, although it has no frame.
    /// Only a grant clears one, so the volume's size is the bound: about half a byte a block.
    ungranted: FxHashMap<u64, u64>,
}

impl<P> Default for Ahead<P> {
    fn default() -> Self {
        let (fetched, ungranted) = Default::default();
        Self { fetched, ungranted }
    }
}

impl<P> Ahead<P> {
    fn note_ungranted(&mut self, addr: BlockAddr) {
        let (word, bit) = word_and_bit(addr);
        *self.ungranted.entry(word).or_default() |= bit;
    }

    pub fn note_granted(&mut self, addr: BlockAddr) {
        let (word, bit) = word_and_bit(addr);
        if let Some(bits) = self.ungranted.get_mut(&word) {
            *bits &= !bit;
            if *bits == 0 {
                self.ungranted.remove(&word);
            }
        }
    }

    fn is_ungranted(&self, addr: BlockAddr) -> bool {
        let (word, bit) = word_and_bit(addr);
        self.ungranted.get(&word).is_some_and(|bits| bits & bit != 0)
    }
}

fn word_and_bit(addr: BlockAddr) -> (u64, u64) {
    (addr.0 / 64, 1 << (addr.0 % 64))
}

impl<F: Frames + ?Sized> Node<F> {
    /// Asks for the hint's blocks, as far as there is room here and on the link. Not for an engine.
    pub fn fetch(&mut self, io: &mut Io<'_, F>, hint: Hint) {
        let room = node_room(self.frames.capacity());
        let limit = room.min(room / self.shares.count() + LANE_SLACK);
        let Some(server) = self.server_for_hint(io, hint) else { return };
        for addr in hint.addrs() {
            if self.has_or_awaits(addr) {
                continue;
            } else if !self.link(server).flows.has_room_ahead(addr) {
                return;
            }
            let Ok(displaced) = self.ahead.fetched.reserve(addr, io.now, limit) else { return };
            if let Some(unused) = displaced {
                self.give_back(io, unused);
            }
            let action = Action::Fetch { is_scan: hint.is_scan };
            let request = self.send_request(io, server, addr, action, 0);
            self.queues.insert(addr, Queue { in_flight: Some(request), ..Queue::default() });
        }
    }

    /// Has the primary read the hint's blocks, and keep them for the requests to come.
    pub fn stage(&mut self, io: &mut Io<'_, F>, hint: Hint) {
        let Some(server) = self.server_for_hint(io, hint) else { return };
        let blocks = hint.addrs().filter(|&addr| self.surely_lacks(addr)).map(Hint::bit).sum();
        if blocks != 0 && self.link(server).flows.has_room_ahead(hint.first) {
            self.send_action(io, server, hint.first, Action::Stage { blocks });
        }
    }

    /// Has the primary load into storage RAM those of `addrs` that this node lacks.
    pub(super) fn on_offer(&mut self, io: &mut Io<'_, F>, server: ServerLane, addrs: &[BlockAddr]) {
        for &addr in addrs {
            if self.shard(self.shard_of(addr)).primary() == Some(server) && self.surely_lacks(addr)
            {
                self.send_action(io, server, addr, Action::Warm);
            }
        }
    }

    /// A caller has the block with no frame. Only an attached engine may go on using that.
    pub(super) fn note_ungranted(&mut self, addr: BlockAddr) {
        if self.is_attached() && self.frames.are_engines() {
            self.ahead.note_ungranted(addr);
        }
    }

    /// The primary cannot know of a hidden frame, nor of a buffer that has no grant.
    fn surely_lacks(&self, addr: BlockAddr) -> bool {
        // Until an attachment starts, the one before it may trust its buffers.
        let is_too_early = self.lacks_attachment();
        let may_hold = is_too_early || self.has_or_awaits(addr) || self.ahead.is_ungranted(addr);
        !may_hold || !Guard::HintSkipsOwnBuffers.holds()
    }

    fn server_for_hint(&mut self, io: &mut Io<'_, F>, hint: Hint) -> Option<ServerLane> {
        let is_live = !is_deleted(&self.volumes, hint.first);
        is_live.then(|| self.reach_primary(io, self.shard_of(hint.first)))?
    }

    fn has_or_awaits(&self, addr: BlockAddr) -> bool {
        self.queues.contains_key(&addr)
            || self.frames.get(addr).is_some()
            || self.ahead.fetched.get(addr).is_some()
    }

    /// A fetch has brought its grant, and its place awaits it.
    pub(super) fn keep_fetched(&mut self, io: &mut Io<'_, F>, fetched: Fetched<F::Page>) {
        let Frame { addr, token, version, lease, .. } = fetched.frame;
        io.net.observe(CopyEvent::Installed { addr, token, version, lease });
        self.ahead.fetched.fill(addr, fetched);
    }

    /// Answers the first waiters from a fetched block, or else gives it back before their request.
    pub(super) fn use_fetched(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) {
        let readers = queue.readers();
        if queue.waiters.is_empty() || readers == 0 && !Guard::RequestDropsFetched.holds() {
            return;
        }
        let Some(fetched) = self.ahead.fetched.take(addr).flatten() else { return };
        let Fetched { frame, ref page, source, is_late } = fetched;
        let session = self.shard(frame.lease.shard).session;
        let is_leased = session.is_some_and(|it| io.now < it.until);
        if readers == 0 || !is_leased && Guard::FetchedNeedsLease.holds() {
            return self.give_back(io, fetched);
        }
        let (version, shown) = (frame.version, if is_late { source } else { Source::Ahead });
        let outcome = Outcome::Read { page: page.clone(), version, source: shown };
        let is_kept =
            queue.waiters[..readers].iter().any(|it| matches!(it.operation, Operation::Read));
        if let Some(session) = session {
            let used = ToServer::Used { addr, token: frame.token, is_kept };
            io.net.send_within(session.server, &used, self.traffic.patience());
        }
        match is_kept {
            true => self.add_frame(io, frame, fetched.page),
            false => self.give_back(io, fetched),
        }
        for waiter in queue.waiters.drain(..readers) {
            io.net.complete(waiter.op, outcome.clone());
        }
    }

    /// Gives a fetched block up, whatever is demanded. Says whether the grant was such a block's.
    pub(super) fn recall_fetched(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        (addr, token): (BlockAddr, Token),
        demand: Demand,
    ) -> bool {
        if self.ahead.fetched.get(addr).is_none_or(|it| it.frame.token != token)
            || !Guard::RecallDropsFetched.holds()
        {
            return false;
        }
        let Fetched { page, .. } = self.ahead.fetched.take(addr).flatten().expect("it is here");
        io.net.observe(CopyEvent::Removed { addr, token });
        let bytes = (demand != Demand::Drop).then(|| Bytes(&page));
        let notice = Notice { addr, token, reason: Reason::Recalled, hits: 0, bytes };
        io.net.send(server, &ToServer::Notice(notice));
        true
    }

    /// The shard's session has ended. Its fetched blocks are not worth reclaiming.
    pub(super) fn void_fetched(&mut self, io: &mut Io<'_, F>, shard: ShardId) {
        if Guard::SessionEndsFetched.holds() {
            let fetched = self.ahead.fetched.blocks().map(|it| it.frame.addr);
            for addr in Vec::from_iter(fetched.filter(|&addr| self.shard_of(addr) == shard)) {
                self.drop_fetched(io, addr);
            }
        }
    }

    pub(super) fn drop_fetched_of_deleted_volumes(&mut self, io: &mut Io<'_, F>) {
        for fetched in self.ahead.fetched.take_all(|addr| is_deleted(&self.volumes, addr)) {
            self.give_back(io, fetched);
        }
    }

    pub(super) fn drop_fetched(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        if self.ahead.fetched.get(addr).is_some()
            && let Some(fetched) = self.ahead.fetched.take(addr).flatten()
        {
            self.give_back(io, fetched);
        }
    }

    /// What was taken out of storage RAM returns there.
    pub(super) fn give_back(&mut self, io: &mut Io<'_, F>, it: Fetched<F::Page>) {
        io.net.observe(CopyEvent::Removed { addr: it.frame.addr, token: it.frame.token });
        match it.source {
            Source::Ram => self.send_notice(io, it.frame, (Reason::Evicted, 0), Some(&it.page)),
            _ => self.send_notice(io, it.frame, (Reason::Unwanted, 0), None),
        }
    }
}
