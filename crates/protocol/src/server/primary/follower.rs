//! The server that takes a primary's writes, and its way into and out of the in-sync set.

use std::time::Duration;

use onecopy_wire::map::{Change, ShardEntry};
use onecopy_wire::peer::{PeerMessage, Record, Stance, ToMirror, ToPrimary};
use onecopy_wire::{Member, Version};

use super::resync::Resync;
use super::{Phase, Primary};
use crate::guard::Guard;
use crate::server::host::Cx;

/// How long after a failed resync the next may begin.
const RESYNC_BACK_OFF: Duration = Duration::from_millis(500);

pub(super) enum Standing {
    Copying(Resync),
    /// It may be in the map, or never get there. Only a new revision tells.
    Proposed,
    InSync,
}

/// Every write waits for it, whatever its standing.
pub(super) struct Follower {
    member: Member,
    pub standing: Standing,
    /// It holds every write up to here.
    pub durable: Version,
    /// It has refused a record, and needs a resync.
    has_diverged: bool,
    /// Records may have been lost with a link.
    needs_resend: bool,
}

impl Follower {
    pub fn new(member: Member, durable: Version, standing: Standing) -> Self {
        Self { member, standing, durable, has_diverged: false, needs_resend: false }
    }

    pub fn may_be_in_map(&self) -> bool {
        !matches!(self.standing, Standing::Copying(_))
    }
}

impl Primary {
    pub fn is_followed_by(&self, member: Member) -> bool {
        self.follower.as_ref().is_some_and(|follower| follower.member == member)
    }

    /// Whether there is an in-sync mirror that seems well.
    pub(super) fn has_mirror(&self, cx: &Cx<'_>) -> bool {
        self.follower.as_ref().is_some_and(|it| {
            matches!(it.standing, Standing::InSync)
                && !it.has_diverged
                && cx.host.live_partner(self.partner) == Some(it.member)
        })
    }

    /// The entry has a new revision in the same term.
    pub fn on_entry(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        self.floor_reported = None;
        self.call_off_hand_over(cx);
        match &mut self.follower {
            Some(follower) if entry.mirror == Some(follower.member) => {
                follower.standing = Standing::InSync;
            }
            _ => self.go_alone(cx),
        }
    }

    pub fn on_link_changed(&mut self, cx: &mut Cx<'_>) {
        match &mut self.follower {
            Some(follower) if follower.may_be_in_map() => follower.needs_resend = true,
            Some(_) => self.go_alone(cx),
            None => {}
        }
    }

    pub fn on_mirror_message(&mut self, cx: &mut Cx<'_>, message: ToPrimary<'_>) {
        let Some(follower) = &mut self.follower else { return };
        match message {
            ToPrimary::Durable(position) => {
                follower.durable = follower.durable.max(position);
                self.commit_durable(cx);
            }
            ToPrimary::Diverged => (follower.has_diverged, cx.host.review_due) = (true, true),
            ToPrimary::Fetched(addr, version, content) => self.repair(cx, addr, version, content),
            ToPrimary::Sync(attempt, reply) => self.on_sync_reply(cx, attempt, reply),
        }
    }

    pub(super) fn review_follower(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        partner_stance: Option<Stance>,
    ) -> Option<Change> {
        let is_full = cx.host.partners[&self.partner].disk_full;
        let Some(follower) = &self.follower else {
            let is_ready = self.may_cache(cx.now) && cx.now >= self.next_resync;
            if let Some(newcomer) = cx.host.live_partner(self.partner)
                && matches!(partner_stance, Some(Stance::Outside { .. } | Stance::Following))
                && is_ready
                && !is_full
            {
                self.begin_resync(cx, entry, newcomer);
            }
            return None;
        };
        let has_failed = follower.has_diverged || cx.host.has_failed(follower.member);
        let mirror = match follower.standing {
            Standing::Proposed if !has_failed => Some(follower.member),
            Standing::Proposed | Standing::InSync
                if has_failed && Guard::DropMirrorInMap.holds() =>
            {
                None
            }
            Standing::Copying(_) if is_full => return self.give_up_follower(cx),
            _ if has_failed => return self.give_up_follower(cx),
            _ => return None,
        };
        let position = cx.disk.state(self.shard).position;
        Some(Change::Members { primary: cx.host.me, mirror, position })
    }

    pub(super) fn tell_follower(&self, cx: &mut Cx<'_>, message: ToMirror<'_>) {
        if self.follower.is_some() {
            cx.tell_partner(self.partner, &PeerMessage::ToMirror(self.shard, self.term, message));
        }
    }

    pub(super) fn append(&self, cx: &mut Cx<'_>, after: Version, record: Record<'_>) {
        let committed = self.committed().unwrap_or(Version::ZERO);
        self.tell_follower(cx, ToMirror::Append { after, committed, record });
    }

    /// Repeats, on a new link, the records that were not acknowledged on the old one.
    pub(super) fn resend(&mut self, cx: &mut Cx<'_>) {
        let Some(follower) = self.follower.as_mut().filter(|it| it.needs_resend) else { return };
        follower.needs_resend = false;
        let durable = follower.durable;
        if matches!(self.phase, Phase::Marking(_)) {
            self.append(cx, self.inherited, self.mark());
        }
        for write in self.log.pending().filter(|write| write.version > durable) {
            self.append(cx, write.after(), write.record());
        }
    }

    /// Drops a follower that the map does not know of, which takes no proposal.
    fn give_up_follower(&mut self, cx: &mut Cx<'_>) -> Option<Change> {
        self.go_alone(cx);
        None
    }

    fn go_alone(&mut self, cx: &mut Cx<'_>) {
        if self.follower.take().is_some_and(|follower| !follower.may_be_in_map()) {
            self.next_resync = cx.now + RESYNC_BACK_OFF;
        }
        self.lease_itself(cx);
        self.commit_durable(cx);
    }
}
