//! An engine's requests, many in flight from one thread.

use std::fmt;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use onecopy_protocol::ahead::Hint;
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BlockAddr, Time};

use super::{EngineCompletion, EngineRequest, EngineVolume, Uncollected};
use crate::limit::Limit;
use crate::{Queue, Result};

/// Takes requests without blocking, and gives their completions in the order that they end. Its
/// owner does the I/O, as a [`Queue`]'s does. Dropping it gives back the takes that were not collected.
pub struct EngineQueue {
    /// Is dropped first, as the queue discards completions while it waits for its writes.
    pub(super) _uncollected: Uncollected,
    pub(super) engine: EngineVolume,
    pub(super) queue: Queue,
}

impl EngineQueue {
    /// Starts a request. It fails only with [`crate::Error::QueueFull`], or in a forked child.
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

    fn start(&mut self, tag: u64, request: EngineRequest<'_>, by: Option<Time>) -> Result<()> {
        self.queue.start((&self.engine.volume, tag), by, || self.engine.prepare(request))
    }

    /// Has the servers read those of these blocks that have no cached copy, for takes that will
    /// come soon. It is only a hint, with no completion, and leaves as a request does.
    pub fn prefetch(&mut self, blocks: Range<u64>) {
        self.engine.hints(blocks).for_each(|hint| self.queue.stage(hint));
    }

    /// Sends what was submitted.
    pub fn flush(&mut self) {
        self.queue.flush();
    }

    /// The next completion, if there is one or it has arrived on a socket. Never waits.
    pub fn poll(&mut self) -> Option<EngineCompletion> {
        self.queue.next_now().map(|it| self.engine.completion(it))
    }

    /// The next completion, or `None` after `timeout`.
    pub fn wait(&mut self, timeout: Duration) -> Option<EngineCompletion> {
        self.queue.next_within(timeout).map(|it| self.engine.completion(it))
    }

    /// How many requests were submitted and not yet collected.
    pub fn in_flight(&self) -> usize {
        self.queue.in_flight()
    }

    /// Whether [`Self::submit`] would be refused.
    pub fn is_full(&self) -> bool {
        self.queue.is_full()
    }

    /// See [`Queue::descriptor`].
    pub fn descriptor(&mut self) -> Result<BorrowedFd<'_>> {
        self.queue.descriptor()
    }
}

impl fmt::Debug for EngineQueue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "EngineQueue({:?}, {:?})", self.engine, self.queue)
    }
}

impl EngineVolume {
    /// One for each stripe.
    pub(super) fn hints(&self, blocks: Range<u64>) -> impl Iterator<Item = Hint> {
        let (volume, end) = (self.volume.id(), blocks.end.min(self.blocks()));
        let (addr, mut next) = (move |block| BlockAddr::new(volume, block), blocks.start);
        std::iter::from_fn(move || {
            let stripe =
                (next < end).then(|| next..end.min((next + 1).next_multiple_of(STRIPE_BLOCKS)))?;
            next = stripe.end;
            let blocks = stripe.clone().map(addr).map(Hint::bit).sum();
            Some(Hint { first: addr(stripe.start), blocks, is_scan: false })
        })
    }
}
