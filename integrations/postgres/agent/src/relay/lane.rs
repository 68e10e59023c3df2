//! One of the relay's threads.

use std::convert::Infallible;
use std::{iter, mem};

use anyhow::{Context, Result};
use onecopy_client::{Block, EngineCompletion, EngineRequest, Placement, SharedQueue, Source};
use onecopy_os::clock;
use onecopy_postgres_channel::{Counter, Reply, Slot};

use super::Relay;
use super::ledger::{READ_PATIENCE, Task};
use super::notices::Notices;
use crate::attachment::check_no_loss;
use crate::instance::Groups;

/// An idle lane stays on duty for so many backends that wait.
const WAITERS_A_LANE: usize = 4;
/// A lane that gets so many tasks at once wakes another.
const BACKLOG: usize = 6;

pub struct Lane {
    relay: &'static Relay,
    queue: SharedQueue,
    notices: Notices,
    completions: Vec<EngineCompletion>,
    tasks: Vec<Task>,
    stored_wal: u64,
}

impl Lane {
    pub fn new(relay: &'static Relay) -> Self {
        let (notices, completions, tasks) = Default::default();
        Self { relay, queue: relay.queue.clone(), notices, completions, tasks, stored_wal: 0 }
    }

    pub fn run(&mut self) -> Result<Infallible> {
        let (Relay { channel, crew, .. }, mut last_work) = (self.relay, clock::now());
        loop {
            self.relay.show_lease()?;
            if self.take_turn()? {
                last_work = clock::now();
                continue;
            }
            let wanted = channel.waiters(clock::now()).div_ceil(WAITERS_A_LANE);
            if !crew.stand_down(wanted) && !channel.spin(last_work) {
                crew.sleep(channel, self.queue.descriptor());
            }
        }
    }

    /// Tells whether there was work.
    fn take_turn(&mut self) -> Result<bool> {
        let (relay, stored) = (self.relay, &self.relay.channel.wal().stored);
        self.queue.receive();
        for completion in iter::from_fn(|| self.queue.take()) {
            if completion.tag < Groups::FIRST_TAG {
                self.completions.push(completion);
            } else {
                completion.result.context("cannot store the WAL")?;
                check_no_loss(&relay.volume)?;
                relay.groups.complete(completion.tag, stored);
            }
        }
        check_no_loss(&relay.volume)?;
        let earlier_wal = mem::replace(&mut self.stored_wal, stored.get());
        let has_news = relay.channel.has_letters() || earlier_wal != self.stored_wal;
        if self.completions.is_empty() && !has_news {
            return Ok(false);
        }
        let mut tasks = mem::take(&mut self.tasks);
        relay.decide(&mut self.completions, &mut tasks, clock::now())?;
        if tasks.len() >= BACKLOG {
            relay.crew.summon();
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
}

fn answer(mut slot: Slot<'_>, bytes: &Block, reply: Reply) {
    slot.bytes.copy_from_slice(bytes);
    slot.reply_in_batch(reply);
}
