//! One shard on one server: its role, and how that follows the map.

use std::sync::Arc;
use std::time::Duration;

use onecopy_protocol::known_map::merge_entry;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::peer::{ReportedRole, ShardBeat, ToMirror};
use onecopy_wire::session::{Failure, Reply, Request};
use onecopy_wire::{Member, NodeId, ServerId, Term, Time, Version};

use crate::cache::WarmList;
use crate::disk::RecordId;
use crate::lane::host::Cx;
use crate::mirror::Mirror;
use crate::primary::Primary;
use crate::repair::scrub::Scrub;
use crate::repair::search::Repairs;
use crate::repair::torn::{self, Unmirrored};
use crate::replication::candidate::Candidate;
use crate::replication::fence::{NodeReports, PreviousTerm};
use crate::replication::majority_lease::MajorityLease;
use crate::replication::partner::ReportedRoles;
use crate::replication::witness::Notes;
use crate::sessions::Caller;

/// How soon a proposal that had no effect is made again.
pub(crate) const PROPOSAL_GAP: Duration = Duration::from_millis(200);

pub(crate) enum Role {
    Outside(Candidate),
    /// In sync, or on its way there.
    Mirror(Mirror),
    Primary(Box<Primary>),
}

pub(crate) struct Shard {
    pub entry: ShardEntry,
    pub role: Role,
    pub majority_lease: MajorityLease,
    pub notes: Notes,
    pub repairs: Repairs,
    pub scrub: Scrub,
    /// From when it last led.
    pub last_in_ram: Arc<WarmList>,
    /// What the last heartbeat on its link said of it, if it was settled then.
    pub told: Option<ShardBeat>,
    /// The hint for a resync, from when the disk was last complete. An attempt that fails keeps it.
    differs_after: Version,
    me: ServerId,
    reported_roles: ReportedRoles,
    node_reports: NodeReports,
    /// This process has been in sync with a partner, so its disk is no longer in doubt.
    pub was_paired: bool,
    /// When the members were last proposed, at the present revision.
    proposed: Option<Time>,
    /// The record of a nominee, until it is durable.
    pub nomination: Option<RecordId>,
}

impl Shard {
    pub fn new(me: ServerId, entry: ShardEntry) -> Self {
        Self {
            entry,
            role: Role::Outside(Candidate::default()),
            majority_lease: MajorityLease::default(),
            notes: Notes::default(),
            repairs: Repairs::default(),
            scrub: Scrub::default(),
            last_in_ram: Arc::default(),
            told: None,
            differs_after: Version::ZERO,
            me,
            reported_roles: ReportedRoles::new(),
            node_reports: NodeReports::default(),
            was_paired: false,
            proposed: None,
            nomination: None,
        }
    }

    pub fn recall(&mut self, position: Version) {
        if position > self.entry.floor {
            self.node_reports.note_seen(position);
        }
    }

    pub fn partner(&self) -> ServerId {
        self.entry.partner_of(self.me)
    }

    pub fn is_in_pair(&self, cx: &Cx<'_>) -> bool {
        self.entry.mirror.is_some() && self.entry.in_sync().any(|it| it == cx.host.me)
    }

    /// Whether that link carries its heartbeats and its writes.
    pub fn travels_to(&self, cx: &Cx<'_>, peer: ServerLane) -> bool {
        self.entry.peers_of(self.me).any(|id| id == peer.server)
            && cx.host.partners.lanes.locate(peer.server, self.entry.shard) == peer
    }

    pub fn primary(&self) -> Option<&Primary> {
        if let Role::Primary(primary) = &self.role { Some(primary) } else { None }
    }

    pub fn primary_mut(&mut self) -> Option<&mut Primary> {
        if let Role::Primary(primary) = &mut self.role { Some(primary) } else { None }
    }

    /// The primary, if `follower` takes its writes in `term`.
    pub fn led(&mut self, follower: Member, term: Term) -> Option<&mut Primary> {
        let is_current = self.entry.term == term;
        self.primary_mut().filter(|primary| is_current && primary.log.is_followed_by(follower))
    }

    pub fn reported_role(&self, cx: &Cx<'_>) -> ReportedRole {
        match &self.role {
            _ if self.defers(cx) == Some(true) => ReportedRole::Deferring,
            Role::Primary(primary) => primary.reported_role(),
            Role::Mirror(_) => ReportedRole::Following,
            Role::Outside(_) => ReportedRole::Outside {
                position: cx.disk.state(self.entry.shard).complete_position(),
                left_out: cx.disk.left_out(self.entry.shard),
            },
        }
    }

    /// Whether its files have gone or fail, and it leaves the lead to a partner that has restarted
    /// with every acknowledged write. `None` until that partner has told its position, and
    /// a majority of the coordinators theirs.
    fn defers(&self, cx: &Cx<'_>) -> Option<bool> {
        if !cx.is_unfit_beside_restarted(&self.entry) {
            return Some(false);
        }
        let ReportedRole::Outside { position, .. } = *self.reported_roles.get(&self.partner())?
        else {
            return Some(false);
        };
        let acknowledged = match &self.role {
            Role::Primary(primary) => primary.log.mirrored(),
            Role::Mirror(mirror) => mirror.last_state_record,
            Role::Outside(_) => None,
        };
        let acknowledged = acknowledged.unwrap_or(cx.disk.state(self.entry.shard).position);
        Some(position >= Some(acknowledged.max(self.witnessed_floor()?)))
    }

    /// Whether a live primary has yet to bring this server in sync.
    pub fn is_catching_up(&self, cx: &Cx<'_>) -> bool {
        self.entry.home.contains(&self.me)
            && !self.entry.in_sync().any(|member| member == cx.host.me)
            && self.entry.primary.is_some_and(|it| {
                cx.host.live_partner(self.entry.shard, self.partner()) == Some(it)
            })
    }

    /// Takes in an entry, and changes role if it says so.
    pub fn adopt(&mut self, cx: &mut Cx<'_>, heard: ShardEntry) {
        let Some(old) = merge_entry(&mut self.entry, heard) else {
            if let Role::Primary(primary) = &mut self.role {
                primary.on_floor(cx, &self.entry);
            }
            return;
        };
        let (entry, me) = (self.entry, Some(cx.host.me));
        (self.proposed, self.reported_roles) = (None, ReportedRoles::new());
        if entry.term != old.term {
            self.notes = Notes::default();
        }
        self.repairs.hurry();
        if entry.involves(self.me) {
            cx.meet_peers(&entry);
        }
        if !self.was_paired && entry.mirror.is_some() && entry.in_sync().any(|it| Some(it) == me) {
            self.was_paired = true;
            self.node_reports.forget_versions();
        }
        let is_planned = cx.host.partners.of(old.shard, old.partner_of(self.me)).is_leaving();
        if entry.primary == me && entry.mirror.is_none() && old.mirror.is_some() && !is_planned {
            cx.host.counters.failovers += u64::from(old.in_sync().any(|it| Some(it) == me));
        }
        let [primary, mirror] = [entry.primary, entry.mirror].map(|it| Some(it?.server.0));
        tracing::info!(shard = entry.shard.0, term = entry.term.0, primary, mirror, "new members");
        match &mut self.role {
            Role::Primary(primary) if entry.term == old.term => primary.on_entry(cx, &old, &entry),
            Role::Mirror(mirror) if entry.term == old.term && entry.mirror == me => {
                mirror.join(cx.now);
            }
            _ => self.change_role(cx, &old),
        }
        cx.resume(entry.shard);
    }

    fn change_role(&mut self, cx: &mut Cx<'_>, old: &ShardEntry) {
        let (entry, me) = (&self.entry, Some(cx.host.me));
        let is_alone = entry.primary == me && entry.mirror.is_none();
        let unmirrored = match &mut self.role {
            Role::Outside(candidate) => candidate.unmirrored.take(),
            Role::Mirror(mirror) if is_alone => {
                Unmirrored::in_memory(cx, entry, mirror.under_way.make_contiguous())
            }
            Role::Primary(primary) if is_alone => (primary.log.take_unmirrored())
                .or_else(|| Unmirrored::in_memory(cx, entry, &primary.log.writes_under_way())),
            Role::Mirror(_) | Role::Primary(_) => None,
        };
        let began = self.primary().map_or(cx.now, |it| it.began);
        let old_role = std::mem::replace(&mut self.role, Role::Outside(Candidate::default()));
        let (previous_term, mut warm) = match old_role {
            Role::Mirror(mirror) if old.mirror == me => mirror.into_previous_term(),
            Role::Primary(primary) => (primary.step_down(cx, entry), WarmList::default()),
            // The first primary of a shard has nobody to wait out.
            _ if entry.term == Term(1) && entry.primary == me => {
                (PreviousTerm::default(), WarmList::default())
            }
            _ => (PreviousTerm::unknown(cx.now, None), WarmList::default()),
        };
        if entry.primary == me {
            warm.fill_from(&self.last_in_ram, cx.host.ram.server_capacity());
            let mut primary = Primary::new(cx, entry, previous_term, warm, unmirrored);
            primary.began = began;
            primary.on_majority_lease(cx, self.majority_lease.until(cx.host));
            self.role = Role::Primary(Box::new(primary));
        } else if entry.mirror == me {
            self.role = Role::Mirror(Mirror::new(entry, self.partner(), previous_term));
        }
    }

    /// Takes whatever step is due, and says what to ask of the coordinators.
    pub fn review(&mut self, cx: &mut Cx<'_>) -> Option<Proposal> {
        if cx.host.health.disk().is_hung() {
            return None;
        }
        let (entry, reported_role) =
            (&self.entry, self.reported_roles.get(&self.partner()).copied());
        let floor = self.witnessed_floor();
        let change = match &mut self.role {
            Role::Outside(candidate) => {
                candidate.review(cx, (entry, floor), reported_role, &self.node_reports)
            }
            Role::Mirror(mirror) => {
                mirror.close_gap(cx);
                mirror.review(cx, entry, reported_role)
            }
            Role::Primary(primary) => {
                primary.review(cx, entry, &self.reported_roles, &mut self.node_reports)
            }
        };
        let change = change.filter(|&it| cx.may_propose(&self.entry, it))?;
        if self.defers(cx) != Some(false)
            || self.awaits_partner(cx, change)
            || self.awaits_nomination(cx, change)
        {
            return None;
        }
        let change = self.floor_before(cx, change).map_or(change, Change::Floor);
        if self.primary().is_none() || matches!(change, Change::Members { .. }) {
            if self.proposed.is_some_and(|at| cx.now - at < PROPOSAL_GAP) {
                return None;
            }
            self.proposed = Some(cx.now);
        }
        Some(Proposal { shard: self.entry.shard, revision: self.entry.revision, change })
    }

    /// Releases up to 0.3.0 acknowledged writes with no witness. The floor must cover those before a
    /// restarted server goes on alone, as it counts as witnessed from then on.
    fn floor_before(&self, cx: &Cx<'_>, change: Change) -> Option<Version> {
        let (Role::Outside(_), Change::Members { position, .. }) = (&self.role, change) else {
            return None;
        };
        let on_both_disks = match self.reported_roles.get(&self.partner()) {
            Some(&ReportedRole::Outside { position: theirs, .. })
                if self.entry.mirror.is_some() =>
            {
                theirs.map(|theirs| theirs.min(position))
            }
            _ => None,
        };
        let inherited = (!self.entry.has_witnessed_floor()).then(|| torn::kept(cx, &self.entry));
        on_both_disks.max(inherited).filter(|&floor| floor > self.entry.floor)
    }

    pub fn on_request(&mut self, cx: &mut Cx<'_>, caller: Caller, request: Request<'_>) {
        match &mut self.role {
            Role::Primary(primary) if request.term == self.entry.term => {
                let lacks = |seen| cx.disk.state(self.entry.shard).lacks(&self.entry, seen);
                if caller.sender.account.is_some()
                    && cx.host.nodes.has_seen_more(caller.sender, self.entry.shard, lacks)
                {
                    return cx.reply(caller, None, Reply::Failed(Failure::DiskBehind));
                }
                primary.on_request(cx, caller, request);
            }
            // A later term may have begun with an accepted loss.
            Role::Outside(candidate)
                if candidate.refuses(cx.now) && request.term <= self.entry.term =>
            {
                cx.reply(caller, None, Reply::Failed(Failure::DiskBehind));
            }
            _ => cx.turn_away(caller, Reply::NotPrimary(self.entry)),
        }
    }

    pub fn on_node_report(&mut self, cx: &mut Cx<'_>, node: NodeId, term: Term, seen: Version) {
        self.node_reports.note(node, term, seen);
        if cx.disk.state(self.entry.shard).has_skipped(&self.entry, seen) {
            cx.note_loss(self.entry.shard, seen);
        }
        // The node's next request may come before a review.
        if let Role::Primary(primary) = &mut self.role {
            primary.log.check_for_loss(cx, &self.entry, &self.node_reports);
        }
        cx.host.reviews_due.push(self.entry.shard);
    }

    /// Says whether the sender gets a lease.
    pub fn on_beat(&mut self, cx: &mut Cx<'_>, sender: Member, beat: ShardBeat) -> bool {
        if beat.entry.revision == self.entry.revision {
            self.reported_roles.insert(sender.server, beat.reported_role);
        }
        match &mut self.role {
            Role::Mirror(mirror)
                if self.entry.primary == Some(sender) && self.entry.term == beat.entry.term =>
            {
                mirror.on_reported_role(cx, beat.reported_role)
            }
            Role::Primary(primary) if self.entry.mirror == Some(sender) => {
                primary.on_mirror_damage(beat.damage);
                false
            }
            _ => false,
        }
    }

    /// Gives a lease again, if the sender still leads that term.
    pub fn renew_lease(&mut self, cx: &Cx<'_>, sender: Member, term: Term) -> bool {
        let Role::Mirror(mirror) = &mut self.role else { return false };
        let leads = (self.entry.primary, self.entry.term) == (Some(sender), term);
        leads.then(|| mirror.give_lease(cx)).is_some()
    }

    pub fn on_link_changed(&mut self, cx: &mut Cx<'_>, peer: ServerId) {
        self.told = None;
        self.reported_roles.remove(&peer);
        let is_partner = peer == self.partner();
        match &mut self.role {
            Role::Primary(primary) => primary.on_link_changed(cx, peer),
            Role::Mirror(mirror) => mirror.report_position(cx),
            Role::Outside(candidate) if is_partner => candidate.merge.restart(),
            Role::Outside(_) => {}
        }
    }

    pub fn on_primary_message(
        &mut self,
        cx: &mut Cx<'_>,
        sender: Member,
        term: Term,
        message: ToMirror<'_>,
    ) {
        if let ToMirror::SyncBegin { entry, .. } = message
            && entry.shard == self.entry.shard
        {
            if entry.revision != self.entry.revision
                || entry.primary != Some(sender)
                || entry.has_in_sync(self.me)
                || cx.disk.state(entry.shard).is_ahead_of(&entry)
            {
                return;
            }
            self.differs_after = cx.disk.last_committed(entry.shard).unwrap_or(self.differs_after);
            self.role = Role::Mirror(Mirror::newcomer(&entry, sender.server, self.differs_after));
        }
        if let Role::Mirror(mirror) = &mut self.role
            && (self.entry.primary, self.entry.term) == (Some(sender), term)
        {
            if let ToMirror::SyncMissing(..) = message {
                self.repairs.hurry();
            }
            if let ToMirror::Lost(version) = message
                && cx.disk.state(self.entry.shard).lacks(&self.entry, version)
            {
                cx.note_loss(self.entry.shard, version);
            }
            mirror.on_message(cx, message);
        }
    }

    pub fn on_durable(&mut self, cx: &mut Cx<'_>) {
        if self.nomination.take_if(|it| cx.is_durable(*it)).is_some() {
            cx.host.review_due = true;
        }
        match &mut self.role {
            Role::Primary(primary) => primary.on_durable(cx),
            Role::Mirror(mirror) => mirror.on_durable(cx),
            Role::Outside(candidate) => cx.host.review_due |= candidate.has_staged(),
        }
    }
}
