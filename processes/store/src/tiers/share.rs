//! What the lanes share of a flash cache: its room, and the right to run a round.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::Store;
use crate::sync::Mutex;
use crate::sync::atomic::AtomicUsize;
use crate::sync::atomic::Ordering::Relaxed;

const NOBODY: usize = usize::MAX;

pub struct Cache {
    lanes: usize,
    /// Of all lanes, as of each one's last poll.
    residents: AtomicUsize,
    /// How many reads the disk has finished. It wraps.
    disk_reads: AtomicUsize,
    /// For each lane, how many records the last round lets it acknowledge.
    credits: Vec<AtomicUsize>,
    /// The lanes that want a round. The disk has one stamp, so only the first may run one.
    line: Mutex<VecDeque<usize>>,
    /// A copy of that first lane.
    first: AtomicUsize,
}

impl Cache {
    pub fn new(lanes: usize) -> Arc<Self> {
        let [residents, disk_reads, first] = [0, 0, NOBODY].map(AtomicUsize::new);
        let credits = Vec::from_iter((0..lanes).map(|_| AtomicUsize::new(0)));
        Arc::new(Self { lanes, residents, disk_reads, credits, line: Mutex::default(), first })
    }
}

/// One lane's part in that.
pub struct Share {
    cache: Arc<Cache>,
    /// What it has added to the count.
    counted: usize,
    /// The other lanes' blocks on flash.
    pub others: usize,
    pub is_in_line: bool,
}

impl Share {
    pub fn of(cache: Arc<Cache>) -> Self {
        Self { cache, counted: 0, others: 0, is_in_line: false }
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

    /// `None` unless it is in line.
    pub fn is_first(&self, flash: &Store) -> Option<bool> {
        self.is_in_line.then(|| self.cache.first.load(Relaxed) == flash.lane())
    }

    /// Says whether it is first. If not, it is woken once it is.
    pub fn join_line(&mut self, flash: &Store) -> bool {
        let mut line = self.cache.line.lock().expect("no lane panics in line");
        line.extend((!std::mem::replace(&mut self.is_in_line, true)).then_some(flash.lane()));
        self.cache.first.store(line[0], Relaxed);
        line[0] == flash.lane()
    }

    /// Deals a round's credit to all the lanes in line, so that none waits for the others' rounds.
    pub fn deal(&self, flash: &Store, credit: usize) {
        let line = self.cache.line.lock().expect("no lane panics in line").clone();
        for &lane in &line {
            self.cache.credits[lane].store(credit.div_ceil(line.len()), Relaxed);
        }
        line.into_iter().skip(1).for_each(|lane| flash.wake_lane(lane));
    }

    pub fn take_credit(&self, flash: &Store) -> usize {
        let credit = &self.cache.credits[flash.lane()];
        if credit.load(Relaxed) == 0 { 0 } else { credit.swap(0, Relaxed) }
    }

    pub fn leave_line(&mut self, flash: &Store) {
        let next = {
            let mut line = self.cache.line.lock().expect("no lane panics in line");
            assert_eq!(line.pop_front(), Some(flash.lane()), "only the first leaves");
            self.cache.first.store(line.front().copied().unwrap_or(NOBODY), Relaxed);
            line.front().copied()
        };
        self.is_in_line = false;
        next.into_iter().for_each(|lane| flash.wake_lane(lane));
    }
}
