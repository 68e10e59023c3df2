//! Makes a newcomer's disk equal to the primary's, whatever it held, while writes go on.
//!
//! From the first message every write reaches the newcomer on the same stream, so only blocks that
//! nobody has written since need comparing: first by region digests, then by listings.
//!
//! Commits do not wait for the newcomer until every copy is stored. From then on they do, and the
//! resync ends once it has also flushed every write that was ordered before.
//!
//! A nearly full disk gets only a *relief*: the discards that it missed, and no writes. It stays incomplete.

use std::collections::{BTreeMap, VecDeque};

use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::is_deleted;
use onecopy_wire::inspect::{PAGE, ResyncProgress};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{Record, SyncReply, ToMirror};
use onecopy_wire::{BlockAddr, Content, Member, ServerId, Version};

use crate::disk::Stored;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::primary::replication::follower::{Follower, SyncState};
use crate::primary::replication::log::Pending;
use crate::primary::{Phase, Primary};
use crate::repair::search::Bytes;
use crate::replication::copy_window::CopyWindow;

/// How many listed blocks cost as much of the budget as one copy.
const LISTED_PER_COPY: f64 = 64.0;

#[derive(Clone, Copy)]
struct Region {
    number: u16,
    /// The newcomer had nothing in it, and need not be asked.
    is_blank: bool,
    /// Blocks below this have been compared.
    from: BlockAddr,
}

/// An answer that a resync waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    Digests,
    Listing,
    Completion,
}

#[derive(Default)]
pub(in crate::primary) struct Resync {
    attempt: u64,
    pub is_relief: bool,
    /// The position at the start.
    began_at: Version,
    /// The last write that the newcomer may have stored over another version than the primary did.
    /// Undoing it there would bring that version back, so it must commit before the resync ends.
    last_overtaking: Version,
    /// The last write that may have committed without the newcomer, once no more can.
    pub awaited_after: Option<Version>,
    /// The regions that differ and are not done, the current one last.
    regions: Vec<Region>,
    awaited: Option<Awaited>,
    differing: VecDeque<BlockAddr>,
    /// Copies that are being loaded, or are not yet durable at the newcomer.
    in_flight: u32,
    progress: ResyncProgress,
}

impl Primary {
    pub fn resync_progress(&self) -> Option<ResyncProgress> {
        self.resyncs().next().map(|resync| resync.progress)
    }

    fn resyncs(&self) -> impl Iterator<Item = &Resync> {
        self.followers.iter().filter_map(|follower| match &follower.sync_state {
            SyncState::Copying(resync) => Some(resync),
            SyncState::Proposed | SyncState::InSync => None,
        })
    }

    fn resync(&mut self, attempt: u64) -> Option<&mut Resync> {
        self.followers.iter_mut().find_map(|follower| match &mut follower.sync_state {
            SyncState::Copying(resync) if resync.attempt == attempt => Some(resync),
            _ => None,
        })
    }

    pub(in crate::primary) fn begin_resync(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        newcomer: Member,
    ) {
        assert!(self.phase == Phase::Open, "only an open term resyncs");
        assert!(self.follower(newcomer.server).is_none(), "a server follows once");
        let state = cx.disk.state(self.shard);
        let (position, receipts) = (state.position, state.receipts.clone());
        let (attempt, to) = (cx.host.next_token().0, newcomer.server);
        // What an idle link could carry says nothing of a busy one.
        cx.host.partners.of_mut(self.shard, self.partner).pace = CopyWindow::default();
        let is_relief = cx.host.partners.of(self.shard, to).is_nearly_full;
        self.may_relieve &= !is_relief;
        // These are neither on the stream nor yet in the digests. An earlier write to the same block
        // could replace the newcomer's copy of the last, which may be the only good one.
        let is_last =
            |it: &&Pending| self.transits.writes(it.caller.addr).last() == Some(&it.version);
        let pending = || self.log.pending().filter(is_last).filter(|_| !is_relief);
        let in_flight = pending().count() as u32;
        let resync = Resync {
            attempt,
            is_relief,
            began_at: position,
            last_overtaking: position,
            awaited: Some(Awaited::Digests),
            in_flight,
            progress: ResyncProgress { server: to, ..ResyncProgress::default() },
            ..Resync::default()
        };
        self.followers.push(Follower::new(newcomer, position, SyncState::Copying(resync)));
        self.tell(cx, to, ToMirror::SyncBegin { entry: *entry, attempt, position, receipts });
        for write in pending() {
            self.send_copy(cx, to, write.caller.addr, write.version, write.content());
        }
    }

    pub(in crate::primary) fn on_sync_reply(
        &mut self,
        cx: &mut Cx<'_>,
        attempt: u64,
        reply: SyncReply,
    ) {
        let shard = self.shard;
        let Some(resync) = self.resync(attempt).filter(|it| it.expects(&reply)) else { return };
        let to = resync.progress.server;
        match reply {
            SyncReply::Digests(theirs) => resync.compare_digests(&cx.disk.digests(shard), &theirs),
            SyncReply::Listed(theirs) => self.compare_page(cx, attempt, theirs),
            SyncReply::Copied(copies) => resync.in_flight = resync.in_flight.saturating_sub(copies),
            SyncReply::Complete => {
                assert!(resync.is_compared() && !resync.is_relief, "a mirror lacks no block");
                if !self.needs_lease() {
                    self.vouched = cx.host.nodes.revision();
                }
                // From now its lease is extended only with the newcomer's consent.
                self.follower(to).expect("it is copying").sync_state = SyncState::Proposed;
                cx.host.beat_now(self.shard, to);
            }
        }
        self.pump_resync(cx, attempt);
    }

    pub fn pump_resyncs(&mut self, cx: &mut Cx<'_>) {
        for attempt in Vec::from_iter(self.resyncs().map(|resync| resync.attempt)) {
            self.pump_resync(cx, attempt);
        }
    }

    /// Takes as many steps as the window and the budget allow.
    fn pump_resync(&mut self, cx: &mut Cx<'_>, attempt: u64) {
        let (shard, term, partner) = (self.shard, self.term, self.partner);
        while let Some(resync) = self.resync(attempt).filter(|it| it.awaited.is_none()) {
            let to = resync.progress.server;
            if resync.is_compared() {
                let ResyncProgress { regions, regions_done, .. } = resync.progress;
                assert_eq!(regions_done, regions, "every region that differed is done");
                if resync.in_flight == 0 && resync.is_relief {
                    self.dismiss_follower(cx, to);
                } else if resync.in_flight == 0 {
                    self.end_resync(cx, to);
                }
                return;
            }
            let window = cx.host.partners.of(shard, partner).pace.window;
            if resync.in_flight >= window || !cx.may_copy() {
                return;
            }
            if let Some(addr) = resync.differing.pop_front() {
                resync.in_flight += 1;
                cx.host.resync_budget.spend(1.0);
                let (version, purpose) = (cx.disk.version(shard, addr), Purpose::Resync(attempt));
                cx.load(shard, Load { addr, version, term, purpose });
            } else if let Some(&Region { number, is_blank: false, from }) = resync.regions.last() {
                resync.awaited = Some(Awaited::Listing);
                self.tell(cx, to, ToMirror::SyncList { region: number, from });
            } else {
                self.compare_page(cx, attempt, Vec::new());
            }
        }
    }

    /// Makes commits wait for a newcomer that has every copy, and tells it once it lacks no write.
    fn end_resync(&mut self, cx: &mut Cx<'_>, to: ServerId) {
        let (committed, position) = (self.log.committed(), cx.disk.state(self.shard).position);
        let Some(Follower { sync_state: SyncState::Copying(resync), durable, .. }) =
            self.follower(to)
        else {
            unreachable!("it is copying");
        };
        let has_caught_up = !Guard::NewcomerCatchesUpFirst.holds()
            || *durable >= *resync.awaited_after.get_or_insert(position);
        if has_caught_up && resync.last_overtaking <= committed {
            resync.awaited = Some(Awaited::Completion);
            self.tell(cx, to, ToMirror::SyncEnd(cx.host.volumes.clone()));
        }
    }

    pub fn on_copy_loaded(&mut self, cx: &mut Cx<'_>, attempt: u64, load: Load, bytes: Bytes<'_>) {
        let Load { addr, version, .. } = load;
        let is_current = self.is_current(cx, addr, version) || !Guard::CopyYieldsToWrite.holds();
        let position = cx.disk.state(self.shard).position;
        let Some(resync) = self.resync(attempt) else { return };
        let to = resync.progress.server;
        if is_current {
            resync.progress.blocks_copied += 1;
            match bytes {
                Ok(content) => self.send_copy(cx, to, addr, version, content),
                // Every other holder has been asked. The newcomer goes on asking.
                Err(_) => self.tell(cx, to, ToMirror::SyncMissing(addr, version)),
            }
        } else {
            resync.in_flight = resync.in_flight.saturating_sub(1);
            if Guard::OvertakingWriteCommitsFirst.holds() {
                resync.last_overtaking = position;
            }
        }
        self.pump_resync(cx, attempt);
    }

    fn send_copy(
        &self,
        cx: &mut Cx<'_>,
        to: ServerId,
        addr: BlockAddr,
        version: Version,
        content: Option<Content<'_>>,
    ) {
        cx.host.counters.resync_copies += 1;
        self.tell(cx, to, ToMirror::SyncCopy(Record::Copy { addr, version, content }));
    }

    /// Compares the newcomer's next page of the current region with the primary's own.
    fn compare_page(&mut self, cx: &mut Cx<'_>, attempt: u64, theirs: Vec<(BlockAddr, Version)>) {
        let shard = self.shard;
        let Some(resync) = self.resync(attempt) else { return };
        let region = resync.regions.pop().expect("a page is of a region that differs");
        let mine = cx.disk.list(shard, region.number.into(), region.from, PAGE);
        cx.host.resync_budget.spend((mine.len() + theirs.len()) as f64 / LISTED_PER_COPY);
        // A full page says nothing of the blocks past its last.
        let ends = [mine.get(PAGE - 1).map(|it| it.addr), theirs.get(PAGE - 1).map(|it| it.0)];
        let end = ends.into_iter().flatten().min();
        let has_bytes = |addr| {
            mine.binary_search_by_key(&addr, |it| it.addr).is_ok_and(|at| !mine[at].discarded)
        };
        for (addr, (mine, theirs)) in pair_up(&mine, &theirs) {
            let differs = mine > theirs || mine < theirs && Guard::ResyncUndoesExtras.holds();
            if differs
                && end.is_none_or(|end| addr <= end)
                && mine <= resync.began_at
                && !(resync.is_relief && has_bytes(addr))
                && !is_deleted(&cx.host.volumes, addr)
            {
                resync.differing.push_back(addr);
            }
        }
        match end.and_then(|end| end.0.checked_add(1)) {
            Some(from) => resync.regions.push(Region { from: BlockAddr(from), ..region }),
            None => resync.progress.regions_done += 1,
        }
        resync.awaited = None;
    }
}

impl Resync {
    /// An answer out of turn is ignored, so that it cannot end the resync early.
    fn expects(&self, reply: &SyncReply) -> bool {
        match reply {
            SyncReply::Digests(_) => self.awaited == Some(Awaited::Digests),
            SyncReply::Listed(_) => self.awaited == Some(Awaited::Listing),
            SyncReply::Complete => self.awaited == Some(Awaited::Completion),
            SyncReply::Copied(_) => true,
        }
    }

    /// Whether every block that differs has been found, and its copy begun.
    fn is_compared(&self) -> bool {
        self.differing.is_empty() && self.regions.is_empty()
    }

    fn compare_digests(&mut self, mine: &[u64], theirs: &[u64]) {
        for (number, digest) in mine.iter().enumerate() {
            if theirs.get(number) != Some(digest) {
                let is_blank = theirs.get(number) == Some(&0);
                self.regions.push(Region { number: number as u16, is_blank, from: BlockAddr(0) });
            }
        }
        self.progress.regions = self.regions.len() as u32;
        self.awaited = None;
    }
}

/// Each listed block's version on either side, zero where it is missing.
fn pair_up(
    mine: &[Stored],
    theirs: &[(BlockAddr, Version)],
) -> BTreeMap<BlockAddr, (Version, Version)> {
    let mut pairs: BTreeMap<_, _> =
        mine.iter().map(|it| (it.addr, (it.version, Version::ZERO))).collect();
    for &(addr, version) in theirs {
        pairs.entry(addr).or_default().1 = version;
    }
    pairs
}
