//! A shard's primary, for the length of one term. It joins three parts, each with private state:
//!
//! - the replicated [`log`], which makes writes safe and holds the lease;
//! - the [`directory`] of the cache, which reads the log;
//! - nodes' [`writes`], which wait for a place in the log and then for their [`commit`].
//!
//! Its [`snapshots`] are writes of its own, in the same log.

mod attached;
mod commit;
mod directory;
mod hand_over;
mod log;
mod repair;
mod requests;
mod snapshots;
mod writes;

use onecopy_wire::inspect::{Damage, Duty};
use onecopy_wire::map::{Change, ShardEntry};
use onecopy_wire::peer::{ReportedRole, ToMirror};
use onecopy_wire::session::Reply;
use onecopy_wire::{BlockAddr, ShardId, Time, Version};

use self::directory::Directory;
pub use self::directory::{Contention, Readership};
pub(crate) use self::directory::{Hedges, Holdings};
use self::hand_over::HandOver;
use self::log::Log;
use self::repair::check::Check;
pub(crate) use self::snapshots::Group;
use self::snapshots::Snapshots;
use self::writes::Writes;
use crate::cache::WarmList;
use crate::lane::host::Cx;
use crate::repair::torn::Unmirrored;
use crate::replication::fence::{NodeReports, PreviousTerm};
use crate::replication::partner::ReportedRoles;

/// An event that concerns only the log or only the directory goes straight to it.
pub(super) struct Primary {
    pub shard: ShardId,
    /// When this server began to lead, in this term or in those just before it.
    pub began: Time,
    pub log: Log,
    /// How far that had committed when the last tick was over.
    ticked_at: Version,
    pub directory: Directory,
    writes: Writes,
    snapshots: Snapshots,
    hand_over: HandOver,
    check: Check,
}

impl Primary {
    pub fn new(
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        previous_term: PreviousTerm,
        warm: WarmList,
        unmirrored: Option<Unmirrored>,
    ) -> Self {
        let inherited = cx.disk.state(entry.shard).position;
        let writes = Writes::new(previous_term.old_receipts, inherited, cx.now);
        let log = Log::new(cx, entry, previous_term, unmirrored);
        let (directory, check) = (Directory::new(entry, warm), Check::new(entry, log.end()));
        let (snapshots, hand_over) = Default::default();
        Self {
            shard: entry.shard,
            began: cx.now,
            log,
            ticked_at: Version::ZERO,
            directory,
            writes,
            snapshots,
            hand_over,
            check,
        }
    }

    pub fn reported_role(&self) -> ReportedRole {
        match self.log.yielded() {
            Some(_) => ReportedRole::Yielded,
            None => ReportedRole::Leading {
                committed: self.log.surely_committed().unwrap_or_default(),
                old_receipts: self.writes.old_receipts(),
            },
        }
    }

    pub fn duty(&self, now: Time) -> Duty {
        match self.log.may_cache(now) && !self.directory.is_releasing() {
            true => Duty::Serving,
            false if self.log.is_behind() => Duty::Behind,
            false => Duty::Starting,
        }
    }

    /// Whether it serves beside a mirror, and has nothing for a review to do.
    pub fn is_steady(&self, cx: &Cx<'_>) -> bool {
        self.log.is_steady(cx) && self.hand_over.is_idle()
    }

    /// Whether a routine event has left a steady one behind, or with a block that was written as lost.
    pub fn has_come_to_harm(&self, cx: &Cx<'_>) -> bool {
        !self.log.is_open()
            || self.log.committed() != self.ticked_at
                && cx.disk.damage(self.shard) != Damage::default()
    }

    /// Whether a steady one serves under a standing lease, and has nothing for a tick to do.
    pub fn is_idle(&self, cx: &Cx<'_>) -> bool {
        self.log.is_idle(cx.now)
            && self.directory.is_settled()
            && self.writes.is_settled()
            && self.snapshots.is_settled()
            && self.log.has_standing_lease(cx)
    }

    /// If it `is_steady`, its log and its sessions are looked at only if they have work.
    pub fn tick(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, is_steady: bool) {
        let has_log_work = !is_steady
            || self.log.committed() != self.ticked_at
            || !self.log.is_idle(cx.now)
            || self.log.floor_for_map().is_some();
        if has_log_work {
            self.log.tick(cx);
        }
        if !is_steady || self.directory.may_expire_session(cx.now) {
            for node in self.directory.expire_sessions(cx) {
                self.end_session(cx, node);
            }
        }
        self.tick_writes(cx);
        self.snapshots.expire_holds(cx.now);
        self.directory.sweep(cx.now);
        if has_log_work {
            self.commit_safe(cx);
            self.log.advance_resyncs(cx);
        }
        self.send_warm_list(cx);
        if self.log.may_cache(cx.now) {
            cx.resume(self.shard);
        }
        if has_log_work {
            self.tell_floor(cx, entry);
            self.ticked_at = self.log.committed();
        }
    }

    /// Keeps the mirror's flash cache as warm as this server's, ready for a takeover.
    pub fn share_favoured(&self, cx: &mut Cx<'_>, favoured: &[(ShardId, BlockAddr)]) {
        let own = favoured.iter().filter(|it| it.0 == self.shard);
        let addrs: Vec<_> = own.map(|it| it.1).collect();
        if !addrs.is_empty() && self.log.has_mirror(cx) {
            self.log.tell(cx, self.log.partner(), ToMirror::Favour(addrs));
        }
    }

    /// Takes whatever step is due, and says what to ask of the coordinators.
    pub fn review(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        reported_roles: &ReportedRoles,
        node_reports: &mut NodeReports,
    ) -> Option<Change> {
        self.log.review(cx, entry, node_reports);
        self.review_hand_over(cx, entry);
        self.log.invite_followers(cx, entry, reported_roles);
        while self.log.drop_failed_follower(cx) {
            self.commit_safe(cx);
        }
        let change = self.log.propose_members(cx).or_else(|| self.report_check(cx));
        change.or_else(|| self.log.report_absence(cx, entry))
    }

    /// Ends the term. Returns what this server would have to wait out if it led again.
    pub fn step_down(self, cx: &mut Cx<'_>, entry: &ShardEntry) -> PreviousTerm {
        self.directory.close(cx);
        let mut previous_term = self.log.close(cx);
        previous_term.old_receipts = self.writes.old_receipts();
        for caller in
            self.directory.readers().chain(self.writes.callers()).chain(self.snapshots.readers())
        {
            cx.reply(caller, None, Reply::NotPrimary(*entry));
        }
        previous_term
    }
}
