//! Operations past a volume's known end, held until the coordinators have confirmed its size.
//!
//! News of a resize reaches nodes and servers only after the operator was answered. Without this,
//! a write that follows at once could be refused by two parties that are both behind.

use std::collections::VecDeque;
use std::sync::mpsc::SyncSender;

use onecopy_pool::Page;
use onecopy_protocol::node::{OpId, Operation};
use onecopy_wire::BlockAddr;
use onecopy_wire::map::Volumes;

pub(super) type Held = (OpId, BlockAddr, Operation<Page>);

/// Bounded, as all operations in flight are.
pub(super) struct Doubts {
    held: VecDeque<Held>,
    /// Starts a confirmation. Dropping it ends the thread that makes them.
    bell: Option<SyncSender<()>>,
}

impl Doubts {
    pub fn new(bell: SyncSender<()>) -> Self {
        Self { held: VecDeque::new(), bell: Some(bell) }
    }

    /// Whether an operation must be held, for its own sake or to stay behind one that is.
    pub fn concern(&self, volumes: &Volumes, addr: BlockAddr, operation: &Operation<Page>) -> bool {
        let past_end = volumes.by_id.get(&addr.volume()).is_some_and(|v| addr.block() >= v.blocks);
        let discards = matches!(operation, Operation::Write { page: None, .. });
        past_end && !discards || self.held.iter().any(|(_, other, _)| *other == addr)
    }

    pub fn hold(&mut self, held: Held) {
        self.held.push_back(held);
        // If it is full, a confirmation has yet to start, and will cover this.
        let _ = self.bell.as_ref().map(|bell| bell.try_send(()));
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn release(&mut self, oldest: usize) -> impl Iterator<Item = Held> {
        self.held.drain(..oldest.min(self.held.len()))
    }

    pub fn close(&mut self) -> impl Iterator<Item = Held> {
        self.bell = None;
        self.held.drain(..)
    }
}
