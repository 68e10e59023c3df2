//! The commits at the device. They may end in any order, and count as durable only in their own.
//!
//! A start judges them by two things that each head says: how far the journal was durable when its
//! commit began, and how many later heads a crash may have torn.

use std::collections::VecDeque;
use std::mem;

use super::Commit;
use crate::format::{Head, PageRef, RING};

enum Stage {
    Running,
    /// It found no space, and is to be written again in full.
    Refused(Box<Commit>),
    /// It has overtaken another.
    Ended(Box<Commit>, PageRef),
}

struct Flight {
    stage: Stage,
    /// No later commit begins until it is durable.
    bars_later: bool,
}

pub struct Flights {
    /// From the commit after the durable one on.
    all: VecDeque<Flight>,
    /// The last commit that is durable with all before it, and the journal's end after it.
    pub durable: u64,
    durable_end: u64,
    /// The last commit that its head allows to begin.
    allowed: u64,
    /// The last commit that its head shows as durable. No start takes that for torn.
    pub sealed: u64,
}

impl Flights {
    /// After `head`, which is durable.
    pub fn new(head: &Head) -> Self {
        Self {
            all: VecDeque::new(),
            durable: head.commit,
            durable_end: head.end.offset,
            allowed: head.horizon(),
            sealed: head.commit.saturating_sub(1),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_running(&self) -> bool {
        self.all.iter().any(|it| matches!(it.stage, Stage::Running))
    }

    pub fn has_refused(&self) -> bool {
        self.all.iter().any(|it| matches!(it.stage, Stage::Refused(_)))
    }

    fn next(&self) -> u64 {
        self.durable + 1 + self.all.len() as u64
    }

    /// Whether another may begin. Its head must leave alone the one that a start may fall back to.
    pub fn has_place(&self) -> bool {
        self.next() <= self.allowed
            && self.next() < self.sealed + RING as u64
            && !self.all.iter().any(|it| it.bars_later)
    }

    pub fn begin(&mut self, commit: &mut Commit) {
        assert!(self.has_place() && commit.head.commit == self.next(), "commits begin in turn");
        (commit.head.durable, commit.seals) = (self.durable_end, self.durable);
        commit.is_alone = self.is_empty();
        self.all.push_back(Flight { stage: Stage::Running, bars_later: commit.group.has_zeros });
    }

    pub fn refuse(&mut self, commit: Box<Commit>) {
        let flight = self.flight_of(&commit);
        *flight = Flight { stage: Stage::Refused(commit), bars_later: true };
    }

    /// The oldest that was refused, which counts as running again.
    pub fn retry(&mut self) -> Option<Box<Commit>> {
        let flight = self.all.iter_mut().find(|it| matches!(it.stage, Stage::Refused(_)))?;
        match mem::replace(&mut flight.stage, Stage::Running) {
            Stage::Refused(commit) => Some(commit),
            _ => unreachable!("it was just found"),
        }
    }

    pub fn end(&mut self, commit: Box<Commit>, head: PageRef) {
        let flight = self.flight_of(&commit);
        flight.stage = Stage::Ended(commit, head);
    }

    /// The next that has become durable.
    pub fn take_durable(&mut self) -> Option<(Box<Commit>, PageRef)> {
        let flight = self.all.pop_front_if(|it| matches!(it.stage, Stage::Ended(..)))?;
        let Stage::Ended(commit, place) = flight.stage else { unreachable!("it has ended") };
        let head = &commit.head;
        (self.durable, self.durable_end) = (head.commit, head.end.offset);
        (self.allowed, self.sealed) = (head.horizon(), commit.seals);
        Some((commit, place))
    }

    fn flight_of(&mut self, commit: &Commit) -> &mut Flight {
        let flight = &mut self.all[(commit.head.commit - self.durable - 1) as usize];
        assert!(matches!(flight.stage, Stage::Running), "a run of a commit ends once");
        flight
    }
}
