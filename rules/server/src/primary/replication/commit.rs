//! Commits writes: makes each visible and acknowledges it, once it is safe and no old copy is left.

use onecopy_protocol::guard::Guard;
use onecopy_wire::session::{Placement, Reply};
use onecopy_wire::{BlockAddr, Version};

use crate::disk::Ticket;
use crate::lane::host::Cx;
use crate::primary::cache::reads::Found;
use crate::primary::replication::follower::Follower;
use crate::primary::replication::log::Pending;
use crate::primary::{Phase, Primary};

impl Primary {
    /// Commits whatever has become durable on every disk that it must be on.
    pub fn commit_durable(&mut self, cx: &mut Cx<'_>) {
        if let Some(position) = self.last_stored(cx) {
            self.time_stored(cx, position);
            self.note_stored(cx, position);
        }
        if let Phase::Marking(ticket) = self.phase
            && self.is_safe(cx, ticket, self.start)
        {
            self.phase = Phase::Open;
            self.arrivals.note_opening(cx.host.nodes.advance_time());
            cx.host.beat_now(self.shard, self.partner);
            cx.resume(self.shard);
        }
        while let Some(write) = self.log.unexamined()
            && self.is_safe(cx, write.ticket, write.version)
        {
            let addr = write.caller.addr;
            self.log.note_examined(write.version);
            self.commit_block(cx, addr);
        }
        if self.phase == Phase::Open {
            cx.disk.note_committed(self.shard, Version::ZERO..=self.log.committed());
        }
    }

    /// Commits the block's writes in order, as far as they can.
    pub(in crate::primary) fn commit_block(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        while let Some(&version) = self.transits.writes(addr).first()
            && self.log.get(version).is_some_and(|write| self.is_safe(cx, write.ticket, version))
            && (self.holdings.get(addr).is_none() || !Guard::CommitAfterRecall.holds())
        {
            self.transits.update(addr, |transit| transit.writes.remove(0));
            let write = self.log.take(version).expect("it was just found");
            assert_eq!(write.caller.addr, addr, "a commit is of the block's first pending write");
            self.commit(cx, write);
        }
    }

    fn is_safe(&self, cx: &Cx<'_>, ticket: Ticket, version: Version) -> bool {
        !matches!(self.phase, Phase::Behind(_))
            && self.is_stored(cx, ticket, version)
            && self.is_witnessed(version)
            && self.is_leased(cx.now)
    }

    /// The last record that waits for no disk.
    fn last_stored(&self, cx: &Cx<'_>) -> Option<Version> {
        let mark = match self.phase {
            Phase::Marking(ticket) => Some((ticket, self.start)),
            _ => None,
        };
        let records = mark.into_iter().chain(self.log.pending().map(|it| (it.ticket, it.version)));
        let stored = records.take_while(|&(ticket, version)| self.is_stored(cx, ticket, version));
        stored.last().map(|(_, version)| version)
    }

    fn is_stored(&self, cx: &Cx<'_>, ticket: Ticket, version: Version) -> bool {
        let is_excused =
            |it: &Follower| it.member.server != self.partner && !Guard::CommitAfterNewcomer.holds();
        let is_mirrored = self
            .followers
            .iter()
            .all(|it| it.durable >= version || !it.is_awaited() || is_excused(it));
        (cx.is_durable(ticket) || !Guard::CommitAfterOwnDisk.holds())
            && (is_mirrored || !Guard::CommitAfterMirror.holds())
    }

    fn commit(&mut self, cx: &mut Cx<'_>, write: Pending) {
        assert!(self.phase == Phase::Open, "only an open term commits");
        let Pending { version, caller, .. } = write;
        let addr = caller.addr;
        let old_copy = cx.host.ram.find(addr);
        if let Some((slot, _)) = old_copy {
            cx.host.ram.remove(cx.net, slot);
        }
        if Guard::CommitEndsStaged.holds() {
            cx.unstage(addr);
        }
        cx.publish(write.ticket, addr);
        self.may_relieve |= write.block.is_none();
        let stored = write.stored.unwrap_or(cx.now);
        cx.host.counters.count_write(stored - caller.arrived, cx.now - stored);
        cx.host.by_volume.count(caller.addr, |it| it.writes += 1);
        cx.host.activity.write.add(cx.now - caller.arrived, 1);
        cx.host.review_due |= !self.hand_over.allows_writes();

        let mut grant = None;
        if let Some(content) = write.content()
            && self.may_cache(cx.now)
            && self.transits.writes(addr).is_empty()
            && !self.held.has(addr)
        {
            // The node whose turn is next would have to fetch it from this one, and recall it.
            let readership = old_copy
                .and_then(|(_, resident)| resident.readership)
                .or_else(|| self.turns.bars(caller.sender.conn, addr).then(Default::default));
            if write.placement == Placement::Evict {
                cx.host.ram.note_eviction(addr, 0);
            }
            match write.placement {
                Placement::Keep if readership.is_none() => {
                    grant = self.grant(cx, caller, (version, content.checksum));
                }
                Placement::Keep | Placement::Evict if cx.host.caches(addr) => {
                    self.populate(cx, Found { addr, version, content }, readership);
                }
                _ => {}
            }
        }
        cx.reply(caller, grant, Reply::Written(version));
        for loser in write.conflicts {
            cx.reply(loser, None, Reply::Conflict(version));
        }
        self.note_write_ended(cx, addr);
    }
}
