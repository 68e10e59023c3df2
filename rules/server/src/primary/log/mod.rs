//! The replicated log: one term's writes, on their way to every in-sync disk and to the witness.
//!
//! A term starts behind a fence: it hears from a majority of the coordinators how far the shard had
//! got, and stores its term. Once the old term can no longer be read, it records its opening
//! on every in-sync disk, which commits all that it inherited, and opens for writes.
//!
//! - Only an open term that has not yielded appends. Versions rise by one.
//! - A write commits only once it is [safe](safety), and after its block's earlier writes.
//! - The lease reaches no further than every follower that may be in the map, and a majority of the
//!   coordinators, have promised.
//!
//! It knows nothing of caches, nor of whom a write is for. So it commits nothing by itself: after
//! an event that may have made a write safe, the primary [asks](super::commit).

mod absence;
mod follower;
mod lease;
mod only_copies;
mod pending;
mod resync;
mod room;
mod safety;
mod term_record;
mod witness;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::is_deleted;
use onecopy_protocol::versions;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Term, Time, Version};

use self::absence::Absences;
use self::follower::{Follower, SyncState};
use self::lease::Lease;
use self::only_copies::OwnCopy;
pub(super) use self::pending::Pending;
use self::pending::Uncommitted;
use self::term_record::TermRecord;
use self::witness::Witnessing;
use crate::disk::{Intact, RecordId};
use crate::lane::host::Cx;
use crate::repair::torn::Unmirrored;
use crate::replication::fence::{NodeReports, PreviousTerm};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Fenced,
    /// The term's opening record is on its way to the disks.
    Opening(RecordId),
    Open,
    /// The disk lacks a committed write. With this version as the floor, it cannot lead again.
    Behind(Version),
}

pub(crate) struct Log {
    shard: ShardId,
    term: Term,
    /// The shard's other home server.
    partner: ServerId,
    phase: Phase,
    term_record: TermRecord,
    previous_term: PreviousTerm,
    /// The disk's position when the term began.
    inherited: Version,
    /// The version of the term's opening record, which its writes follow.
    start: Version,
    lease: Lease,
    /// The partner, the newcomer, both or neither.
    followers: Vec<Follower>,
    absences: Absences,
    next_resync: Time,
    /// The partner may lack a discard that would free space on its disk.
    may_relieve: bool,
    pending: Uncommitted,
    witnessing: Witnessing,
}

impl Log {
    pub fn new(
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        mut previous_term: PreviousTerm,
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
        let mut log = Self {
            shard: entry.shard,
            term: entry.term,
            partner: entry.partner_of(cx.host.me.server),
            phase: Phase::Fenced,
            term_record: TermRecord::Due,
            previous_term,
            inherited,
            start,
            lease: Lease::new(entry.generation),
            followers: Vec::from_iter(entry.mirror.map(mirror)),
            absences: Absences::default(),
            next_resync: Time::ZERO,
            may_relieve: true,
            pending: Uncommitted::after(start),
            witnessing: Witnessing::new(entry, unmirrored),
        };
        cx.host.notes_due.push(entry.shard);
        log.check_inheritance(entry.floor);
        log
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn partner(&self) -> ServerId {
        self.partner
    }

    pub fn is_open(&self) -> bool {
        self.phase == Phase::Open
    }

    pub fn is_behind(&self) -> bool {
        matches!(self.phase, Phase::Behind(_))
    }

    pub fn start(&self) -> Version {
        self.start
    }

    /// The term's writes up to here have all committed. It is its start if there are none.
    pub fn committed(&self) -> Version {
        self.pending.committed()
    }

    /// A position up to which every write of any term has committed.
    pub fn surely_committed(&self) -> Option<Version> {
        match self.phase {
            Phase::Open => Some(self.committed()),
            Phase::Fenced | Phase::Opening(_) => self.previous_term.committed,
            Phase::Behind(_) => None,
        }
    }

    /// The version of the last record.
    pub fn end(&self) -> Version {
        Version(self.pending.next_version().0 - 1)
    }

    /// Whether a block whose published version is `version` can be read now.
    pub fn may_show(&self, now: Time, version: Version) -> bool {
        self.is_leased(now) && (self.is_open() || Some(version) <= self.surely_committed())
    }

    /// Whether it may make a cached copy, which is once the old term's leases have run out.
    pub fn may_cache(&self, now: Time) -> bool {
        let has_expired =
            self.previous_term.has_expired(now) || !Guard::CachesAfterTimedFence.holds();
        self.is_open() && has_expired && self.is_leased(now)
    }

    /// Whether every write has committed.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether the block has an uncommitted write.
    #[inline]
    pub fn is_writing(&self, addr: BlockAddr) -> bool {
        !self.pending.of(addr).is_empty()
    }

    /// The blocks that have one.
    pub fn being_written(&self) -> impl Iterator<Item = BlockAddr> {
        self.pending.iter().map(|write| write.addr)
    }

    /// Whether any of the chosen blocks has one.
    pub fn is_writing_any(&self, chosen: impl Fn(BlockAddr) -> bool) -> bool {
        self.being_written().any(chosen)
    }

    pub fn uncommitted(&self, version: Version) -> Option<&Pending> {
        self.pending.get(version)
    }

    /// Whether the disk has the block at `version`, with no write on its way.
    pub fn is_current(&self, cx: &Cx<'_>, addr: BlockAddr, version: Version) -> bool {
        cx.disk.version(self.shard, addr) == version && self.is_at_rest(cx, addr, version)
    }

    /// The same of the version that nodes are shown, which a clone may inherit.
    pub fn shows(&self, cx: &Cx<'_>, addr: BlockAddr, version: Version) -> bool {
        cx.version(self.shard, addr) == version && self.is_at_rest(cx, addr, version)
    }

    fn is_at_rest(&self, cx: &Cx<'_>, addr: BlockAddr, version: Version) -> bool {
        // The blocks of a deleted volume look unwritten again.
        !self.is_writing(addr) && (version != Version::ZERO || !is_deleted(&cx.host.volumes, addr))
    }

    /// That of the block's last ordered write, committed or not, or else what nodes are shown.
    pub fn last_version(&self, cx: &Cx<'_>, addr: BlockAddr) -> Version {
        let uncommitted = self.pending.of(addr).last().copied();
        uncommitted.unwrap_or_else(|| cx.version(self.shard, addr))
    }

    /// Gives a write the next version, and sends it to every disk. With no bytes it is a discard,
    /// unless they are lost.
    pub fn append(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        id: WriteId,
        block: Option<Intact>,
        is_lost: bool,
    ) {
        assert!(self.is_open() && self.yielded().is_none(), "only a serving term orders writes");
        let version = self.pending.next_version();
        let (record_id, own_copy) = (RecordId::default(), OwnCopy::Unread);
        let mut write = Pending { addr, version, id, record_id, own_copy, block, is_lost };
        self.tell_all(cx, &self.appending(write.after(), write.record()));
        self.stage_write(cx, &mut write);
        self.pending.push(write);
    }

    /// Whether it has a mirror and a standing lease, and nothing for a review to do.
    pub fn is_steady(&self, cx: &Cx<'_>) -> bool {
        self.may_cache(cx.now)
            && matches!(&self.followers[..], [mirror] if mirror.is_settled())
            && self.has_standing_lease(cx)
    }

    pub fn has_standing_lease(&self, cx: &Cx<'_>) -> bool {
        let held = &cx.host.partners.of(self.shard, self.partner).leases.held;
        held.get(&self.shard) == Some(&self.term)
    }

    /// Whether it serves, and every write is committed and witnessed.
    pub fn is_idle(&self, now: Time) -> bool {
        self.is_empty() && self.may_cache(now) && self.unwitnessed().is_none()
    }

    pub fn tick(&mut self, cx: &mut Cx<'_>) {
        cx.host.notes_due.push(self.shard);
        self.extend_lease(cx);
        self.rewrite_spoiled(cx);
        self.pending.examine_again();
        self.pending.free_slack();
    }

    /// Looks for a loss, repeats what followers have missed, and begins the term once it can.
    pub fn review(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, node_reports: &mut NodeReports) {
        self.check_for_loss(cx, entry, node_reports);
        self.resend(cx);
        if self.phase != Phase::Fenced {
            node_reports.dismiss(self.term);
        } else if self.settle_inheritance(cx, entry, node_reports) {
            self.begin_term(cx, node_reports);
        }
    }

    /// Records the term's opening, or only stores the term while the fence stands.
    fn begin_term(&mut self, cx: &mut Cx<'_>, node_reports: &NodeReports) {
        if !self.previous_term.is_fenced(cx.now, cx.host.settings.fence, self.term, node_reports) {
            return self.store_term(cx);
        }
        let opening = self.opening();
        let record_id = cx.stage(self.shard, &opening);
        self.phase = Phase::Opening(record_id);
        self.term_record.note_staged(record_id);
        self.tell_all(cx, &self.appending(self.inherited, opening));
    }

    /// The record that starts the term.
    fn opening(&self) -> Record<'static> {
        Record::State { position: self.start, term: self.term, complete: true, receipts: None }
    }

    /// Ends the term. Returns what this server would have to wait out if it led again.
    pub fn close(mut self, cx: &mut Cx<'_>) -> PreviousTerm {
        let mut previous_term = PreviousTerm::unknown(cx.now, self.surely_committed());
        if self.yielded().is_some() {
            previous_term.note_yield(self.committed());
        }
        self.set_lease(cx, Time::ZERO);
        // A resync undoes these, unless the new primary holds them too.
        self.pending.iter().for_each(|write| cx.publish(write.record_id, write.addr));
        previous_term
    }
}
