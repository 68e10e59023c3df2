//! Tells when the callers who contend for a block with conditional writes should get in its line.
//!
//! A loser reads and tries again as soon as it is told, and so does the winner, who is awake and
//! would win again. So losers are told when their turn has come, and winners once no loser is left.
//! Only results wait. They are final, so no promise is at stake.

use std::time::Duration;

use onecopy_wire::sequence::{LONGEST_TURN, TURN};
use onecopy_wire::{BlockAddr, Time, Version};
use rustc_hash::FxHashMap;

use super::lines::Wish;
use super::queue::{Queue, Waiter};
use super::{Frames, Io, Node, NodeIo, OpId, Outcome};

/// Results wait once a block has had this many conflicts.
const FIRST_THRESHOLD: u32 = 3;
/// How long the others wait for a loser's next call, by how often they have waited in vain.
const GRACE_MILLIS: [u64; 3] = [2, 8, 32];
/// Losers who never try again are waited for once in so many conflicts.
const MAX_THRESHOLD: u32 = 1024;
/// A call that has taken this long, as through a failover, has no time to spare for fairness.
const LATE: Duration = LONGEST_TURN.saturating_mul(2);
/// Past this many blocks, further ones are contended for freely.
const MAX_ROWS: usize = 4096;

struct HotRow {
    /// How many more conflicts are told at once.
    unchecked: u32,
    /// How many are, if the next loser does not try again.
    threshold: u32,
    absences: usize,
    /// Its last turn was needed, so the next first try will probably lose to another node too.
    expects_loss: bool,
    last_result: Time,
    winners: Vec<(OpId, Version)>,
    /// The winners are told by then.
    due: Time,
}

/// The wait for a loser who has been told.
pub(super) struct Retry {
    pub until: Time,
    grace: Duration,
    /// Its read is among the calls that were made by then.
    reads_by: Time,
    was_reading: bool,
}

/// The blocks that have lately had conflicts.
#[derive(Default)]
pub(super) struct Fairness(FxHashMap<BlockAddr, HotRow>);

impl Fairness {
    pub fn has(&self, addr: BlockAddr) -> bool {
        self.0.contains_key(&addr)
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockAddr> {
        self.0.keys().copied()
    }

    /// Where the line waits for `travel` anyway, a short grace would save it little.
    pub fn begin_retry(&self, addr: BlockAddr, now: Time, travel: Duration) -> Retry {
        let grace =
            Duration::from_millis(GRACE_MILLIS[self.0[&addr].absences]).max(travel.min(TURN));
        Retry { until: now + grace, grace, reads_by: now + grace, was_reading: false }
    }

    /// Says whether one was expected so far.
    pub fn expect_loss(&mut self, addr: BlockAddr, is_expected: bool) -> bool {
        self.0.get_mut(&addr).is_some_and(|it| std::mem::replace(&mut it.expects_loss, is_expected))
    }

    /// A loser has tried again in time.
    pub fn note_retry(&mut self, addr: BlockAddr) {
        self.0.get_mut(&addr).expect("a hot row outlasts its line").threshold = 1;
    }

    /// A loser has not.
    pub fn note_absence(&mut self, addr: BlockAddr) {
        let row = self.0.get_mut(&addr).expect("a hot row outlasts its line");
        row.absences = (row.absences + 1).min(GRACE_MILLIS.len() - 1);
        (row.unchecked, row.threshold) = (row.threshold, MAX_THRESHOLD.min(4 * row.threshold));
    }
}

impl HotRow {
    fn new(now: Time) -> Self {
        let (unchecked, winners) = (FIRST_THRESHOLD, Vec::new());
        Self {
            unchecked,
            threshold: 1,
            absences: 0,
            expects_loss: false,
            last_result: now,
            winners,
            due: Time::NEVER,
        }
    }

    fn tell_winners<P>(&mut self, io: &mut NodeIo<'_, P>) {
        for (op, version) in self.winners.drain(..) {
            io.net.complete(op, Outcome::Written(version));
        }
        self.due = Time::NEVER;
    }
}

impl Retry {
    /// The time that its read takes is not the loser's, however far away the primary is.
    pub fn allow_for_read<P>(&mut self, queue: Option<&Queue<P>>, now: Time) {
        if self.until <= now {
            let first = queue.and_then(|it| it.waiters.first());
            let is_reading = first.is_some_and(|it| it.called <= self.reads_by);
            if std::mem::replace(&mut self.was_reading, is_reading) || is_reading {
                self.until = now + self.grace;
            }
        }
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Ends a conditional write, or one that contends with those, now or when its time has come.
    /// Tend the row afterwards.
    pub(super) fn end_conditional(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        waiter: &Waiter<F::Page>,
        outcome: Outcome<F::Page>,
    ) {
        if matches!(outcome, Outcome::Conflict(_)) && self.fairness.0.len() < MAX_ROWS {
            self.fairness.0.entry(addr).or_insert_with(|| HotRow::new(io.now));
        }
        let Some(row) = self.fairness.0.get_mut(&addr) else {
            return io.net.complete(waiter.op, outcome);
        };
        row.last_result = io.now;
        let is_held = row.unchecked == 0 && io.now - waiter.called < LATE;
        match outcome {
            Outcome::Conflict(at) if is_held => {
                self.join_line((waiter.op, waiter.deadline), addr, Wish::Retry(at));
            }
            Outcome::Written(at) if is_held => {
                row.winners.push((waiter.op, at));
                row.due = row.due.min(waiter.deadline).min(io.now + LONGEST_TURN);
                self.deadlines.note_row(row.due);
            }
            _ => {
                let conflicts = u32::from(matches!(outcome, Outcome::Conflict(_)));
                row.unchecked = row.unchecked.saturating_sub(conflicts);
                io.net.complete(waiter.op, outcome);
            }
        }
    }

    /// The loser whose turn it is will not try again, so the others need not wait for that.
    pub fn concede(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        if self.lines.end_retry(addr) {
            self.tend_row(io, addr);
        }
    }

    /// Tells the winners, unless others have yet to win.
    pub(super) fn tend_fairness(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        if let Some(row) = self.fairness.0.get_mut(&addr)
            && !self.lines.has_losers(addr)
            && !self.queues.get(&addr).is_some_and(Queue::has_conditional)
        {
            row.tell_winners(io);
        }
    }

    /// Stops waiting for what was due at `by` or earlier.
    pub(super) fn expire_fairness(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, by: Time) {
        let Some(row) = self.fairness.0.get_mut(&addr) else { return };
        if row.due <= by {
            row.tell_winners(io);
        }
        self.deadlines.note_row(row.due);
        let is_contended =
            self.lines.has(addr) || self.queues.get(&addr).is_some_and(Queue::has_conditional);
        if !is_contended && by - row.last_result >= LONGEST_TURN {
            assert!(row.winners.is_empty(), "no winner waits longer");
            self.fairness.0.remove(&addr);
        }
    }
}
