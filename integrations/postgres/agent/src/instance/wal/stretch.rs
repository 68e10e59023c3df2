//! Finds the last whole record in consecutive pieces. PostgreSQL may write over what follows it.

use std::collections::VecDeque;

use super::page::{self, PAGE};
use super::piece::Piece;

/// Pieces of one timeline, each of which starts where the last ended.
pub struct Stretch {
    /// Those that have not been taken. The last always stays.
    pieces: VecDeque<Piece>,
    /// No record before this LSN is torn. A record or a page starts here.
    whole: u64,
    /// That of the piece before the last. A run's own WAL starts with its first or second piece.
    earlier_run: u64,
}

impl Stretch {
    pub fn new(first: Piece) -> Self {
        Self { whole: first.start, earlier_run: first.run, pieces: [first].into() }
    }

    pub fn last(&self) -> &Piece {
        self.pieces.back().expect("the last stays")
    }

    pub fn is_continued_by(&self, next: &Piece) -> bool {
        (next.timeline, next.start) == (self.last().timeline, self.last().end())
            && (next.run == self.earlier_run || !self.is_passed_by(next))
    }

    /// Whether the piece starts with a record that follows one in the torn record's place. A standby
    /// of 0.4.0 left out the records that ended there.
    fn is_passed_by(&self, next: &Piece) -> bool {
        let rest = |at: u64| next.bytes.get((at - next.start) as usize..)?.first_chunk::<8>();
        let past_header = |at: u64| match at % PAGE {
            0 => Some(at + page::header_length(rest(at)?)),
            _ => Some(at),
        };
        let previous = past_header(next.start).and_then(|at| past_header(at + 8)).and_then(rest);
        previous
            .is_some_and(|&it| (self.whole_until()..next.start).contains(&u64::from_ne_bytes(it)))
    }

    pub fn push(&mut self, next: Piece) {
        assert!(self.is_continued_by(&next));
        self.earlier_run = self.last().run;
        self.pieces.push_back(next);
    }

    /// Takes pieces that have nothing of a torn record, whatever follows.
    pub fn take_settled(&mut self) -> Vec<Piece> {
        self.whole = self.whole_until();
        let settled = self.pieces.partition_point(|it| it.end() < self.whole);
        self.pieces.drain(..settled).collect()
    }

    /// The pieces of whole records, and those of the torn one.
    pub fn finish(self) -> [Vec<Piece>; 2] {
        let (at, mut parts) = (self.whole_until(), [Vec::new(), Vec::new()]);
        for mut piece in self.pieces {
            let start = at.clamp(piece.start, piece.end());
            let bytes = piece.bytes.split_off((start - piece.start) as usize);
            parts[1].push(Piece { start, bytes, ..piece });
            parts[0].push(piece);
        }
        parts.iter_mut().for_each(|part| part.retain(|it| !it.bytes.is_empty()));
        parts
    }

    /// Lengths alone tell it, as each byte was valid WAL when it was stored.
    fn whole_until(&self) -> u64 {
        let end = self.last().end();
        for page in (self.whole / PAGE..end.div_ceil(PAGE)).rev().map(|it| it * PAGE) {
            let limit = end.min(page + PAGE);
            let first = if page < self.whole { Some(self.whole) } else { self.first_record(page) };
            let Some(mut next) = first.filter(|&it| it <= limit) else { continue };
            while next < limit
                && let Some(length) = self.bytes(next).map(u32::from_ne_bytes)
            {
                match next + u64::from(length).next_multiple_of(8) {
                    // Zeros fill the rest of a segment that was ended early.
                    _ if length == 0 => return limit,
                    after if after <= limit => next = after,
                    _ => break,
                }
            }
            return next;
        }
        self.whole
    }

    /// It is past the page's end if no record starts there. Gives none if the header is cut short.
    fn first_record(&self, page: u64) -> Option<u64> {
        if u64::from_ne_bytes(self.bytes(page + page::ADDRESS)?) != page {
            return Some(page);
        }
        let header = page::header_length(&self.bytes::<8>(page)?);
        let remainder = u64::from(u32::from_ne_bytes(self.bytes(page + page::REMAINDER)?));
        Some(page + header + remainder.next_multiple_of(8))
    }

    /// No field lies in two pieces, as both are aligned.
    fn bytes<const N: usize>(&self, at: u64) -> Option<[u8; N]> {
        let piece = self.pieces.get(self.pieces.partition_point(|it| it.end() <= at))?;
        piece.bytes[at.checked_sub(piece.start)? as usize..].first_chunk().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// WAL from the LSN `PAGE` on, and where each record starts and ends.
    fn wal(lengths: &[u32]) -> (Vec<u8>, Vec<(u64, u64)>) {
        let (mut words, mut records) = (Vec::<u64>::new(), Vec::new());
        let lsn = |words: &Vec<u64>| PAGE + 8 * words.len() as u64;
        for length in lengths.iter().map(|&it| u64::from(it)) {
            let mut start = 0;
            for done in (0..length).step_by(8) {
                if lsn(&words) % PAGE == 0 {
                    words.extend([1, lsn(&words), if done == 0 { 0 } else { length - done }]);
                }
                start = if done == 0 { lsn(&words) } else { start };
                words.push(if done == 0 { length } else { done % 16 });
            }
            records.push((start, lsn(&words)));
        }
        (words.into_iter().flat_map(u64::to_le_bytes).collect(), records)
    }

    #[test]
    fn wherever_the_wal_is_cut_only_its_last_record_is_torn() {
        let (bytes, records) = wal(&[50, 8112, 30, 20_000, 114, 4000, 600, 24]);
        for length in (8..=bytes.len()).step_by(8) {
            let mut pieces = bytes[..length]
                .chunks(1000)
                .zip((PAGE..).step_by(1000))
                .map(|(bytes, start)| Piece { start, bytes: bytes.into(), ..Piece::default() });
            let (mut stretch, mut whole) = (Stretch::new(pieces.next().unwrap()), Vec::new());
            for piece in pieces {
                stretch.push(piece);
                whole.extend(stretch.take_settled());
            }
            let [rest, torn] = stretch.finish();
            whole.extend(rest);
            assert!(whole.iter().chain(&torn).flat_map(|it| &it.bytes).eq(&bytes[..length]));

            let (until, end) = (whole.last().map_or(PAGE, Piece::end), PAGE + length as u64);
            for &(start, after) in &records {
                assert!(if after <= end { after <= until } else { until <= start }, "{length}");
            }
        }
    }

    #[test]
    fn a_later_run_continues_a_torn_record_unless_it_starts_another() {
        let (bytes, records) = wal(&[50, 20_000]);
        let piece = |run, range: std::ops::Range<usize>| {
            let start = PAGE + range.start as u64;
            Piece { run, start, bytes: bytes[range].into(), ..Piece::default() }
        };
        // Where the log ends, and how far on a record that starts there names the one before it.
        for (end, previous) in [(1000, 8), (8184, 32), (8192, 32)] {
            // A start gives its own id to the piece that the last run was filling.
            for run_of_last in [1, 2] {
                let mut stretch = Stretch::new(piece(1, 0..800));
                stretch.push(piece(run_of_last, 800..end));
                let mut next = piece(2, end..end + 64);
                assert!(stretch.is_continued_by(&next));
                for (record, is_continued) in [(0, true), (1, false)] {
                    next.bytes[previous..][..8].copy_from_slice(&records[record].0.to_ne_bytes());
                    assert_eq!(stretch.is_continued_by(&next), is_continued);
                }
            }
        }
    }
}
