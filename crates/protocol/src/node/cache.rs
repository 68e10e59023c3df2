//! Frames coming and going: installs, evictions and recalls.

use onecopy_wire::inspect::{FramePage, FrameRow, Scope};
use onecopy_wire::session::{Demand, Notice, Reason, ToServer};
use onecopy_wire::{BlockAddr, Bytes, ServerId, Time, Token, checksum};

use super::{Frame, Frames, Io, Node, NodeIo};
use crate::copies::{CopyEvent, scan_slots};
use crate::guard::Guard;
use crate::known_map::has_victim_cache;
use crate::server::Population;

/// Gives back a grant that has no frame.
pub(super) fn release<P>(
    io: &mut NodeIo<'_, P>,
    server: ServerId,
    addr: BlockAddr,
    token: Token,
    reason: Reason,
) {
    io.net.send(server, &ToServer::Notice(Notice { addr, token, reason, hits: 0, bytes: None }));
}

impl<F: Frames> Node<F> {
    /// Evicts a block now, if it is cached.
    pub fn evict(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let Some((frame, page, hits)) = self.remove_frame(io, addr) else { return };
        let session = self.shard(frame.lease.shard).session;
        let Some(session) = session.filter(|_| !self.is_hidden(frame)) else { return };
        let wanted = self.settings.population != Population::Reload
            && has_victim_cache(&self.volumes, addr.volume());
        let shed = wanted && io.net.is_backed_up(session.server);
        if shed && !Guard::ReleaseNeverShed.holds() {
            return;
        }
        let bytes = (wanted && !shed).then_some(Bytes(&page));
        let notice = Notice { addr, token: frame.token, reason: Reason::Evicted, hits, bytes };
        io.net.send_lazily(session.server, &ToServer::Notice(notice));
    }

    /// What the frames hold.
    pub fn inspect(&self, now: Time, scope: Scope) -> FramePage {
        let row = |addr| {
            let (frame, page) = self.frames.get(addr)?;
            let session = self.shards[frame.lease.shard.0 as usize].session;
            Some(FrameRow {
                addr,
                token: frame.token,
                version: frame.version,
                readable: !self.is_hidden(frame) && session.is_some_and(|it| now < it.until),
                intact: checksum(&*page) == frame.checksum,
            })
        };
        let (rows, next) = match scope {
            Scope::Block(addr) => (row(addr).into_iter().collect(), None),
            Scope::Page(from) => {
                scan_slots(from, self.frames.capacity(), |at| row(self.frames.frame_at(at)?.addr))
            }
        };
        FramePage { rows, next, counted: self.frames.occupied() as u64 }
    }

    /// Whether the frame's session is over.
    pub(super) fn is_hidden(&self, frame: Frame) -> bool {
        self.shards[frame.lease.shard.0 as usize].lease_key() != frame.lease
    }

    pub(super) fn install(&mut self, io: &mut Io<'_, F>, frame: Frame, page: F::Page) {
        let Frame { addr, token, version, lease, .. } = frame;
        self.remove_frame(io, addr);
        if self.frames.occupied() == self.frames.capacity() {
            let victim = self.frames.victim();
            self.evict(io, victim);
        }
        io.net.observe(CopyEvent::Installed { addr, token, version, lease });
        self.frames.install(frame, page);
        self.shard(lease.shard).held += 1;
    }

    pub(super) fn remove_frame(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
    ) -> Option<(Frame, F::Page, u8)> {
        let (frame, page, hits) = self.frames.remove(addr)?;
        io.net.observe(CopyEvent::Removed { addr, token: frame.token });
        let was_hidden = self.is_hidden(frame);
        let shard = &mut self.shards[frame.lease.shard.0 as usize];
        match was_hidden {
            true => self.sweep.unhide(&mut shard.hidden),
            false => shard.held -= 1,
        }
        Some((frame, page, hits))
    }

    pub(super) fn on_recall(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerId,
        addr: BlockAddr,
        token: Token,
        demand: Demand,
    ) {
        // Grants and recalls share one stream, so a grant without a frame will never get one.
        let Some((_, page)) = self.frames.get(addr).filter(|(frame, _)| frame.token == token)
        else {
            return release(io, server, addr, token, Reason::Recalled);
        };
        let bytes = Bytes(&page);
        if demand == Demand::Lend {
            let hits = self.frames.take_recent_hits(addr);
            return io.net.send(server, &ToServer::Lend { addr, token, hits, bytes });
        }
        let removed = Guard::RecallHidesFrame.holds().then(|| self.remove_frame(io, addr));
        let hits = removed.flatten().map_or(0, |(_, _, hits)| hits);
        let bytes = (demand == Demand::Surrender).then_some(bytes);
        let notice = Notice { addr, token, reason: Reason::Recalled, hits, bytes };
        io.net.send(server, &ToServer::Notice(notice));
    }
}
