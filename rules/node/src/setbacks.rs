//! Ends the operations of a history that is over.
//!
//! What a caller has asked for rests on what it has read. Once blocks have been set back, a write
//! that was sent again would land among others than those, so the node fails it as soon as it hears.

use onecopy_wire::map::{ShardEntry, Volumes};
use onecopy_wire::{BlockAddr, Time};

use super::shard::Shard;
use super::{Frames, Io, Node, Operation};

/// News that blocks have gone back.
#[derive(Clone, Copy, Debug)]
pub enum Setback<'a> {
    /// Some volume has another count of rollbacks in this list.
    Rollback(&'a Volumes),
    /// A loss has been accepted, and the node [ends at one](super::NodeSettings::ends_at_loss).
    Loss,
}

impl<F: Frames + ?Sized> Node<F> {
    /// Whether it will send nothing more, as it has heard of a loss.
    pub fn has_ended_at_loss(&self) -> bool {
        self.has_heard_of_loss && self.settings.ends_at_loss
    }

    /// Call it once the volumes have replaced `old`, and before anything is sent.
    pub(super) fn end_rolled_back(&mut self, io: &mut Io<'_, F>, old: &Volumes) {
        let closed = self.volumes.rewrites.0.keys().chain(old.rewrites.0.keys()).copied();
        let ended = closed.filter(|&id| old.rollbacks(id) != self.volumes.rollbacks(id));
        let ended = Vec::from_iter(ended);
        if ended.is_empty() {
            return;
        }
        io.net.note_setback(Setback::Rollback(&self.volumes));
        // An attached node is either the tool that rolls back, or has been shut out for good.
        if self.generation().is_some() {
            return;
        }
        let is_ended = |addr: BlockAddr| ended.contains(&addr.volume());
        for (&addr, queue) in self.queues.iter_mut().filter(|it| is_ended(*it.0)) {
            // A snapshot stays what it was.
            let waiters = queue.waiters.iter_mut();
            for waiter in waiters.filter(|it| !matches!(it.operation, Operation::ReadAt(_))) {
                waiter.deadline = Time::ZERO;
                self.deadlines.note(io.now, Time::ZERO, addr);
            }
        }
        self.lines.make_overdue(is_ended);
        self.fail_waiters(io, io.now);
    }

    pub(super) fn shows_loss(&self, heard: &ShardEntry) -> bool {
        self.shards.get(heard.shard.0 as usize).is_some_and(|Shard { entry, .. }| {
            heard.revision > entry.revision && heard.loss_accepted_below > entry.loss_accepted_below
        })
    }

    /// Call it before anything is sent to the shard's new primary.
    pub(super) fn note_loss(&mut self, io: &mut Io<'_, F>) {
        self.has_heard_of_loss = true;
        if self.settings.ends_at_loss {
            io.net.note_setback(Setback::Loss);
            self.fail_all(io);
        }
    }
}
