//! A shard's primary, for the length of one term.
//!
//! It starts behind a fence: it hears from a majority of the coordinators how far the shard had got,
//! stores its term, and then lends what has surely committed. Once the
//! old term can no longer be read, it marks the start of its own on every in-sync disk, which commits
//! all that it inherited, and opens for writes. It caches nothing until the old leases have run out.

mod attached;
mod directory;
mod hand_over;
mod log;
mod repair;
mod requests;
mod writes;

use onecopy_wire::inspect::Duty;
use onecopy_wire::map::{Change, ShardEntry};
use onecopy_wire::peer::{Record, ReportedRole, ToMirror};
use onecopy_wire::session::Reply;
use onecopy_wire::{BlockAddr, NodeId, ServerId, ShardId, Term, Time, Version};
use rustc_hash::FxHashMap;

use self::directory::claims::Claims;
pub(crate) use self::directory::hedges::Hedges;
pub(super) use self::directory::holdings::Holdings;
use self::directory::sessions::Session;
pub use self::directory::sharing::{Contention, Readership};
use self::directory::transits::Transits;
use self::directory::warming::Warming;
use self::hand_over::HandOver;
use self::log::absence::Absences;
use self::log::follower::{Follower, SyncState};
use self::log::pending::Log;
use self::log::term_record::TermRecord;
use self::log::witness::Witnessing;
use self::repair::check::Check;
use self::writes::arrivals::Arrivals;
use self::writes::challenges::HeldWrites;
use self::writes::retries::Ages;
use self::writes::settles::Settles;
use self::writes::turns::Turns;
use crate::cache::WarmList;
use crate::disk::Ticket;
use crate::lane::host::Cx;
use crate::repair::torn::Unmirrored;
use crate::replication::fence::{NodeReports, PreviousTerm};
use crate::replication::partner::ReportedRoles;
use onecopy_protocol::copies::LeaseKey;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Fenced,
    /// The term's mark is on its way to the disks.
    Marking(Ticket),
    Open,
    /// The disk lacks a committed write. With this version as the floor, it cannot lead again.
    Behind(Version),
}

pub(super) struct Primary {
    shard: ShardId,
    term: Term,
    /// When this server began to lead, in this term or in those just before it.
    pub began: Time,
    /// The shard's other home server.
    partner: ServerId,
    phase: Phase,
    term_record: TermRecord,
    previous_term: PreviousTerm,
    /// The disk's position when the term began.
    inherited: Version,
    /// The version of the term's mark, which its writes follow.
    start: Version,
    /// Until when it may answer.
    leased_until: Time,
    /// How far the coordinators' lease lets that reach.
    majority_until: Time,
    /// It takes no lease until it knows this revision of the volumes.
    generation: u64,
    /// The roster revision that the mirror has, which is the nodes that it may answer.
    vouched: u64,
    /// The partner, the newcomer, both or neither.
    followers: Vec<Follower>,
    absences: Absences,
    next_resync: Time,
    /// The partner may lack a discard that would free space on its disk.
    may_relieve: bool,
    sessions: FxHashMap<NodeId, Session>,
    /// As of the last tick, one is to end as soon as its lease does.
    has_doubtful_session: bool,
    holdings: Holdings,
    transits: Transits,
    claims: Claims,
    arrivals: Arrivals,
    held: HeldWrites,
    turns: Turns,
    log: Log,
    ages: Ages,
    settles: Settles,
    hand_over: HandOver,
    check: Check,
    /// The last write from before this revision. A former holder may have its only good copy, and a
    /// check reads only what has committed.
    check_after: Version,
    warming: Warming,
    witnessing: Witnessing,
}

impl Primary {
    pub fn new(
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        mut previous_term: PreviousTerm,
        warm: WarmList,
        unmirrored: Option<Unmirrored>,
    ) -> Self {
        // An old primary that had a lease after it yielded may hold a write that this disk lacks.
        // While it is the mirror, a failover would let that land.
        let may_be_ahead = entry.mirror.is_some() && previous_term.leased_until > Time::ZERO;
        if may_be_ahead && Guard::MirrorAheadStopsLoans.holds() {
            previous_term.committed = None;
        }
        let mirror = |member| Follower::new(member, Version::ZERO, SyncState::InSync);
        let inherited = cx.disk.state(entry.shard).position;
        let start = versions::first_of(entry, inherited);
        let ages = Ages::new(previous_term.old_receipts, inherited, cx.now);
        let mut primary = Self {
            shard: entry.shard,
            term: entry.term,
            began: cx.now,
            partner: entry.partner_of(cx.host.me.server),
            phase: Phase::Fenced,
            term_record: TermRecord::Due,
            previous_term,
            inherited,
            start,
            leased_until: Time::ZERO,
            majority_until: Time::ZERO,
            generation: entry.generation,
            vouched: 0,
            followers: Vec::from_iter(entry.mirror.map(mirror)),
            absences: Absences::default(),
            next_resync: Time::ZERO,
            may_relieve: true,
            sessions: FxHashMap::default(),
            has_doubtful_session: false,
            holdings: Holdings::default(),
            transits: Transits::default(),
            claims: Claims::default(),
            log: Log::after(start),
            ages,
            arrivals: Arrivals::default(),
            held: HeldWrites::default(),
            turns: Turns::default(),
            settles: Settles::default(),
            hand_over: HandOver::default(),
            check: Check::new(entry),
            check_after: start,
            warming: Warming::of(warm),
            witnessing: Witnessing::new(entry, unmirrored),
        };
        cx.host.notes_due.push(entry.shard);
        primary.check_inheritance(entry.floor);
        primary
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn reported_role(&self) -> ReportedRole {
        match self.hand_over.has_yielded() {
            true => ReportedRole::Yielded,
            false => ReportedRole::Leading {
                committed: self.committed().unwrap_or(Version::ZERO),
                old_receipts: self.ages.old,
            },
        }
    }

    pub fn duty(&self, now: Time) -> Duty {
        match self.phase {
            Phase::Behind(_) => Duty::Behind,
            _ if self.may_cache(now) && self.hand_over.allows_grants() => Duty::Serving,
            _ => Duty::Starting,
        }
    }

    /// Whether a block whose published version is `version` can be read now.
    pub fn may_show(&self, now: Time, version: Version) -> bool {
        self.is_leased(now) && (self.phase == Phase::Open || Some(version) <= self.committed())
    }

    /// Whether it serves under a standing lease, and has nothing for a tick or a review to do.
    pub fn is_settled(&self, cx: &Cx<'_>) -> bool {
        self.log.is_empty()
            && self.transits.is_empty()
            && self.may_cache(cx.now)
            && self.hand_over.is_idle()
            && self.turns.is_empty()
            && self.held.callers().chain(self.settles.callers()).next().is_none()
            && self.holdings.is_swept()
            && self.unwitnessed().is_none()
            && matches!(&self.followers[..], [mirror] if mirror.is_settled())
            && cx.host.partners.of(self.shard, self.partner).leases.held.get(&self.shard)
                == Some(&self.term)
            && !self.has_doubtful_session
    }

    pub fn tick(&mut self, cx: &mut Cx<'_>) {
        cx.host.notes_due.push(self.shard);
        self.extend_lease(cx);
        self.expire_sessions(cx);
        self.expire_challenges(cx);
        self.expire_turns(cx);
        self.note_ended_writes(cx);
        self.age_receipts(cx);
        self.holdings.sweep();
        self.claims.forget_given_up(cx.now);
        self.log.examine_again();
        self.commit_durable(cx);
        self.advance_resyncs(cx);
        self.send_warm_list(cx);
        if self.may_cache(cx.now) {
            cx.resume(self.shard);
        }
    }

    /// Keeps the mirror's flash cache as warm as this server's, ready for a takeover.
    pub fn share_favoured(&self, cx: &mut Cx<'_>, favoured: &[BlockAddr]) {
        let own = favoured.iter().filter(|addr| addr.shard(cx.host.shard_count) == self.shard);
        let addrs: Vec<_> = own.copied().collect();
        if !addrs.is_empty() && self.has_mirror(cx) {
            self.tell(cx, self.partner, ToMirror::Favour(addrs));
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
        self.check_for_loss(cx, entry, node_reports);
        self.resend(cx);
        if self.phase != Phase::Fenced {
            node_reports.dismiss(self.term);
        } else if self.settle_inheritance(cx, entry, node_reports) {
            self.begin_term(cx, node_reports);
        }
        self.review_hand_over(cx, entry);
        self.invite_followers(cx, entry, reported_roles);
        self.review_followers(cx)
            .or_else(|| self.report_check(cx))
            .or_else(|| self.report_absence(cx, entry))
    }

    /// Marks the term's start, or only stores the term while the fence stands.
    fn begin_term(&mut self, cx: &mut Cx<'_>, node_reports: &NodeReports) {
        if !self.previous_term.is_fenced(cx.now, cx.host.settings.fence, self.term, node_reports) {
            return self.store_term(cx);
        }
        let mark = self.mark();
        let ticket = cx.stage(self.shard, &mark);
        self.phase = Phase::Marking(ticket);
        self.term_record.note_staged(ticket);
        self.append(cx, self.inherited, mark);
    }

    /// Ends the term. Returns what this server would have to wait out if it led again.
    pub fn step_down(mut self, cx: &mut Cx<'_>, entry: &ShardEntry) -> PreviousTerm {
        let mut previous_term = PreviousTerm::unknown(cx.now, self.committed());
        previous_term.old_receipts = self.ages.old;
        if self.hand_over.has_yielded() {
            previous_term.note_yield(self.log.committed());
        }
        self.set_lease(cx, Time::ZERO);
        if Guard::DeposedEmptiesRam.holds() {
            let token = cx.host.next_token();
            cx.host.ram.void_shard(self.shard, token);
        }
        if Guard::TermEndsStaged.holds() {
            let shards = cx.host.shard_count;
            cx.unstage_all(|addr| addr.shard(shards) == self.shard);
        }
        let mut callers: Vec<_> = self.transits.readers().chain(self.turns.callers()).collect();
        callers.extend(self.held.callers().chain(self.settles.callers()));
        for write in self.log.into_pending() {
            // A resync undoes it, unless the new primary holds it too.
            cx.publish(write.ticket, write.caller.addr);
            callers.push(write.caller);
            callers.extend(write.conflicts);
        }
        for caller in callers {
            cx.reply(caller, None, Reply::NotPrimary(*entry));
        }
        previous_term
    }

    /// The record that starts the term.
    fn mark(&self) -> Record<'static> {
        Record::Mark { position: self.start, term: self.term, complete: true, receipts: None }
    }

    /// A position up to which every write has committed.
    fn committed(&self) -> Option<Version> {
        match self.phase {
            Phase::Open => Some(self.log.committed()),
            Phase::Fenced | Phase::Marking(_) => self.previous_term.committed,
            Phase::Behind(_) => None,
        }
    }

    /// Whether it may make a cached copy.
    fn may_cache(&self, now: Time) -> bool {
        let has_expired =
            self.previous_term.has_expired(now) || !Guard::CachesAfterTimedFence.holds();
        self.phase == Phase::Open && has_expired && self.is_leased(now)
    }

    fn lease_key(&self) -> LeaseKey {
        LeaseKey { shard: self.shard, epoch: self.term.0 as u32 }
    }
}
