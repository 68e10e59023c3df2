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
use onecopy_wire::inspect::{ResyncProgress, Task};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{Record, SyncReply, ToMirror};
use onecopy_wire::{BlockAddr, Content, Member, ServerId, Version};

use self::comparison::{Comparison, Step};
use super::follower::{Follower, SyncState};
use super::pending::Pending;
use super::{Log, Phase};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::pacer::Capped;
use crate::repair::search::Bytes;

/// An answer that a resync waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    Digests,
    Listing,
    Completion,
}

#[derive(Default)]
pub(super) struct Resync {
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

impl Log {
    pub fn resync_progress(&self) -> Option<ResyncProgress> {
        let resync = self.resyncs().next()?;
        let (regions_done, regions) = resync.comparison.progress();
        Some(ResyncProgress { regions, regions_done, ..resync.progress })
    }

    pub fn regions_to_resync(&self) -> usize {
        self.resyncs().map(|it| it.comparison.regions_left()).sum()
    }

    /// Each newcomer, with how many copies and listings are on their way.
    pub fn transfers(&self) -> impl Iterator<Item = (ServerId, usize)> {
        self.resyncs().map(|it| {
            let listings = usize::from(it.awaited == Some(Awaited::Listing));
            (it.progress.server, it.in_flight as usize + listings)
        })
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

    pub(super) fn begin_resync(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, newcomer: Member) {
        assert!(self.phase == Phase::Open, "only an open term resyncs");
        assert!(self.follower(newcomer.server).is_none(), "a server follows once");
        let state = cx.disk.state(self.shard);
        let (position, receipts) = (state.position, state.receipts.clone());
        let (attempt, to) = (cx.host.next_token().0, newcomer.server);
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
        cx.host.partners.of_mut(self.shard, to).beginnings.add(cx.now, &receipts);
        self.tell(cx, to, ToMirror::SyncBegin { entry: *entry, attempt, position, receipts });
        for write in self.last_pending().take(in_flight as usize) {
            match write.is_lost && Guard::LostWriteIsCopiedAsMissing.holds() {
                true => self.tell(cx, to, ToMirror::SyncMissing(write.addr, write.version)),
                false => self.send_copy(cx, to, write.addr, write.version, write.content()),
            }
        }
    }

    pub(super) fn on_sync_reply(&mut self, cx: &mut Cx<'_>, attempt: u64, reply: SyncReply) {
        let shard = self.shard;
        let Some(resync) = self.resync(attempt).filter(|it| it.expects(&reply)) else { return };
        let to = resync.progress.server;
        let link = cx.host.partners.lanes.locate(to, shard);
        match reply {
            SyncReply::Digests(theirs, hint) => {
                resync.awaited = None;
                resync.comparison.on_digests(&theirs, hint);
            }
            SyncReply::Listed(theirs) => {
                resync.awaited = None;
                resync.comparison.on_page(cx, shard, &theirs);
                cx.host.pacer.free_places(link, 1, None);
            }
            SyncReply::Copied { copies, allowance } => {
                resync.in_flight = resync.in_flight.saturating_sub(copies);
                cx.host.pacer.free_places(link, copies, Some(allowance));
            }
            SyncReply::Complete => {
                let is_compared = resync.comparison.next_step() == Step::End;
                assert!(is_compared && !resync.is_relief, "a mirror lacks no block");
                if !self.needs_lease() {
                    self.lease.vouched = cx.host.nodes.revision();
                }
                // From now its lease is extended only with the newcomer's consent.
                self.follower(to).expect("it is copying").sync_state = SyncState::Proposed;
                cx.host.beat_now(self.shard, to);
            }
        }
        self.advance_resync(cx, attempt);
    }

    fn attempts(&self) -> Vec<u64> {
        self.resyncs().map(|resync| resync.attempt).collect()
    }

    pub fn advance_resyncs(&mut self, cx: &mut Cx<'_>) {
        self.attempts().into_iter().for_each(|attempt| self.advance_resync(cx, attempt));
    }

    /// Takes the next step, or asks for a turn if that costs the disk or the link any work.
    fn advance_resync(&mut self, cx: &mut Cx<'_>, attempt: u64) {
        let Some(resync) = self.resync(attempt).filter(|it| it.awaited.is_none()) else { return };
        let to = resync.progress.server;
        match resync.comparison.next_step() {
            Step::Verify | Step::End if resync.in_flight > 0 => {}
            Step::Verify => self.ask_for_digests(cx, attempt),
            Step::End if resync.is_relief => self.dismiss_follower(cx, to),
            Step::End => self.end_resync(cx, to),
            _ => cx.host.pacer.enlist(Task::Resync, self.shard),
        }
    }

    /// A turn of up to `room` copies for each newcomer. Says whether it wants another at once.
    pub fn copy(&mut self, cx: &mut Cx<'_>, room: usize) -> bool {
        self.attempts().into_iter().filter(|&attempt| self.copy_for(cx, attempt, room)).count() > 0
    }

    fn copy_for(&mut self, cx: &mut Cx<'_>, attempt: u64, room: usize) -> bool {
        let (shard, term) = (self.shard, self.term);
        let resync = self.resync(attempt).filter(|it| it.awaited.is_none());
        let Some(resync) = resync else { return false };
        let to = resync.progress.server;
        let link = cx.host.partners.lanes.locate(to, shard);
        for _ in 0..room {
            match resync.comparison.next_step() {
                Step::Verify | Step::End => {}
                Step::ListOwn => {
                    resync.comparison.on_page(cx, shard, &[]);
                    self.advance_resync(cx, attempt);
                }
                _ if !cx.host.pacer.take_place(link, shard) => {}
                Step::List { region, from, after } => {
                    resync.awaited = Some(Awaited::Listing);
                    self.tell(cx, to, ToMirror::SyncList { region, from, after });
                }
                Step::Copy => {
                    let (addr, purpose) =
                        (resync.comparison.take_block(), Purpose::Resync(attempt));
                    resync.in_flight += 1;
                    cx.host.pacer.spend(Capped::Copying, 1.0);
                    let version = cx.disk.version(shard, addr);
                    cx.load(Load { shard, addr, version, term, purpose });
                    continue;
                }
            }
            return false;
        }
        true
    }

    /// The newcomer has published every write before this message, so this side counts them too.
    fn ask_for_digests(&mut self, cx: &mut Cx<'_>, attempt: u64) {
        let (shard, mut digests) = (self.shard, cx.disk.digests(self.shard));
        for (addr, version) in self.last_pending().map(|it| (it.addr, it.version)) {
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
        let is_last = |it: &&Pending| self.pending.of(it.addr).last() == Some(&it.version);
        self.pending.iter().filter(is_last)
    }

    /// Makes commits wait for a newcomer that has every copy, and tells it once it lacks no write.
    fn end_resync(&mut self, cx: &mut Cx<'_>, to: ServerId) {
        if cx.host.partners.of(self.shard, to).health.is_on_trial(cx.now) {
            return;
        }
        let (committed, position) = (self.pending.committed(), cx.disk.state(self.shard).position);
        let Some(Follower { sync_state: SyncState::Copying(resync), durable, .. }) =
            self.follower(to)
        else {
            unreachable!("it is copying");
        };
        let has_caught_up = !Guard::NewcomerCatchesUpFirst.holds()
            || *durable >= *resync.awaited_after.get_or_insert(position);
        if has_caught_up && resync.last_overtaking <= committed {
            resync.awaited = Some(Awaited::Completion);
            let end = cx.sync_end(self.shard, to);
            self.tell(cx, to, end);
        }
    }

    pub fn on_copy_loaded(&mut self, cx: &mut Cx<'_>, attempt: u64, load: Load, bytes: Bytes<'_>) {
        let Load { addr, version, .. } = load;
        let is_current = self.is_current(cx, addr, version) || !Guard::CopyYieldsToWrite.holds();
        let (shard, position) = (self.shard, cx.disk.state(self.shard).position);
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
            cx.host.pacer.free_places(cx.host.partners.lanes.locate(to, shard), 1, None);
            if Guard::OvertakingWriteCommitsFirst.holds() {
                resync.last_overtaking = position;
            }
        }
        self.advance_resync(cx, attempt);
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
            SyncReply::Copied { .. } => true,
        }
    }
}
