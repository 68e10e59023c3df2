//! Lets a block's pipeline of writes pass the reads between them.
//!
//! A read that waits directly behind a write when that is first sent **rides** on it: it takes
//! that write's bytes once they have committed. They were ordered after the read was called, so
//! they are fresh. If the write is never ordered, neither are those that name it as their
//! predecessor, and the rider is sent in the usual way. A write on the condition of an earlier
//! version rides too, as it can only end in a conflict. So does a settle, if another that was sent
//! since its call has been answered.

use onecopy_wire::session::{Failure, Source};
use onecopy_wire::{BlockAddr, Version, ZERO_BLOCK};

use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, NodeIo, Operation, Outcome};
use onecopy_protocol::guard::Guard;

impl<P> Waiter<P> {
    /// Whether it is a write that has no caller's condition, and waits for no turn.
    pub(super) fn is_plain_write(&self) -> bool {
        matches!(self.operation, Operation::Write { if_version: None, .. }) && !self.awaits_turn
    }

    /// Tells its caller, unless that has been done.
    pub(super) fn fail(&mut self, io: &mut NodeIo<'_, P>, cause: Failure) {
        if !std::mem::replace(&mut self.is_given_up, true) {
            io.net.complete(self.op, Outcome::Failed(self.failure(cause)));
        }
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Lets the calls behind a waiter ride on it, if it is about to be sent for the first time and
    /// they would hold up a write.
    pub(super) fn seat_riders(&mut self, addr: BlockAddr, queue: &mut Queue<F::Page>, at: usize) {
        let (write, behind) =
            queue.waiters[at..].split_first_mut().expect("it is about to be sent");
        let seen = self.shard(self.shard_of(addr)).seen;
        let is_doomed =
            |it: &Waiter<_>| it.write.is_none() && it.condition().is_some_and(|it| it <= seen);
        let is_settled =
            |it: &Waiter<_>| matches!(it.operation, Operation::Settle) && it.place <= queue.settled;
        let riders = behind
            .iter()
            .take_while(|it| it.is_reader() || is_doomed(it) || is_settled(it))
            .count();
        if write.is_plain_write()
            && (write.write.is_none() || !Guard::RiderPrecedesFirstSend.holds())
            && behind.get(riders).is_some_and(Waiter::is_plain_write)
            && self.end_before(addr).is_none()
        {
            behind[..riders].iter_mut().for_each(|it| it.rides_on = Some(write.place));
        }
    }

    /// Answers the riders of the write that had this place, and has committed.
    pub(super) fn answer_riders(
        &mut self,
        io: &mut Io<'_, F>,
        (addr, queue): (BlockAddr, &mut Queue<F::Page>),
        place: u64,
        (mut page, version): (Option<F::Page>, Version),
    ) {
        // Only a discard succeeds past the volume's end, and the primary tells of that end first.
        if page.is_none()
            && let Some(blocks) = self.end_before(addr)
        {
            while let Some(at) = queue.first_rider(place) {
                let mut rider = queue.remove(at);
                match rider.operation {
                    Operation::Settle => io.net.complete(rider.op, Outcome::Settled(version)),
                    _ => rider.fail(io, Failure::OutOfRange { blocks }),
                }
            }
            return;
        }
        // A discard that changed nothing spoils no condition, and no write has followed it.
        while let Some(at) = queue.first_rider(place)
            && queue.waiters[at].condition() != Some(version)
        {
            let rider = queue.remove(at);
            if rider.is_writer() {
                io.net.complete(rider.op, Outcome::Conflict(version));
                continue;
            } else if matches!(rider.operation, Operation::Settle) {
                io.net.complete(rider.op, Outcome::Settled(version));
                continue;
            }
            if rider.operation.fills_buffer() {
                self.note_ungranted(addr);
            }
            let page = page.get_or_insert_with(|| self.frames.page(&ZERO_BLOCK)).clone();
            io.net.complete(rider.op, Outcome::Read { page, version, source: Source::Local });
        }
    }

    /// The volume's size, if the node knows the block to be past its end.
    pub(super) fn end_before(&self, addr: BlockAddr) -> Option<u64> {
        let blocks = self.volumes.by_id.get(&addr.volume())?.blocks;
        (addr.block() >= blocks).then_some(blocks)
    }
}

impl<P> Queue<P> {
    /// The position of the first waiter behind the one `at`, and behind its riders.
    pub(super) fn past_riders(&self, at: usize) -> Option<usize> {
        let place = Some(self.waiters[at].place);
        (at + 1..self.waiters.len()).find(|&it| self.waiters[it].rides_on != place)
    }

    /// Fails the caller of the waiter `at`, and says whether the waiter stays. It does if it may
    /// have been ordered and has riders: later writes may have passed them, so it must find out.
    pub(super) fn give_up(&mut self, io: &mut NodeIo<'_, P>, at: usize) -> bool {
        let place = Some(self.waiters[at].place);
        let riders = self.waiters[at + 1..].iter().take_while(|it| it.rides_on == place);
        let last_deadline = riders.map(|it| it.deadline).max();
        let waiter = &mut self.waiters[at];
        waiter.fail(io, Failure::Unavailable);
        let is_needed = waiter.may_be_ordered() && Guard::RidersKeepTheirWrite.holds();
        last_deadline.filter(|_| is_needed).map(|it| waiter.deadline = it).is_some()
    }

    fn first_rider(&self, place: u64) -> Option<usize> {
        self.waiters.iter().position(|it| it.rides_on == Some(place))
    }

    /// Fails the riders of the write that had this place.
    pub(super) fn fail_riders(&mut self, io: &mut NodeIo<'_, P>, place: u64, cause: Failure) {
        while let Some(at) = self.first_rider(place) {
            self.remove(at).fail(io, cause);
        }
    }
}
