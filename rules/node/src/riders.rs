//! Lets a block's pipeline of writes pass the reads between them.
//!
//! A read that waits directly behind a write when that is first sent **rides** on it: it takes
//! that write's bytes once they have committed. They were ordered after the read was called, so
//! they are fresh. If the write is never ordered, neither are those that name it as their
//! predecessor, and the rider is read in the usual way.

use onecopy_wire::session::Failure;

use super::queue::{Queue, Waiter};
use super::{NodeIo, Operation, Outcome};
use onecopy_protocol::guard::Guard;

impl<P> Waiter<P> {
    /// Whether it is a write that has no condition, and waits for no update.
    pub(super) fn is_plain_write(&self) -> bool {
        matches!(self.operation, Operation::Write { if_version: None, .. })
            && self.update.is_none()
            && !self.awaits_updates
    }

    /// Tells its caller, unless that has been done.
    pub(super) fn fail(&mut self, io: &mut NodeIo<'_, P>, cause: Failure) {
        if !std::mem::replace(&mut self.is_given_up, true) {
            io.net.complete(self.op, Outcome::Failed(self.failure(cause)));
        }
    }
}

impl<P> Queue<P> {
    /// Lets the reads behind a waiter ride on it, if it is about to be sent for the first time and
    /// they would hold up a write.
    pub(super) fn seat_riders(&mut self, at: usize) {
        let (write, behind) = self.waiters[at..].split_first_mut().expect("it is about to be sent");
        let readers = behind.iter().take_while(|it| it.is_reader()).count();
        // A discard may succeed past the volume's end, where a read must fail.
        if write.is_plain_write()
            && matches!(write.operation, Operation::Write { page: Some(_), .. })
            && (write.write.is_none() || !Guard::RiderPrecedesFirstSend.holds())
            && behind.get(readers).is_some_and(Waiter::is_plain_write)
        {
            behind[..readers].iter_mut().for_each(|it| it.rides_on = Some(write.place));
        }
    }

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
}

impl<P: Clone> Queue<P> {
    /// Answers the riders of the write that had this place.
    pub(super) fn end_riders(&mut self, io: &mut NodeIo<'_, P>, place: u64, outcome: &Outcome<P>) {
        while let Some(at) = self.waiters.iter().position(|it| it.rides_on == Some(place)) {
            io.net.complete(self.remove(at).op, outcome.clone());
        }
    }
}
