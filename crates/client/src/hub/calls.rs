//! Gets operations to their lanes.

use std::thread;
use std::time::Duration;

use onecopy_node_rules::{Emptying, Node, Operation};
use onecopy_os::clock;
use onecopy_wire::{Block, BlockAddr};

use super::Hub;
use super::handover::Duties;
use super::lane_set::LaneSet;
use super::lanes::Progress;
use crate::Driver;
use crate::admission::{Admission, Pending, Remainder, Verdict, convert, is_write, needs_size};
use crate::catalog::Watch;
use crate::mailbox::Mailbox;
use crate::recipient::Recipient;
use crate::runtime::Job;

impl Hub {
    /// Starts an operation, or queues it. Its request leaves when the lanes that this gives are sent.
    pub fn submit(
        &self,
        (watch, addr): (&Watch, BlockAddr),
        operation: Operation<&Block>,
        mut recipient: Recipient,
    ) -> LaneSet {
        let lane = self.shares.index_of(addr);
        if self.take_place((watch, addr), &operation, &mut recipient) {
            return self.start(lane, addr, operation, recipient);
        }
        // Otherwise a hit would pass the write.
        if is_write(&operation) {
            self.with_lane(lane, |runtime| runtime.uncache_for_write(addr));
        }
        self.admit(|admission| admission.push(addr, operation, recipient));
        LaneSet::default()
    }

    /// Starts a read, unless it would have to wait or is past the end.
    pub fn prefetch(
        &self,
        block: (&Watch, BlockAddr),
        mut recipient: Recipient,
    ) -> Option<LaneSet> {
        let (watch, addr) = block;
        if addr.block() >= watch.blocks() {
            return None;
        }
        self.take_place(block, &Operation::Read, &mut recipient)
            .then(|| self.start(self.shares.index_of(addr), addr, Operation::Read, recipient))
    }

    /// Has a lane do something soon, and before any later call.
    pub fn leave(&self, lane: usize, job: Job) {
        self.lanes[lane].runtime.leave(job);
        self.send(LaneSet::of(lane));
    }

    /// Gives up the calls of a mailbox, which may have writes in these lanes. No hit passes one of
    /// those once this has returned.
    pub fn abandon(&self, mailbox: &Mailbox, written: LaneSet) {
        mailbox.abandon();
        for lane in written.iter().filter(|_| !self.is_inherited()) {
            self.with_lane(lane, |runtime| {
                runtime.drive(Node::note_abandoned);
                runtime.flush();
            });
        }
    }

    /// Queues the rest of a long call.
    pub fn submit_remainder(&self, remainder: Remainder) {
        if !self.is_inherited() {
            self.admit(|admission| admission.push_remainder(remainder));
        }
    }

    /// Gets what was submitted to these lanes on its way.
    pub fn send(&self, lanes: LaneSet) {
        if !lanes.is_empty() && !self.is_inherited() {
            let mut progress = Progress::default();
            self.ask(lanes, Duties::SEND, &mut progress);
            self.dispatch(progress);
        }
    }

    pub fn send_all(&self) {
        self.send(LaneSet::first(self.lanes.len()));
    }

    /// Has the background thread send, within milliseconds, what is being held back.
    pub fn send_soon(&self) {
        if !self.is_inherited() {
            self.socket_owner.note_activity(clock::now());
        }
    }

    /// Lets the writes in flight end, for at most `patience`. Tells whether they all succeeded.
    pub fn finish_writes(&self, patience: Duration) -> bool {
        let give_up = clock::now() + patience;
        let look = || {
            // A write goes from the queue to a lane, so in this order none is missed.
            let waits = self.admission.lock().has_writes();
            let lanes = self.each_lane(|runtime| (runtime.has_writes(), runtime.failed_writes()));
            lanes.fold((waits, 0), |all, lane| (all.0 || lane.0, all.1 + lane.1))
        };
        let (mut has_writes, failed_before) = look();
        while has_writes && clock::now() < give_up {
            self.send_all();
            thread::sleep(Duration::from_millis(1));
            has_writes = look().0;
        }
        !has_writes && look().1 == failed_before
    }

    /// Evicts the cache as fast as the links take it, for `patience` at most.
    pub fn empty_cache(&self, patience: Duration) {
        let give_up = clock::now() + patience;
        let mut lanes = vec![Emptying::default(); self.lanes.len()];
        while clock::now() < give_up {
            let step = |(lane, at)| self.with_lane(lane, |runtime| runtime.empty_some(at));
            let Some(most) = lanes.iter_mut().enumerate().filter_map(step).max() else { return };
            self.take_turn(clock::now());
            if most == 0 {
                thread::sleep(Duration::from_micros(100));
            }
        }
    }

    /// Changes the queue, and sends what may then start.
    pub(super) fn admit<R>(&self, change: impl FnOnce(&mut Admission) -> R) -> R {
        let mut progress = Progress::default();
        let result = self.with_admission(&mut progress, change);
        self.dispatch(progress);
        result
    }

    /// The same, but the caller serves the lanes. It holds none.
    pub(super) fn with_admission<R>(
        &self,
        progress: &mut Progress,
        change: impl FnOnce(&mut Admission) -> R,
    ) -> R {
        let (mut admission, mut lanes) = (self.admission.lock(), LaneSet::default());
        let result = change(&mut admission);
        self.room.set_has_waiters(true);
        admission.admit((&self.room, self.common.catalog.lock().volumes()), |verdict| {
            let (Verdict::Start(Pending { addr, .. }) | Verdict::TurnDown(Pending { addr, .. })) =
                verdict;
            let lane = self.shares.index_of(addr);
            self.lanes[lane].runtime.leave(Job::Call(verdict));
            lanes.insert(lane);
        });
        self.room.set_has_waiters(!admission.is_empty());
        self.set_alarm(admission.next_deadline());
        drop(admission);
        self.ask(lanes, Duties::SEND, progress);
        result
    }

    fn take_place(
        &self,
        (watch, addr): (&Watch, BlockAddr),
        operation: &Operation<&Block>,
        recipient: &mut Recipient,
    ) -> bool {
        let is_within = addr.block() < watch.blocks() || !needs_size(operation);
        is_within && self.room.take_if_first(recipient) || {
            let (admission, catalog) = (self.admission.lock(), self.common.catalog.lock());
            admission.lets_pass((&self.room, catalog.volumes()), addr, operation, recipient)
        }
    }

    /// A read is left for the lane's next round. A write has reached its node when this returns.
    fn start(
        &self,
        lane: usize,
        addr: BlockAddr,
        operation: Operation<&Block>,
        recipient: Recipient,
    ) -> LaneSet {
        if matches!(operation, Operation::Read | Operation::Scan | Operation::ReadAt(_)) {
            let operation = convert(operation, |_| unreachable!("a read has no bytes"));
            let call = Verdict::Start(Pending { addr, operation, recipient });
            self.lanes[lane].runtime.leave(Job::Call(call));
        } else {
            self.with_lane(lane, |runtime| runtime.start(addr, operation, recipient));
        }
        LaneSet::of(lane)
    }

    fn dispatch(&self, mut progress: Progress) {
        if self.driver == Driver::Caller {
            self.serve(&mut progress);
            self.socket_owner.note_activity(clock::now());
        } else if !progress.asked.is_empty() {
            self.hand_off(progress.asked);
        }
    }
}
