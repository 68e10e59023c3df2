//! A server outside a shard's in-sync set, and whether it should lead: in a new cluster, or when
//! every member has restarted.

use std::time::Duration;

use onecopy_map_rules::NOBODY;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LEASE, REDIAL};
use onecopy_protocol::versions;
use onecopy_wire::map::{Change, ShardEntry};
use onecopy_wire::peer::{Record, ReportedRole};
use onecopy_wire::{Member, Time, Version};

use crate::Server;
use crate::disk::{RecordId, ShardState};
use crate::lane::host::Cx;
use crate::repair::merge::Merge;
use crate::repair::torn::{self, Unmirrored};
use crate::replication::fence::NodeReports;

/// How long a new shard waits for the server that should lead it.
const FORMING_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Candidate {
    /// It is this server's turn to lead, but its disk has lost acknowledged writes.
    pub is_behind: bool,
    /// Since when it has been behind only for want of a server to merge from.
    lacks_source_since: Option<Time>,
    /// The last change that it made to the disk in order to lead.
    staged: RecordId,
    has_given_up_torn: bool,
    pub merge: Merge,
    /// What it is to read, and perhaps undo, once it leads.
    pub unmirrored: Option<Unmirrored>,
}

impl Candidate {
    pub fn has_staged(&self) -> bool {
        self.staged != RecordId::default() || self.merge.has_staged()
    }

    /// Whether callers are told that it is behind. A server to merge from may just be dialling.
    pub fn refuses(&self, now: Time) -> bool {
        self.is_behind && self.lacks_source_since.is_none_or(|since| now - since > LEASE + REDIAL)
    }

    /// `witnessed` is the floor by a majority's answer, if that has come.
    pub fn review(
        &mut self,
        cx: &mut Cx<'_>,
        (entry, witnessed): (&ShardEntry, Option<Version>),
        partner_reported_role: Option<ReportedRole>,
        node_reports: &NodeReports,
    ) -> Option<Change> {
        self.is_behind = false;
        let lacked_source_since = self.lacks_source_since.take();
        if !has_turn(cx, entry, partner_reported_role) {
            return None;
        }
        if cx.disk.state(entry.shard).is_ahead_of(entry) {
            return None;
        }
        if entry.awaits_merge || entry.loss_accepted_below == entry.start {
            self.merge.begin(cx, entry);
        }
        self.give_up_torn(cx, entry);
        if entry.awaits_merge && !self.merge.is_done() && Guard::HeirMergesPartner.holds() {
            self.is_behind = Merge::lacks_a_source(cx, entry);
            self.lacks_source_since = self.is_behind.then(|| lacked_source_since.unwrap_or(cx.now));
            if partner_reported_role.is_some() {
                self.merge.ask(cx, entry);
            }
            return None;
        }
        self.merge.settle_doubts(cx, entry);
        if entry.loss_accepted_below == entry.start {
            self.inherit(cx, entry);
        }
        let position = cx.disk.state(entry.shard).position;
        // A wilder claim would become the floor, and use the shard's versions up.
        let possible = entry.loss_accepted_below..versions::past_loss(entry.start.max(position));
        let known = cx.disk.state(entry.shard).known_loss(entry).filter(|&lost| lost > position);
        let seen = node_reports.seen_past(position, possible).or(known);
        if let Some(seen) = seen.filter(|&seen| seen > entry.floor) {
            cx.note_loss(entry.shard, seen);
        }
        let floor =
            if Guard::CandidateAsksMajority.holds() { witnessed } else { Some(entry.floor) };
        self.is_behind = Guard::BehindDiskRefuses.holds()
            && (!cx.disk.state(entry.shard).complete
                || position < floor.unwrap_or(entry.floor)
                || seen.is_some());
        if self.is_behind {
            return seen.filter(|&seen| seen > entry.floor).map(Change::Floor);
        }
        self.unmirrored = Unmirrored::of(cx, entry, partner_reported_role);
        let change = Change::Members { primary: cx.host.me, mirror: None, position };
        (floor.is_some() && cx.is_durable(self.staged) && self.merge.is_durable(cx))
            .then_some(change)
    }

    /// After an accepted loss, a torn write must not hide the version before it. That is done once,
    /// and before a merge, which brings the write back if another disk has it.
    fn give_up_torn(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let is_heir = entry.loss_accepted_below == entry.start
            && entry.primary.is_some_and(|it| it.incarnation == NOBODY);
        if is_heir && !std::mem::replace(&mut self.has_given_up_torn, true) {
            let torn = torn::undoable(cx, entry, cx.disk.torn_in_doubt(entry.shard), Version::ZERO);
            if !torn.is_empty() {
                self.staged = torn::undo(cx, entry, &torn);
            }
        }
    }

    /// After an accepted loss, this disk counts as complete whatever it lacks.
    fn inherit(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let &ShardState { position, term, complete, .. } = cx.disk.state(entry.shard);
        if position != Version::ZERO {
            cx.doubt_disk();
        }
        if !complete {
            let record = Record::State { position, term, complete: true, receipts: None };
            self.staged = cx.stage(entry.shard, &record);
        }
    }
}

impl Server {
    /// A node, a partner or a tool has reached this process at its address.
    pub fn note_dialled(&mut self) {
        self.host.was_dialled = true;
    }
}

/// Whether nobody else can lead, or has a better disk.
fn has_turn(cx: &Cx<'_>, entry: &ShardEntry, partner_reported_role: Option<ReportedRole>) -> bool {
    let is_me = |member: &Member| member.server == cx.host.me.server;
    let is_first = entry.home[0] == cx.host.me.server;
    if entry.primary.is_none() {
        return is_first || cx.now - cx.host.started > FORMING_PATIENCE;
    }
    if !entry.has_in_sync(cx.host.me.server) {
        return false;
    }
    let Some(other) = entry.in_sync().find(|member| !is_me(member)) else {
        // Cut off from all, this may be a copy, and a new term would put the original's disk behind.
        let partner = entry.partner_of(cx.host.me.server);
        return cx.host.was_dialled || cx.host.live_partner(entry.shard, partner).is_some();
    };
    if partner_reported_role == Some(ReportedRole::Deferring) {
        return true;
    }
    let has_restarted =
        cx.host.live_partner(entry.shard, other.server).is_some_and(|live| live != other);
    let Some(ReportedRole::Outside { position: theirs, .. }) =
        partner_reported_role.filter(|_| has_restarted)
    else {
        return false;
    };
    let mine = cx.disk.state(entry.shard).complete_position();
    match Guard::FurthestDiskLeads.holds() {
        true => (mine, is_first) > (theirs, !is_first),
        false => is_first,
    }
}
