//! The format of one block of the log.

use onecopy_client::{BLOCK_SIZE, Block};
use onecopy_wire::ZERO_BLOCK;

use super::tally::Tally;

/// Four little-endian words: the run, the number, the position, and the timeline with the length.
const HEADER: usize = 32;
pub const CAPACITY: usize = BLOCK_SIZE - HEADER;
const STORED: usize = BLOCK_SIZE - 8;
const TALLY: usize = STORED - 16;

/// Consecutive bytes of one segment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Piece {
    pub run: u64,
    /// Its block's place in the log.
    pub number: u64,
    pub timeline: u32,
    /// The LSN of its first byte.
    pub start: u64,
    pub bytes: Vec<u8>,
    /// That of the WAL up to its end. Only a block with room has it, and none of 0.5.0.
    pub tally: Option<Tally>,
}

impl Piece {
    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    pub fn encode(&self) -> Vec<u8> {
        let last = u64::from(self.timeline) | (self.bytes.len() as u64) << 32;
        let header = [self.run, self.number, self.start, last].map(u64::to_le_bytes);
        [header.as_flattened(), &self.bytes].concat()
    }

    /// The same, and if there is room, the last word says that so many blocks are `stored`. 0.4.0
    /// passes over that word, and leaves it zero. The two before it are the tally.
    pub fn encode_with(&self, stored: u64) -> Block {
        let (bytes, mut block) = (self.encode(), ZERO_BLOCK);
        block[STORED..].copy_from_slice(&stored.to_le_bytes());
        if let Some(Tally { origin, checksum }) = self.tally.filter(|_| bytes.len() <= TALLY) {
            let words = [origin, checksum].map(u64::to_le_bytes);
            block[TALLY..STORED].copy_from_slice(words.as_flattened());
        }
        block[..bytes.len()].copy_from_slice(&bytes);
        block
    }

    /// The most that this run's among these blocks say is stored.
    pub fn stored(blocks: &[u8], run: u64) -> u64 {
        let counts = blocks.chunks(BLOCK_SIZE).filter_map(|block| {
            let word = |at: usize| u64::from_le_bytes(block.as_chunks().0[at / 8]);
            let has_room = HEADER + (word(HEADER - 8) >> 32) as usize <= STORED;
            (word(0) == run && has_room).then(|| word(STORED))
        });
        counts.max().unwrap_or(0)
    }

    /// That of a block's bytes, if it can be a piece at all.
    pub fn length(block: &[u8]) -> Option<usize> {
        let length = u32::from_le_bytes(block.as_chunks().0[HEADER / 4 - 1]) as usize;
        (length <= CAPACITY).then_some(length)
    }

    /// Gives none for a block that was never written.
    pub fn decode(block: &[u8]) -> Option<Self> {
        Self::of_tail(block).filter(|it| !it.bytes.is_empty())
    }

    /// The same, but it also gives an empty one, which says where the WAL before it ends.
    pub fn of_tail(block: &[u8]) -> Option<Self> {
        let [run, number, start, last] =
            std::array::from_fn(|at| u64::from_le_bytes(block.as_chunks().0[at]));
        let bytes = Vec::from(block[HEADER..].get(..Self::length(block)?)?);
        let words = block.get(TALLY..STORED).filter(|_| HEADER + bytes.len() <= TALLY);
        let tally = words.map(|it| {
            let [origin, checksum] = [0, 1].map(|at| u64::from_le_bytes(it.as_chunks().0[at]));
            Tally { origin, checksum }
        });
        let tally = tally.filter(|it| it.origin > 0);
        Some(Self { run, number, timeline: last as u32, start, bytes, tally })
    }

    /// Whether it is the log's block of this number, and not a leftover in that place.
    pub fn is_block(&self, number: u64, anchor: &super::Anchor) -> bool {
        self.number == number && (number < anchor.run_start || self.run == anchor.run)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Anchor, Segments};
    use super::*;

    #[test]
    fn the_format_is_fixed() {
        let (bytes, tally) = (b"wal".into(), None);
        let piece = Piece { run: 1, number: 2, timeline: 4, start: 3, bytes, tally };
        let bytes =
            b"\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x04\0\0\0\x03\0\0\0wal";
        assert_eq!(piece.encode(), bytes);
        assert_eq!(Piece::decode(bytes), Some(piece));
        assert_eq!(Piece::decode(&[0; BLOCK_SIZE]), None);
    }

    #[test]
    fn only_a_block_of_the_run_with_room_says_what_is_stored() {
        for (length, stored) in [(0, 5), (CAPACITY - 8, 5), (CAPACITY - 7, 0), (CAPACITY, 0)] {
            let piece = Piece { run: 1, bytes: vec![9; length], ..Piece::default() };
            let block = piece.encode_with(5);
            assert_eq!([1, 2].map(|run| Piece::stored(&block, run)), [stored, 0]);
            assert_eq!(Piece::decode(&block), (length > 0).then_some(piece));
        }
    }

    #[test]
    fn a_tally_takes_no_bytes_of_the_wal() {
        for (length, has_room) in [(1, true), (CAPACITY - 24, true), (CAPACITY - 23, false)] {
            let (bytes, tally) = (vec![9; length], Some(Tally::at(8)));
            let piece = Piece { bytes, tally, ..Piece::default() };
            let decoded = Piece::decode(&piece.encode_with(5));
            assert_eq!(decoded, Some(Piece { tally: tally.filter(|_| has_room), ..piece }));
        }
    }

    #[test]
    fn what_an_earlier_run_left_beyond_its_end_does_not_count() {
        let anchor = Anchor { segments: Segments(1 << 24), first: 0, run: 2, run_start: 10 };
        let counts =
            |run, number, at| Piece { run, number, ..Piece::default() }.is_block(at, &anchor);
        assert!(counts(1, 9, 9) && counts(2, 10, 10));
        assert!(!counts(1, 10, 10) && !counts(2, 10, 2058));
    }
}
