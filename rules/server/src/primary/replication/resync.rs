//! Makes a newcomer's disk equal to the primary's, whatever it held, while writes go on.
//!
//! From the first message every write reaches the newcomer on the same stream, so only blocks that
//! nobody has written since need comparing: see [`Comparison`].
//!
//! Commits do not wait for the newcomer until every copy is stored. From then on they do, and the
//! resync ends once it has also flushed every write that was ordered before.
//!
//! A nearly full disk gets only a *relief*: the discards that it missed, and no writes. It stays incomplete.

mod comparison;

use onecopy_protocol::guard::Guard;
use onecopy_wire::inspect::ResyncProgress;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{Record, SyncReply, ToMirror};
use onecopy_wire::{BlockAddr, Content, Member, ServerId, Version};

use self::comparison::{Comparison, Step};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::primary::replication::follower::{Follower, SyncState};
use crate::primary::replication::log::Pending;
use crate::primary::{Phase, Primary};
use crate::repair::search::Bytes;
use crate::replication::copy_window::CopyWindow;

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
    /// The last write that the newcomer may have stored over another version than the primary did.
    /// Undoing it there would bring that version back, so it must commit before the resync ends.
    last_overtaking: Version,
    /// The last write that may have committed without the newcomer, once no more can.
    pub awaited_after: Option<Version>,
    comparison: Comparison,
    awaited: Option<Awaited>,
    /// Copies that are being loaded, or are not yet durable at the newcomer.
    in_flight: u32,
    progress: ResyncProgress,
}

impl Primary {
    pub fn resync_progress(&self) -> Option<ResyncProgress> {
        let resync = self.resyncs().next()?;
        let (regions_done, regions) = resync.comparison.progress();
        Some(ResyncProgress { regions, regions_done, ..resync.progress })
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
        let in_flight = if is_relief { 0 } else { self.last_pending().count() as u32 };
        let resync = Resync {
            attempt,
            is_relief,
            comparison: Comparison::new(cx.disk.digests(self.shard), position, is_relief),
            last_overtaking: position,
            awaited: Some(Awaited::Digests),
            in_flight,
            progress: ResyncProgress { server: to, ..ResyncProgress::default() },
            ..Resync::default()
        };
        self.followers.push(Follower::new(newcomer, position, SyncState::Copying(resync)));
        self.tell(cx, to, ToMirror::SyncBegin { entry: *entry, attempt, position, receipts });
        for write in self.last_pending().take(in_flight as usize) {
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
            SyncReply::Digests(theirs, hint) => {
                resync.awaited = None;
                resync.comparison.on_digests(&theirs, hint);
            }
            SyncReply::Listed(theirs) => {
                resync.awaited = None;
                resync.comparison.on_page(cx, shard, &theirs);
            }
            SyncReply::Copied(copies) => resync.in_flight = resync.in_flight.saturating_sub(copies),
            SyncReply::Complete => {
                let is_compared = resync.comparison.next_step() == Step::End;
                assert!(is_compared && !resync.is_relief, "a mirror lacks no block");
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
            let window = cx.host.partners.of(shard, partner).pace.window;
            match resync.comparison.next_step() {
                Step::Verify | Step::End if resync.in_flight > 0 => return,
                Step::Verify => self.ask_for_digests(cx, attempt),
                Step::End if resync.is_relief => return self.dismiss_follower(cx, to),
                Step::End => return self.end_resync(cx, to),
                _ if resync.in_flight >= window || !cx.may_copy() => return,
                Step::Copy => {
                    let addr = resync.comparison.take_block();
                    resync.in_flight += 1;
                    cx.host.resync_budget.spend(1.0);
                    let (version, purpose) =
                        (cx.disk.version(shard, addr), Purpose::Resync(attempt));
                    cx.load(shard, Load { addr, version, term, purpose });
                }
                Step::ListOwn => resync.comparison.on_page(cx, shard, &[]),
                Step::List { region, from, after } => {
                    resync.awaited = Some(Awaited::Listing);
                    self.tell(cx, to, ToMirror::SyncList { region, from, after });
                }
            }
        }
    }

    /// The newcomer has published every write before this message, so this side counts them too.
    fn ask_for_digests(&mut self, cx: &mut Cx<'_>, attempt: u64) {
        let (shard, mut digests) = (self.shard, cx.disk.digests(self.shard));
        for (addr, version) in self.last_pending().map(|it| (it.caller.addr, it.version)) {
            digests[addr.region()] ^=
                addr.digest(cx.disk.version(shard, addr)) ^ addr.digest(version);
        }
        let resync = self.resync(attempt).expect("it is copying");
        // One of those writes may hide a difference that the hint left out.
        if Guard::OvertakingWriteCommitsFirst.holds() {
            resync.last_overtaking = cx.disk.state(shard).position;
        }
        resync.comparison.expect(digests);
        resync.awaited = Some(Awaited::Digests);
        let to = resync.progress.server;
        self.tell(cx, to, ToMirror::SyncDigests);
    }

    /// Each block's last write that is yet to be published.
    fn last_pending(&self) -> impl Iterator<Item = &Pending> {
        let is_last =
            |it: &&Pending| self.transits.writes(it.caller.addr).last() == Some(&it.version);
        self.log.pending().filter(is_last)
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
}

impl Resync {
    /// An answer out of turn is ignored, so that it cannot end the resync early.
    fn expects(&self, reply: &SyncReply) -> bool {
        match reply {
            SyncReply::Digests(..) => self.awaited == Some(Awaited::Digests),
            SyncReply::Listed(_) => self.awaited == Some(Awaited::Listing),
            SyncReply::Complete => self.awaited == Some(Awaited::Completion),
            SyncReply::Copied(_) => true,
        }
    }
}
