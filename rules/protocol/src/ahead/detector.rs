//! Finds the runs in one reader's misses, and says how far to read ahead of each.
//!
//! Two neighbours start a run, in either direction. Its **window** is the lesser of what runs as
//! long as this one have gone on to read, and what its pace needs to hide a slow tier.

use std::time::Duration;

use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BlockAddr, Time};

use super::Hint;
use super::lengths::Lengths;

const MOST_RUNS: usize = 32;
/// The slots for misses that are in no run.
const LONE_BITS: u32 = 8;
/// A run may jump this far, over blocks that hit.
const LONGEST_STEP: u64 = 4;
/// A run has ended after this many other misses, and `IDLE_GAPS` times as many as it usually has
/// between two of its own.
const IDLE_MISSES: u64 = 32;
const IDLE_GAPS: u64 = 8;
const LEAST_WINDOW: u64 = 8;
const MOST_WINDOW: u64 = 128;
/// The window holds what the run reads in this time.
const LEAD: Duration = Duration::from_millis(2);
/// A longer step counts as this, so that a reader who waits for flash is not taken for a slow one.
const SLOWEST_STEP: Duration = Duration::from_micros(500);

#[derive(Clone, Copy)]
struct Stream {
    /// The block read last.
    last: BlockAddr,
    is_backward: bool,
    /// In blocks from its first: to the last, and to the farthest that was hinted.
    length: u64,
    hinted: u64,
    reads: u64,
    /// In the detector's misses.
    born: u64,
    used: u64,
    /// When it last moved, and the recent mean of the time that a step takes.
    moved: Time,
    pace: Duration,
}

impl Stream {
    fn step_to(&self, addr: BlockAddr) -> u64 {
        let forward = addr.0.wrapping_sub(self.last.0);
        if self.is_backward { forward.wrapping_neg() } else { forward }
    }

    /// The block at which it would have this length.
    fn at(&self, length: u64) -> BlockAddr {
        let step = length - self.length;
        BlockAddr(if self.is_backward { self.last.0 - step } else { self.last.0 + step })
    }

    /// Its length at the far end of the stripe in which it has this one.
    fn stripe_end(&self, length: u64) -> u64 {
        let place = self.at(length).0 % STRIPE_BLOCKS;
        length + if self.is_backward { place } else { STRIPE_BLOCKS - 1 - place }
    }

    fn is_idle(&self, misses: u64) -> bool {
        let gap = (self.used - self.born) / (self.reads - 1);
        misses - self.used > IDLE_MISSES + IDLE_GAPS * gap
    }
}

/// One reader's runs. A miss that is in none costs a look at each run, and at one cache line.
pub struct Detector {
    /// The most blocks that all runs together may be hinted ahead.
    room: u64,
    runs: Vec<Stream>,
    /// Recent misses, and the low bits of `misses` at each.
    lone: [(u32, u32); 1 << LONE_BITS],
    lengths: Lengths,
    misses: u64,
    /// A bit for each of the last misses, set if it was in no run.
    were_lone: u64,
}

impl Detector {
    /// For a reader who has room for so many blocks ahead.
    pub fn new(room: usize) -> Self {
        Self {
            room: room as u64,
            runs: Vec::with_capacity(MOST_RUNS),
            lone: [(0, 0); _],
            lengths: Lengths::default(),
            misses: 0,
            were_lone: 0,
        }
    }

    /// Notes a read that the cache did not answer, in a volume of `blocks`. Reads of blocks that
    /// were read ahead count too. `hint` gets what to read ahead, nearest first.
    pub fn note_miss(
        &mut self,
        (addr, blocks): (BlockAddr, u64),
        is_scan: bool,
        now: impl FnOnce() -> Time,
        mut hint: impl FnMut(Hint),
    ) {
        self.misses += 1;
        let index = self.extend_or_start(addr, now);
        self.were_lone = self.were_lone << 1 | u64::from(index.is_none());
        let Some(index) = index else { return };
        let target = self.target(&self.runs[index], blocks);
        let run = &mut self.runs[index];
        while run.hinted < target {
            let (first, last) = (run.hinted + 1, run.stripe_end(run.hinted + 1).min(target));
            let blocks = (first..=last).map(|length| Hint::bit(run.at(length))).sum();
            hint(Hint { first: run.at(first), blocks, is_scan });
            run.hinted = last;
        }
    }

    /// Whether most recent misses were in runs. If not, sparing those a round trip gains little.
    pub fn is_mostly_runs(&self) -> bool {
        self.were_lone.count_ones() < u64::BITS / 2
    }

    fn extend_or_start(&mut self, addr: BlockAddr, now: impl FnOnce() -> Time) -> Option<usize> {
        let is_next =
            |run: &Stream| run.step_to(addr) <= LONGEST_STEP && run.last.volume() == addr.volume();
        let Some(index) = self.runs.iter().position(is_next) else { return self.start(addr, now) };
        let run = &mut self.runs[index];
        let step = Some(run.step_to(addr)).filter(|&step| step > 0)?;
        let now = now();
        run.pace = (3 * run.pace + (now - run.moved).min(SLOWEST_STEP)) / 4;
        (run.last, run.length, run.reads) = (addr, run.length + step, run.reads + 1);
        (run.hinted, run.used, run.moved) = (run.hinted.max(run.length), self.misses, now);
        Some(index)
    }

    fn start(&mut self, addr: BlockAddr, now: impl FnOnce() -> Time) -> Option<usize> {
        let neighbours = [(addr.0.wrapping_sub(1), false), (addr.0.wrapping_add(1), true)];
        let found = neighbours.into_iter().find_map(|(neighbour, is_backward)| {
            let (slot, tag) = lone_place(neighbour);
            (self.lone[slot].0 == tag).then_some((slot, is_backward))
        });
        let Some((slot, is_backward)) = found else {
            let (slot, tag) = lone_place(addr.0);
            self.lone[slot] = (tag, self.misses as u32);
            return None;
        };
        let (_, seen) = std::mem::take(&mut self.lone[slot]);
        self.end_idle_runs();
        self.runs.push(Stream {
            last: addr,
            is_backward,
            length: 2,
            hinted: 2,
            reads: 2,
            born: self.misses - u64::from((self.misses as u32).wrapping_sub(seen)),
            used: self.misses,
            moved: now(),
            pace: SLOWEST_STEP / 2,
        });
        Some(self.runs.len() - 1)
    }

    /// Also makes room for one more.
    fn end_idle_runs(&mut self) {
        let is_full = self.runs.len() == MOST_RUNS;
        let stalest = self.runs.iter().map(|run| run.used).min().filter(|_| is_full);
        let has_ended = |run: &mut Stream| Some(run.used) == stalest || run.is_idle(self.misses);
        for run in self.runs.extract_if(.., has_ended) {
            self.lengths.note(run.length);
        }
    }

    /// The length up to which the run should have been hinted.
    fn target(&self, run: &Stream, blocks: u64) -> u64 {
        let by_pace = LEAD.as_nanos() as u64 / (run.pace.as_nanos() as u64).max(1);
        let (window, ahead) = (by_pace.clamp(LEAST_WINDOW, MOST_WINDOW), run.hinted - run.length);
        // Hints leave in batches, since a message costs more than a block.
        let is_due = |window: u64| 2 * ahead <= window || ahead + STRIPE_BLOCKS <= window;
        if !is_due(window) || 3 * run.reads < 2 * run.length {
            return 0;
        }
        let is_ahead = |it: &&Stream| it.hinted > it.length && !it.is_idle(self.misses);
        let sharers = self.runs.iter().filter(is_ahead).count() as u64 + u64::from(ahead == 0);
        let share = (self.room / sharers.max(1)).max(1);
        let to_edge = match run.is_backward {
            true => run.last.block(),
            false => blocks.saturating_sub(run.last.block() + 1),
        };
        let likely = self.lengths.likely(run.length) - run.length;
        let most = likely.min(share).min(to_edge);
        let window = window.min(most);
        if !is_due(window) {
            return 0;
        }
        run.stripe_end(run.length + window).min(run.length + most)
    }
}

/// A block's slot among the lone misses, and a tag that is never zero. Neighbours mostly share a
/// cache line, and runs that are a power of two apart do not share slots.
fn lone_place(addr: u64) -> (usize, u32) {
    let hash = (addr >> LONE_BITS).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let slot = addr.wrapping_add(hash >> (64 - LONE_BITS)) % (1 << LONE_BITS);
    (slot as usize, (hash >> 24) as u32 | 1)
}
