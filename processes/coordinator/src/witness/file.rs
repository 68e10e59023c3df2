//! The file that holds a coordinator's positions.
//!
//! ```text
//! file = half half
//! half = (record zero*)*     each record begins a page, and is framed like those of the log
//! ```
//!
//! The halves are written by turns. A turn begins with all the positions, and each later record has
//! those that rose. A flush therefore changes neither the file's length nor a page that holds an
//! earlier one of its turn. Positions only rise, so a reader takes the highest of every sound record,
//! and the later records of a turn may reach the disk in any order.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use onecopy_map_rules::witness::Positions;
use onecopy_wire::history::HistoryId;
use onecopy_wire::{ShardId, Version, frame};
use serde::{Deserialize, Serialize};

use crate::log_file::{record, take_body};
use crate::{Error, Unreadable};

pub const NAME: &str = "positions";
pub const PAGE: usize = 4096;
const LEAST_HALF: usize = 32 * PAGE;
/// A half is at least this many times its first record, so that few flushes write all positions.
const SLACK: usize = 8;
/// The most bytes that one position takes, and that the rest of a record does.
const POSITION_BYTES: usize = 15;
const FRAMING_BYTES: usize = 40;

/// Its fields are fixed for good. The format grows by a variant at the end.
#[derive(Serialize, Deserialize)]
enum Record {
    Format1 { turn: u64, history: HistoryId, is_whole: bool, positions: Vec<(ShardId, Version)> },
}

/// What a file says of the last history that it was written in. The default is a missing one's.
#[derive(Default)]
pub struct Contents {
    pub history: HistoryId,
    pub positions: Positions,
    /// Whether a record of all the positions could be read.
    pub is_whole: bool,
    pub cursor: Cursor,
}

/// Where the next record goes.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    half: usize,
    turn: u64,
    /// What is left of this turn's half. A start begins a new turn.
    room: usize,
}

/// Whole pages, and their place.
pub struct Write {
    pub offset: usize,
    pub bytes: Vec<u8>,
    /// How long the file must be. If it is not, these pages hold all the positions.
    pub file_length: usize,
}

pub fn read(path: &Path) -> Result<Contents, Error> {
    match fs::read(path) {
        Ok(bytes) => parse(&bytes).map_err(|why| Error::Log { path: path.into(), why }),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Contents::default()),
        Err(cause) => Err(Error::Disk { path: path.into(), cause }),
    }
}

pub fn parse(bytes: &[u8]) -> Result<Contents, Unreadable> {
    let bodies = (0..bytes.len()).step_by(PAGE).filter_map(|at| take_body(&mut &bytes[at..]));
    let records: Result<Vec<Record>, _> = bodies.map(frame::decode).collect();
    let mut records = records.map_err(|_| Unreadable::UnknownRecord)?;
    records.sort_by_key(|Record::Format1 { turn, .. }| *turn);
    let mut found = Contents::default();
    for Record::Format1 { turn, history, is_whole, positions } in records {
        if history != found.history {
            found = Contents { history, ..Contents::default() };
        }
        positions.into_iter().for_each(|(shard, position)| found.positions.raise(shard, position));
        found.is_whole |= is_whole;
        found.cursor.turn = turn;
    }
    found.cursor.half = bytes.len() / (2 * PAGE) * PAGE;
    Ok(found)
}

impl Cursor {
    pub fn has_room_for(&self, positions: &Positions) -> bool {
        FRAMING_BYTES + POSITION_BYTES * positions.iter().count() <= self.room
    }

    /// All the positions begin a turn. For fewer there must be room.
    pub fn place(&mut self, history: HistoryId, positions: &Positions, is_whole: bool) -> Write {
        self.turn += u64::from(is_whole);
        let (turn, positions) = (self.turn, positions.iter().collect());
        let mut bytes = record(&Record::Format1 { turn, history, is_whole, positions });
        bytes.resize(bytes.len().next_multiple_of(PAGE), 0);
        if is_whole {
            self.half = self.half.max((SLACK * bytes.len()).next_power_of_two()).max(LEAST_HALF);
            self.room = self.half;
        }
        let offset = (turn % 2 + 1) as usize * self.half - self.room;
        self.room = self.room.checked_sub(bytes.len()).expect("a record stays in its half");
        Write { offset, bytes, file_length: 2 * self.half }
    }
}

impl Write {
    /// A whole file with nothing else in it. Its zeros are written, so no later flush allocates.
    pub fn as_file(&self) -> Vec<u8> {
        let mut file = vec![0; self.file_length];
        file[self.offset..][..self.bytes.len()].copy_from_slice(&self.bytes);
        file
    }

    /// What the writer does to a file, if the power lasts for `count` bytes.
    #[cfg(test)]
    pub fn apply(&self, file: &mut Vec<u8>, count: usize) {
        if file.len() == self.file_length {
            file[self.offset..][..count].copy_from_slice(&self.bytes[..count]);
        } else if count == self.bytes.len() {
            *file = self.as_file();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const HISTORY: HistoryId = HistoryId(7);

    fn at(shards: std::ops::Range<u32>, position: u64) -> Positions {
        let mut positions = Positions::default();
        shards.for_each(|shard| positions.raise(ShardId(shard), Version(position)));
        positions
    }

    #[test]
    fn no_power_cut_loses_an_earlier_flush_as_the_file_turns_and_grows() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut file, mut cursor, mut flushed) = <(Vec<u8>, Cursor, Positions)>::default();
        for step in 1..600 {
            let first = rng.random_range(0..step * 10);
            let raised = at(first..first + rng.random_range(1..600), u64::from(step) << 40);
            let mut all = flushed.clone();
            all.merge(&raised);
            let is_whole = !cursor.has_room_for(&raised);
            let mut write = cursor.place(HISTORY, if is_whole { &all } else { &raised }, is_whole);
            if rng.random_bool(0.05) {
                rng.fill(&mut write.bytes[8..]);
                write.apply(&mut file, write.bytes.len() - 1);
                cursor = parse(&file).unwrap().cursor;
            } else {
                write.apply(&mut file, write.bytes.len());
                flushed = all;
            }
            assert!(parse(&file).unwrap().positions == flushed, "at step {step}");
        }
        assert!(cursor.turn > 20 && cursor.half > LEAST_HALF);
    }

    #[test]
    fn a_record_counts_though_those_before_it_are_torn_or_missing() {
        let mut cursor = Cursor::default();
        let mut file = cursor.place(HISTORY, &at(0..3, 1), true).as_file();
        for (shard, count) in (0..).zip([0, 9, PAGE]) {
            cursor.place(HISTORY, &at(shard..shard + 1, 2), false).apply(&mut file, count);
        }
        let mut flushed = at(0..3, 1);
        flushed.merge(&at(2..3, 2));
        assert_eq!(parse(&file).unwrap().positions, flushed);
    }

    #[test]
    fn only_the_last_history_counts() {
        let mut cursor = Cursor::default();
        let mut file = cursor.place(HISTORY, &at(0..2, 9), true).as_file();
        cursor.place(HistoryId(8), &at(0..1, 3), true).apply(&mut file, PAGE);
        let found = parse(&file).unwrap();
        assert_eq!((found.history, found.positions), (HistoryId(8), at(0..1, 3)));
    }

    #[test]
    fn the_format_is_fixed_and_a_later_one_is_refused() {
        let found = parse(&record(&[0_u8, 1, 7, 1, 1, 2, 9])).unwrap();
        assert_eq!((found.history, found.positions, found.is_whole), (HISTORY, at(2..3, 9), true));
        assert_eq!(parse(&record(&[1_u8])).err(), Some(Unreadable::UnknownRecord));
    }
}
