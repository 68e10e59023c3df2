//! What the policy knows of a block, and the classes into which that sorts it.

use std::ops::Range;

/// A read, in the units of [`Kind::reads`].
const ONE_READ: u8 = 4;
const MAX_READS: u8 = 63;
/// The fewest [`Kind::reads`] of each level of frequency after the first.
const LEVEL_STARTS: [u8; LEVELS - 1] = [1, 5, 7, 9, 12, 16, 22, 30, 42, 58];
/// By [`Kind::reads`]. It is looked up, as each eviction asks this of a line of records.
static LEVEL_AT: [u8; MAX_READS as usize + 1] = {
    let (mut table, mut reads) = ([0; _], 1);
    while reads < table.len() {
        let level = table[reads - 1] as usize;
        table[reads] =
            level as u8 + (level < LEVELS - 1 && LEVEL_STARTS[level] == reads as u8) as u8;
        reads += 1;
    }
    table
};
const MAX_GAP: u8 = 7;

/// How many levels of frequency there are.
pub(super) const LEVELS: usize = 11;
/// The level of a block after its first read.
pub(super) const READ_ONCE: usize = 1;
const CLASSES_PER_LEVEL: usize = 2 * (MAX_GAP.div_ceil(2) as usize + 1);

#[derive(Clone, Copy, Default)]
pub(super) struct Kind {
    /// How often it was read, in quarters that fade with time.
    pub reads: u8,
    /// The [`gap_of`] its last time away, or zero if it never came back.
    pub gap: u8,
    /// Whether its last holder hit it.
    was_hit: bool,
}

impl Kind {
    pub fn class(self) -> u16 {
        let level = LEVEL_AT[usize::from(self.reads & MAX_READS)].into();
        let within = 2 * self.gap.div_ceil(2) + u8::from(self.was_hit);
        classes_of(level).start as u16 + u16::from(within)
    }

    pub fn count_read(&mut self) {
        self.raise_reads(self.reads + ONE_READ);
    }

    /// Hits come in bursts, so each doubling of them counts as only half a read.
    pub fn count_hits(&mut self, hits: u8) {
        self.was_hit = hits > 0;
        self.raise_reads(self.reads + (u32::from(hits) + 1).ilog2() as u8 * ONE_READ / 2);
    }

    pub fn raise_reads(&mut self, to: u8) {
        self.reads = self.reads.max(to).min(MAX_READS);
    }

    /// Takes a sixteenth off its reads, rounded.
    pub fn fade(&mut self) {
        self.reads -= (self.reads + 7) / 16;
    }

    /// Into the low ten bits.
    pub fn pack(self) -> u32 {
        u32::from(self.reads) << 4 | u32::from(self.gap) << 1 | u32::from(self.was_hit)
    }

    pub fn unpack(word: u32) -> Self {
        let (reads, gap) = ((word >> 4) as u8 & MAX_READS, (word >> 1) as u8 & MAX_GAP);
        Self { reads, gap, was_hit: word & 1 == 1 }
    }
}

pub(super) fn classes_of(level: usize) -> Range<usize> {
    level * CLASSES_PER_LEVEL..(level + 1) * CLASSES_PER_LEVEL
}

/// Sorts a time away, in steps, by its logarithm. Never zero.
pub(super) fn gap_of(age: u32) -> u8 {
    ((age / 2 + 1).ilog2() as u8 + 1).min(MAX_GAP)
}
