//! Updates: a caller gets a block's bytes, works out the next ones, and has them written directly after.
//!
//! A node's callers get the bytes one at a time, each those of the one before, without waiting for
//! any commit. Each result is conditional on what it read, so a turn that is lost costs only a second
//! try. The node's other writes of the block wait meanwhile. Its reads do not.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_wire::sequence::{LONGEST_TURN, TURN};
use onecopy_wire::session::{Action, Failure, Placement, Reply, ToServer};
use onecopy_wire::{BlockAddr, ShardId, Time, Version};
use rustc_hash::FxHashMap;

use super::queue::{InFlight, Queue, Waiter};
use super::{Frames, Io, Node, OpId, Operation, Outcome};
use onecopy_protocol::guard::Guard;

/// No further caller starts once the node has had the turn for this long.
const BATCH_TIME: Duration = Duration::from_millis(5);

/// What an update has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Base {
    Version(Version),
    /// The write of the update with this number, which has no version yet.
    Update(u64),
}

/// A caller's right to finish an update. See [`Node::finish_update`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update {
    pub(super) number: u64,
    pub(super) base: Base,
}

impl Update {
    /// The version that it read, if that is known.
    pub fn version(self) -> Option<Version> {
        match self.base {
            Base::Version(version) => Some(version),
            Base::Update(_) => None,
        }
    }
}

/// A caller who waits for the bytes.
struct Updater {
    op: OpId,
    number: u64,
    deadline: Time,
    /// How long it may need.
    length: Duration,
    has_lost: bool,
}

/// The callers that one turn serves: those who were waiting when it began.
struct Batch<P> {
    /// The bytes as they are so far.
    page: P,
    base: Base,
    last_number: u64,
    began: Time,
    /// The caller who has the bytes, and until when.
    running: Option<(u64, Time)>,
}

#[derive(Default)]
enum Step<P> {
    /// The turn is asked for once the node's earlier updates have been sent, and its other writes ended.
    #[default]
    Preparing,
    Asking(InFlight),
    Running(Batch<P>),
    /// The turn is given back once the batch's writes have been sent.
    Closing,
}

struct Line<P> {
    step: Step<P>,
    waiting: VecDeque<Updater>,
    /// The primary may have given the node the turn.
    has_turn: bool,
    /// For how long it was asked for.
    asked: Duration,
    /// What a caller needed who ran in a shorter turn. It may come back only after the next request.
    needed: Duration,
    /// The last update that was called before the first write that waits for the batch.
    last_before_write: Option<u64>,
    /// Until then a caller of this node who has lost a conditional write may go first.
    yields_until: Time,
}

/// The blocks that have updates waiting or running.
pub(super) struct Updates<P>(FxHashMap<BlockAddr, Line<P>>);

impl<P> Default for Updates<P> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<P> Updates<P> {
    pub fn has(&self, addr: BlockAddr) -> bool {
        self.0.contains_key(&addr)
    }

    /// Whether a write that is called now must wait for the block's batch.
    pub fn bars_write(&mut self, addr: BlockAddr, last_number: u64, now: Time) -> bool {
        let line = self.0.get_mut(&addr).filter(|line| line.yields_until <= now);
        line.map(|line| line.last_before_write.get_or_insert(last_number)).is_some()
    }

    /// A conditional write has won, so the updates may go on.
    pub fn note_win(&mut self, addr: BlockAddr) {
        if let Some(line) = self.0.get_mut(&addr) {
            line.yields_until = Time::ZERO;
        }
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockAddr> {
        self.0.keys().copied()
    }

    pub fn is_answered_by(&self, id: u64, addr: BlockAddr) -> bool {
        self.0.get(&addr).is_some_and(|it| matches!(it.step, Step::Asking(it) if it.id == id))
    }

    /// An update's write has committed, so those that read it can name its version.
    pub fn note_written(
        &mut self,
        addr: BlockAddr,
        queue: &mut Queue<P>,
        number: u64,
        at: Version,
    ) {
        let batch = match self.0.get_mut(&addr) {
            Some(Line { step: Step::Running(batch), .. }) => Some(&mut batch.base),
            _ => None,
        };
        let finished =
            queue.waiters.iter_mut().filter_map(|it| Some(&mut it.update.as_mut()?.base));
        for base in finished.chain(batch).filter(|base| **base == Base::Update(number)) {
            *base = Base::Version(at);
        }
    }

    /// Takes the requests for these shards' turns, whose answers then count for nothing.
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
}

impl<F: Frames + ?Sized> Node<F> {
    /// Ends the update that an [`Outcome::Turn`] began, with new bytes or none. `op` ends as
    /// `Written` or `Unchanged`, or as `Conflict` if the caller must begin again.
    pub fn finish_update(
        &mut self,
        io: &mut Io<'_, F>,
        (op, deadline): (OpId, Time),
        (addr, update): (BlockAddr, Update),
        page: Option<F::Page>,
    ) {
        if io.now >= deadline {
            io.net.complete(op, Outcome::Failed(Failure::Unavailable));
            return self.give_up_update(io, addr, update);
        }
        let base = self.stop_running(addr, update, page.as_ref()).unwrap_or(update.base);
        let operation = match (page, base) {
            (Some(page), _) => {
                Operation::Write { page: Some(page), if_version: None, placement: Placement::Keep }
            }
            (None, Base::Version(version)) if !Guard::DeclinedUpdateIsConfirmed.holds() => {
                io.net.complete(op, Outcome::Unchanged(version));
                return self.tend_updates(io, addr);
            }
            (None, _) => Operation::Confirm,
        };
        let update = Some(Update { base, ..update });
        self.enqueue(io, addr, Waiter { update, ..Waiter::new(op, operation, deadline) });
        self.tend_updates(io, addr);
    }

    /// The caller will not finish its update, so the next need not wait for it.
    pub fn give_up_update(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, update: Update) {
        self.stop_running(addr, update, None);
        self.tend_updates(io, addr);
    }

    /// Gives what the update read, as now known, unless it has run out of time.
    fn stop_running(
        &mut self,
        addr: BlockAddr,
        it: Update,
        page: Option<&F::Page>,
    ) -> Option<Base> {
        let Step::Running(batch) = &mut self.updates.0.get_mut(&addr)?.step else { return None };
        batch.running.take_if(|(number, _)| *number == it.number)?;
        let base = batch.base;
        if let Some(page) = page {
            (batch.page, batch.base) = (page.clone(), Base::Update(it.number));
        }
        Some(base)
    }

    pub(super) fn begin_update(
        &mut self,
        io: &mut Io<'_, F>,
        (op, deadline): (OpId, Time),
        addr: BlockAddr,
        last_try: Option<Duration>,
    ) {
        let number = self.next_number();
        let length = last_try.map_or(TURN, |took| (2 * took).clamp(TURN, LONGEST_TURN));
        // Nobody has contended for a block that is in the cache, so the first try needs no turn.
        let is_raced = self.races.is_on(addr);
        let is_alone = last_try.is_none() && !is_raced && !self.queues.contains_key(&addr);
        let line = self.updates.0.entry(addr).or_insert_with(|| {
            let hit = is_alone.then(|| self.frames.hit(addr, io.now)).flatten();
            let batch = hit.map(|(version, page)| Batch::new(page, version, number, io.now));
            let step = batch.map_or(Step::Preparing, Step::Running);
            let (waiting, has_turn, last_before_write) = Default::default();
            let yields_until = if is_raced { io.now + TURN } else { Time::ZERO };
            let (asked, needed) = (TURN, TURN);
            Line { step, waiting, has_turn, asked, needed, last_before_write, yields_until }
        });
        // The end of a batch is the likeliest to lose, so one that has lost goes first.
        let has_lost = last_try.is_some();
        let at = has_lost
            .then(|| line.waiting.partition_point(|it| it.has_lost && it.deadline <= deadline));
        line.waiting.insert(
            at.unwrap_or(line.waiting.len()),
            Updater { op, number, deadline, length, has_lost },
        );
        self.deadlines.note_row(deadline);
        self.tend_updates(io, addr);
    }

    /// The primary has answered a request for the turn.
    pub(super) fn on_turn(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, reply: Reply<'_>) {
        let line = self.updates.0.get_mut(&addr).expect("it has asked");
        let Step::Asking(request) = std::mem::take(&mut line.step) else {
            unreachable!("it asked")
        };
        let failure = match reply {
            Reply::Block { version, content, .. } if content.is_intact() => {
                let page = self.frames.page(content.bytes.0);
                let last = line.last_before_write.unwrap_or(self.last_number);
                line.step = Step::Running(Batch::new(page, version, last, io.now));
                None
            }
            Reply::Block { .. } => Some(Failure::DamagedInTransit),
            Reply::Failed(failure) => Some(failure),
            // The next tick asks again, unless the primary says so sooner.
            _ => return self.retire(request),
        };
        if let Some(failure) = failure {
            line.step = Step::Closing;
            while let Some(it) = line.waiting.pop_front_if(|it| it.number < request.id) {
                io.net.complete(it.op, Outcome::Failed(failure));
            }
        }
        self.retire(request);
        self.tend_updates(io, addr);
    }

    /// Fails the callers whose deadline is `by` or earlier, and goes on without one that is slow.
    pub(super) fn expire_updates(&mut self, io: &mut Io<'_, F>, addr: BlockAddr, by: Time) {
        let Some(line) = self.updates.0.get_mut(&addr) else { return };
        line.waiting.retain(|it| {
            match it.deadline <= by {
                true => io.net.complete(it.op, Outcome::Failed(Failure::Unavailable)),
                false => self.deadlines.note_row(it.deadline),
            }
            it.deadline > by
        });
        if let Step::Running(Batch { running: Some((_, until)), .. }) = line.step {
            match until <= by {
                true => line.step = Step::Closing,
                false => self.deadlines.note_row(until),
            }
        }
    }

    /// Takes whatever steps are due for the block's updates.
    pub(super) fn tend_updates(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        while let Some(line) = self.updates.0.get_mut(&addr) {
            let is_sent = || self.queues.get(&addr).is_none_or(Queue::has_sent_writes);
            // One that was sent again would spoil the turn.
            let has_other_write = || {
                let mut waiters = self.queues.get(&addr).into_iter().flat_map(|it| &it.waiters);
                waiters.any(|it| it.is_writer() && it.update.is_none() && !it.awaits_updates)
            };
            match &mut line.step {
                Step::Asking(_) | Step::Running(Batch { running: Some(_), .. }) => return,
                Step::Running(batch) => match batch.start_next(io, &mut line.waiting) {
                    Some(until) => {
                        if until - io.now > line.asked {
                            line.needed = line.needed.max(until - io.now);
                        }
                        self.deadlines.note_row(until);
                    }
                    None => line.step = Step::Closing,
                },
                Step::Preparing if line.waiting.is_empty() => self.close_batch(io, addr),
                Step::Preparing
                    if io.now < line.yields_until
                        && self.races.has_contender(addr, self.queues.get(&addr)) =>
                {
                    return;
                }
                Step::Preparing if is_sent() && !has_other_write() => {
                    return self.ask_for_turn(io, addr);
                }
                Step::Closing if is_sent() => self.close_batch(io, addr),
                Step::Preparing | Step::Closing => return,
            }
        }
    }

    fn ask_for_turn(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let Some(server) = self.reach_primary(io, self.shard_of(addr)) else { return };
        let line = &self.updates.0[&addr];
        let length = line.waiting.iter().map(|it| it.length).fold(line.needed, Duration::max);
        let millis = length.as_millis() as u16;
        self.link(server).hurry_next_request();
        let request = self.send_request(io, server, addr, Action::Turn { millis }, 0);
        let line = self.updates.0.get_mut(&addr).expect("it is preparing");
        (line.step, line.has_turn, line.yields_until) = (Step::Asking(request), true, Time::ZERO);
        (line.asked, line.needed) = (length, TURN);
    }

    /// Lets other nodes, and this one's other writes, go on.
    fn close_batch(&mut self, io: &mut Io<'_, F>, addr: BlockAddr) {
        let line = self.updates.0.get_mut(&addr).expect("it is closing");
        let had_turn = std::mem::take(&mut line.has_turn);
        (line.step, line.last_before_write) = (Step::Preparing, None);
        if self.races.is_on(addr) {
            line.yields_until = io.now + TURN;
        }
        if line.waiting.is_empty() {
            self.updates.0.remove(&addr);
        }
        if let Some(mut queue) = self.queues.remove(&addr) {
            let was_barred = queue.waiters.first().is_some_and(|it| it.awaits_updates);
            queue.waiters.iter_mut().for_each(|waiter| waiter.awaits_updates = false);
            match was_barred && queue.in_flight.is_none() {
                true => self.advance(io, addr, queue),
                false => self.put_back(io, addr, queue),
            }
            self.tend_race(io, addr);
        }
        if had_turn {
            self.pass_turn(io, self.shard_of(addr), addr);
        }
    }

    pub(super) fn pass_turn(&mut self, io: &mut Io<'_, F>, shard: ShardId, addr: BlockAddr) {
        if let Some(server) = self.reach_primary(io, shard) {
            io.net.send(server, &ToServer::Pass(addr));
        }
    }
}

impl<P: Clone> Batch<P> {
    fn new(page: P, version: Version, last_number: u64, now: Time) -> Self {
        Self { page, base: Base::Version(version), last_number, began: now, running: None }
    }

    /// Gives the bytes to the batch's next caller, if it has one. Says until when.
    fn start_next(
        &mut self,
        io: &mut super::NodeIo<'_, P>,
        waiting: &mut VecDeque<Updater>,
    ) -> Option<Time> {
        let is_in_time = io.now - self.began < BATCH_TIME;
        while let Some(next) =
            waiting.pop_front_if(|it| is_in_time && (it.has_lost || it.number <= self.last_number))
        {
            if io.net.is_unwanted(next.op) {
                io.net.complete(next.op, Outcome::Failed(Failure::Unavailable));
                continue;
            }
            let update = Update { number: next.number, base: self.base };
            io.net.complete(next.op, Outcome::Turn { page: self.page.clone(), update });
            self.running = Some((next.number, io.now + next.length));
            return Some(io.now + next.length);
        }
        None
    }
}
