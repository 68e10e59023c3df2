//! The part of a long call that has yet to join the queue.
//!
//! The node holds it, and not the caller's future, so that a later call on one of its blocks can
//! bring that block's operations forward without waiting for the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use onecopy_node_rules::Operation;
use onecopy_wire::session::Placement;
use onecopy_wire::{Block, BlockAddr, Time, VolumeId};

use super::waiting::Pending;
use crate::recipient::Recipient;

pub(crate) struct Remainder {
    recipient: Recipient,
    work: Work,
}

enum Work {
    /// By block, and then by position in the batch.
    Batch(BTreeMap<(BlockAddr, u64), Operation<Arc<Block>>>),
    /// The blocks of a range, but for those `taken` out of turn. The first is not among them.
    Discards { volume: VolumeId, blocks: Range<u64>, taken: BTreeSet<u64> },
}

/// Some of the 2 to the `power` blocks from `first` on. Spans of one power sort by place, so those
/// that may hold a block are neighbours.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Span {
    pub power: u32,
    pub first: BlockAddr,
}

/// The same operation, with its bytes in another form.
pub(crate) fn convert<A, B>(operation: Operation<A>, bytes: impl FnOnce(A) -> B) -> Operation<B> {
    match operation {
        Operation::Read => Operation::Read,
        Operation::Scan => Operation::Scan,
        Operation::ReadAt(read) => Operation::ReadAt(read),
        Operation::Claim => Operation::Claim,
        Operation::Settle => Operation::Settle,
        Operation::Turn { last_try } => Operation::Turn { last_try },
        Operation::Confirm => Operation::Confirm,
        Operation::Write { page, if_version, placement } => {
            Operation::Write { page: page.map(bytes), if_version, placement }
        }
    }
}

impl Remainder {
    /// Each operation comes with its tag. Writes from one buffer share one copy of it.
    pub fn batch(recipient: Recipient, list: Vec<(u64, BlockAddr, Operation<&Block>)>) -> Self {
        let mut copies = BTreeMap::new();
        let mut copy = |bytes: &Block| {
            Arc::clone(copies.entry(bytes.as_ptr()).or_insert_with(|| Arc::new(*bytes)))
        };
        let owned = list.into_iter().map(|(tag, addr, it)| ((addr, tag), convert(it, &mut copy)));
        Self { recipient, work: Work::Batch(owned.collect()) }
    }

    pub fn discards(recipient: Recipient, volume: VolumeId, blocks: Range<u64>) -> Self {
        Self { recipient, work: Work::Discards { volume, blocks, taken: BTreeSet::new() } }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.first().is_none()
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.recipient.deadline
    }

    pub(super) fn is_unwanted(&self) -> bool {
        self.recipient.is_unwanted()
    }

    pub(super) fn has_failed(&self) -> bool {
        self.recipient.has_failed()
    }

    pub(super) fn has(&self, addr: BlockAddr) -> bool {
        match &self.work {
            Work::Batch(list) => list.range((addr, 0)..=(addr, u64::MAX)).next().is_some(),
            Work::Discards { volume, blocks, taken } => {
                let block = addr.block();
                addr.volume() == *volume && blocks.contains(&block) && !taken.contains(&block)
            }
        }
    }

    /// A batch has one for each operation, and a range one in all.
    pub(super) fn spans(&self) -> impl Iterator<Item = Span> {
        let batch = if let Work::Batch(list) = &self.work { Some(list.keys()) } else { None };
        let others = batch.into_iter().flatten().skip(1).map(|&(addr, _)| addr);
        self.first().into_iter().chain(others).filter_map(|addr| self.span_at(addr))
    }

    /// What is left of the span that has or had this block.
    pub(super) fn span_at(&self, addr: BlockAddr) -> Option<Span> {
        match &self.work {
            Work::Batch(_) => self.has(addr).then_some(Span { power: 0, first: addr }),
            Work::Discards { blocks, .. } => self.first().map(|first| Span {
                power: (blocks.end - blocks.start).next_power_of_two().ilog2(),
                first,
            }),
        }
    }

    fn take_next(&mut self) -> Option<Pending> {
        self.take_on(self.first()?)
    }

    /// Takes out its first operation on this block.
    pub(super) fn take_on(&mut self, addr: BlockAddr) -> Option<Pending> {
        if !self.has(addr) {
            return None;
        }
        let (tag, operation) = match &mut self.work {
            Work::Batch(list) => {
                let (&key, _) = list.range((addr, 0)..).next()?;
                (key.1, list.remove(&key)?)
            }
            Work::Discards { blocks, taken, .. } => {
                taken.insert(addr.block());
                while taken.remove(&blocks.start) {
                    blocks.start += 1;
                }
                let placement = Placement::Uncached;
                (0, Operation::Write { page: None, if_version: None, placement })
            }
        };
        Some(Pending { addr, operation, recipient: Recipient { tag, ..self.recipient.clone() } })
    }

    /// Gives it up. A range has one result, so one failure stands for all of it.
    pub(super) fn fail(mut self, failed: &mut Vec<Pending>) {
        let count = if matches!(self.work, Work::Batch(_)) { usize::MAX } else { 1 };
        failed.extend(std::iter::from_fn(|| self.take_next()).take(count));
    }

    pub(super) fn first(&self) -> Option<BlockAddr> {
        match &self.work {
            Work::Batch(list) => list.first_key_value().map(|((addr, _), _)| *addr),
            Work::Discards { volume, blocks, .. } => {
                blocks.clone().next().map(|block| BlockAddr::new(*volume, block))
            }
        }
    }
}
