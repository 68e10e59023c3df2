//! The remainders of all long calls, kept so that no step has to look at each of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::{from_fn, successors};

use onecopy_wire::{BlockAddr, Time, VolumeId};

use super::remainder::{Remainder, Span};
use super::waiting::Pending;

#[derive(Default)]
pub(super) struct LongCalls {
    /// In the order that they started, with their deadlines.
    by_number: BTreeMap<u64, (Time, Remainder)>,
    by_deadline: BTreeSet<(Time, u64)>,
    by_span: BTreeSet<(Span, u64)>,
    /// Whose turn comes next. Some may have ended.
    turns: VecDeque<u64>,
    next_number: u64,
}

impl LongCalls {
    pub fn count(&self) -> usize {
        self.by_number.len()
    }

    /// A measure of the memory that they take.
    pub fn size(&self) -> usize {
        self.by_span.len().max(self.turns.len())
    }

    pub fn has(&self, addr: BlockAddr) -> bool {
        self.calls_on(addr, u64::MAX).next().is_some()
    }

    pub fn has_volume(&self, volume: VolumeId) -> bool {
        self.powers().any(|power| {
            let from = Span { power, first: BlockAddr::new(volume, 0) };
            self.by_span.range((from, 0)..).next().is_some_and(|it| it.0.first.volume() == volume)
        })
    }

    pub fn is_any_wanted(&self) -> bool {
        self.by_number.values().any(|(_, it)| !it.is_unwanted())
    }

    pub fn next_deadline(&self) -> Time {
        self.by_deadline.first().map_or(Time::NEVER, |&(deadline, _)| deadline)
    }

    /// `usual` is the deadline of a call that has none of its own.
    pub fn push(&mut self, remainder: Remainder, usual: Time) {
        let (number, deadline) = (self.next_number, remainder.deadline().unwrap_or(usual));
        self.by_span.extend(remainder.spans().map(|span| (span, number)));
        self.by_deadline.insert((deadline, number));
        self.by_number.insert(number, (deadline, remainder));
        self.turns.push_back(number);
        self.next_number += 1;
    }

    /// Takes about `share` operations from the calls whose turn it is, and their time starts anew.
    pub fn take_share(
        &mut self,
        (share, usual): (usize, Time),
        failed: &mut Vec<Pending>,
    ) -> Vec<Pending> {
        let (each, mut taken) = (share.div_ceil(self.count().max(1)), Vec::new());
        while taken.len() < share
            && let Some(number) = self.turns.pop_front()
        {
            let Some((deadline, remainder)) = self.by_number.get_mut(&number) else { continue };
            if remainder.is_unwanted() {
                self.remove(number);
            } else if remainder.has_failed() {
                self.remove(number).fail(failed);
            } else {
                self.by_deadline.remove(&(*deadline, number));
                *deadline = remainder.deadline().unwrap_or(usual);
                self.by_deadline.insert((*deadline, number));
                self.turns.push_back(number);
                let enough = taken.len() + each;
                while taken.len() < enough
                    && let Some(addr) = self.by_number.get(&number).and_then(|(_, it)| it.first())
                {
                    taken.append(&mut self.take_before(addr, number));
                    taken.extend(self.take_one(number, addr));
                }
            }
        }
        taken
    }

    /// Takes all that they still have to do to a block, in order.
    pub fn take_on(&mut self, addr: BlockAddr) -> Vec<Pending> {
        self.take_before(addr, u64::MAX)
    }

    /// Fails every call whose deadline is `by` or earlier.
    pub fn expire(&mut self, by: Time, failed: &mut Vec<Pending>) {
        while let Some(&(_, number)) = self.by_deadline.first().filter(|it| it.0 <= by) {
            self.remove(number).fail(failed);
        }
    }

    /// Forgets what nobody waits for.
    pub fn purge(&mut self) {
        self.by_number.retain(|_, (_, it)| !it.is_unwanted());
        self.by_deadline.retain(|(_, number)| self.by_number.contains_key(number));
        self.by_span.retain(|(_, number)| self.by_number.contains_key(number));
        self.turns.retain(|number| self.by_number.contains_key(number));
    }

    fn take_before(&mut self, addr: BlockAddr, before: u64) -> Vec<Pending> {
        let (mut numbers, mut taken) = (Vec::from_iter(self.calls_on(addr, before)), Vec::new());
        numbers.sort_unstable();
        for number in numbers {
            taken.extend(from_fn(|| self.take_one(number, addr)));
        }
        taken
    }

    fn take_one(&mut self, number: u64, addr: BlockAddr) -> Option<Pending> {
        let (_, remainder) = self.by_number.get_mut(&number)?;
        let (span, pending) = (remainder.span_at(addr)?, remainder.take_on(addr)?);
        self.by_span.remove(&(span, number));
        self.by_span.extend(remainder.span_at(addr).map(|span| (span, number)));
        // A range's result is delivered only once its remainder has gone.
        if remainder.is_empty() {
            self.remove(number);
        }
        Some(pending)
    }

    fn remove(&mut self, number: u64) -> Remainder {
        let (deadline, remainder) = self.by_number.remove(&number).expect("it was just seen");
        self.by_deadline.remove(&(deadline, number));
        remainder.spans().for_each(|span| _ = self.by_span.remove(&(span, number)));
        remainder
    }

    /// Those with a number below `before` that have an operation on the block.
    fn calls_on(&self, addr: BlockAddr, before: u64) -> impl Iterator<Item = u64> {
        let near = self.powers().flat_map(move |power| {
            let from = Span { power, first: BlockAddr(addr.0.saturating_sub((1 << power) - 1)) };
            self.by_span.range((from, 0)..(Span { power, first: addr }, before))
        });
        near.map(|it| it.1).filter(move |it| *it < before && self.by_number[it].1.has(addr))
    }

    /// Each that some span has.
    fn powers(&self) -> impl Iterator<Item = u32> {
        let from = |power| {
            let least = (Span { power, first: BlockAddr(0) }, 0);
            self.by_span.range(least..).next().map(|(span, _)| span.power)
        };
        successors(from(0), move |power| from(power + 1))
    }
}
