//! What the lanes share of a flash cache: its room, and the right to run a round.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::Store;
use crate::format::Stamp;
use crate::sync::atomic::Ordering::Relaxed;
use crate::sync::atomic::{AtomicBool, AtomicUsize};
use crate::sync::{Mutex, MutexGuard};

const NOBODY: usize = usize::MAX;

/// The lanes that want a round. The disk has one stamp, so only the first may run one.
#[derive(Default)]
pub struct Line {
    lanes: VecDeque<usize>,
    /// A round that the disk has begun, and that flash does not rely on yet.
    pub begun: Option<Stamp>,
}

pub struct Cache {
    lanes: usize,
    /// Of all lanes, as of each one's last poll.
    residents: AtomicUsize,
    /// How many reads the disk has finished. It wraps.
    disk_reads: AtomicUsize,
    /// For each lane, how many records the last round lets it acknowledge.
    credits: Vec<AtomicUsize>,
    line: Mutex<Line>,
    /// Copies of its first lane, and of which lanes are in it.
    first: AtomicUsize,
    is_in_line: Vec<AtomicBool>,
    /// Changes whenever the first lane polls, or another becomes the first.
    pulse: AtomicUsize,
}

impl Cache {
    pub fn new(lanes: usize) -> Arc<Self> {
        let [residents, disk_reads, first, pulse] = [0, 0, NOBODY, 0].map(AtomicUsize::new);
        let credits = Vec::from_iter((0..lanes).map(|_| AtomicUsize::new(0)));
        let is_in_line = Vec::from_iter((0..lanes).map(|_| AtomicBool::new(false)));
        let line = Mutex::default();
        Arc::new(Self { lanes, residents, disk_reads, credits, line, first, is_in_line, pulse })
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("no lane panics in line")
    }

    /// `None` unless the lane is first. It stays so while it holds the line, which it must to change
    /// a stamp or the disk's blocks.
    pub fn hold_turn(&self, flash: &Store) -> Option<MutexGuard<'_, Line>> {
        Some(self.line()).filter(|line| line.lanes.front() == Some(&flash.lane()))
    }

    fn end_turn(&self, mut line: MutexGuard<'_, Line>, flash: &Store) {
        let (ended, next) = (line.lanes.pop_front(), line.lanes.front().copied());
        ended.inspect(|&lane| self.is_in_line[lane].store(false, Relaxed));
        self.first.store(next.unwrap_or(NOBODY), Relaxed);
        self.pulse.fetch_add(1, Relaxed);
        drop(line);
        next.into_iter().for_each(|lane| flash.wake_lane(lane));
    }
}

/// One lane's part in that.
pub struct Share {
    pub cache: Arc<Cache>,
    /// What it has added to the count.
    counted: usize,
    /// The other lanes' blocks on flash.
    pub others: usize,
}

impl Share {
    pub fn of(cache: Arc<Cache>) -> Self {
        Self { cache, counted: 0, others: 0 }
    }

    /// Tells of the lane's own blocks, and learns of the others'.
    pub fn count(&mut self, own: usize) {
        let total = match own.wrapping_sub(self.counted) {
            0 => self.cache.residents.load(Relaxed),
            change => self.cache.residents.fetch_add(change, Relaxed).wrapping_add(change),
        };
        (self.counted, self.others) = (own, total - own);
    }

    pub fn note_disk_read(&self) {
        self.cache.disk_reads.fetch_add(1, Relaxed);
    }

    pub fn disk_reads(&self) -> usize {
        self.cache.disk_reads.load(Relaxed)
    }

    /// Whether a lane with that many blocks on flash has at least its part.
    pub fn is_large(&self, own: usize) -> bool {
        own * self.cache.lanes >= own + self.others
    }

    pub fn is_in_line(&self, flash: &Store) -> bool {
        self.cache.is_in_line[flash.lane()].load(Relaxed)
    }

    /// `None` unless it is in line.
    pub fn is_first(&self, flash: &Store) -> Option<bool> {
        self.is_in_line(flash).then(|| self.cache.first.load(Relaxed) == flash.lane())
    }

    /// It is woken once it is first.
    pub fn join_line(&self, flash: &Store) {
        let (mut line, lane) = (self.cache.line(), flash.lane());
        line.lanes.extend((!self.cache.is_in_line[lane].swap(true, Relaxed)).then_some(lane));
        self.cache.first.store(line.lanes[0], Relaxed);
    }

    /// Deals a round's credit to all the lanes in line, so that none waits for the others' rounds.
    pub fn deal(&self, flash: &Store, credit: usize) {
        let line = self.cache.line().lanes.clone();
        for &lane in &line {
            self.cache.credits[lane].store(credit.div_ceil(line.len()), Relaxed);
        }
        line.into_iter().skip(1).for_each(|lane| flash.wake_lane(lane));
    }

    pub fn take_credit(&self, flash: &Store) -> usize {
        let credit = &self.cache.credits[flash.lane()];
        if credit.load(Relaxed) == 0 { 0 } else { credit.swap(0, Relaxed) }
    }

    /// Does nothing if it has been passed over.
    pub fn leave_line(&self, flash: &Store) {
        self.cache.hold_turn(flash).into_iter().for_each(|line| self.cache.end_turn(line, flash));
    }

    /// Call it at each poll. The first lane shows that it runs, and those behind it see that.
    pub fn pulse(&self, flash: &Store) -> Option<usize> {
        match self.is_first(flash)? {
            true => Some(self.cache.pulse.fetch_add(1, Relaxed).wrapping_add(1)),
            false => Some(self.cache.pulse.load(Relaxed)),
        }
    }

    pub fn wake_first(&self, flash: &Store) {
        let first = self.cache.first.load(Relaxed);
        if first != NOBODY {
            flash.wake_lane(first);
        }
    }

    /// Takes the first lane out of the line, unless it has polled since `pulse`.
    pub fn pass_first_over(&self, flash: &Store, pulse: usize) {
        let line = self.cache.line();
        if self.cache.pulse.load(Relaxed) == pulse {
            self.cache.end_turn(line, flash);
        }
    }
}
