//! Which blocks a server keeps in RAM.
//!
//! Time is counted in **steps**: one passes for each sixteenth of RAM's size that the nodes evict.
//! So the policy behaves alike at any size and any speed.

use onecopy_wire::BlockAddr;

use crate::curves::HORIZON;
use crate::duel::{Duel, Lookup};
use crate::forecast::Forecast;
use crate::history::{Entry, History, Record};
use crate::kind::{LEVELS, gap_of};
use crate::shadow::Shadow;

const STEPS_PER_TURNOVER: usize = 16;
const RECORDS_PER_SLOT: usize = 6;
/// How many slots are compared for one eviction. They lie far apart, since neighbours are often
/// filled together and could all be in use.
const SAMPLE: usize = 48;
const CHUNK: usize = 4096;
/// What the forecast has seen counts half after so many steps.
const HALF_LIFE: f32 = 80.0;
/// A block's reads fade once in so many steps.
const FADE_STEPS: u32 = 64;
/// In a small RAM, revising the forecast at its usual pace would take most of the time.
const MIN_REVISION_GAP: usize = 64;
/// The duel is revised once in so many evictions.
const DUEL_GAP: usize = 64;

/// A block's class, and when it came to RAM.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rank {
    class: u16,
    step: u16,
}

/// The history of a server's blocks, and the rank of those in its RAM.
pub struct RamPolicy {
    history: History,
    forecast: Forecast,
    shadow: Shadow,
    duel: Duel,
    slots: usize,
    /// By slot, in chunks, so that more slots move none. Samples that follow each other share
    /// their cache lines.
    ranks: Vec<Box<[Rank; CHUNK]>>,
    hand: usize,
    evictions: usize,
    evictions_per_step: usize,
    step: u32,
    /// How many blocks the nodes hold, as counted in the last lap of the history.
    held: usize,
    held_this_lap: usize,
    /// The longest gap that the nodes' caches would have bridged.
    proven_gap: u8,
}

fn new_chunk() -> Box<[Rank; CHUNK]> {
    Box::new([Rank::default(); CHUNK])
}

impl RamPolicy {
    /// A policy for slots that are numbered below `slots`.
    pub fn new(slots: usize) -> Self {
        Self {
            history: History::new(slots * RECORDS_PER_SLOT),
            forecast: Forecast::new(),
            shadow: Shadow::new(slots),
            duel: Duel::new(slots),
            slots,
            ranks: vec![new_chunk(); slots.div_ceil(CHUNK)],
            hand: 0,
            evictions: 0,
            evictions_per_step: slots.div_ceil(STEPS_PER_TURNOVER).max(1),
            step: 0,
            held: 0,
            held_this_lap: 0,
            proven_gap: gap_of(0),
        }
    }

    /// From now on slots are numbered below `slots`. The history keeps its size.
    pub fn resize(&mut self, slots: usize) {
        self.ranks.resize_with(slots.div_ceil(CHUNK), new_chunk);
        self.slots = slots;
        self.evictions_per_step = slots.div_ceil(STEPS_PER_TURNOVER).max(1);
        self.shadow.resize(slots);
        self.duel.resize(slots);
    }

    /// Starts to bring a block's history into the processor's cache.
    pub fn prefetch(&self, addr: BlockAddr) {
        self.history.prefetch(addr);
    }

    /// A node asks for a block that it would like to keep.
    pub fn note_read(&mut self, addr: BlockAddr, lookup: Lookup) {
        let (entry, mut record) = self.recall(addr);
        if let Some(past) = entry.record.filter(|past| !past.is_held) {
            let age = past.age(self.step);
            self.forecast.note_return(past.kind.class(), age);
            self.duel.score(lookup, age, self.shadow.reach());
            record.kind.gap = gap_of(age);
        }
        record.kind.count_read();
        self.store(entry, Record { is_held: true, ..record });
    }

    /// A node gets a block. Says whether it is **proven**: last time it was wanted again so soon
    /// that the nodes would have done well to keep it, or it may be part of a new hot set.
    pub fn note_grant(&mut self, addr: BlockAddr) -> bool {
        let (entry, record) = self.recall(addr);
        self.store(entry, Record { is_held: true, ..record });
        (1..=self.proven_gap).contains(&record.kind.gap) | self.is_welcome(record.kind.gap)
    }

    /// A node lets go of a block, after so many hits.
    pub fn note_eviction(&mut self, addr: BlockAddr, hits: u8) {
        self.advance();
        let (entry, mut record) = self.recall(addr);
        record.kind.count_hits(hits);
        self.store(entry, Record { is_held: false, ..record });
    }

    /// A block is to be in RAM from now on, if its rank earns it a slot.
    pub fn offer(&mut self, addr: BlockAddr) -> Rank {
        let (entry, record) = self.recall(addr);
        // Mostly the block has just been evicted, and its record says so.
        if entry.record.is_none_or(|it| it.is_held || it.age(self.step) > 0) {
            self.store(entry, Record { is_held: false, ..record });
        }
        Rank { class: record.kind.class(), step: self.step as u16 }
    }

    /// The block to give up for a newcomer, among a sample of the slots that `may_go`. `None` if
    /// the newcomer is worth less than any of them.
    pub fn victim(&mut self, newcomer: Rank, may_go: impl Fn(u32) -> bool) -> Option<u32> {
        self.least_below(self.rank(newcomer, 0), may_go)
    }

    /// The block to give up among the next sample, if any of it `may_go`.
    pub fn least(&mut self, may_go: impl Fn(u32) -> bool) -> Option<u32> {
        self.least_below(u64::MAX, may_go)
    }

    fn least_below(&mut self, bar: u64, may_go: impl Fn(u32) -> bool) -> Option<u32> {
        let stride = self.slots.div_ceil(SAMPLE).max(1);
        self.hand = if self.hand + 1 >= stride { 0 } else { self.hand + 1 };
        let slot_at = |place: usize| (place * stride + self.hand) as u32;
        let mut least = bar;
        for place in 0..(self.slots - self.hand).div_ceil(stride) {
            let rank = self.rank(self.rank_of(slot_at(place)), place as u8);
            if rank < least && may_go(slot_at(place)) {
                least = rank;
            }
        }
        (least < bar).then(|| slot_at((least as u8).into()))
    }

    /// Records which block a slot holds.
    pub fn place(&mut self, slot: u32, rank: Rank) {
        self.ranks[slot as usize / CHUNK][slot as usize % CHUNK] = rank;
    }

    /// What [`Self::place`] recorded.
    pub fn rank_of(&self, slot: u32) -> Rank {
        self.ranks[slot as usize / CHUNK][slot as usize % CHUNK]
    }

    /// How often a block was read, for a server that takes it over with [`Self::inherit`].
    pub fn bequest(&self, addr: BlockAddr) -> u8 {
        self.recall(addr).1.kind.reads
    }

    /// Takes in another server's [`Self::bequest`].
    pub fn inherit(&mut self, addr: BlockAddr, reads: u8) {
        let (entry, mut record) = self.recall(addr);
        record.kind.raise_reads(reads);
        self.store(entry, record);
    }

    /// Under LRU, blocks from flash would push a stale hot set out of the nodes. So they may here
    /// unless the forecast leads, and all blocks may while it is in debt. The duel of a RAM that is
    /// much smaller than the nodes' caches says too little about them.
    fn is_welcome(&self, gap: u8) -> bool {
        if self.duel.has_clear_lead() || 2 * self.slots <= self.held {
            return false;
        }
        let is_stranger = gap == 0 || self.shadow.is_full() && gap >= gap_of(self.shadow.reach());
        is_stranger || self.duel.is_in_debt()
    }

    /// Orders by worth, and equals by age, the oldest lowest. The low byte is the `place`.
    fn rank(&self, Rank { class, step }: Rank, place: u8) -> u64 {
        let age = (self.step as u16).wrapping_sub(step);
        let worth = self.forecast.worth(class, age.into()) * self.duel.weight(age.into());
        u64::from(worth.to_bits()) << 24 | u64::from(!age) << 8 | u64::from(place)
    }

    /// A block's entry, and its record brought up to the present.
    #[inline(always)]
    fn recall(&self, addr: BlockAddr) -> (Entry, Record) {
        let entry = self.history.find(addr);
        let Some(mut record) = entry.record else {
            return (entry, Record { stamp: self.step, ..Record::default() });
        };
        let fadings = (record.stamp % FADE_STEPS + record.age(self.step)) / FADE_STEPS;
        (0..fadings).for_each(|_| record.kind.fade());
        (entry, Record { stamp: self.step, ..record })
    }

    #[inline(always)]
    fn store(&mut self, entry: Entry, record: Record) {
        let step = self.step;
        let value = |it: Record| match it.is_held {
            true => u32::MAX,
            false => (u32::from(it.kind.reads) + 2) * Record::STAMPS / (it.age(step) + 1),
        };
        if let Some(former) = entry.record.filter(|it| !it.is_held) {
            self.shadow.remove(former.age(step));
        }
        if !record.is_held {
            self.shadow.add();
        }
        self.history.set(entry, record, value);
    }

    /// Lets the time of one eviction pass.
    fn advance(&mut self) {
        self.evictions += 1;
        if self.evictions.is_multiple_of(self.evictions_per_step) {
            self.step = self.step.wrapping_add(1);
            self.shadow.step();
        }
        if self.evictions.is_multiple_of(DUEL_GAP) {
            self.duel.revise(DUEL_GAP, self.shadow.reach());
        }
        self.sweep();
        let gap = (self.evictions_per_step / 4).max(MIN_REVISION_GAP);
        if self.evictions.is_multiple_of(gap) && !onecopy_wire::trial::on(b'v') {
            let steps = (gap * LEVELS) as f32 / self.evictions_per_step as f32;
            self.forecast.revise(self.evictions / gap % LEVELS, (-steps / HALF_LIFE).exp2());
        }
    }

    /// Takes a census of one line of the history, in which each record stands for a lap's time.
    fn sweep(&mut self) {
        let lap = self.history.lines() as f32 / self.evictions_per_step as f32;
        let is_lap_over = self.history.sweep(|record| {
            let age = record.age(self.step);
            match record.is_held {
                true => self.held_this_lap += 1,
                false => self.forecast.note_away(record.kind.class(), age, lap),
            }
            age < HORIZON
        });
        if is_lap_over {
            self.held = std::mem::take(&mut self.held_this_lap);
            self.proven_gap = gap_of((self.held * 3 / 2 / self.evictions_per_step) as u32);
        }
    }
}
