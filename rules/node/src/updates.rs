//! Updates: a caller gets a block's bytes, works out the next ones, and has them written directly after.
//!
//! A node's callers get the bytes one at a time, each those of the one before, without waiting for
//! any commit.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::sequence::{LONGEST_TURN, TURN};
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::{BlockAddr, Time, Version};

use super::lines::{Lines, Running, Wish};
use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, OpId, Operation, Outcome};

/// What an update has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Base {
    Version(Version),
    /// The write of the update with this number, which has no version yet.
    Update(u64),
}

/// A caller's right to finish an update. See [`Node::finish_update`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update {
    pub(super) number: u64,
    pub(super) base: Base,
    draft: u64,
}

impl Update {
    /// The version that it read, if that is known.
    pub fn version(self) -> Option<Version> {
        match self.base {
            Base::Version(version) => Some(version),
            Base::Update(_) => None,
        }
    }
}

/// A block's bytes, as a batch of updates has left them so far.
pub(super) struct Draft<P> {
    page: P,
    base: Base,
    id: u64,
}

impl<P: Clone> Draft<P> {
    pub fn new(page: P, version: Version, id: u64) -> Self {
        Self { page, base: Base::Version(version), id }
    }

    pub fn lend(&self, number: u64) -> Outcome<P> {
        Outcome::Turn {
            page: self.page.clone(),
            update: Update { number, base: self.base, draft: self.id },
        }
    }
}

impl<P> Lines<P> {
    fn draft(&mut self, addr: BlockAddr) -> Option<&mut Draft<P>> {
        self.batch(addr)?.draft.as_mut()
    }

    /// An update's write has committed, so those that read it can name its version.
    pub fn note_written(
        &mut self,
        addr: BlockAddr,
        queue: &mut Queue<P>,
        number: u64,
        at: Version,
    ) {
        let batch = self.draft(addr).map(|it| &mut it.base);
        let finished =
            queue.waiters.iter_mut().filter_map(|it| Some(&mut it.update.as_mut()?.base));
        for base in finished.chain(batch).filter(|base| **base == Base::Update(number)) {
            *base = Base::Version(at);
        }
    }

    /// An update has met a conflict. So would all that went on from its bytes.
    pub fn note_conflict(&mut self, addr: BlockAddr, update: Update) {
        if self.draft(addr).is_some_and(|draft| draft.id == update.draft) {
            self.cut_batch(addr);
        }
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Ends the update that an [`Outcome::Turn`] began, with new bytes or none. `op` ends as
    /// `Written` or `Unchanged`, or as `Conflict` if the caller must begin again.
    pub fn finish_update(
        &mut self,
        io: &mut Io<'_, F>,
        (op, deadline): (OpId, Time),
        (addr, update): (BlockAddr, Update),
        page: Option<F::Page>,
    ) {
        if io.now >= deadline {
            io.net.complete(op, Outcome::Failed(Failure::Unavailable));
            return self.give_up_update(io, addr, update);
        }
        let base = self.stop_running(addr, update, page.as_ref()).unwrap_or(update.base);
        let operation = match (page, base) {
            (Some(page), _) => {
                Operation::Write { page: Some(page), if_version: None, placement: Placement::Keep }
            }
            (None, Base::Version(version)) if !Guard::DeclinedUpdateIsConfirmed.holds() => {
                io.net.complete(op, Outcome::Unchanged(version));
                return self.tend_line(io, addr);
            }
            (None, _) => Operation::Confirm,
        };
        let update = Some(Update { base, ..update });
        self.enqueue(io, addr, Waiter { update, ..Waiter::new(op, operation, deadline) });
        self.tend_line(io, addr);
    }

    /// The caller will not finish its update, so the next need not wait for it.
    pub fn give_up_update(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, update: Update) {
        self.stop_running(addr, update, None);
        self.tend_line(io, addr);
    }

    /// Gives what the update read, as now known, unless it has run out of time.
    fn stop_running(
        &mut self,
        addr: BlockAddr,
        it: Update,
        page: Option<&F::Page>,
    ) -> Option<Base> {
        let is_own = |running: &mut Running| matches!(running, Running::Update { number, .. } if *number == it.number);
        self.lines.batch(addr)?.running.take_if(is_own)?;
        let draft = self.lines.draft(addr).expect("an update was running");
        let base = draft.base;
        if let Some(page) = page {
            (draft.page, draft.base) = (page.clone(), Base::Update(it.number));
        }
        Some(base)
    }

    pub(super) fn begin_update(
        &mut self,
        io: &mut Io<'_, F>,
        (op, deadline): (OpId, Time),
        addr: BlockAddr,
        last_try: Option<Duration>,
    ) {
        // Nobody has contended for a block that is in the cache, so the first try needs no turn.
        if last_try.is_none()
            && !self.lines.has(addr)
            && !self.queues.contains_key(&addr)
            && let Some((version, page)) = self.frames.hit(addr, io.now)
        {
            let number = self.last_number + 1;
            self.lines.start_with(addr, Draft::new(page, version, number), number, io.now);
        }
        let patience = last_try.map_or(TURN, |took| (2 * took).clamp(TURN, LONGEST_TURN));
        self.join_line(
            (op, deadline),
            addr,
            Wish::Update { patience, has_lost: last_try.is_some() },
        );
        self.tend_line(io, addr);
    }
}
