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
    /// The turn of the remainder with this number.
    More(u64),
}

#[derive(Default)]
pub(super) struct Waiting {
    /// By number, with their deadlines.
    entries: BTreeMap<u64, (Time, Entry)>,
    by_block: BTreeSet<(BlockAddr, u64)>,
    by_deadline: BTreeSet<(Time, u64)>,
    /// By number, so in the order that their calls started.
    remainders: BTreeMap<u64, Remainder>,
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
    !matches!(operation, Operation::Write { page: None, .. } | Operation::Settle)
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
        !self.is_empty()
            && (self.first_on(addr).is_some() || self.remainders.values().any(|it| it.has(addr)))
    }

    /// Whether an operation on this volume waits.
    pub fn has_volume(&self, volume: VolumeId) -> bool {
        let next = self.by_block.range((BlockAddr::new(volume, 0), 0)..).next().map(|it| it.0);
        let long_calls = self.remainders.values().filter_map(Remainder::first);
        long_calls.chain(next).any(|addr| addr.volume() == volume)
    }

    /// Whether it may hold a write that is still to start.
    pub fn has_writes(&self) -> bool {
        let is_write = |it: &Pending| is_write(&it.operation) && !it.recipient.is_unwanted();
        self.entries.values().any(|(_, entry)| matches!(entry, Entry::One(it) if is_write(it)))
            || self.remainders.values().any(|it| !it.is_unwanted())
    }

    pub fn push(&mut self, pending: Pending, deadline: Time) {
        self.purge();
        self.bring_forward(pending.addr, u64::MAX, deadline);
        self.append(Entry::One(pending), deadline);
    }

    pub fn push_remainder(&mut self, remainder: Remainder, deadline: Time) {
        self.remainders.retain(|_, it| !it.is_unwanted());
        self.purge();
        self.remainders.insert(self.next_number, remainder);
        self.append(Entry::More(self.next_number), deadline);
    }

    /// The next operation to start, with its deadline. A remainder whose turn comes puts `share`
    /// more at the back, with `new_deadline`, so a long call neither starves others nor times out.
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
                (_, Entry::More(remainder)) => self.refill(remainder, share, new_deadline),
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
        self.by_deadline.first().map_or(Time::NEVER, |&(deadline, _)| deadline)
    }

    /// Fails every entry whose deadline is `by` or earlier.
    pub fn expire(&mut self, by: Time) {
        while let Some(&(_, number)) = self.by_deadline.first().filter(|it| it.0 <= by) {
            self.scan_from = 0;
            match self.remove(number).1 {
                Entry::One(pending) => self.failed.push(pending),
                Entry::More(remainder) => {
                    let remainder = self.remainders.remove(&remainder);
                    remainder.into_iter().for_each(|it| it.fail(&mut self.failed));
                }
            }
        }
    }

    fn first_on(&self, addr: BlockAddr) -> Option<u64> {
        self.by_block.range((addr, 0)..=(addr, u64::MAX)).next().map(|&(_, number)| number)
    }

    /// `usual` is the deadline of a call that has none of its own.
    fn append(&mut self, entry: Entry, usual: Time) {
        let own = match &entry {
            Entry::One(pending) => pending.recipient.deadline,
            Entry::More(remainder) => self.remainders[remainder].deadline(),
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
        if let Entry::One(pending) = &removed.1 {
            self.by_block.remove(&(pending.addr, number));
        }
        removed
    }

    /// Queues what the remainders before number `before` still have to do to a block.
    fn bring_forward(&mut self, addr: BlockAddr, before: u64, deadline: Time) {
        let mut earlier = Vec::new();
        for (_, remainder) in self.remainders.range_mut(..before) {
            earlier.extend(std::iter::from_fn(|| remainder.take_on(addr)));
        }
        self.remainders.retain(|_, remainder| !remainder.is_empty());
        earlier.into_iter().for_each(|pending| self.append(Entry::One(pending), deadline));
    }

    fn refill(&mut self, number: u64, share: usize, deadline: Time) {
        // Out of the map meanwhile, so that its next turn comes after this share.
        let Some(mut remainder) = self.remainders.remove(&number) else { return };
        if remainder.is_unwanted() {
            return;
        } else if remainder.has_failed() {
            return remainder.fail(&mut self.failed);
        }
        for pending in std::iter::from_fn(|| remainder.take_next()).take(share) {
            self.bring_forward(pending.addr, number, deadline);
            self.append(Entry::One(pending), deadline);
        }
        if !remainder.is_empty() {
            self.remainders.insert(number, remainder);
            self.append(Entry::More(number), deadline);
        }
    }

    /// Forgets what nobody waits for, each time that the queue has doubled.
    fn purge(&mut self) {
        self.purge_at = self.purge_at.min(2 * self.entries.len()).max(MIN_PURGE);
        if self.entries.len() < self.purge_at {
            return;
        }
        self.entries.retain(|_, (_, entry)| match entry {
            Entry::One(pending) => !pending.recipient.is_unwanted(),
            Entry::More(remainder) => self.remainders.contains_key(remainder),
        });
        self.by_block.retain(|(_, number)| self.entries.contains_key(number));
        self.by_deadline.retain(|(_, number)| self.entries.contains_key(number));
        (self.purge_at, self.scan_from) = (2 * self.entries.len(), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mailbox::Mailbox;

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
