//! The servers that take a primary's writes, and their way into and out of the in-sync set.
//!
//! While a shard moves there are two: the mirror, and the newcomer that will take its place.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::{Change, ShardEntry};
use onecopy_wire::peer::{PeerMessage, Record, ReportedRole, ToMirror, ToPrimary};
use onecopy_wire::{Member, ServerId, ShardId, Time, Version};

use super::resync::Resync;
use super::{Log, Phase};
use crate::disk::Stage;
use crate::health::Part;
use crate::lane::host::Cx;
use crate::replication::partner::ReportedRoles;

/// How long after a failed resync the next may begin.
const RESYNC_BACK_OFF: Duration = Duration::from_millis(500);

pub(super) enum SyncState {
    Copying(Resync),
    /// It may be in the map, or never get there. Only a new membership tells.
    Proposed,
    InSync,
}

/// It is sent every write, unless it is only being relieved.
pub(super) struct Follower {
    pub member: Member,
    pub sync_state: SyncState,
    /// It holds every write up to here.
    pub durable: Version,
    /// It has flushed those up to here, and may have yet to seal them.
    flushed: Version,
    /// The end of its last lease, and the roster revision that it had then.
    pub lease: (Time, u64),
    /// It has refused a record or ceased to follow, and needs a resync.
    has_diverged: bool,
    /// Records may have been lost with a link, or passed over for want of room.
    needs_resend: bool,
}

impl Follower {
    pub fn new(member: Member, durable: Version, sync_state: SyncState) -> Self {
        let (flushed, lease) = (Version::ZERO, (Time::ZERO, 0));
        Self {
            member,
            sync_state,
            durable,
            flushed,
            lease,
            has_diverged: false,
            needs_resend: false,
        }
    }

    /// How far its disk has come. Outside the map, its start could not [prove](crate::disk::surely_flushed) a flush.
    pub fn reached(&self, stage: Stage) -> Version {
        match stage {
            Stage::Flushed if self.is_in_sync() => self.flushed.max(self.durable),
            Stage::Flushed | Stage::Sealed => self.durable,
        }
    }

    pub fn may_be_in_map(&self) -> bool {
        !matches!(self.sync_state, SyncState::Copying(_))
    }

    pub fn is_in_sync(&self) -> bool {
        matches!(self.sync_state, SyncState::InSync)
    }

    pub fn is_settled(&self) -> bool {
        self.is_in_sync() && !self.has_diverged && !self.needs_resend
    }

    pub fn takes_writes(&self) -> bool {
        !matches!(&self.sync_state, SyncState::Copying(resync) if resync.is_relief)
    }

    /// Whether commits wait for its disk. They begin to just before its resync ends.
    pub fn is_awaited(&self) -> bool {
        !matches!(&self.sync_state, SyncState::Copying(resync) if resync.awaited_after.is_none())
    }

    /// Whether it has no space for the writes that it takes, or for its resync.
    pub fn is_full(&self, cx: &Cx<'_>, shard: ShardId) -> bool {
        let partner = cx.host.partners.of(shard, self.member.server);
        self.takes_writes()
            && if self.may_be_in_map() { partner.disk_full } else { partner.is_nearly_full }
    }

    fn has_failed(&self, cx: &Cx<'_>, shard: ShardId) -> bool {
        let part = if self.is_in_sync() { Part::Mirror } else { Part::Newcomer };
        self.has_diverged
            || !self.is_in_sync() && self.is_full(cx, shard)
            || cx.has_failed(shard, self.member, part)
            || cx.is_left_by(shard, self.member.server)
    }
}

impl Log {
    pub fn is_followed_by(&self, member: Member) -> bool {
        self.followers.iter().any(|follower| follower.member == member)
    }

    pub fn has_proposed(&self, server: ServerId) -> bool {
        let mut proposed =
            self.followers.iter().filter(|it| matches!(it.sync_state, SyncState::Proposed));
        proposed.any(|it| it.member.server == server)
    }

    pub fn is_alone(&self) -> bool {
        self.followers.is_empty()
    }

    /// Whether a follower is on its way into the in-sync set.
    pub fn has_newcomer(&self) -> bool {
        self.followers.iter().any(|it| !it.is_in_sync())
    }

    pub(super) fn follower(&mut self, server: ServerId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.member.server == server)
    }

    /// Whether there is an in-sync mirror that seems well.
    pub fn has_mirror(&self, cx: &Cx<'_>) -> bool {
        self.followers.iter().any(|it| {
            it.is_in_sync()
                && !it.has_diverged
                && cx.host.live_partner(self.shard, self.partner) == Some(it.member)
        })
    }

    /// Whether a write would be only on a disk that does not give blocks back.
    pub fn lacks_a_working_disk(&self, cx: &Cx<'_>) -> bool {
        !cx.conduct().goes_on_alone
            && !self.keeps_mirror(cx)
            && Guard::FailingDiskNeedsMirror.holds()
    }

    /// One that is being dropped may already be out of the map, and never store the next write.
    fn keeps_mirror(&self, cx: &Cx<'_>) -> bool {
        self.has_mirror(cx)
            && !self.followers.iter().any(|it| it.is_in_sync() && it.has_failed(cx, self.shard))
    }

    /// No write past this has committed, as the in-sync mirror has not stored it.
    pub fn mirrored(&self) -> Option<Version> {
        let mirror = self.followers.iter().find(|it| it.is_in_sync())?;
        Some(mirror.durable.max(self.inherited))
    }

    /// The entry has a new revision in the same term, which ends every resync.
    pub fn on_entry(&mut self, cx: &mut Cx<'_>, old: &ShardEntry, entry: &ShardEntry) {
        self.may_relieve = true;
        self.partner = entry.partner_of(cx.host.me.server);
        self.followers.retain_mut(|follower| {
            let is_proposed = matches!(follower.sync_state, SyncState::Proposed);
            if is_proposed && entry.membership() == old.membership() {
                // This may be a backup that has forgotten admitting it, so only a proposal drops it.
                follower.has_diverged = true;
                return true;
            }
            follower.sync_state = SyncState::InSync;
            entry.mirror == Some(follower.member)
        });
        self.read_back_writes_under_way(cx);
        self.extend_lease(cx);
        self.on_floor(entry);
    }

    /// Says whether it has dropped that follower.
    pub fn on_link_changed(&mut self, cx: &mut Cx<'_>, peer: ServerId) -> bool {
        let Some(follower) = self.follower(peer) else { return false };
        follower.needs_resend = true;
        let is_dropped = !follower.may_be_in_map();
        if is_dropped {
            self.give_up(cx, peer);
        }
        is_dropped
    }

    /// Says whether the follower has stored more.
    pub fn on_message(&mut self, cx: &mut Cx<'_>, from: ServerId, message: ToPrimary) -> bool {
        let follower = self.follower(from).expect("only followers are heard");
        match message {
            ToPrimary::Durable(position) => {
                follower.durable = follower.durable.max(position);
                return true;
            }
            ToPrimary::Flushed(position) => {
                follower.flushed = follower.flushed.max(position);
                return true;
            }
            ToPrimary::Diverged => (follower.has_diverged, cx.host.review_due) = (true, true),
            ToPrimary::Resend => (follower.needs_resend, cx.host.review_due) = (true, true),
            ToPrimary::Sync(attempt, reply) => self.on_sync_reply(cx, attempt, reply),
            ToPrimary::Compared(..) => unreachable!("the scrub takes it"),
        }
        false
    }

    /// Starts to resync each peer that is ready for it.
    pub fn invite_followers(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        reported_roles: &ReportedRoles,
    ) {
        for peer in entry.peers_of(cx.host.me.server) {
            if self.follower(peer).is_none()
                && matches!(
                    reported_roles.get(&peer),
                    Some(ReportedRole::Outside { .. } | ReportedRole::Following)
                )
                && self.may_cache(cx.now)
                && cx.now >= self.next_resync
                && let partner = cx.host.partners.of(self.shard, peer)
                && partner.can_take_resync(cx.now)
                && partner.beginnings.has_room()
                && (!partner.is_nearly_full || peer == self.partner && self.may_relieve)
                && (cx.host.leaving_since.is_none() || cx.host.is_fileless)
                && let Some(member) = cx.host.live_partner(self.shard, peer)
            {
                self.begin_resync(cx, entry, member);
            }
        }
    }

    /// Drops a failed follower that the map does not know of. Says whether there was one.
    pub fn drop_failed_follower(&mut self, cx: &mut Cx<'_>) -> bool {
        let failed = self.followers.iter().find(|it| {
            it.has_failed(cx, self.shard)
                && (!it.may_be_in_map() || !Guard::DropMirrorInMap.holds())
        });
        failed.map(|it| it.member.server).map(|server| self.give_up(cx, server)).is_some()
    }

    /// How the in-sync set should change.
    pub fn propose_members(&self, cx: &Cx<'_>) -> Option<Change> {
        let in_map = || self.followers.iter().filter(|it| it.may_be_in_map());
        if in_map().all(|it| it.is_in_sync() && !it.has_failed(cx, self.shard)) {
            return None;
        }
        let best =
            in_map().filter(|it| !it.has_failed(cx, self.shard)).min_by_key(|it| it.is_in_sync());
        let position = cx.disk.state(self.shard).position;
        Some(Change::Members { primary: cx.host.me, mirror: best.map(|it| it.member), position })
    }

    pub fn tell(&self, cx: &mut Cx<'_>, follower: ServerId, message: ToMirror<'_>) {
        let message = PeerMessage::ToMirror(self.shard, self.term, message);
        cx.tell_partner(self.shard, follower, &message);
    }

    /// Tells each follower that takes writes.
    pub fn tell_all(&self, cx: &mut Cx<'_>, message: &ToMirror<'_>) {
        for follower in self.followers.iter().filter(|it| it.takes_writes()) {
            self.tell(cx, follower.member.server, message.clone());
        }
    }

    /// Repeats the unacknowledged records for each follower that may have missed some.
    pub(super) fn resend(&mut self, cx: &mut Cx<'_>) {
        // The log forgets the writes that have committed without a newcomer.
        for it in self.followers.iter_mut().filter(|it| it.needs_resend && !it.may_be_in_map()) {
            it.has_diverged |= !self.pending.has_all_after(it.durable);
        }
        for follower in self.followers.iter().filter(|it| it.needs_resend) {
            if matches!(self.phase, Phase::Opening(_)) {
                self.tell(
                    cx,
                    follower.member.server,
                    self.appending(self.inherited, self.opening()),
                );
            }
            for write in self.pending.iter().filter(|it| it.version > follower.durable) {
                self.tell(
                    cx,
                    follower.member.server,
                    self.appending(write.after(), write.record()),
                );
            }
        }
        self.followers.iter_mut().for_each(|follower| follower.needs_resend = false);
    }

    pub(super) fn appending<'a>(&self, after: Version, record: Record<'a>) -> ToMirror<'a> {
        ToMirror::Append { after, committed: self.surely_committed().unwrap_or_default(), record }
    }

    fn give_up(&mut self, cx: &mut Cx<'_>, server: ServerId) {
        self.may_relieve = true;
        self.dismiss_follower(cx, server);
    }

    pub(super) fn dismiss_follower(&mut self, cx: &mut Cx<'_>, server: ServerId) {
        self.followers.retain(|follower| follower.member.server != server);
        self.next_resync = cx.now + RESYNC_BACK_OFF;
        self.read_back_writes_under_way(cx);
        self.extend_lease(cx);
    }
}
