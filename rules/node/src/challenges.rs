//! Keeps a write that nobody waits for any more from being sent, or vouched for.

use onecopy_wire::BlockAddr;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::ToServer;

use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, Operation};
use onecopy_protocol::guard::Guard;

impl<F: Frames + ?Sized> Node<F> {
    /// A server asks whether a write is still wanted.
    pub(super) fn on_challenge(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        (id, addr): (u64, BlockAddr),
    ) {
        let waiter = self.queues.get(&addr).and_then(|queue| {
            queue.requests().find(|it| (it.server, it.id) == (server, id))?;
            queue.waiters.iter().find(|waiter| waiter.attempt == Some(id))
        });
        // A node that wakes may read the challenge before it sees that the write's time is up.
        let is_wanted = waiter
            .is_some_and(|it| io.now < it.deadline && !it.is_given_up && !is_abandoned(io, it))
            || !Guard::AnswerOnlyForWaitingCaller.holds();
        io.net.send(server, &ToServer::Answer { id, addr, is_wanted });
    }

    /// Fails the writes at the front whose callers have gone. Call it last before one is sent, so
    /// that the logical time which it carries was heard while its caller was there.
    pub(super) fn drop_abandoned(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        queue: &mut Queue<F::Page>,
    ) {
        while Guard::SendOnlyForWaitingCaller.holds()
            && queue.waiters.first().is_some_and(|waiter| is_abandoned(io, waiter))
            && !queue.give_up(io, 0)
        {
            self.pop_waiter(addr, queue);
        }
    }
}

pub(super) fn is_abandoned<P>(io: &super::NodeIo<'_, P>, waiter: &Waiter<P>) -> bool {
    matches!(waiter.operation, Operation::Write { .. })
        && !waiter.is_given_up
        && io.net.is_abandoned(waiter.op)
}
