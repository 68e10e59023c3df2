//! Lets a node go on reading a hot block from its frame while it writes the block.
//!
//! Such a write frees no grant. The primary recalls the frame once the write is safe, so reads wait
//! one round trip instead of the whole write. That costs the write the same round trip, so it is
//! done only for blocks that were read under one of their last writes.
//!
//! A hit may pass only a write whose caller still waits. Once that has gone or been told to give
//! up, the node's reads must be final, so they wait behind the write again.

use onecopy_protocol::guard::Guard;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::{Placement, Reason, Source};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::challenges::is_abandoned;
use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, Operation, Outcome};

/// A block is hot until so many of its kept frames in a row have had no hit.
const MOST_IN_VAIN: u8 = 3;
/// Past this many hot blocks, all are forgotten. One read behind a write brings each back.
const MOST_HOT: usize = 4096;
const FIRST_VERSION: ClusterVersion = ClusterVersion(7);

#[derive(Default)]
pub(super) struct LateRecall {
    /// How many more of each block's frames may be kept in vain.
    hot: FxHashMap<BlockAddr, u8>,
    /// Every block that may have a frame under a write, and some that lately had.
    kept: FxHashSet<BlockAddr>,
}

impl LateRecall {
    fn heat(&mut self, addr: BlockAddr) {
        if self.hot.insert(addr, MOST_IN_VAIN).is_none() && self.hot.len() > MOST_HOT {
            self.hot.clear();
        }
    }

    fn cool(&mut self, addr: BlockAddr) {
        match self.hot.get_mut(&addr) {
            Some(left @ 2..) => *left -= 1,
            _ => _ = self.hot.remove(&addr),
        }
    }
}

impl<P> Waiter<P> {
    /// An old frame would only doom a conditional write, and an update has glances instead.
    fn may_keep_frame(&self) -> bool {
        self.is_plain_write()
            && self.update.is_none()
            && matches!(
                self.operation,
                Operation::Write { page: Some(_), placement: Placement::Keep, .. }
            )
    }
}

impl<P> Queue<P> {
    fn keeps_frame(&self) -> bool {
        self.in_flight.is_some_and(|it| it.keeps_frame)
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Whether the waiter `at`, which is about to be sent, leaves its block's frame readable.
    pub(super) fn keeps_frame(
        &mut self,
        io: &Io<'_, F>,
        (server, addr): (ServerLane, BlockAddr),
        queue: &Queue<F::Page>,
        at: usize,
    ) -> bool {
        let write = &queue.waiters[at];
        let keeps = write.may_keep_frame()
            && write.write.is_none()
            // One that stays for its riders may have lost its number, but its call has ended.
            && !write.is_given_up
            && self.late_recall.hot.contains_key(&addr)
            && !self.lines.has(addr)
            && !self.fairness.has(addr)
            && (!io.net.is_tied(write.op) || !Guard::TiedWriterHidesFrame.holds())
            && (io.net.version(server) >= FIRST_VERSION || !Guard::KeptFrameNeedsVersion.holds());
        if keeps {
            self.late_recall.kept.insert(addr);
            // Only the hits under a write keep the block hot.
            if queue.in_flight.is_none() {
                self.frames.take_recent_hits(addr);
            }
        }
        keeps
    }

    /// A reader has joined the queue, and cannot be sent yet.
    pub(super) fn note_waiting_reader(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) {
        // An engine's buffer has the new bytes already.
        if queue.waiters[0].may_keep_frame()
            && !self.frames.are_engines()
            && self.frames.capacity() > 0
        {
            self.late_recall.heat(addr);
            self.answer_under_writes(io, addr, queue);
        }
    }

    /// Call it before a recall takes the block's frame.
    pub(super) fn note_recall(&mut self, addr: BlockAddr) {
        if self.queues.get(&addr).is_some_and(Queue::keeps_frame) {
            match self.frames.take_recent_hits(addr) {
                0 => self.late_recall.cool(addr),
                _ => self.late_recall.heat(addr),
            }
        }
    }

    /// Whether the block may have a frame, although these writes of it are in flight.
    pub(super) fn may_hold_under(io: &Io<'_, F>, queue: &Queue<F::Page>) -> bool {
        let is_awaited = |id| {
            let mut waiters = queue.waiters.iter();
            waiters.any(|it| it.attempt == Some(id) && !it.is_given_up && !is_abandoned(io, it))
                || !Guard::OrphanHidesFrame.holds()
        };
        queue.requests().all(|it| it.keeps_frame && is_awaited(it.id))
    }

    /// Answers the waiting readers as the hits that they would be if they were called now.
    pub(super) fn answer_under_writes(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) {
        while queue.keeps_frame()
            && let Some(at) = queue.waiters.iter().position(|it| !it.may_keep_frame())
            && queue.waiters[at].is_reader()
            && let Some((version, page)) = self.frames.hit(addr, io.now)
        {
            let outcome = Outcome::Read { page, version, source: Source::Local };
            io.net.complete(queue.remove(at).op, outcome);
        }
    }

    /// Call it as soon as the callers of some writes have gone, before they count as gone.
    pub fn note_abandoned(&mut self, io: &mut Io<'_, F>) {
        self.hide_under_orphans(io, Time::ZERO);
    }

    /// Ends the frames under writes whose callers have gone, or whose deadline is `by` or earlier.
    pub(super) fn hide_under_orphans(&mut self, io: &mut Io<'_, F>, by: Time) {
        let mut orphaned = Vec::new();
        self.late_recall.kept.retain(|addr| {
            let Some(queue) = self.queues.get(addr) else { return false };
            let mut sent = queue.waiters.iter().filter(|it| it.write.is_some());
            if sent.any(|it| it.deadline <= by || is_abandoned(io, it)) {
                orphaned.push(*addr);
            }
            true
        });
        for addr in orphaned.into_iter().filter(|_| Guard::OrphanHidesFrame.holds()) {
            self.end_kept_frame(io, addr);
        }
    }

    /// The write has freed no grant, so this takes a notice.
    pub(super) fn end_kept_frame(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        if let Some((frame, _, hits)) = self.revoke_frame(io, addr) {
            self.send_notice(io, frame, (Reason::Unwanted, hits), None);
        }
    }
}
