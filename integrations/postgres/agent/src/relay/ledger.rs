//! Decides what becomes of each letter, in the order that they were posted. It does no I/O.
//!
//! Lanes carry its tasks out in any order, so it relies on none. It keeps these true:
//! - A block has at most one request at the volume, and its others wait in line. So they take
//!   effect in the order that they were posted.
//! - A read whose block has a write in line gets that write's bytes, and later its grant.
//! - A notice names the grant that its buffer had when it was evicted, however late it is sent.
//! - A write, or a request that frees pages, waits until the WAL that it rests on is stored.
//! - The keeper gets a request only once all earlier writes are durable.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use onecopy_client::{Answer, EngineCompletion, Eviction, Grant, Page};
use onecopy_postgres_channel::{Channel, Counter, PageId, Reply, Request, SLOTS};
use onecopy_wire::Time;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::space::Placement;

type Slot = onecopy_postgres_channel::Slot<'static>;

/// A read is asked again after this long, if its backend still waits. Otherwise reads that were
/// cancelled would keep their slots for as long as their shard is down.
pub const READ_PATIENCE: Duration = Duration::from_secs(10);

/// So many writes may wait for WAL that nobody has asked for. They take a quarter of their slots.
const UNHURRIED_WRITES: usize = 512;

/// A tag is the index of the request's slot.
pub enum Task {
    Take { tag: u16, block: u64 },
    ReadUncached { tag: u16, block: u64 },
    Claim { tag: u16, block: u64 },
    Write { tag: u16, block: u64, from: Arc<Slot> },
    Prefetch(Range<u64>),
    Evict(Grant, Eviction, Holder),
    Release(Grant),
    Answer(Slot, Page),
    AnswerFromWrite(Slot, Arc<Slot>),
    Reply(Slot, Result<Reply>),
}

/// A write's slot is shared with the lanes that send or copy its bytes.
pub enum Holder {
    Own(Slot),
    Write(Arc<Slot>),
}

impl Holder {
    pub fn slot(&self) -> &Slot {
        match self {
            Self::Own(slot) => slot,
            Self::Write(slot) => slot,
        }
    }
}

/// What is known of the page in one shared buffer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stay {
    #[default]
    Unknown,
    /// Its grant will come with the answer to the job that has this tag.
    Awaited(u16),
    Granted(Grant),
}

/// Who gets the grant that a job brings.
#[derive(Clone, Copy)]
enum Heir {
    Nobody,
    /// That buffer's stay awaits the job.
    Buffer(u32),
    /// The page has left its buffer already.
    StorageRam(Eviction),
}

/// A read, write or claim that has not ended.
struct Job {
    holder: Holder,
    block: u64,
    heir: Heir,
    /// Its place among all letters.
    number: u64,
    /// How far the WAL must be stored first.
    wal: u64,
    /// When it came, or was asked again.
    since: Time,
    /// The next in its block's line.
    next: Option<u16>,
    /// Its buffer's last grant, which the job ends unless another page left without a notice.
    earlier: Option<Grant>,
}

pub struct Ledger {
    channel: &'static Channel,
    /// What it has decided since a lane last took these.
    pub tasks: Vec<Task>,
    pub for_keeper: Vec<Option<Slot>>,
    /// The letters about files.
    pub for_register: Vec<Slot>,
    stays: Vec<Stay>,
    /// By tag.
    jobs: Vec<Option<Job>>,
    /// The last job in each block's line.
    lines: FxHashMap<u64, u16>,
    /// Writes that are first in line, by the position in the WAL that they wait for.
    gated: BinaryHeap<Reverse<(u64, u16)>>,
    /// The numbers of the writes that have not ended.
    writes: BTreeSet<u64>,
    /// Letters that wait for earlier writes, each with its number and its position in the WAL.
    barriers: VecDeque<(u64, u64, Slot)>,
    received: u64,
    /// The writes since it last asked for the WAL.
    unhurried: usize,
    stored_wal: u64,
}

impl Ledger {
    pub fn new(channel: &'static Channel) -> Self {
        Self {
            channel,
            tasks: Vec::new(),
            for_keeper: Vec::new(),
            for_register: Vec::new(),
            stays: vec![Stay::Unknown; channel.buffers().len()],
            jobs: Vec::from_iter((0..SLOTS).map(|_| None)),
            lines: FxHashMap::with_capacity_and_hasher(SLOTS, FxBuildHasher),
            gated: BinaryHeap::new(),
            writes: BTreeSet::new(),
            barriers: VecDeque::new(),
            received: 0,
            unhurried: 0,
            stored_wal: 0,
        }
    }

    pub fn receive(&mut self, slot: Slot, placement: &mut Placement, now: Time) -> Result<()> {
        self.received += 1;
        match slot.request {
            Request::Write { page, buffer } => {
                let block = placement.block_of(page)?;
                self.join_line(Holder::Write(Arc::new(slot)), block, buffer, now);
            }
            Request::Read { page, buffer } => match placement.block_of(page) {
                Ok(block) => self.fetch(slot, block, buffer, now),
                Err(error) => self.tasks.push(Task::Reply(slot, Err(error))),
            },
            Request::Claim { page, buffer } => {
                if let Some(run) = placement.locate(page) {
                    self.fetch(slot, run.start, Some(buffer), now);
                }
            }
            Request::Evict { buffer, from_ring } => {
                self.evict(slot, buffer, if from_ring { Eviction::Ring } else { Eviction::Normal });
            }
            Request::Prefetch { first, count } => self.prefetch(first, count, placement),
            Request::Measure { fork } if !placement.is_queued(fork) => {
                let length = Reply::Length(placement.length(fork) as u32);
                self.tasks.push(Task::Reply(slot, Ok(length)));
            }
            Request::Sync | Request::DropDatabase { .. } | Request::Measure { .. } => {
                self.hold(slot);
            }
            request if request.resized_fork().is_some() => self.resize(slot, placement),
            _ => self.for_register.push(slot),
        }
        Ok(())
    }

    /// Gives an error only if it must end the agent.
    pub fn complete(
        &mut self,
        it: EngineCompletion,
        placement: &Placement,
        now: Time,
    ) -> Result<()> {
        let tag = it.tag as u16;
        let Job { holder, since, .. } = self.job(tag);
        let (request, waited) = (holder.slot().request, now - *since);
        match (request, it.result) {
            (Request::Write { page, .. }, Err(error)) => {
                return Err(anyhow::Error::new(error).context(format!("cannot write {page}")));
            }
            (Request::Read { .. }, Err(_)) if waited >= READ_PATIENCE => {
                self.job(tag).since = now;
                self.send(Some(tag));
            }
            (_, result) => {
                let job = self.leave_line(tag);
                let next = job.next;
                self.finish(job, result, placement, now);
                self.send(next);
            }
        }
        Ok(())
    }

    /// Lets go on what waited for the WAL, which is stored this far, or for writes that have ended.
    pub fn advance(&mut self, stored_wal: u64) {
        self.stored_wal = stored_wal;
        while let Some(&Reverse((wal, tag))) = self.gated.peek()
            && wal <= stored_wal
        {
            self.gated.pop();
            self.send(Some(tag));
        }
        let oldest_write = self.writes.first().copied().unwrap_or(u64::MAX);
        let may_pass = |it: &mut (u64, u64, Slot)| it.0 < oldest_write && it.1 <= stored_wal;
        while let Some((.., slot)) = self.barriers.pop_front_if(may_pass) {
            self.for_keeper.push(Some(slot));
        }
    }

    /// Starts a read or a claim, unless a write in line can stand in for it.
    fn fetch(&mut self, slot: Slot, block: u64, buffer: Option<u32>, now: Time) {
        let last = self.lines.get(&block).copied();
        let Some((tag, Holder::Write(write))) = last.map(|tag| (tag, &self.job(tag).holder)) else {
            return self.join_line(Holder::Own(slot), block, buffer, now);
        };
        if let Request::Read { .. } = slot.request {
            let write = Arc::clone(write);
            self.tasks.push(Task::AnswerFromWrite(slot, write));
        }
        let earlier = buffer.and_then(|buffer| self.bequeath(tag, buffer));
        self.tasks.extend(earlier.map(Task::Release));
    }

    fn join_line(&mut self, holder: Holder, block: u64, buffer: Option<u32>, since: Time) {
        let (tag, number, mut wal) = (holder.slot().index() as u16, self.received, 0);
        if let Holder::Write(_) = holder {
            self.writes.insert(number);
            wal = self.needed_wal();
            self.unhurried += 1;
            if self.unhurried >= UNHURRIED_WRITES {
                self.hurry_wal();
            }
        }
        let (heir, next, earlier) = (Heir::Nobody, None, None);
        let job = Job { holder, block, heir, number, wal, since, next, earlier };
        assert!(self.jobs[usize::from(tag)].replace(job).is_none(), "a slot has one job");
        self.job(tag).earlier = buffer.and_then(|buffer| self.bequeath(tag, buffer));
        match self.lines.insert(block, tag) {
            Some(before) => self.job(before).next = Some(tag),
            None => self.send(Some(tag)),
        }
    }

    /// Makes a buffer the job's only heir. Gives the grant that the buffer had.
    fn bequeath(&mut self, tag: u16, buffer: u32) -> Option<Grant> {
        let earlier = self.end_stay(buffer, Heir::Nobody);
        if let Heir::Buffer(other) = mem::replace(&mut self.job(tag).heir, Heir::Buffer(buffer)) {
            self.stays[other as usize] = Stay::Unknown;
        }
        self.stays[buffer as usize] = Stay::Awaited(tag);
        earlier
    }

    /// Gives the buffer's grant, or leaves it to `heir` if it has yet to come.
    fn end_stay(&mut self, buffer: u32, heir: Heir) -> Option<Grant> {
        match mem::take(&mut self.stays[buffer as usize]) {
            Stay::Unknown => {}
            Stay::Awaited(tag) => self.job(tag).heir = heir,
            Stay::Granted(grant) => return Some(grant),
        }
        None
    }

    fn evict(&mut self, slot: Slot, buffer: u32, eviction: Eviction) {
        if let Some(grant) = self.end_stay(buffer, Heir::StorageRam(eviction)) {
            self.tasks.push(Task::Evict(grant, eviction, Holder::Own(slot)));
        }
    }

    /// Sends the first of a line, after dropping the reads that nobody waits for.
    fn send(&mut self, mut first: Option<u16>) {
        while let Some(tag) = first.filter(|&tag| self.job(tag).holder.slot().is_abandoned()) {
            first = self.leave_line(tag).next;
        }
        let (Some(tag), stored_wal) = (first, self.stored_wal) else { return };
        let &mut Job { ref holder, block, wal, .. } = self.job(tag);
        let task = match (holder, holder.slot().request) {
            _ if wal > stored_wal => return self.gated.push(Reverse((wal, tag))),
            (Holder::Write(from), _) => Task::Write { tag, block, from: Arc::clone(from) },
            (_, Request::Read { buffer: Some(_), .. }) => Task::Take { tag, block },
            (_, Request::Read { .. }) => Task::ReadUncached { tag, block },
            _ => Task::Claim { tag, block },
        };
        self.tasks.push(task);
    }

    fn leave_line(&mut self, tag: u16) -> Job {
        let job = self.jobs[usize::from(tag)].take().expect("a tag has a job");
        if job.next.is_none() {
            assert_eq!(self.lines.remove(&job.block), Some(tag), "it was its line's last");
        }
        if let Heir::Buffer(buffer) = job.heir {
            self.stays[buffer as usize] = Stay::Unknown;
        }
        self.tasks.extend(job.earlier.map(Task::Release));
        job
    }

    fn finish(
        &mut self,
        job: Job,
        result: onecopy_client::Result<Answer>,
        placement: &Placement,
        now: Time,
    ) {
        match (result.as_ref().ok().and_then(|it| it.grant), job.heir, &job.holder) {
            (None, ..) => {}
            (Some(grant), Heir::Buffer(buffer), _) => {
                self.stays[buffer as usize] = Stay::Granted(grant);
            }
            (Some(grant), Heir::StorageRam(eviction), Holder::Write(from))
                if job.next.is_none() =>
            {
                self.tasks.push(Task::Evict(grant, eviction, Holder::Write(Arc::clone(from))));
            }
            (Some(grant), ..) => self.tasks.push(Task::Release(grant)),
        }
        let Holder::Own(slot) = job.holder else {
            self.writes.remove(&job.number);
            let took = (now - job.since).as_nanos() as u64;
            return self.channel.counters().add(Counter::WriteTimeNs, took);
        };
        // A claim may fail: its page is overwritten unseen, and that write will drop any copy.
        let Request::Read { page, buffer } = slot.request else { return };
        let mut answer = result.map_err(anyhow::Error::new);
        // A backup locks no relation, so the extent may have gone to another meanwhile.
        if buffer.is_none() && placement.locate(page).is_none_or(|run| run.start != job.block) {
            answer = Err(anyhow::anyhow!("{page} was freed while it was being read"));
        }
        self.tasks.push(match answer {
            Ok(answer) => Task::Answer(slot, answer.page.expect("a read gives a page")),
            Err(error) => Task::Reply(slot, Err(error)),
        });
    }

    fn prefetch(&mut self, mut page: PageId, count: u32, placement: &Placement) {
        let end = page.block.saturating_add(count);
        while let Some(run) = placement.locate(page).filter(|_| page.block < end) {
            let count = (end - page.block).min((run.end - run.start) as u32);
            self.tasks.push(Task::Prefetch(run.start..run.start + u64::from(count)));
            page.block += count;
        }
    }

    /// Does it at once if it frees nothing, and needs only spare extents.
    fn resize(&mut self, slot: Slot, placement: &mut Placement) {
        let (fork, keep, size) = match slot.request {
            Request::Resize { fork, keep, size } => (fork, keep, size),
            Request::Unlink { fork } => (fork, 0, 0),
            other => unreachable!("{other:?} resizes no fork"),
        };
        let wanted_spares = placement.wants_spares();
        let frees_nothing = !placement.is_queued(fork) && placement.length(fork) == u64::from(keep);
        if !frees_nothing || !placement.grow(fork, size.into()) {
            placement.note_queued(fork);
            return self.hold(slot);
        }
        placement.report(self.channel.counters());
        if placement.wants_spares() && !wanted_spares {
            self.for_keeper.push(None);
        }
        if !matches!(slot.request, Request::Unlink { .. }) {
            self.tasks.push(Task::Reply(slot, Ok(Reply::Done)));
        }
    }

    fn hurry_wal(&mut self) {
        self.unhurried = 0;
        self.channel.wal().wanted.raise(self.needed_wal());
    }

    fn hold(&mut self, slot: Slot) {
        let is_awaited = !matches!(slot.request, Request::Unlink { .. });
        self.barriers.push_back((self.received, self.needed_wal(), slot));
        if is_awaited {
            self.hurry_wal();
        }
    }

    /// A page's own position in the WAL would not do, as a hint bit records a commit without moving it.
    fn needed_wal(&self) -> u64 {
        self.channel.wal().written.get()
    }

    fn job(&mut self, tag: u16) -> &mut Job {
        self.jobs[usize::from(tag)].as_mut().expect("a tag has a job")
    }
}
