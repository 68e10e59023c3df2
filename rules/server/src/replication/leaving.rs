//! A server that was asked to stop gives its shards to its partners first.
//!
//! It hands over what it leads and is dropped from what it mirrors, and serves in full until then.
//! Two partners that are both leaving change nothing, so a cluster that stops keeps its mirrors.
//!
//! One whose files have gone leaves the same way. But its open files may hold a last copy, so it
//! stays for as long as it takes to give that to a partner, and orders no write meanwhile.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::map::{Change, ShardEntry};
use onecopy_wire::{Member, ServerId, ShardId, Time};

use crate::cache::RamWalk;
use crate::lane::host::{Cx, Host};
use crate::{Server, ServerIo};

/// Enough for a frozen node's lease to run out. Without coordinators no wait would be enough.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);

impl Server {
    /// Begins to leave. Go on with events until [`Self::has_left`].
    pub fn leave(&mut self, io: &mut ServerIo<'_>) {
        self.host.is_asked_to_stop = true;
        self.begin_to_leave(io);
    }

    /// Its files are still open, but its next start will not find them. Go on with events until
    /// [`Self::has_left`].
    pub fn evacuate(&mut self, io: &mut ServerIo<'_>) {
        if Guard::FilelessServerEvacuates.holds() {
            self.host.is_fileless = true;
            self.begin_to_leave(io);
        }
    }

    fn begin_to_leave(&mut self, io: &mut ServerIo<'_>) {
        self.handle(io, |_, cx| {
            cx.host.leaving_since.get_or_insert(cx.now);
            cx.host.beat_all_now();
        });
    }

    /// Whether it leaves, and nothing more is gained by running on.
    pub fn has_left(&self, now: Time) -> bool {
        let host = &self.host;
        let Some(since) = host.leaving_since else { return false };
        if !host.is_asked_to_stop {
            return !self.shards.by_id.values().any(|it| it.entry.has_in_sync(host.me.server));
        }
        let mut paired = self.shards.by_id.values().filter(|shard| {
            shard.entry.mirror.is_some() && shard.entry.in_sync().any(|member| member == host.me)
        });
        host.health.disk().is_hung()
            || now - since > HAND_OVER_TIMEOUT + RamWalk::lap_time(&host.ram)
            || !paired.any(|shard| host.can_relieve(&shard.entry))
    }
}

impl Host {
    /// Whether the shard's other server is there, and stays.
    fn can_relieve(&self, entry: &ShardEntry) -> bool {
        let partner = self.partners.of(entry.shard, entry.partner_of(self.me.server));
        partner.live(&self.stalls).is_some() && !partner.is_leaving()
    }
}

impl Cx<'_> {
    /// One that leaves takes no shard, except to pass it on. Even then it does not throw out a
    /// partner that is away, whose disk is the better copy.
    pub fn may_propose(&self, entry: &ShardEntry, change: Change) -> bool {
        let partner = entry.partner_of(self.host.me.server);
        self.host.leaving_since.is_none()
            || matches!(change, Change::Floor(_))
            || self.host.is_fileless
                && (!entry.has_in_sync(partner) || self.host.can_relieve(entry))
    }

    /// Throwing that partner out for a resync would leave only deleted files in sync meanwhile,
    /// or a disk that fails its reads.
    pub fn is_unfit_beside_restarted(&self, entry: &ShardEntry) -> bool {
        // A new process shows in its link's hello, before it has said a word.
        let has_restarted =
            |member: Member| self.host.partners.of(entry.shard, member.server).has_replaced(member);
        (self.host.is_fileless || !self.conduct().goes_on_alone)
            && entry.in_sync().any(|it| it == self.host.me)
            && entry.in_sync().any(|it| it != self.host.me && has_restarted(it))
            && Guard::FilelessServerDefers.holds()
    }

    /// Whether this server leaves while `partner` stays.
    pub fn leaves_to(&self, shard: ShardId, partner: ServerId) -> bool {
        self.leaves_first(
            self.host.leaving_since,
            self.host.partners.of(shard, partner).leaving_since,
        )
    }

    /// Whether `partner` leaves while this server stays.
    pub fn is_left_by(&self, shard: ShardId, partner: ServerId) -> bool {
        self.leaves_first(
            self.host.partners.of(shard, partner).leaving_since,
            self.host.leaving_since,
        )
    }

    /// Servers that are stopped together get a heartbeat's time to learn that.
    fn leaves_first(&self, one: Option<Time>, other: Option<Time>) -> bool {
        one.is_some_and(|since| self.now - since >= HEARTBEAT) && other.is_none()
    }
}
