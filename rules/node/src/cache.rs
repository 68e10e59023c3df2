//! Frames coming and going: installs, evictions and recalls.

use onecopy_wire::inspect::{FramePage, FrameRow, Scope};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::{Demand, Notice, Reason, ToServer};
use onecopy_wire::{Block, BlockAddr, Bytes, Time, Token, UNREAD, checksum};

use super::{Frame, Frames, Grant, Io, Node, NodeIo};
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::has_victim_cache;
use onecopy_protocol::settings::Population;
use onecopy_protocol::slices::scan_slots;

type Removed<F> = Option<(Frame, Option<<F as Frames>::Page>, u8)>;

/// Gives back a grant that has no frame.
pub(super) fn release<P>(
    io: &mut NodeIo<'_, P>,
    server: ServerLane,
    addr: BlockAddr,
    token: Token,
    reason: Reason,
) {
    io.net.send(server, &ToServer::Notice(Notice { addr, token, reason, hits: 0, bytes: None }));
}

impl<F: Frames + ?Sized> Node<F> {
    /// Evicts a block now, if it is cached.
    pub fn evict(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        self.drop_fetched(io, addr);
        let Some((frame, page, hits)) = self.revoke_frame(io, addr) else { return };
        // An engine may still be using its buffer, so nothing may take its place.
        let reason = if page.is_some() { Reason::Evicted } else { Reason::Unwanted };
        self.send_notice(io, frame, (reason, hits), page.as_deref());
    }

    /// Evicts the frames whose room other lanes have taken.
    pub fn shed(&mut self, io: &mut Io<'_, F>) {
        while let Some(victim) = self.frames.surplus() {
            self.evict(io, victim);
        }
    }

    /// Gives a block's frame back without its bytes, unless it is an engine's or is hidden.
    pub(super) fn drop_frame(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        if self.frames.get(addr).is_some_and(|(it, page)| page.is_some() && !self.is_hidden(it))
            && let Some((frame, _, hits)) = self.revoke_frame(io, addr)
        {
            self.send_notice(io, frame, (Reason::Unwanted, hits), None);
        }
    }

    /// An engine's buffer has the bytes of a write that is not sent yet, and may never be. So its grant
    /// must not vouch for it. An attached engine asks no grant for that.
    pub fn end_grant_for_write(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        if self.frames.are_engines()
            && !self.is_attached()
            && let Some((frame, ..)) = self.remove_frame(io, addr)
        {
            self.send_notice(io, frame, (Reason::Unwanted, 0), None);
        }
    }

    /// An engine has given a buffer up. Says whether its grant was still current.
    pub fn give_up(
        &mut self,
        io: &mut Io<'_, F>,
        grant: Grant,
        reason: Reason,
        bytes: Option<&Block>,
    ) -> bool {
        let removed = self.frames.block_of(grant).and_then(|addr| self.remove_frame(io, addr));
        let Some((frame, ..)) = removed else { return false };
        self.send_notice(io, frame, (reason, 0), bytes.filter(|_| frame.checksum != UNREAD));
        true
    }

    /// Nobody will collect the result of a take or a claim that got this grant. `from_ram` is what it
    /// took out of storage RAM, which returns there unless another call has the same grant.
    pub fn give_up_uncollected(
        &mut self,
        io: &mut Io<'_, F>,
        grant: Grant,
        from_ram: Option<&Block>,
    ) {
        let Some(addr) = self.frames.block_of(grant) else { return };
        if !self.frames.lose_taker(addr) {
            return;
        }
        if from_ram.is_some() {
            self.give_up(io, grant, Reason::Evicted, from_ram);
        } else {
            // The engine may have had the block before it asked.
            self.note_ungranted(addr);
            self.give_up(io, grant, Reason::Unwanted, None);
        }
    }

    pub(super) fn send_notice(
        &mut self,
        io: &mut Io<'_, F>,
        frame: Frame,
        (reason, hits): (Reason, u8),
        bytes: Option<&Block>,
    ) {
        let Frame { addr, token, .. } = frame;
        let session = self.shard(frame.lease.shard).session;
        let Some(session) = session.filter(|_| !self.is_hidden(frame)) else { return };
        let ships = match self.settings.population {
            Population::Ship => true,
            Population::Reload => false,
            Population::ByLoad => !self.link(session.server).congestion.is_on(io.now),
        };
        let wanted =
            (ships || self.is_attached()) && has_victim_cache(&self.volumes, addr.volume());
        let shed = wanted && io.net.is_backed_up(session.server);
        if shed && !Guard::ReleaseNeverShed.holds() {
            return;
        }
        let bytes = bytes.filter(|_| wanted && !shed).map(Bytes);
        if bytes.is_some() && self.link(session.server).congestion.is_quick() {
            self.idle.note_held(session.server);
        }
        let notice = Notice { addr, token, reason, hits, bytes };
        io.net.send_within(session.server, &ToServer::Notice(notice), self.traffic.patience());
    }

    /// What the frames hold.
    pub fn inspect(&self, now: Time, scope: Scope) -> FramePage {
        let row = |addr| {
            let fetched =
                || self.ahead.fetched.get(addr).map(|it| (it.frame, Some(it.page.clone())));
            let (frame, page) = self.frames.get(addr).or_else(fetched)?;
            let session = self.shards[frame.lease.shard.0 as usize].session;
            Some(FrameRow {
                addr,
                token: frame.token,
                version: frame.version,
                readable: !self.is_hidden(frame) && session.is_some_and(|it| now < it.until),
                intact: page.is_none_or(|page| checksum(&*page) == frame.checksum),
            })
        };
        let fetched = || self.ahead.fetched.blocks().map(|it| it.frame.addr);
        let (rows, next) = match scope {
            Scope::Blocks(addrs) => (addrs.into_iter().filter_map(row).collect(), None),
            Scope::Page(from) => {
                let (mut rows, next) =
                    scan_slots(from, self.frames.slots(), |at| row(self.frames.frame_at(at)?.addr));
                rows.extend(fetched().filter(|_| next.is_none()).filter_map(row));
                (rows, next)
            }
        };
        FramePage { rows, next, counted: (self.frames.occupied() + fetched().count()) as u64 }
    }

    /// Whether the frame's session is over.
    pub(super) fn is_hidden(&self, frame: Frame) -> bool {
        self.shards[frame.lease.shard.0 as usize].lease_key() != frame.lease
    }

    pub(super) fn install(&mut self, io: &mut Io<'_, F>, frame: Frame, page: F::Page) {
        let Frame { addr, token, version, lease, .. } = frame;
        self.remove_frame(io, addr);
        io.net.observe(CopyEvent::Installed { addr, token, version, lease });
        self.add_frame(io, frame, page);
    }

    /// Puts a copy that has been observed into the cache.
    pub(super) fn add_frame(&mut self, io: &mut Io<'_, F>, frame: Frame, page: F::Page) {
        if let Some(victim) = self.frames.make_room() {
            self.evict(io, victim);
        }
        self.frames.install(frame, page);
        self.ahead.note_granted(frame.addr);
        self.shard(frame.lease.shard).held += 1;
    }

    /// Makes a hidden frame readable again, under a new grant.
    pub(super) fn revive(&mut self, io: &mut Io<'_, F>, hidden: Frame, token: Token) {
        let Frame { addr, version, .. } = hidden;
        self.note_removed(io, hidden);
        let shard = self.shard(hidden.lease.shard);
        let lease = shard.lease_key();
        shard.held += 1;
        io.net.observe(CopyEvent::Installed { addr, token, version, lease });
        self.frames.regrant(Frame { token, lease, ..hidden });
    }

    pub(super) fn remove_frame(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) -> Removed<F> {
        self.frames.remove(addr).inspect(|&(frame, ..)| self.note_removed(io, frame))
    }

    /// Removes a frame that its owner would have kept.
    pub(super) fn revoke_frame(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) -> Removed<F> {
        self.frames.revoke(addr).inspect(|&(frame, ..)| {
            self.note_removed(io, frame);
            self.note_ungranted(addr);
        })
    }

    fn note_removed(&mut self, io: &mut Io<'_, F>, frame: Frame) {
        io.net.observe(CopyEvent::Removed { addr: frame.addr, token: frame.token });
        let was_hidden = self.is_hidden(frame);
        let shard = &mut self.shards[frame.lease.shard.0 as usize];
        match was_hidden {
            true => self.reclaimer.unhide(&mut shard.hidden),
            false => shard.held = shard.held.checked_sub(1).expect("the frame was counted"),
        }
    }

    pub(super) fn on_recall(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        token: Token,
        demand: Demand,
    ) {
        if self.recall_fetched(io, server, (addr, token), demand) {
            return;
        }
        // Grants and recalls share one stream, so a grant without a frame will never get one.
        let Some((_, page)) = self.frames.get(addr).filter(|(frame, _)| frame.token == token)
        else {
            return release(io, server, addr, token, Reason::Recalled);
        };
        let bytes = page.as_deref().map(Bytes);
        if demand == Demand::Lend {
            let hits = self.frames.take_recent_hits(addr);
            return io.net.send(server, &ToServer::Lend { addr, token, hits, bytes });
        }
        self.note_recall(addr);
        let removed = Guard::RecallHidesFrame.holds().then(|| self.revoke_frame(io, addr));
        let hits = removed.flatten().map_or(0, |(_, _, hits)| hits);
        let bytes = bytes.filter(|_| demand == Demand::Surrender);
        let notice = Notice { addr, token, reason: Reason::Recalled, hits, bytes };
        io.net.send(server, &ToServer::Notice(notice));
    }
}
