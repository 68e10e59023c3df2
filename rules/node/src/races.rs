//! Makes the callers who race for one block with conditional writes go one after another.
//!
//! A loser reads and tries again as soon as it is told, and so does the winner, who is awake and
//! would win again. So losers are told one at a time, each when the write before has ended, and
//! winners only once no loser is left. Only results wait here. They are final, so no promise is at stake.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_wire::{BlockAddr, Time, Version};
use rustc_hash::FxHashMap;

use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, NodeIo, OpId, Outcome};

/// Results wait once a block has had this many conflicts.
const FIRST_THRESHOLD: u32 = 3;
/// How long the others wait for a loser to try again.
const FIRST_GRACE: Duration = Duration::from_millis(2);
/// Each loser who does not try again doubles that, and quadruples the threshold, this often at most.
const MAX_STRIKES: u32 = 4;
/// A loser who may be waiting for its read gets this long.
const READ_PATIENCE: Duration = Duration::from_millis(50);
/// No result waits longer, and a race is forgotten after so long without a conflict.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Past this many blocks, further ones are raced for freely.
const MAX_RACES: usize = 4096;

struct Race {
    /// How many more conflicts are told at once.
    unchecked: u32,
    strikes: u32,
    last_conflict: Time,
    losers: VecDeque<(OpId, Version)>,
    winners: Vec<(OpId, Version)>,
    /// When the loser who has yet to try again was told, and until when it is waited for.
    retry: Option<(Time, Time)>,
    /// All results are delivered by then.
    due: Time,
}

/// The blocks that have lately had conflicts.
#[derive(Default)]
pub(super) struct Races(FxHashMap<BlockAddr, Race>);

impl Races {
    pub fn has(&self, addr: BlockAddr) -> bool {
        self.0.contains_key(&addr)
    }

    /// Whether the block's contenders go one after another.
    pub fn is_on(&self, addr: BlockAddr) -> bool {
        self.0.get(&addr).is_some_and(|race| race.unchecked == 0)
    }

    /// Whether a conditional write is under way, or a loser has yet to try again.
    pub fn has_contender<P>(&self, addr: BlockAddr, queue: Option<&Queue<P>>) -> bool {
        queue.is_some_and(Queue::has_conditional)
            || self.0.get(&addr).is_some_and(|race| race.retry.is_some())
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockAddr> {
        self.0.keys().copied()
    }
}

impl Race {
    fn new(now: Time) -> Self {
        let (losers, winners, retry) = Default::default();
        let (unchecked, last_conflict) = (FIRST_THRESHOLD, now);
        Self { unchecked, strikes: 0, last_conflict, losers, winners, retry, due: Time::NEVER }
    }

    fn grace(&self) -> Duration {
        FIRST_GRACE * (1 << self.strikes)
    }

    fn deliver_all<P>(&mut self, io: &mut NodeIo<'_, P>) {
        for (op, version) in self.losers.drain(..) {
            io.net.complete(op, Outcome::Conflict(version));
        }
        for (op, version) in self.winners.drain(..) {
            io.net.complete(op, Outcome::Written(version));
        }
        self.due = Time::NEVER;
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Ends a caller's conditional write, now or when its time has come. Tend the race afterwards.
    pub(super) fn end_conditional(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        waiter: &Waiter<F::Page>,
        outcome: Outcome<F::Page>,
    ) {
        if matches!(outcome, Outcome::Conflict(_)) && self.races.0.len() < MAX_RACES {
            self.races.0.entry(addr).or_insert_with(|| Race::new(io.now));
        }
        let Some(race) = self.races.0.get_mut(&addr) else {
            return io.net.complete(waiter.op, outcome);
        };
        match outcome {
            Outcome::Conflict(_) => race.last_conflict = io.now,
            _ => self.updates.note_win(addr),
        }
        match outcome {
            Outcome::Conflict(at) if race.unchecked == 0 => race.losers.push_back((waiter.op, at)),
            Outcome::Written(at) if race.unchecked == 0 => race.winners.push((waiter.op, at)),
            _ => {
                race.unchecked -= u32::from(matches!(outcome, Outcome::Conflict(_)));
                return io.net.complete(waiter.op, outcome);
            }
        }
        race.due = race.due.min(waiter.deadline).min(io.now + LONGEST_WAIT);
        self.deadlines.note_row(race.due);
    }

    /// Tells the next loser, or else the winners, unless a contender is at work.
    pub(super) fn tend_race(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let Some(race) = self.races.0.get_mut(&addr) else { return };
        if self.queues.get(&addr).is_some_and(Queue::has_conditional) {
            race.retry = None;
        } else if race.retry.is_none() {
            let Some((op, version)) = race.losers.pop_front() else { return race.deliver_all(io) };
            io.net.complete(op, Outcome::Conflict(version));
            race.retry = Some((io.now, io.now + race.grace()));
            self.deadlines.note_row(io.now + race.grace());
        }
    }

    /// Stops waiting for what was due at `by` or earlier.
    pub(super) fn expire_race(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, by: Time) {
        let Some(race) = self.races.0.get_mut(&addr) else { return };
        if race.due <= by {
            race.deliver_all(io);
        }
        self.deadlines.note_row(race.due);
        match race.retry {
            Some((_, until)) if until > by => self.deadlines.note_row(until),
            Some((told, _)) if self.queues.contains_key(&addr) && by - told < READ_PATIENCE => {
                race.retry = Some((told, by + race.grace()));
                self.deadlines.note_row(by + race.grace());
            }
            // Its callers do something else when they lose, such as wait for a lock.
            Some(_) => {
                race.strikes = (race.strikes + 1).min(MAX_STRIKES);
                (race.unchecked, race.retry) = (FIRST_THRESHOLD << (2 * race.strikes), None);
                race.deliver_all(io);
                if !self.updates.has(addr) {
                    self.pass_turn(io, self.shard_of(addr), addr);
                }
            }
            // It may lose with the turn, which only its race gives back.
            None if self.queues.get(&addr).is_some_and(Queue::has_conditional) => {}
            None if race.due == Time::NEVER && by - race.last_conflict >= LONGEST_WAIT => {
                self.races.0.remove(&addr);
            }
            None => {}
        }
    }
}
