//! A node's line for a hot block: its updates, and its callers who keep losing conditional writes.
//!
//! The node asks the primary for the block's turn, lets those who then wait go one at a time, and
//! gives the turn back. Every result is conditional on what was read, so a turn that is lost costs
//! only a second try. The node's other writes of the block wait meanwhile. Its reads do not.

use std::collections::VecDeque;
use std::mem::{replace, take};
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::sequence::{LONGEST_TURN, Purpose, TURN};
use onecopy_wire::session::{Action, Failure, Reply, ToServer};
use onecopy_wire::{BlockAddr, Time, Version};
use rustc_hash::FxHashMap;

use super::fairness::Retry;
use super::queue::{InFlight, Queue};
use super::updates::Draft;
use super::{Frames, Io, Node, NodeIo, OpId, Outcome};

/// What a caller waits in line for.
#[derive(Clone, Copy)]
pub(super) enum Wish {
    /// The bytes, for so long.
    Update { patience: Duration, has_lost: bool },
    /// To be told of its conflict with this version, when its next try can win.
    Retry(Version),
}

struct Contender {
    op: OpId,
    number: u64,
    deadline: Time,
    wish: Wish,
    /// It has waited through a batch of losers, in which the node's writes go on.
    was_passed: bool,
}

/// The caller whom the others wait for.
pub(super) enum Running {
    Update { number: u64, until: Time },
    Retry(Retry),
}

/// The callers that one turn serves: those who were waiting for the same thing when it began.
pub(super) struct Batch<P> {
    /// Only a batch of updates has one.
    pub draft: Option<Draft<P>>,
    pub running: Option<Running>,
    last_number: u64,
    /// A caller who started later might outlast the turn.
    last_start: Time,
}

#[derive(Default)]
enum Step<P> {
    /// The turn is asked for once the node's earlier updates have been sent, and its other writes ended.
    #[default]
    Preparing,
    Asking(InFlight),
    Serving(Batch<P>),
    /// The turn is given back once the batch's writes have been sent.
    Closing,
}

struct Line<P> {
    step: Step<P>,
    waiting: VecDeque<Contender>,
    /// The primary may have given the node the turn.
    has_turn: bool,
    /// The most that a caller has needed since the last request, which may have been too early for it.
    patience: Duration,
    /// The time that a turn's messages may spend on their way.
    travel: Duration,
    /// The last caller who came before the first write that waits for the batch.
    last_before_write: Option<u64>,
    /// A write with no condition waits behind an update that writes have passed once already.
    bars_plain_write: bool,
}

/// The blocks that have callers waiting or running.
pub(super) struct Lines<P>(FxHashMap<BlockAddr, Line<P>>);

impl Contender {
    fn purpose(&self) -> Purpose {
        match self.wish {
            Wish::Update { .. } => Purpose::Update,
            Wish::Retry(_) => Purpose::Retry,
        }
    }

    fn patience(&self) -> Duration {
        if let Wish::Update { patience, .. } = self.wish { patience } else { TURN }
    }

    /// An update that must run again came before all that have yet to run.
    fn keeps_place(&self) -> bool {
        matches!(self.wish, Wish::Update { has_lost: true, .. })
    }

    fn dismiss<P>(&self, io: &mut NodeIo<'_, P>, failure: Failure) {
        match self.wish {
            Wish::Update { .. } => io.net.complete(self.op, Outcome::Failed(failure)),
            Wish::Retry(version) => io.net.complete(self.op, Outcome::Conflict(version)),
        }
    }
}

impl<P> Line<P> {
    fn new(step: Step<P>) -> Self {
        let (waiting, has_turn, travel, last_before_write, bars_plain_write) = Default::default();
        Self {
            step,
            waiting,
            has_turn,
            patience: TURN,
            travel,
            last_before_write,
            bars_plain_write,
        }
    }

    fn has_passed_update(&self) -> bool {
        self.waiting.iter().any(|it| it.purpose() == Purpose::Update && it.was_passed)
    }

    fn serves_losers(&self) -> bool {
        matches!(self.step, Step::Serving(Batch { draft: None, .. }))
    }

    fn dismiss(
        &mut self,
        io: &mut NodeIo<'_, P>,
        failure: Failure,
        is_chosen: impl Fn(&Contender) -> bool,
    ) {
        self.waiting.iter().filter(|it| is_chosen(it)).for_each(|it| it.dismiss(io, failure));
        self.waiting.retain(|it| !is_chosen(it));
    }
}

impl<P> Default for Lines<P> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<P> Lines<P> {
    pub fn has(&self, addr: BlockAddr) -> bool {
        self.0.contains_key(&addr)
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockAddr> {
        self.0.keys().copied()
    }

    /// Lets the time run out for all who wait for the chosen blocks.
    pub fn make_overdue(&mut self, is_chosen: impl Fn(BlockAddr) -> bool) {
        for (_, line) in self.0.iter_mut().filter(|it| is_chosen(*it.0)) {
            line.waiting.iter_mut().for_each(|it| it.deadline = Time::ZERO);
        }
    }

    pub fn batch(&mut self, addr: BlockAddr) -> Option<&mut Batch<P>> {
        if let Step::Serving(batch) = &mut self.0.get_mut(&addr)?.step { Some(batch) } else { None }
    }

    /// Whether a caller who has lost a conditional write has yet to try again.
    pub fn has_losers(&self, addr: BlockAddr) -> bool {
        self.0.get(&addr).is_some_and(|line| {
            line.serves_losers() || line.waiting.iter().any(|it| it.purpose() == Purpose::Retry)
        })
    }

    pub fn serves_losers(&self, addr: BlockAddr) -> bool {
        self.0.get(&addr).is_some_and(Line::serves_losers)
    }

    /// A write with no condition is called.
    pub fn note_plain_write(&mut self, addr: BlockAddr) {
        let Some(line) = self.0.get_mut(&addr).filter(|it| !it.serves_losers()) else { return };
        line.bars_plain_write |= line.has_passed_update() && Guard::WritesPassUpdateOnce.holds();
    }

    /// Whether a write that is called now must wait for the turn.
    pub fn bars_write(&mut self, addr: BlockAddr, last_number: u64) -> bool {
        let line = self.0.get_mut(&addr).filter(|line| !line.serves_losers());
        line.map(|line| line.last_before_write.get_or_insert(last_number)).is_some()
    }

    /// Takes a conditional write for the awaited loser's, as nothing tells whose it is. Says whether
    /// one was awaited.
    pub fn end_retry(&mut self, addr: BlockAddr) -> bool {
        let is_retry = |it: &mut Running| matches!(it, Running::Retry(_));
        self.batch(addr).is_some_and(|batch| batch.running.take_if(is_retry).is_some())
    }

    pub fn is_answered_by(&self, id: u64, addr: BlockAddr) -> bool {
        self.0.get(&addr).is_some_and(|it| matches!(it.step, Step::Asking(it) if it.id == id))
    }

    /// Takes the requests for these blocks' turns, whose answers then count for nothing.
    pub fn abandon(&mut self, is_chosen: impl Fn(BlockAddr) -> bool) -> Vec<InFlight> {
        let mut requests = Vec::new();
        for (_, line) in self.0.iter_mut().filter(|(addr, _)| is_chosen(**addr)) {
            line.has_turn = false;
            if let Step::Asking(request) = line.step {
                line.step = Step::Preparing;
                requests.push(request);
            }
        }
        requests
    }

    /// Their place in the primary's line is gone, and they may have waited through a failover.
    pub fn tell_losers(&mut self, io: &mut NodeIo<'_, P>, is_chosen: impl Fn(BlockAddr) -> bool) {
        for (_, line) in self.0.iter_mut().filter(|(addr, _)| is_chosen(**addr)) {
            line.dismiss(io, Failure::Unavailable, |it| it.purpose() == Purpose::Retry);
        }
    }

    /// The rest of the batch waits for the next turn.
    pub fn cut_batch(&mut self, addr: BlockAddr) {
        self.0.get_mut(&addr).expect("it has a batch").step = Step::Closing;
    }

    /// Starts a line whose first update needs no turn.
    pub fn start_with(&mut self, addr: BlockAddr, draft: Draft<P>, number: u64, now: Time) {
        let batch = Batch::new(Some(draft), number, now);
        assert!(self.0.insert(addr, Line::new(Step::Serving(batch))).is_none(), "nobody waits");
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Tend the line afterwards.
    pub(super) fn join_line(&mut self, (op, deadline): (OpId, Time), addr: BlockAddr, wish: Wish) {
        let mut new =
            Contender { op, number: self.next_number(), deadline, wish, was_passed: false };
        let line = self.lines.0.entry(addr).or_insert_with(|| Line::new(Step::Preparing));
        new.was_passed = line.serves_losers();
        let at = match new.keeps_place() {
            true => line.waiting.partition_point(|it| it.keeps_place() && it.deadline <= deadline),
            false => line.waiting.len(),
        };
        line.patience = line.patience.max(new.patience());
        line.waiting.insert(at, new);
        self.deadlines.note_row(deadline);
    }

    /// Takes whatever steps are due.
    pub(super) fn tend_line(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        while let Some(line) = self.lines.0.get_mut(&addr) {
            // A turn for the losers would let that write pass the update.
            if line.bars_plain_write {
                line.dismiss(io, Failure::Unavailable, |it| it.purpose() == Purpose::Retry);
            }
            let queue = self.queues.get(&addr);
            let is_sent = || queue.is_none_or(Queue::has_sent_writes);
            // One that was sent again would spoil the turn.
            let has_other_write = || {
                let mut waiters = queue.into_iter().flat_map(|it| &it.waiters);
                waiters.any(|it| it.is_writer() && it.update.is_none() && !it.awaits_turn)
            };
            match &line.step {
                Step::Preparing if line.waiting.is_empty() => self.close_batch(io, addr),
                Step::Preparing if is_sent() && !has_other_write() => {
                    // While the block is in the cache, its losers have lost to this node's callers.
                    if line.waiting[0].purpose() == Purpose::Update
                        || self.frames.hit(addr, io.now).is_none()
                    {
                        return self.ask_for_turn(io, addr);
                    }
                    self.serve_losers(io, addr);
                }
                // The next loser could not read yet.
                Step::Serving(batch @ Batch { draft: None, .. })
                    if queue.is_some_and(Queue::has_conditional)
                        && batch.next(&line.waiting, io.now).is_some() =>
                {
                    return;
                }
                Step::Serving(Batch { running: None, .. }) => self.start_next(io, addr),
                Step::Closing if is_sent() => self.close_batch(io, addr),
                _ => return,
            }
        }
    }

    /// With nobody in line, it is for a conditional write that has just been sent and may lose.
    pub(super) fn ask_for_turn(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let Some(server) = self.reach_primary(io, self.shard_of(addr)) else { return };
        // The turn comes and a write goes back, and a loser reads between the two.
        let travel = 2 * self.link(server).round_trip;
        let line = self.lines.0.entry(addr).or_insert_with(|| Line::new(Step::Preparing));
        let purpose = line.waiting.front().map_or(Purpose::Retry, Contender::purpose);
        let earlier = replace(&mut line.patience, TURN);
        let longest = line.waiting.iter().map(Contender::patience).fold(earlier, Duration::max);
        let patience = (longest + travel).min(LONGEST_TURN);
        let action = Action::Turn { purpose, millis: patience.as_millis() as u16 };
        self.link(server).hurry_next_request();
        let request = self.send_request(io, server, addr, action, 0);
        let line = self.lines.0.get_mut(&addr).expect("it is preparing");
        (line.step, line.has_turn, line.travel) = (Step::Asking(request), true, travel);
    }

    /// The primary has answered a request for the turn.
    pub(super) fn on_turn(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, reply: Reply<'_>) {
        let line = self.lines.0.get_mut(&addr).expect("it has asked");
        let Step::Asking(request) = take(&mut line.step) else { unreachable!("it asked") };
        let mut fail = |line: &mut Line<_>, failure| {
            line.dismiss(io, failure, |it| it.number < request.id);
            Step::Closing
        };
        line.step = match reply {
            Reply::Block { version, content, .. } if content.is_intact() => {
                let draft = Draft::new(self.frames.page(content.bytes.0), version, request.id);
                let last = line.last_before_write.unwrap_or(self.last_number);
                Step::Serving(Batch::new(Some(draft), last, io.now))
            }
            Reply::Conflict(_) => Step::Preparing,
            Reply::Block { .. } => fail(line, Failure::DamagedInTransit),
            Reply::Failed(failure) => fail(line, failure),
            // The next tick asks again, unless the primary says so sooner.
            _ => return self.retire(request),
        };
        self.retire(request);
        if matches!(reply, Reply::Conflict(_)) {
            self.fairness.expect_loss(addr, self.lines.has_losers(addr));
            self.serve_losers(io, addr);
        }
        self.tend_row(io, addr);
    }

    fn serve_losers(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let line = self.lines.0.get_mut(&addr).expect("they wait there");
        if line.bars_plain_write {
            return;
        }
        line.step = Step::Serving(Batch::new(None, self.last_number, io.now));
        line.waiting.iter_mut().for_each(|it| it.was_passed = true);
        // Their reads would wait behind these.
        self.release_writes(io, addr);
    }

    /// Lets the batch's next caller go, or ends the batch.
    fn start_next(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let line = self.lines.0.get_mut(&addr).expect("it is serving");
        let Step::Serving(batch) = &mut line.step else { unreachable!("it is serving") };
        let next = batch.next(&line.waiting, io.now).and_then(|at| line.waiting.remove(at));
        let Some(next) = next else { return line.step = Step::Closing };
        let (outcome, running) = match (next.wish, &batch.draft) {
            _ if io.net.is_unwanted(next.op) => return next.dismiss(io, Failure::Unavailable),
            (Wish::Retry(version), _) => (
                Outcome::Conflict(version),
                Running::Retry(self.fairness.begin_retry(addr, io.now, line.travel)),
            ),
            (Wish::Update { patience, .. }, draft) => (
                draft.as_ref().expect("it is a batch of updates").lend(next.number),
                Running::Update { number: next.number, until: io.now + patience },
            ),
        };
        io.net.complete(next.op, outcome);
        self.deadlines.note_row(batch.running.insert(running).until());
    }

    /// Ends the calls whose deadline is `by` or earlier, and goes on without a caller that is slow.
    pub(super) fn expire_line(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, by: Time) {
        let Some(line) = self.lines.0.get_mut(&addr) else { return };
        line.dismiss(io, Failure::Unavailable, |it| it.deadline <= by);
        line.waiting.iter().for_each(|it| self.deadlines.note_row(it.deadline));
        let Step::Serving(Batch { running: Some(running), .. }) = &mut line.step else { return };
        if let Running::Retry(retry) = running {
            retry.allow_for_read(self.queues.get(&addr), io.now);
        }
        if running.until() > by {
            return self.deadlines.note_row(running.until());
        }
        // Its callers may do something else when they lose, such as wait for a lock.
        if matches!(running, Running::Retry(_)) {
            self.fairness.note_absence(addr);
            line.dismiss(io, Failure::Unavailable, |it| it.purpose() == Purpose::Retry);
        }
        line.step = Step::Closing;
    }

    /// Lets this node's other writes go on, and then other nodes.
    fn close_batch(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        self.release_writes(io, addr);
        let line = self.lines.0.get_mut(&addr).expect("it is closing");
        let had_turn = take(&mut line.has_turn);
        line.step = Step::Preparing;
        if line.waiting.is_empty() {
            self.lines.0.remove(&addr);
        }
        if had_turn && let Some(server) = self.reach_primary(io, self.shard_of(addr)) {
            io.net.send(server, &ToServer::Pass(addr));
        }
    }

    fn release_writes(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let line = self.lines.0.get_mut(&addr).expect("it has barred them");
        (line.last_before_write, line.bars_plain_write) = (None, false);
        let Some(mut queue) = self.queues.remove(&addr) else { return };
        let was_barred = queue.waiters.first().is_some_and(|it| it.awaits_turn);
        queue.waiters.iter_mut().for_each(|waiter| waiter.awaits_turn = false);
        match was_barred && queue.in_flight.is_none() {
            true => self.advance(io, addr, queue),
            false => self.put_back(io, addr, queue),
        }
    }
}

impl Running {
    fn until(&self) -> Time {
        match self {
            Self::Update { until, .. } | Self::Retry(Retry { until, .. }) => *until,
        }
    }
}

impl<P> Batch<P> {
    fn new(draft: Option<Draft<P>>, last_number: u64, now: Time) -> Self {
        Self { draft, running: None, last_number, last_start: now + LONGEST_TURN / 2 }
    }

    /// The position of its next caller.
    fn next(&self, waiting: &VecDeque<Contender>, now: Time) -> Option<usize> {
        let purpose = if self.draft.is_some() { Purpose::Update } else { Purpose::Retry };
        let at = waiting.iter().position(|it| it.purpose() == purpose)?;
        let is_member = waiting[at].keeps_place() || waiting[at].number <= self.last_number;
        (is_member && now <= self.last_start).then_some(at)
    }
}
