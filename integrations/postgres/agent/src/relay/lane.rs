//! One of the relay's threads, with a queue of its own to the volume.

use std::convert::Infallible;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, iter, mem};

use anyhow::Result;
use onecopy_client::{
    Block, EngineCompletion, EngineQueue, EngineRequest, Error, Lease, Placement, Source,
};
use onecopy_os::{Bell, clock};
use onecopy_postgres_channel::{Counter, Reply, SLOTS, Slot};
use onecopy_wire::Time;
use rustix::event::{PollFd, PollFlags, poll};

use super::Relay;
use super::ledger::{READ_PATIENCE, Task};
use super::notices::Notices;

/// A lane is on duty for so many backends that wait.
const WAITERS_A_LANE: usize = 4;
/// A lane that gets so many tasks at once wakes another.
const BACKLOG: usize = 8;

/// Wakes a lane other than the first, which backends wake.
pub struct Summons {
    bell: Bell,
    is_awaited: AtomicBool,
}

impl Summons {
    pub fn new() -> io::Result<Self> {
        Ok(Self { bell: Bell::new()?, is_awaited: false.into() })
    }

    /// Tells whether the lane slept.
    fn serve(&self) -> bool {
        let slept = self.is_awaited.load(Relaxed) && self.is_awaited.swap(false, Relaxed);
        slept.then(|| self.bell.ring()).is_some()
    }

    /// It also ends when `answers` is readable.
    fn wait(&self, answers: Option<BorrowedFd<'_>>) {
        let both = [self.bell.as_fd(), answers.unwrap_or(self.bell.as_fd())];
        let mut both = both.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        self.is_awaited.store(true, Relaxed);
        if poll(&mut both, None).is_ok() && !both[0].revents().is_empty() {
            self.bell.silence();
        }
        self.is_awaited.store(false, Relaxed);
    }
}

pub struct Lane {
    relay: &'static Relay,
    index: usize,
    queue: EngineQueue,
    notices: Notices,
    completions: Vec<EngineCompletion>,
    tasks: Vec<Task>,
    stored_wal: u64,
}

impl Lane {
    pub fn new(relay: &'static Relay, index: usize) -> Result<Self> {
        let (queue, notices) = (relay.volume.queue(SLOTS)?, Notices::default());
        let (completions, tasks) = Default::default();
        Ok(Self { relay, index, queue, notices, completions, tasks, stored_wal: 0 })
    }

    pub fn run(&mut self) -> Result<Infallible> {
        let (channel, mut last_work) = (self.relay.channel, clock::now());
        loop {
            if self.index == 0 {
                self.show_lease()?;
            }
            let now = clock::now();
            let on_duty =
                channel.waiters(now).div_ceil(WAITERS_A_LANE).clamp(1, self.relay.lanes());
            if self.take_turn(on_duty)? {
                last_work = now;
            } else if self.index >= on_duty || !channel.spin(last_work) {
                self.sleep()?;
            }
        }
    }

    fn show_lease(&self) -> Result<(), Error> {
        self.relay.channel.set_lease(|| match self.relay.volume.lease() {
            Lease::Live(until) => Ok(Time::ZERO + until),
            Lease::Lapsed => Ok(Time::ZERO),
            Lease::Ended => Err(Error::Superseded),
        })
    }

    /// Tells whether there was work. Only the first `on_duty` lanes take new letters.
    fn take_turn(&mut self, on_duty: usize) -> Result<bool> {
        let (relay, is_on_duty) = (self.relay, self.index < on_duty);
        // The first lane reads the sockets even if it awaits nothing, as it sleeps on them.
        let awaited = self.queue.in_flight().max((self.index == 0).into());
        self.completions.extend(iter::from_fn(|| self.queue.poll()).take(awaited));
        let earlier_wal = mem::replace(&mut self.stored_wal, relay.channel.wal().stored.get());
        let has_news = relay.channel.has_letters() || earlier_wal != self.stored_wal;
        if self.completions.is_empty() && !(is_on_duty && has_news) {
            return Ok(false);
        }
        let mut tasks = mem::take(&mut self.tasks);
        relay.decide(&mut self.completions, &mut tasks, (is_on_duty, clock::now()))?;
        if tasks.len() >= BACKLOG {
            relay.summonses[1..on_duty].iter().any(Summons::serve);
        }
        // Answers leave first, as they cost two system calls at most.
        let is_answer = |it: &mut Task| matches!(it, Task::Answer(..) | Task::AnswerFromWrite(..));
        let count = tasks.len();
        tasks.extract_if(.., is_answer).try_for_each(|it| self.carry_out(it))?;
        if tasks.len() < count {
            relay.channel.end_batch();
        }
        tasks.drain(..).try_for_each(|it| self.carry_out(it))?;
        self.queue.flush();
        self.tasks = tasks;
        Ok(true)
    }

    fn carry_out(&mut self, task: Task) -> Result<()> {
        let (Relay { volume, channel, .. }, queue) = (self.relay, &mut self.queue);
        match task {
            Task::Take { tag, block } => {
                queue.submit_within(tag.into(), EngineRequest::Take(block), READ_PATIENCE)?;
            }
            Task::ReadUncached { tag, block } => {
                queue.submit_within(
                    tag.into(),
                    EngineRequest::ReadUncached(block),
                    READ_PATIENCE,
                )?;
            }
            Task::Claim { tag, block } => queue.submit(tag.into(), EngineRequest::Claim(block))?,
            Task::Write { tag, block, from } => {
                // Even a bulk load's page gets a grant, as a read may take it into a buffer meanwhile.
                let request = EngineRequest::Write(block, &from.bytes, Placement::Keep.into());
                queue.submit(tag.into(), request)?;
            }
            Task::Prefetch(blocks) => queue.prefetch(blocks),
            Task::Evict(grant, eviction, holder) => {
                self.notices.send(volume, grant, &holder.slot().bytes, eviction);
                channel.counters().add(Counter::Evictions, 1);
            }
            Task::Release(grant) => _ = volume.release(grant),
            Task::Answer(slot, page) => match page.source() {
                Source::Ram => answer(slot, &page, Reply::FromRam),
                Source::Ahead => answer(slot, &page, Reply::FromAhead),
                _ => answer(slot, &page, Reply::FromFlash),
            },
            Task::AnswerFromWrite(slot, write) => answer(slot, &write.bytes, Reply::FromWrite),
            Task::Reply(slot, outcome) => slot.reply(outcome),
        }
        Ok(())
    }

    fn sleep(&mut self) -> Result<()> {
        let (awaits_answers, answers) = (self.queue.in_flight() > 0, self.queue.descriptor()?);
        match self.index {
            0 => self.relay.channel.sleep(answers),
            lane => self.relay.summonses[lane].wait(awaits_answers.then_some(answers)),
        }
        Ok(())
    }
}

fn answer(mut slot: Slot<'_>, bytes: &Block, reply: Reply) {
    slot.bytes.copy_from_slice(bytes);
    slot.reply_in_batch(reply);
}
