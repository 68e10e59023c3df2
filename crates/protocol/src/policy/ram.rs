//! Which blocks a server keeps in RAM.
//!
//! Time is counted in **steps**: one passes for each sixteenth of RAM's size that the nodes evict.
//! So the policy behaves alike at any size and any speed.

use onecopy_wire::BlockAddr;

use super::curves::HORIZON;
use super::forecast::Forecast;
use super::history::{History, Record};
use super::kind::{LEVELS, gap_of};

const STEPS_PER_TURNOVER: usize = 16;
const RECORDS_PER_SLOT: usize = 6;
/// How many slots are compared for one eviction. They are neighbours, in four cache lines.
const SAMPLE: usize = 64;
/// What the forecast has seen counts half after so many steps.
const HALF_LIFE: f32 = 80.0;
/// A block's reads fade once in so many steps.
const FADE_STEPS: u32 = 64;
/// In a small RAM, revising the forecast at its usual pace would take most of the time.
const MIN_REVISION_GAP: usize = 64;

/// A block's class, and when it came to RAM.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    class: u16,
    step: u16,
}

/// The history of a server's blocks, and the standing of those in its RAM.
pub struct RamPolicy {
    history: History,
    forecast: Forecast,
    slots: Vec<Standing>,
    hand: usize,
    evictions: usize,
    evictions_per_step: usize,
    step: u32,
    /// How many blocks the nodes hold, as counted in the last lap of the history.
    held: usize,
    held_this_lap: usize,
}

impl RamPolicy {
    /// A policy for slots that are numbered below `slots`.
    pub fn new(slots: usize) -> Self {
        Self {
            history: History::new(slots * RECORDS_PER_SLOT),
            forecast: Forecast::new(),
            slots: vec![Standing::default(); slots],
            hand: 0,
            evictions: 0,
            evictions_per_step: slots.div_ceil(STEPS_PER_TURNOVER).max(1),
            step: 0,
            held: 0,
            held_this_lap: 0,
        }
    }

    /// A node asks for a block that it would like to keep.
    pub fn note_read(&mut self, addr: BlockAddr) {
        let known = self.history.get(addr);
        let mut record = self.aged(known);
        if let Some(past) = known.filter(|past| !past.is_held) {
            self.forecast.note_return(past.kind.class(), past.age(self.step));
            record.kind.gap = gap_of(past.age(self.step));
        }
        record.kind.count_read();
        self.store(addr, Record { is_held: true, ..record });
    }

    /// A node gets a block. Says whether it is **proven**: last time it was wanted again so soon
    /// that the nodes would have done well to keep it.
    pub fn note_grant(&mut self, addr: BlockAddr) -> bool {
        let record = self.aged(self.history.get(addr));
        self.store(addr, Record { is_held: true, ..record });
        let reach = self.held * 3 / 2 / self.evictions_per_step;
        (1..=gap_of(reach as u32)).contains(&record.kind.gap)
    }

    /// A node lets go of a block, after so many hits.
    pub fn note_eviction(&mut self, addr: BlockAddr, hits: u8) {
        self.advance();
        let mut record = self.aged(self.history.get(addr));
        record.kind.count_hits(hits);
        self.store(addr, Record { is_held: false, ..record });
    }

    /// A block is to be in RAM from now on, if its standing earns it a slot.
    pub fn offer(&mut self, addr: BlockAddr) -> Standing {
        let record = self.aged(self.history.get(addr));
        self.store(addr, Record { is_held: false, ..record });
        Standing { class: record.kind.class(), step: self.step as u16 }
    }

    /// The block to give up for a newcomer, among a sample of the slots that `may_go`. `None` if
    /// the newcomer is worth less than any of them.
    pub fn victim(&mut self, newcomer: Standing, may_go: impl Fn(u32) -> bool) -> Option<u32> {
        let (mut victim, mut least) = (None, self.rank(newcomer));
        let end = self.slots.len().min(self.hand + SAMPLE);
        let start = end.saturating_sub(SAMPLE);
        self.hand = if end == self.slots.len() { 0 } else { end };
        for (slot, &standing) in (start as u32..).zip(&self.slots[start..end]) {
            let rank = self.rank(standing);
            if rank < least && may_go(slot) {
                (victim, least) = (Some(slot), rank);
            }
        }
        victim
    }

    /// Records which block a slot holds.
    pub fn place(&mut self, slot: u32, standing: Standing) {
        self.slots[slot as usize] = standing;
    }

    /// How often a block was read, for a server that takes it over with [`Self::inherit`].
    pub fn bequest(&self, addr: BlockAddr) -> u8 {
        self.aged(self.history.get(addr)).kind.reads
    }

    /// Takes in another server's [`Self::bequest`].
    pub fn inherit(&mut self, addr: BlockAddr, reads: u8) {
        let mut record = self.aged(self.history.get(addr));
        record.kind.raise_reads(reads);
        self.store(addr, record);
    }

    /// Orders by worth, and equals by age, the oldest lowest.
    fn rank(&self, Standing { class, step }: Standing) -> u64 {
        let age = (self.step as u16).wrapping_sub(step);
        u64::from(self.forecast.worth(class, age.into()).to_bits()) << 16 | u64::from(!age)
    }

    /// A record brought up to the present.
    fn aged(&self, record: Option<Record>) -> Record {
        let Some(mut record) = record else {
            return Record { stamp: self.step, ..Record::default() };
        };
        let fadings = (record.stamp % FADE_STEPS + record.age(self.step)) / FADE_STEPS;
        (0..fadings).for_each(|_| record.kind.fade());
        Record { stamp: self.step, ..record }
    }

    fn store(&mut self, addr: BlockAddr, record: Record) {
        let step = self.step;
        let value = |it: Record| match it.is_held {
            true => u32::MAX,
            false => (u32::from(it.kind.reads) + 2) * Record::STAMPS / (it.age(step) + 1),
        };
        self.history.set(addr, record, value);
    }

    /// Lets the time of one eviction pass.
    fn advance(&mut self) {
        self.evictions += 1;
        self.step = (self.evictions / self.evictions_per_step) as u32;
        self.sweep();
        let gap = (self.evictions_per_step / 4).max(MIN_REVISION_GAP);
        if self.evictions.is_multiple_of(gap) {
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
        }
    }
}
