//! The thread that carries pages between backends and the volume. It never waits for one of them.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::mem;
use std::sync::Arc;

use anyhow::{Context, Result};
use crossbeam_channel::Sender;
use onecopy_client::{
    Answer, EngineCompletion, EngineQueue, EngineRequest, EngineVolume, Error, Eviction, Grant,
    Lease, Placement::Keep, Placement::Uncached, Source,
};
use onecopy_os::clock;
use onecopy_postgres_channel::{Channel, Counter, Inbox, PageId, Reply, Request, SLOTS, Slot};
use onecopy_wire::Time;
use parking_lot::Mutex;

use crate::gate::{Gate, Held, StampedWal};
use crate::notices::Notices;
use crate::placement::Placement;
use crate::stamp::CoverWal;

/// Letters that are received before the volume's answers are looked at again.
const BATCH: usize = 64;

/// What is known of the page in one shared buffer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stay {
    #[default]
    Unknown,
    /// Its grant will come with the answer to the job in this slot.
    Awaited(u16),
    Granted(Grant),
}

/// A letter whose request is at the volume, or at the gate.
struct Job {
    slot: Slot<'static>,
    buffer: Option<u32>,
    /// Its place among all letters.
    number: u64,
    /// Set if the page left its buffer while it was being written.
    eviction: Option<Eviction>,
}

/// The threads that take the requests which may have to wait.
pub struct Threads {
    pub keeper: Sender<Slot<'static>>,
    pub checker: Sender<(u32, Slot<'static>)>,
    pub checkpointer: Sender<Slot<'static>>,
    pub stamper: Sender<CoverWal>,
}

pub struct Relay {
    volume: EngineVolume,
    queue: EngineQueue,
    channel: &'static Channel,
    placement: Arc<Mutex<Placement>>,
    threads: Threads,
    gate: Gate,
    notices: Notices,
    stays: Vec<Stay>,
    /// By slot.
    jobs: Vec<Option<Job>>,
    received: u64,
    /// The numbers of the writes under way.
    writes: BTreeSet<u64>,
    syncs: VecDeque<(u64, Slot<'static>)>,
}

impl Relay {
    pub fn new(
        volume: EngineVolume,
        channel: &'static Channel,
        placement: Arc<Mutex<Placement>>,
        threads: Threads,
        stamped: StampedWal,
    ) -> Result<Self> {
        Ok(Self {
            queue: volume.queue(SLOTS)?,
            volume,
            channel,
            placement,
            threads,
            gate: Gate::new(channel, stamped),
            notices: Notices::default(),
            stays: vec![Stay::Unknown; channel.buffers().len()],
            jobs: Vec::from_iter((0..SLOTS).map(|_| None)),
            received: 0,
            writes: BTreeSet::new(),
            syncs: VecDeque::new(),
        })
    }

    /// It only borrows, since dropping a job would free a slot that a backend still waits for.
    pub fn run(&mut self, mut inbox: Inbox<'static>) -> Result<Infallible> {
        let mut last_work = clock::now();
        loop {
            self.channel.set_lease(|| match self.volume.lease() {
                Lease::Live(until) => Ok(Time::ZERO + until),
                Lease::Lapsed => Ok(Time::ZERO),
                Lease::Ended => Err(Error::Superseded),
            })?;
            let mut worked = false;
            for slot in std::iter::from_fn(|| inbox.receive()).take(BATCH) {
                self.receive(slot)?;
                worked = true;
            }
            while let Some(held) = self.gate.release() {
                self.pass_on(Some(held))?;
                worked = true;
            }
            if self.gate.wants_stamp() {
                self.threads.stamper.send(CoverWal).ok().context("the stamper has ended")?;
            }
            while let Some(completion) = self.queue.poll() {
                self.complete(completion)?;
                worked = true;
            }
            let oldest_write = self.writes.first().copied().unwrap_or(u64::MAX);
            while let Some((_, sync)) = self.syncs.pop_front_if(|it| it.0 < oldest_write) {
                sync.reply(anyhow::Ok(Reply::Done));
            }
            if worked {
                last_work = clock::now();
            } else if !self.channel.spin(last_work) {
                inbox.sleep(self.queue.descriptor()?);
            }
        }
    }

    fn receive(&mut self, slot: Slot<'static>) -> Result<()> {
        self.received += 1;
        match slot.request {
            Request::Read { page, buffer } | Request::Write { page, buffer } => {
                self.submit(slot, page, buffer)?;
            }
            Request::Claim { page, buffer } => self.submit(slot, page, Some(buffer))?,
            Request::Evict { buffer, from_ring } => {
                self.evict(
                    buffer,
                    &slot,
                    if from_ring { Eviction::Ring } else { Eviction::Normal },
                );
            }
            Request::Sync => self.syncs.push_back((self.received, slot)),
            Request::Stamp => {
                self.threads.checkpointer.send(slot).ok().context("the checkpointer has ended")?;
            }
            Request::CheckDirectory { tablespace } => {
                let sent = self.threads.checker.send((tablespace, slot));
                sent.ok().context("the checker has ended")?;
            }
            Request::Commit => {
                let admitted = self.gate.admit_change(Held::Commit(slot));
                self.pass_on(admitted)?;
            }
            Request::Resize { fork, keep, size }
                if self.placement.lock().resize_in_place(fork, keep, size) =>
            {
                slot.reply(anyhow::Ok(Reply::Done));
            }
            // It leaves the gate after the earlier writes, so the keeper's discards come after them.
            request if self.placement.lock().is_cut_by(request) => {
                let admitted = self.gate.admit_change(Held::ForKeeper(slot));
                self.pass_on(admitted)?;
            }
            _ => self.pass_on(Some(Held::ForKeeper(slot)))?,
        }
        Ok(())
    }

    fn pass_on(&mut self, admitted: Option<Held>) -> Result<()> {
        let (index, block) = match admitted {
            None => return Ok(()),
            Some(Held::Job { index, block }) => (index, block),
            Some(Held::Commit(slot)) => {
                slot.reply(anyhow::Ok(Reply::Done));
                return Ok(());
            }
            Some(Held::ForKeeper(slot)) => {
                return self.threads.keeper.send(slot).ok().context("the keeper has ended");
            }
        };
        let Job { slot, buffer, .. } = self.jobs[index].as_ref().expect("it has not been sent");
        let request = match (slot.request, buffer) {
            (Request::Read { .. }, Some(_)) => EngineRequest::Take(block),
            (Request::Read { .. }, None) => EngineRequest::ReadUncached(block),
            (Request::Write { .. }, _) => {
                let placement = if buffer.is_some() { Keep } else { Uncached };
                EngineRequest::Write(block, &slot.bytes, placement.into())
            }
            _ => EngineRequest::Claim(block),
        };
        Ok(self.queue.submit(index as u64, request)?)
    }

    fn submit(&mut self, slot: Slot<'static>, page: PageId, buffer: Option<u32>) -> Result<()> {
        let located = self.placement.lock().locate(page);
        let block = match located {
            Ok(block) => block,
            Err(error) => return fail(slot, error),
        };
        let index = slot.index();
        let admitted = if let Request::Write { .. } = slot.request {
            self.writes.insert(self.received);
            self.gate.admit_change(Held::Job { index, block })
        } else {
            self.gate.admit_read(index, block)
        };
        self.jobs[index] = Some(Job { slot, buffer, number: self.received, eviction: None });
        self.pass_on(admitted)?;
        if let Some(stay) = buffer.map(|buffer| &mut self.stays[buffer as usize])
            && let Stay::Granted(earlier) = mem::replace(stay, Stay::Awaited(index as u16))
        {
            // It has ended already, unless the write is held or its page left without a notice.
            self.volume.release(earlier);
        }
        Ok(())
    }

    fn evict(&mut self, buffer: u32, slot: &Slot<'_>, eviction: Eviction) {
        match mem::take(&mut self.stays[buffer as usize]) {
            Stay::Unknown => return,
            Stay::Granted(grant) => self.notices.send(&self.volume, grant, &slot.bytes, eviction),
            Stay::Awaited(index) => {
                let job = self.jobs[usize::from(index)].as_mut().expect("it is awaited");
                job.eviction = self.writes.contains(&job.number).then_some(eviction);
            }
        }
        self.channel.counters().add(Counter::Evictions, 1);
    }

    fn complete(&mut self, EngineCompletion { tag, result }: EngineCompletion) -> Result<()> {
        let mut job = self.jobs[tag as usize].take().expect("a tag is a job's slot");
        self.writes.remove(&job.number);
        let grant = result.as_ref().ok().and_then(|answer| answer.grant);
        let stay = job.buffer.map(|buffer| &mut self.stays[buffer as usize]);
        match (stay.filter(|stay| **stay == Stay::Awaited(tag as u16)), grant, job.eviction) {
            (Some(stay), ..) => *stay = grant.map_or(Stay::Unknown, Stay::Granted),
            (None, Some(grant), Some(eviction)) => {
                self.notices.send(&self.volume, grant, &job.slot.bytes, eviction);
            }
            (None, Some(grant), None) => drop(self.volume.release(grant)),
            (None, None, _) => {}
        }
        match result {
            Ok(Answer { page: Some(page), .. }) => {
                job.slot.bytes.copy_from_slice(&page[..]);
                let is_hit = page.source() == Source::Ram;
                job.slot.reply(anyhow::Ok(if is_hit { Reply::FromRam } else { Reply::FromFlash }));
                Ok(())
            }
            Ok(_) => Ok(()),
            Err(error) => fail(job.slot, error.into()),
        }
    }
}

/// Gives an error only if it must end the agent.
fn fail(slot: Slot<'_>, error: anyhow::Error) -> Result<()> {
    match slot.request {
        Request::Write { page, .. } => return Err(error.context(format!("cannot write {page}"))),
        Request::Read { .. } => slot.reply(Err(error)),
        // The page is overwritten without being looked at, and that write will drop any copy.
        _ => {}
    }
    Ok(())
}
