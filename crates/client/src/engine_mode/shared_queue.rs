//! An engine's requests, which any of its threads may start and any may finish.

use std::mem;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use onecopy_wire::Time;

use super::{EngineCompletion, EngineRequest, EngineVolume, Uncollected};
use crate::hub::{LaneSet, Waiter};
use crate::limit::Limit;
use crate::mailbox::Mailbox;
use crate::recipient::Recipient;
use crate::volume::Prepared;
use crate::{Completion, Result};

/// Each thread has a clone, and all get the same completions. So whichever reads a reply from a
/// socket also handles it, and wakes no other. The engine must limit the requests in flight.
#[derive(Clone)]
pub struct SharedQueue {
    _uncollected: Arc<Uncollected>,
    engine: EngineVolume,
    mailbox: Mailbox,
    waker: Waker,
    unsent: LaneSet,
}

impl EngineVolume {
    /// Makes a queue for several threads. Once it was found empty, `waker` is woken by the thread
    /// that adds the next completion.
    pub fn shared_queue(&self, waker: Waker) -> SharedQueue {
        self.volume.client().decline_relief();
        let (mailbox, unsent): (Mailbox, _) = Default::default();
        let _uncollected = Arc::new(Uncollected(self.clone(), mailbox.clone()));
        SharedQueue { _uncollected, engine: self.clone(), mailbox, waker, unsent }
    }
}

impl SharedQueue {
    /// Starts a request. It fails only in a forked child.
    pub fn submit(&mut self, tag: u64, request: EngineRequest<'_>) -> Result<()> {
        self.start(tag, request, self.engine.volume.deadline())
    }

    /// The same, with a timeout of its own.
    pub fn submit_within(
        &mut self,
        tag: u64,
        request: EngineRequest<'_>,
        timeout: Duration,
    ) -> Result<()> {
        self.start(tag, request, Limit::Timeout(timeout).deadline())
    }

    /// As [`super::EngineQueue::prefetch`].
    pub fn prefetch(&mut self, blocks: Range<u64>) {
        let hub = self.engine.volume.hub();
        if !hub.is_inherited() {
            self.engine.hints(blocks).for_each(|hint| self.unsent |= hub.stage(hint));
        }
    }

    /// Sends what was submitted through this clone.
    pub fn flush(&mut self) {
        self.engine.volume.hub().send(mem::take(&mut self.unsent));
    }

    /// Reads the replies that have arrived. Never waits.
    pub fn receive(&self) {
        if !self.engine.volume.hub().is_inherited() {
            Waiter::new(self.engine.volume.hub(), true).take_turn();
        }
    }

    /// The next of the completions that were received. It makes no system call.
    pub fn take(&self) -> Option<EngineCompletion> {
        match self.mailbox.poll(&self.waker) {
            Poll::Ready(delivery) => Some(self.engine.completion(delivery)),
            Poll::Pending => None,
        }
    }

    /// It is readable while there is something to [`Self::receive`]. One thread should watch it.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.engine.volume.hub().sockets.as_fd()
    }

    fn start(&mut self, tag: u64, request: EngineRequest<'_>, by: Option<Time>) -> Result<()> {
        self.engine.volume.hub().check_origin()?;
        match self.engine.prepare(request) {
            Prepared::Done(result) => self.mailbox.complete(Completion { tag, result }),
            Prepared::ForRuntime(addr, operation) => {
                let recipient = Recipient::of_queue(&self.mailbox, tag, None).by(by);
                self.unsent |= self.engine.volume.submit_alone(addr, operation, recipient);
            }
        }
        Ok(())
    }
}
