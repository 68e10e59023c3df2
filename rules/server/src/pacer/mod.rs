//! The one pace of all background work: resyncs and moves, checks, rereading, the scrub and warming.
//!
//! It takes what the disks and the link leave idle, and never less than a floor. Each [`Task`] only
//! says what it has left, and takes a step when it is given a turn. No promise rests on the pace.
//!
//! Its state is [`Pacer`]. Turns are taken at ticks and deadlines, so a request pays for none.

mod beginnings;
mod ceiling;
mod link;
mod progress;
mod turns;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use onecopy_wire::inspect::{Progress, Task};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::{ShardId, Time};

pub(crate) use self::beginnings::Beginnings;
use self::ceiling::Ceiling;
pub(crate) use self::ceiling::{Capped, CeilingUse};
use self::link::Link;
pub(crate) use self::progress::Checkpoint;
use self::progress::Countdown;
use self::turns::Line;
use self::window::Window;
use crate::disk::RecordId;
use crate::lane::host::Cx;

/// By what share background work may lengthen a disk's slower reads.
const READ_SLACK: f64 = 0.5;
/// And its commits. More would also double the wait of its slower reads.
const WRITE_SLACK: f64 = 0.4;
/// So many copies cost a commit hardly more than one does.
const LEAST_WRITES: usize = 16;
/// The floor is one job for so many of the callers' that are open.
const CALLERS_PER_JOB: usize = 8;

pub(crate) struct Pacer {
    reads: Window,
    open_reads: usize,
    /// When the oldest of those began, as of this tick.
    oldest_read: Option<Time>,
    /// Of the copies that it takes in.
    writes: Window,
    open_writes: VecDeque<(RecordId, Time)>,
    /// The links that may bring those, as of this tick.
    senders: BTreeSet<ServerLane>,
    /// Those that carry a resync of its own.
    links: BTreeMap<ServerLane, Link>,
    ceilings: [Ceiling; 3],
    lines: [Line; Task::ALL.len()],
    /// How many turns have been offered.
    turns: usize,
    countdowns: [Countdown; Task::ALL.len()],
    /// The shards that had work left at the last tick.
    at_work: Vec<ShardId>,
    next_survey: Time,
    due: Time,
}

impl Pacer {
    pub fn new() -> Self {
        Self {
            reads: Window::new(READ_SLACK),
            open_reads: 0,
            oldest_read: None,
            writes: Window::new(WRITE_SLACK),
            open_writes: VecDeque::new(),
            senders: BTreeSet::new(),
            links: BTreeMap::new(),
            ceilings: Default::default(),
            lines: Default::default(),
            turns: 0,
            countdowns: Default::default(),
            at_work: Vec::new(),
            next_survey: Time::ZERO,
            due: Time::NEVER,
        }
    }

    /// When it next has a turn to give.
    pub fn deadline(&self) -> Time {
        self.due
    }

    /// The shard has a step to take, which should not wait for a tick.
    pub fn enlist(&mut self, task: Task, shard: ShardId) {
        self.lines[task as usize].add(shard);
        self.due = Time::ZERO;
    }

    pub fn progress(&self, now: Time) -> [Progress; Task::ALL.len()] {
        self.countdowns.map(|it| it.progress(now))
    }

    pub fn open_reads(&self) -> usize {
        self.open_reads
    }

    pub fn begin_read(&mut self) {
        self.open_reads += 1;
    }

    pub fn end_read(&mut self, took: Duration) {
        self.open_reads = self.open_reads.checked_sub(1).expect("a read ends once");
        self.reads.note_job(took);
        self.due = Time::ZERO;
    }

    /// A resync's copy has been staged.
    pub fn begin_write(&mut self, now: Time, record_id: RecordId) {
        self.open_writes.push_back((record_id, now));
    }

    pub fn end_writes(&mut self, now: Time, durable: RecordId) {
        while let Some((_, began)) = self.open_writes.pop_front_if(|it| it.0 <= durable) {
            self.writes.note_job(now - began);
        }
    }

    /// How many copies each link may have on their way here.
    pub fn allowance(&self) -> u16 {
        self.writes.size().div_ceil(self.senders.len().max(1)) as u16
    }

    /// Takes a place on a link for a copy or a listing. If there is none, the shard is enlisted once
    /// there is.
    pub fn take_place(&mut self, peer: ServerLane, shard: ShardId) -> bool {
        self.links.entry(peer).or_default().take_place(shard)
    }

    /// Gives places back, perhaps with the newcomer's latest allowance.
    pub fn free_places(&mut self, peer: ServerLane, count: u32, allowance: Option<u16>) {
        let link = self.links.entry(peer).or_default();
        link.free_places(count as usize);
        link.allowed = allowance.map_or(link.allowed, usize::from);
        for shard in (0..link.room()).map_while(|_| link.waiting.pop_first()) {
            self.lines[Task::Resync as usize].add(shard);
            self.due = Time::ZERO;
        }
    }

    /// See [`Link::note_queue`].
    pub fn note_queue(&mut self, now: Time, peer: ServerLane, queue: Duration) {
        self.links.get_mut(&peer).into_iter().for_each(|link| link.note_queue(now, queue));
    }

    /// See [`Link::trail`].
    pub fn trail(&self, peer: ServerLane) -> usize {
        self.links.get(&peer).map_or_else(|| Link::default().trail, |link| link.trail)
    }

    /// How many more reads may begin.
    fn room(&self) -> usize {
        self.reads.size().saturating_sub(self.open_reads)
    }
}

impl Cx<'_> {
    /// Only a saturated disk can count as sick, so background work gives way before that.
    fn revise_windows(&mut self) {
        let host = &mut *self.host;
        let (pacer, is_rationed) = (&mut host.pacer, host.admission.is_rationed());
        let floor = (host.work.open_loads() - pacer.open_reads) / CALLERS_PER_JOB;
        // A scrub's own queue saturates no disk, but the next caller would wait behind it.
        let has_queue =
            host.health.disk().nears_saturation() || !host.health.disk().has_time_ahead();
        pacer.reads.revise(self.now, floor, is_rationed || has_queue);
        // A disk with slow syncs always has such a wait, and fewer copies would only lower its rate.
        let floor = host.work.open_records().saturating_sub(pacer.open_writes.len());
        pacer.writes.revise(self.now, LEAST_WRITES.max(floor / CALLERS_PER_JOB), is_rationed);
        pacer.oldest_read =
            (pacer.open_reads > 0).then(|| host.work.progress().oldest_load).flatten();
    }
}
