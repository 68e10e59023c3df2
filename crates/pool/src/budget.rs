//! The one size that a node's lanes share.
//!
//! A lane that needs room evicts a frame of its own, unless the policy wants another lane's. Then
//! it **overdraws**: it installs anyway, and that lane sheds a frame as soon as it is locked. So
//! frames follow the misses, and no miss waits for another lane.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::{iter, mem};

use onecopy_policy::{FrameQueue, Look};

use crate::striped::Padded;
use crate::sync::{AtomicU32, AtomicU64, AtomicUsize};

/// The stamp of an empty queue's head.
const NO_FRAME: u64 = u64::MAX;
/// A shared count is moved once for so many frames at most.
const LONGEST_STEP: usize = 64;
const LOOKS: [Look; 3] =
    [Look::At(FrameQueue::Probation), Look::At(FrameQueue::Main), Look::MainsTurn];

/// A search for a victim that one lane has left to another.
#[derive(Default)]
pub(crate) struct OpenSearch {
    /// Its place in [`LOOKS`].
    look: AtomicU32,
    /// Frames that it has spared.
    pub spared: AtomicUsize,
    /// One if the last found an unused frame in the main queue's turn, which therefore goes on.
    pub mains_turn: AtomicU32,
}

struct Shared {
    capacity: usize,
    occupied: Padded<AtomicUsize>,
    on_probation: Padded<AtomicUsize>,
    /// Counts installs. A frame is stamped with it whenever it joins the back of a queue.
    clock: Padded<AtomicU64>,
    search: Padded<OpenSearch>,
    /// By lane and queue, the stamp of the first frame.
    heads: Box<[Padded<[AtomicU64; 2]>]>,
}

/// How many frames a node's lanes hold together.
#[derive(Clone)]
pub struct Budget(Arc<Shared>);

impl Budget {
    pub(crate) fn new(capacity: usize, lanes: usize) -> Self {
        let empty = || Padded([NO_FRAME; 2].map(AtomicU64::new));
        Self(Arc::new(Shared {
            capacity,
            occupied: Padded::default(),
            on_probation: Padded::default(),
            clock: Padded::default(),
            search: Padded::default(),
            heads: iter::repeat_with(empty).take(lanes).collect(),
        }))
    }

    /// How many frames there are in all lanes.
    pub fn occupied(&self) -> usize {
        self.0.occupied.0.load(Relaxed)
    }

    /// While there are too many, the lane that should shed one.
    #[inline]
    pub fn debtor(&self) -> Option<usize> {
        if self.occupied() <= self.0.capacity {
            return None;
        }
        let queues = [self.look().queue(), FrameQueue::Probation, FrameQueue::Main];
        queues.into_iter().find_map(|queue| self.lane_with_head(queue))
    }

    pub(crate) fn lane_with_head(&self, queue: FrameQueue) -> Option<usize> {
        let heads = (0..self.0.heads.len()).filter_map(|it| Some((self.head(it, queue)?, it)));
        heads.min().map(|(_, lane)| lane)
    }

    pub(crate) fn head(&self, lane: usize, queue: FrameQueue) -> Option<u64> {
        Some(self.0.heads[lane].0[queue as usize].load(Relaxed)).filter(|&it| it != NO_FRAME)
    }

    pub(crate) fn search(&self) -> &OpenSearch {
        &self.0.search.0
    }

    pub(crate) fn look(&self) -> Look {
        LOOKS[self.search().look.load(Relaxed) as usize]
    }

    pub(crate) fn leave_search_at(&self, look: Look) {
        let place = LOOKS.iter().position(|&it| it == look).expect("all are listed");
        self.search().look.store(place as u32, Relaxed);
    }

    pub(crate) fn account(&self, lane: usize) -> Account {
        let fair = self.0.capacity / self.0.heads.len();
        Account {
            budget: self.clone(),
            lane,
            fair,
            step: (fair / 128).clamp(1, LONGEST_STEP),
            now: 0,
            rivals: [Rival { lane, rest: 0 }; 2],
            is_replacing: false,
            uncounted: 0,
            shown_heads: [None; 2],
            shown_on_probation: 0,
        }
    }
}

/// The lane whose head of a queue is compared next, after so many searches.
#[derive(Clone, Copy)]
pub(crate) struct Rival {
    pub lane: usize,
    pub rest: usize,
}

/// One lane's part in a [`Budget`]. Of what all lanes share, a miss seldom writes anything.
pub(crate) struct Account {
    budget: Budget,
    pub lane: usize,
    /// The capacity over the lanes.
    pub fair: usize,
    /// How far this lane may be ahead of a shared count.
    pub step: usize,
    /// The shared clock, as it last saw it.
    pub now: u64,
    pub rivals: [Rival; 2],
    is_replacing: bool,
    uncounted: usize,
    shown_heads: [Option<u64>; 2],
    shown_on_probation: usize,
}

impl Account {
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn capacity(&self) -> usize {
        self.budget.0.capacity
    }

    pub fn lanes(&self) -> usize {
        self.budget.0.heads.len()
    }

    pub fn is_full(&self) -> bool {
        self.budget.occupied() >= self.capacity()
    }

    /// A debtor that is held up must not let the overdraft grow.
    pub fn may_overdraw(&self) -> bool {
        self.budget.occupied() + 1 < self.capacity() + self.lanes()
    }

    /// How many frames all lanes have on probation, given this one's.
    pub fn on_probation(&self, own: usize) -> usize {
        self.budget.0.on_probation.0.load(Relaxed) - self.shown_on_probation + own
    }

    /// Says whether the next frame to go makes room for the next to come. Then neither is counted.
    pub fn replace(&mut self, is_replacing: bool) {
        self.is_replacing = is_replacing;
    }

    pub fn is_replacing(&self) -> bool {
        self.is_replacing
    }

    /// Counts a new frame, and gives its stamp.
    pub fn note_install(&mut self) -> u64 {
        if !mem::take(&mut self.is_replacing) {
            self.budget.0.occupied.0.fetch_add(1, Relaxed);
        }
        self.uncounted += 1;
        if self.uncounted == self.step {
            self.advance_clock();
        }
        self.now
    }

    pub fn note_removal(&mut self) {
        if !self.is_replacing {
            self.budget.0.occupied.0.fetch_sub(1, Relaxed);
        }
    }

    /// Tells the other lanes the stamps of its queues' heads, and the length of its probation.
    pub fn show_queues(&mut self, heads: [Option<u64>; 2], on_probation: usize) {
        let shared = &*self.budget.0;
        if mem::replace(&mut self.shown_heads, heads) != heads {
            for (shown, head) in iter::zip(&shared.heads[self.lane].0, heads) {
                shown.store(head.unwrap_or(NO_FRAME), Relaxed);
            }
        }
        let shown = self.shown_on_probation;
        if on_probation.abs_diff(shown) >= self.step || (on_probation == 0) != (shown == 0) {
            shared.on_probation.0.fetch_add(on_probation.wrapping_sub(shown), Relaxed);
            self.shown_on_probation = on_probation;
        }
    }

    /// Whether it is this lane that should shed a frame.
    pub fn is_debtor(&mut self) -> bool {
        let is_debtor = self.budget.debtor() == Some(self.lane);
        if is_debtor {
            // A lane without misses has not kept up, and what it spares must not stay the oldest.
            self.uncounted += 1;
            self.advance_clock();
        }
        is_debtor
    }

    fn advance_clock(&mut self) {
        let step = mem::take(&mut self.uncounted) as u64;
        self.now = self.budget.0.clock.0.fetch_add(step, Relaxed) + step;
    }
}
