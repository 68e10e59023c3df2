//! Spares a second round trip to a reader who asks while the block is already being read.
//!
//! The loan that is on its way may be older than that reader's call. So the reader sends a
//! **check** at once, which asks only for the block's version, and takes the loan if that is the
//! same. The bytes are kept only for readers who were waiting when they came. Nothing depends on a
//! check being answered: a reader that still waits is covered by the next read.
//!
//! A reader behind its node's updates sends a **glance** in the same way. It brings the committed
//! bytes, so the reader need not wait for their commit.

use onecopy_wire::BlockAddr;
use onecopy_wire::session::{Action, Reply};

use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, NodeIo, Outcome};
use onecopy_protocol::guard::Guard;

/// Behind this many readers of a block, a node's further ones share the next read.
const MAX_CHECKS: usize = 8;

pub(super) struct Check<P> {
    id: u64,
    /// The request that was then the oldest in flight.
    behind: u64,
    /// What the read before it brought.
    loan: Option<Outcome<P>>,
}

impl<P: Clone> Queue<P> {
    /// Leaves a loan with the readers who asked too late for it, until their checks are answered.
    pub(super) fn share_loan(&mut self, loan: &Outcome<P>) {
        for check in self.waiters.iter_mut().filter_map(|waiter| waiter.check.as_mut()) {
            check.loan = Some(loan.clone());
        }
    }

    /// Whether the last waiter is one of a few readers who wait only for updates under way.
    fn may_glance(&self, io: &NodeIo<'_, P>) -> bool {
        let is_update = |it: &&Waiter<P>| it.update.is_some() && !it.is_given_up;
        let sent = self.waiters.iter().filter(is_update).filter(|it| it.attempt.is_some());
        let mut others = self.waiters.iter().filter(|it| !is_update(it)).enumerate();
        let has_left = |it: &Waiter<P>| is_update(&it) && io.net.is_abandoned(it.op);
        self.waiters.last().is_some_and(|it| it.is_reader() && it.check.is_none())
            && others.all(|(before, it)| it.is_reader() && before < MAX_CHECKS)
            && sent.count() == self.requests().count()
            // A caller who has left may be reading to learn what became of its update.
            && !(self.waiters.iter().any(has_left) && Guard::GlancePassesOnlyAwaited.holds())
    }

    /// Whether the readers at the front need nothing but the answers to their checks.
    pub(super) fn awaits_checks(&self) -> bool {
        let readers = &self.waiters[..self.readers()];
        !readers.is_empty()
            && readers.iter().all(|it| it.check.as_ref().is_some_and(|it| it.loan.is_some()))
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Sends a check or a glance for the last waiter, if it is one of a few readers behind a request.
    pub(super) fn send_check(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) {
        let count = queue.waiters.len();
        // An attached node must not borrow what it means to keep.
        let Some(request) = queue.in_flight.filter(|_| self.generation().is_none()) else { return };
        let action = if (2..=MAX_CHECKS + 1).contains(&count) && queue.readers() == count {
            request.ticket.map_or(Action::Check, |ticket| Action::Borrow { ticket, is_check: true })
        } else if queue.may_glance(io) {
            Action::Glance
        } else {
            return;
        };
        if request.ticket.is_some() && !self.link(request.server).is_up() {
            return;
        }
        let id = self.send_action(io, request.server, addr, action);
        queue.waiters[count - 1].check =
            Some(Box::new(Check { id, behind: request.id, loan: None }));
    }

    /// Takes in a reply that may be to a check or a glance.
    pub(super) fn on_checked(
        &mut self,
        io: &mut Io<'_, F>,
        (id, addr): (u64, BlockAddr),
        reply: Reply<'_>,
    ) {
        let Some(queue) = self.queues.get_mut(&addr) else { return };
        let mut checks = queue.waiters.iter_mut().map(|waiter| &mut waiter.check).enumerate();
        let answered = checks.find_map(|(at, it)| Some((at, it.take_if(|it| it.id == id)?)));
        let Some((at, check)) = answered else { return };
        if let Reply::Block { version, source, content } = reply {
            // Otherwise an earlier reader may get, or have got, a later version.
            let is_in_order = queue.in_flight.is_some_and(|it| it.id == check.behind)
                && !queue.waiters[..at].iter().any(Waiter::is_reader);
            if is_in_order && content.is_intact() {
                let page = self.frames.page(content.bytes.0);
                io.net.complete(queue.remove(at).op, Outcome::Read { page, version, source });
                let shard = self.shard(self.shard_of(addr));
                shard.seen = shard.seen.max(version);
            }
            return;
        }
        let Some(loan @ Outcome::Read { version, .. }) = check.loan else { return };
        let is_current = reply == Reply::Checked(Some(version));
        if at == 0 && (is_current || !Guard::CheckNamesVersion.holds()) {
            io.net.complete(queue.pop_first().op, loan);
        }
        if queue.in_flight.is_none() && !queue.awaits_checks() {
            let queue = self.queues.remove(&addr).expect("it was just used");
            self.advance(io, addr, queue);
            self.tend_row(io, addr);
        }
    }
}
