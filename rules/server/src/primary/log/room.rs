//! Whether the log, the disks and the links have room for another write.

use onecopy_protocol::timing::{HEARTBEAT, TICK};
use onecopy_protocol::versions;
use onecopy_wire::BlockAddr;
use onecopy_wire::session::Failure;

use onecopy_wire::ServerId;

use super::Log;
use super::follower::Follower;
use crate::lane::host::Cx;

/// While its link has a long queue, a newcomer may lack so many writes before writers are pushed back.
const QUEUED_TRAIL: usize = 8;

impl Log {
    /// Why a write or a discard cannot be ordered, however long it waits.
    pub fn refusal(&self, cx: &Cx<'_>, addr: BlockAddr, has_bytes: bool) -> Option<Failure> {
        if self.pending.next_version() > versions::LAST {
            return Some(Failure::OutOfVersions);
        }
        let is_full = |it: &Follower| it.is_in_sync() && it.is_full(cx, self.shard);
        match has_bytes {
            true => cx.disk.is_full() || self.followers.iter().any(is_full),
            false => !cx.disk.has_room_to_discard(self.shard, addr),
        }
        .then_some(Failure::DiskFull)
    }

    pub fn is_full(&self) -> bool {
        self.pending.is_full()
    }

    pub fn has_silent_follower(&self, cx: &Cx<'_>) -> bool {
        let heard = |server| cx.host.partners.of(self.shard, server).heard;
        let mut awaited = self.followers.iter().filter(|it| it.takes_writes());
        awaited.any(|it| cx.now - heard(it.member.server) > HEARTBEAT + 2 * TICK)
    }

    /// A follower that is full is about to be dropped, or to be in sync.
    pub fn has_room_for_block(&self, cx: &Cx<'_>) -> bool {
        cx.disk.has_room()
            && !self.followers.iter().any(|it| it.is_full(cx, self.shard))
            && !self.is_backed_up(cx)
    }

    /// Whether some follower's link has more than it can soon carry, or its disk trails far behind.
    /// A newcomer counts too, or steady writes could keep it out for ever.
    fn is_backed_up(&self, cx: &Cx<'_>) -> bool {
        let link = |it: &Follower| cx.host.partners.lanes.locate(it.member.server, self.shard);
        let mut takers = self.followers.iter().filter(|it| it.takes_writes());
        takers.any(|it| self.trails_far(cx, it) || cx.net.is_backed_up(link(it)))
    }

    /// Whether writes are being refused, while this server is a newcomer that trails far behind.
    pub fn is_held_up_by(&self, cx: &Cx<'_>, server: ServerId) -> bool {
        let mut takers = self.followers.iter().filter(|it| it.takes_writes());
        takers.any(|it| it.member.server == server && self.trails_far(cx, it))
            && cx.host.admission.holds_a_writer(cx.now)
    }

    /// No commit waits for a newcomer, so credit does not bound what is on its way there.
    fn trails_far(&self, cx: &Cx<'_>, follower: &Follower) -> bool {
        if follower.is_awaited() {
            return false;
        }
        let (partners, to) = (&cx.host.partners, follower.member.server);
        let limit = match partners.of(self.shard, to).health.queue() > HEARTBEAT {
            true => QUEUED_TRAIL,
            false => cx.host.pacer.trail(partners.lanes.locate(to, self.shard)),
        };
        self.pending.count_after(follower.durable) >= limit
    }
}
