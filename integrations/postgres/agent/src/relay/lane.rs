//! One of the relay's threads, with a queue of its own to the volume.

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::{iter, mem};

use anyhow::Result;
use onecopy_client::{
    Block, EngineCompletion, EngineQueue, EngineRequest, Error, Lease, Placement, Source,
};
use onecopy_os::clock;
use onecopy_postgres_channel::{Counter, Reply, SLOTS, Slot};
use onecopy_wire::Time;
use rustix::event::{PollFd, PollFlags, poll};

use super::Relay;
use super::ledger::{READ_PATIENCE, Task};
use super::notices::Notices;

const WAITERS_A_LANE: usize = 4;

pub struct Lane {
    relay: &'static Relay,
    index: usize,
    queue: EngineQueue,
    notices: Notices,
    completions: Vec<EngineCompletion>,
    tasks: Vec<Task>,
    stored_wal: u64,
    /// How many lanes were on duty when it last looked.
    on_duty: usize,
}

impl Lane {
    pub fn new(relay: &'static Relay, index: usize) -> Result<Self> {
        let (queue, notices) = (relay.volume.queue(SLOTS)?, Notices::default());
        let (completions, tasks) = Default::default();
        Ok(Self { relay, index, queue, notices, completions, tasks, stored_wal: 0, on_duty: 1 })
    }

    pub fn run(&mut self) -> Result<Infallible> {
        let mut last_work = clock::now();
        loop {
            let now = clock::now();
            let on_duty = self
                .relay
                .channel
                .waiters(now)
                .div_ceil(WAITERS_A_LANE)
                .clamp(1, self.relay.lanes());
            if self.index == 0 {
                self.lead(on_duty)?;
            }
            let is_on_duty = self.index < on_duty;
            if self.take_turn(is_on_duty, now)? {
                last_work = now;
            } else if !is_on_duty || !self.relay.channel.spin(last_work) {
                self.sleep()?;
            }
        }
    }

    /// The first lane's own duties: it shows backends the lease, and calls the other lanes.
    fn lead(&mut self, on_duty: usize) -> Result<()> {
        self.on_duty = on_duty;
        Ok(self.relay.channel.set_lease(|| match self.relay.volume.lease() {
            Lease::Live(until) => Ok(Time::ZERO + until),
            Lease::Lapsed => Ok(Time::ZERO),
            Lease::Ended => Err(Error::Superseded),
        })?)
    }

    /// Tells whether there was work.
    fn take_turn(&mut self, is_on_duty: bool, now: Time) -> Result<bool> {
        let channel = self.relay.channel;
        // The first lane reads the sockets even if it awaits nothing, as it sleeps on them.
        let awaited = self.queue.in_flight().max((self.index == 0).into());
        self.completions.extend(iter::from_fn(|| self.queue.poll()).take(awaited));
        let has_news = is_on_duty
            && (channel.has_letters()
                || mem::replace(&mut self.stored_wal, channel.wal().stored.get())
                    != self.stored_wal);
        if self.completions.is_empty() && !has_news {
            return Ok(false);
        }
        let mut tasks = mem::take(&mut self.tasks);
        self.relay.decide(&mut self.completions, &mut tasks, (is_on_duty, clock::now()))?;
        if tasks.len() >= 3 * WAITERS_A_LANE {
            let on_duty =
                channel.waiters(now).div_ceil(WAITERS_A_LANE).clamp(1, self.relay.lanes());
            if let Some(lane) = (1..on_duty).find(|&it| {
                self.relay.asleep[it].load(std::sync::atomic::Ordering::Relaxed)
                    && self.relay.asleep[it].swap(false, std::sync::atomic::Ordering::Relaxed)
            }) {
                self.relay.bells[lane].ring();
            }
        }
        // Requests leave first, so that the servers work while this lane wakes backends.
        let is_answer = |it: &Task| matches!(it, Task::Answer(..));
        tasks.extract_if(.., |it| !is_answer(it)).try_for_each(|it| self.carry_out(it))?;
        self.queue.flush();
        tasks.drain(..).try_for_each(|it| self.carry_out(it))?;
        self.tasks = tasks;
        Ok(true)
    }

    fn carry_out(&mut self, task: Task) -> Result<()> {
        let (Relay { volume, channel, route, .. }, queue) = (self.relay, &mut self.queue);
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
            Task::Route(slot) => route(slot)?,
        }
        Ok(())
    }

    fn sleep(&mut self) -> Result<()> {
        let awaits_answers = self.queue.in_flight() > 0;
        let (sockets, bell) = (self.queue.descriptor()?, &self.relay.bells[self.index]);
        if self.index == 0 {
            self.relay.channel.sleep(sockets);
            return Ok(());
        }
        self.relay.asleep[self.index].store(true, std::sync::atomic::Ordering::Relaxed);
        let mut both =
            [bell.as_fd(), sockets].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        if poll(&mut both[..1 + usize::from(awaits_answers)], None).is_ok()
            && !both[0].revents().is_empty()
        {
            bell.silence();
        }
        self.relay.asleep[self.index].store(false, std::sync::atomic::Ordering::Relaxed);
        Ok(())
    }
}

fn answer(mut slot: Slot<'_>, bytes: &Block, reply: Reply) {
    slot.bytes.copy_from_slice(bytes);
    slot.reply(anyhow::Ok(reply));
}
