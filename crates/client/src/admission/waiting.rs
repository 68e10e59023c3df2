//! The one queue in which operations wait before the node starts them.
//!
//! An operation waits for room among those in flight, for the coordinators to confirm that it is
//! past its volume's end, or behind an earlier one on its block. It owns its bytes, so it goes on
//! whether or not its caller is polled. The queue is in order of arrival.
//!
//! It holds what living callers wait for, and at most as much again that they have dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use onecopy_node_rules::Operation;
use onecopy_wire::map::Volumes;
use onecopy_wire::{Block, BlockAddr, Time, VolumeId};

use super::long_calls::LongCalls;
use super::remainder::Remainder;
use crate::recipient::Recipient;

/// Fewer dropped operations than this are not worth a search.
const MIN_PURGE: usize = 64;

/// An operation that the node has not started.
pub(crate) struct Pending {
    pub addr: BlockAddr,
    pub operation: Operation<Arc<Block>>,
    pub recipient: Recipient,
}

enum Entry {
    One(Pending),
    /// The turn of the long calls.
    More,
}

#[derive(Default)]
pub(super) struct Waiting {
    /// By number, with their deadlines.
    entries: BTreeMap<u64, (Time, Entry)>,
    by_block: BTreeSet<(BlockAddr, u64)>,
    by_deadline: BTreeSet<(Time, u64)>,
    long_calls: LongCalls,
    /// Whether their turn is among the entries.
    has_more: bool,
    next_number: u64,
    /// Entries before this one wait for a size, or behind one that does.
    scan_from: u64,
    /// The volumes were fetched after the entries before this one had arrived.
    confirmed_below: u64,
    purge_at: usize,
    /// Operations that will never start, and whose callers have yet to be told.
    pub failed: Vec<Pending>,
}

pub(crate) fn is_write<P>(operation: &Operation<P>) -> bool {
    matches!(operation, Operation::Write { .. })
}

/// Whether the node would refuse it. News of a resize reaches nodes and servers only after the
/// operator was answered, so both may be behind.
pub(super) fn is_past_end<P>(volumes: &Volumes, addr: BlockAddr, operation: &Operation<P>) -> bool {
    volumes.by_id.get(&addr.volume()).is_some_and(|volume| addr.block() >= volume.blocks)
        && needs_size(operation)
}

/// Whether it is refused past its volume's end.
pub(crate) fn needs_size<P>(operation: &Operation<P>) -> bool {
    !matches!(
        operation,
        Operation::Write { page: None, .. } | Operation::Settle | Operation::ReadAt(_)
    )
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether some entry needs nothing but room.
    pub fn wants_room(&self) -> bool {
        self.entries.last_key_value().is_some_and(|(&number, _)| number >= self.scan_from)
    }

    /// Whether an operation on this block waits.
    pub fn has(&self, addr: BlockAddr) -> bool {
        !self.is_empty() && (self.first_on(addr).is_some() || self.long_calls.has(addr))
    }

    /// Whether an operation on this volume waits.
    pub fn has_volume(&self, volume: VolumeId) -> bool {
        let next = self.by_block.range((BlockAddr::new(volume, 0), 0)..).next().map(|it| it.0);
        next.is_some_and(|addr| addr.volume() == volume) || self.long_calls.has_volume(volume)
    }

    /// Whether it may hold a write that is still to start.
    pub fn has_writes(&self) -> bool {
        let is_write = |it: &Pending| is_write(&it.operation) && !it.recipient.is_unwanted();
        self.entries.values().any(|(_, entry)| matches!(entry, Entry::One(it) if is_write(it)))
            || self.long_calls.is_any_wanted()
    }

    pub fn push(&mut self, pending: Pending, deadline: Time) {
        self.purge();
        for earlier in self.long_calls.take_on(pending.addr) {
            self.append(Entry::One(earlier), deadline);
        }
        self.append(Entry::One(pending), deadline);
    }

    pub fn push_remainder(&mut self, remainder: Remainder, deadline: Time) {
        self.purge();
        self.long_calls.push(remainder, deadline);
        self.queue_long_calls();
    }

    /// The next operation to start, with its deadline. In their turn the long calls put `share`
    /// more at the back, with `new_deadline`, so they neither starve others nor time out.
    pub fn pop(
        &mut self,
        volumes: &Volumes,
        (share, new_deadline): (usize, Time),
    ) -> Option<(Pending, Time)> {
        loop {
            let (&number, (_, entry)) = self.entries.range(self.scan_from..).next()?;
            self.scan_from = number + 1;
            if let Entry::One(Pending { addr, operation, .. }) = entry
                && (number >= self.confirmed_below && is_past_end(volumes, *addr, operation)
                    || self.first_on(*addr) != Some(number))
            {
                continue;
            }
            match self.remove(number) {
                (_, Entry::More) => self.refill(share, new_deadline),
                (_, Entry::One(pending)) if pending.recipient.is_unwanted() => {}
                (deadline, Entry::One(pending)) => return Some((pending, deadline)),
            }
        }
    }

    /// If the volumes must be fetched, what to pass to [`Self::confirm_sizes`] afterwards.
    pub fn unconfirmed(&self) -> Option<u64> {
        let (&first, _) = self.entries.first_key_value()?;
        (first < self.scan_from).then_some(self.next_number)
    }

    pub fn confirm_sizes(&mut self, below: u64) {
        (self.confirmed_below, self.scan_from) = (below, 0);
    }

    pub fn next_deadline(&self) -> Time {
        let own = self.by_deadline.first().map_or(Time::NEVER, |&(deadline, _)| deadline);
        own.min(self.long_calls.next_deadline())
    }

    /// Fails every entry whose deadline is `by` or earlier.
    pub fn expire(&mut self, by: Time) {
        while let Some(&(_, number)) = self.by_deadline.first().filter(|it| it.0 <= by) {
            self.scan_from = 0;
            if let (_, Entry::One(pending)) = self.remove(number) {
                self.failed.push(pending);
            }
        }
        self.long_calls.expire(by, &mut self.failed);
    }

    fn first_on(&self, addr: BlockAddr) -> Option<u64> {
        self.by_block.range((addr, 0)..=(addr, u64::MAX)).next().map(|&(_, number)| number)
    }

    /// `usual` is the deadline of a call that has none of its own.
    fn append(&mut self, entry: Entry, usual: Time) {
        let own = match &entry {
            Entry::One(pending) => pending.recipient.deadline,
            Entry::More => None,
        };
        let deadline = own.unwrap_or(usual);
        self.by_deadline.insert((deadline, self.next_number));
        if let Entry::One(pending) = &entry {
            self.by_block.insert((pending.addr, self.next_number));
        }
        self.entries.insert(self.next_number, (deadline, entry));
        self.next_number += 1;
    }

    fn remove(&mut self, number: u64) -> (Time, Entry) {
        let removed = self.entries.remove(&number).expect("it was just seen");
        self.by_deadline.remove(&(removed.0, number));
        match &removed.1 {
            Entry::One(pending) => _ = self.by_block.remove(&(pending.addr, number)),
            Entry::More => self.has_more = false,
        }
        removed
    }

    fn refill(&mut self, share: usize, deadline: Time) {
        for pending in self.long_calls.take_share((share, deadline), &mut self.failed) {
            self.append(Entry::One(pending), deadline);
        }
        self.queue_long_calls();
    }

    fn queue_long_calls(&mut self) {
        if self.long_calls.count() > 0 && !std::mem::replace(&mut self.has_more, true) {
            self.append(Entry::More, Time::NEVER);
        }
    }

    fn size(&self) -> usize {
        self.entries.len() + self.long_calls.size()
    }

    /// Forgets what nobody waits for, each time that the queue has doubled.
    fn purge(&mut self) {
        self.purge_at = self.purge_at.min(2 * self.size()).max(MIN_PURGE);
        if self.size() < self.purge_at {
            return;
        }
        self.long_calls.purge();
        self.entries.retain(|_, (_, entry)| match entry {
            Entry::One(pending) => !pending.recipient.is_unwanted(),
            Entry::More => true,
        });
        self.by_block.retain(|(_, number)| self.entries.contains_key(number));
        self.by_deadline.retain(|(_, number)| self.entries.contains_key(number));
        (self.purge_at, self.scan_from) = (2 * self.size(), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mailbox::Mailbox;

    const SHARE: usize = 16;

    /// Its deadline tells which call an operation is of.
    fn recipient(call: u64) -> Recipient {
        Recipient::of(&Mailbox::default(), 0).by(Some(Time(call)))
    }

    /// The queue is locked meanwhile, so no deadline is met.
    #[test]
    fn many_ranges_are_not_all_unrolled_to_start_one_operation() {
        let mut waiting = Waiting::default();
        for call in 0..1000 {
            let blocks = call * 100..(call + 1) * 100;
            let range = Remainder::discards(recipient(call), VolumeId(1), blocks);
            waiting.push_remainder(range, Time::NEVER);
        }
        for started in 0..3000 {
            let (_, call) = waiting.pop(&Volumes::default(), (SHARE, Time::NEVER)).unwrap();
            assert!(waiting.by_block.len() <= SHARE, "{} are queued", waiting.by_block.len());
            assert_eq!(call, Time(started % 1000));
        }
    }

    #[test]
    fn overlapping_calls_start_each_operation_once_and_in_each_blocks_order() {
        let (mut waiting, volumes) = (Waiting::default(), Volumes::default());
        let (mut called, mut started) = (Vec::new(), Vec::new());
        let pop = |waiting: &mut Waiting| {
            waiting.pop(&volumes, (SHARE, Time::NEVER)).map(|(it, call)| (it.addr, call.0))
        };
        for call in 0..5000_u64 {
            let dice = onecopy_wire::checksum(&call.to_le_bytes()).0.to_le_bytes().map(u64::from);
            let (volume, first) = (VolumeId(1 + dice[0] as u32 % 2), dice[1]);
            let (addr, len) =
                (|block| BlockAddr::new(volume, block), 1 + (dice[2] >> (dice[3] % 8)));
            let blocks = match dice[4] % 3 {
                0 => {
                    let (operation, recipient) = (Operation::Read, recipient(call));
                    waiting.push(Pending { addr: addr(first), operation, recipient }, Time::NEVER);
                    vec![first]
                }
                1 => {
                    let range = Remainder::discards(recipient(call), volume, first..first + len);
                    waiting.push_remainder(range, Time::NEVER);
                    Vec::from_iter(first..first + len)
                }
                _ => {
                    let blocks = Vec::from_iter((0..len).map(|it| it * first % 100));
                    let list =
                        (0..).zip(&blocks).map(|(tag, &it)| (tag, addr(it), Operation::Read));
                    let batch = Remainder::batch(recipient(call), list.collect());
                    waiting.push_remainder(batch, Time::NEVER);
                    blocks
                }
            };
            assert!(waiting.has_volume(volume) && blocks.iter().all(|&it| waiting.has(addr(it))));
            called.extend(blocks.into_iter().map(|block| (addr(block), call)));
            started.extend(std::iter::from_fn(|| pop(&mut waiting)).take(dice[5] as usize % 80));
        }
        started.extend(std::iter::from_fn(|| pop(&mut waiting)));
        called.sort_by_key(|it| it.0);
        started.sort_by_key(|it| it.0);
        assert!(called == started && waiting.is_empty() && !waiting.has_volume(VolumeId(1)));
    }

    #[test]
    fn dropped_calls_do_not_pile_up_while_there_is_no_room() {
        let (mut waiting, kept) = (Waiting::default(), Mailbox::default());
        for block in 0..100_000 {
            let mailbox = if block % 1000 == 0 { kept.clone() } else { Mailbox::default() };
            let (addr, recipient) =
                (BlockAddr::new(VolumeId(1), block), Recipient::of(&mailbox, 0));
            waiting.push(Pending { addr, operation: Operation::Read, recipient }, Time::NEVER);
            if block % 1000 != 0 {
                mailbox.abandon();
            }
            assert!(waiting.entries.len() <= 202 && waiting.by_block.len() <= 202);
        }
        let popped = std::iter::from_fn(|| waiting.pop(&Volumes::default(), (1, Time::NEVER)));
        assert!(popped.map(|(it, _)| it.addr.block()).eq((0..100_000).step_by(1000)));
    }
}
