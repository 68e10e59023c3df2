//! What a server remembers of a block, cached or not, in four bytes.
//!
//! Blocks are told apart by eleven bits of hash within a cache line of records. So one new block in
//! about 130 takes over another's record, which costs it no more than a wrong forecast.

use onecopy_wire::BlockAddr;
use onecopy_wire::block::mix;

use crate::kind::Kind;
use crate::prefetch::prefetch;

const WAYS: usize = 16;
const FINGERPRINTS: u64 = 2047;

/// One block's history.
#[derive(Clone, Copy, Default)]
pub(super) struct Record {
    /// The step in which it last changed, modulo [`Self::STAMPS`].
    pub stamp: u32,
    /// Whether a node has the block, as far as is known. Otherwise it is **away**.
    pub is_held: bool,
    pub kind: Kind,
}

impl Record {
    pub const STAMPS: u32 = 1 << 10;

    pub fn age(self, step: u32) -> u32 {
        step.wrapping_sub(self.stamp) % Self::STAMPS
    }

    fn pack(self, fingerprint: u32) -> u32 {
        fingerprint << 21
            | (self.stamp % Self::STAMPS) << 11
            | u32::from(self.is_held) << 10
            | self.kind.pack()
    }

    fn unpack(word: u32) -> Self {
        let stamp = (word >> 11) % Self::STAMPS;
        Self { stamp, is_held: word >> 10 & 1 == 1, kind: Kind::unpack(word) }
    }
}

/// Packed records. Zero is none.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u32; WAYS]);

impl Line {
    /// A bit for each way. Testing all at once is quicker than branches that cannot be predicted.
    fn ways_where(&self, test: impl Fn(u32) -> bool) -> u32 {
        (0..WAYS).fold(0, |bits, way| bits | u32::from(test(self.0[way])) << way)
    }
}

/// A block's record, if it has one, and where that belongs.
pub(super) struct Entry {
    pub record: Option<Record>,
    line: usize,
    way: Option<usize>,
    fingerprint: u32,
}

pub(super) struct History {
    lines: Vec<Line>,
    hand: usize,
}

impl History {
    pub fn new(records: usize) -> Self {
        Self { lines: vec![Line::default(); records.div_ceil(WAYS).max(1)], hand: 0 }
    }

    pub fn lines(&self) -> usize {
        self.lines.len()
    }

    pub fn prefetch(&self, addr: BlockAddr) {
        prefetch(&self.lines, self.locate(addr).0);
    }

    /// A block's line and fingerprint.
    #[inline(always)]
    fn locate(&self, addr: BlockAddr) -> (usize, u32) {
        let hash = mix(!addr.0);
        let line = (((hash >> 32) * self.lines.len() as u64) >> 32) as usize;
        (line, (u64::from(hash as u32) % FINGERPRINTS) as u32 + 1)
    }

    #[inline(always)]
    pub fn find(&self, addr: BlockAddr) -> Entry {
        let (line, fingerprint) = self.locate(addr);
        let words = &self.lines[line].0;
        let matches = self.lines[line].ways_where(|word| word >> 21 == fingerprint);
        let way = (matches != 0).then(|| matches.trailing_zeros() as usize);
        Entry { record: way.map(|way| Record::unpack(words[way])), line, way, fingerprint }
    }

    /// Stores a record. In a full line it replaces the one of least `value`.
    pub fn set(&mut self, entry: Entry, record: Record, value: impl Fn(Record) -> u32) {
        let words = &mut self.lines[entry.line].0;
        let value = |way: &usize| (words[*way] != 0).then(|| value(Record::unpack(words[*way])));
        let way = entry.way.or_else(|| (0..WAYS).min_by_key(value)).expect("a line has ways");
        words[way] = record.pack(entry.fingerprint);
    }

    pub fn forget(&mut self, entry: Entry) {
        if let Some(way) = entry.way {
            self.lines[entry.line].0[way] = 0;
        }
    }

    /// Visits the next line's records, and forgets those that `keeps` refuses. Says whether that
    /// ended a lap.
    pub fn sweep(&mut self, mut keeps: impl FnMut(Record) -> bool) -> bool {
        let line = &mut self.lines[self.hand];
        let mut taken = line.ways_where(|word| word != 0);
        while taken != 0 {
            let word = &mut line.0[taken.trailing_zeros() as usize];
            if !keeps(Record::unpack(*word)) {
                *word = 0;
            }
            taken &= taken - 1;
        }
        self.hand = if self.hand + 1 == self.lines.len() { 0 } else { self.hand + 1 };
        self.hand == 0
    }
}
