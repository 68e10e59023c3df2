//! Makes blocks that the log has lost again, from the local files.

use anyhow::{Context, Result};

use super::chunks::CHUNK;
use super::piece::{CAPACITY, Piece};
use super::tally::Tally;
use super::{Chunks, Segments, history, local, record};
use crate::instance::blocks::Blocks;

/// The least that a piece has, as WAL is aligned.
const LEAST: usize = 8;
/// Bytes that are read at once for a tally.
const MOST_READ: usize = 1 << 20;

/// The pieces between two, if the files have those two as well, and whole records in between that are
/// linked to one of the log's in `tie`. Another host's file may agree with zeros, or with nothing.
pub fn pieces(
    segments: Segments,
    before: &Piece,
    after: &Piece,
    tie: &Piece,
) -> Option<Vec<Piece>> {
    if !has_edges(segments, before, after) || !is_local(segments, tie) {
        return None;
    }
    let record = whole_record(tie)?;
    let start = record.min(before.end());
    let bytes = local::read(segments, after.timeline, start..after.start.max(record + 1))?;
    let gap = (before.end() - start) as usize..(after.start - start) as usize;
    cut(segments, &bytes[gap], before, after)
}

/// The same, if the files' bytes lead to the tally of a `later` piece, from its origin or from the
/// tally of an `earlier` one. That also vouches for a torn record, and needs no whole one.
pub fn tallied_pieces(
    segments: Segments,
    [before, after]: [&Piece; 2],
    earlier: Option<&Piece>,
    later: &Piece,
) -> Option<Vec<Piece>> {
    let goal = later.tally.filter(|it| it.origin <= before.end())?;
    let is_same_count = |it: &&Piece| {
        (it.run, it.timeline, it.tally.map(|it| it.origin))
            == (later.run, later.timeline, Some(goal.origin))
    };
    let (mut tally, start) = match earlier.filter(is_same_count) {
        Some(earlier) => (earlier.tally?, earlier.end()),
        None => (Tally::at(goal.origin), goal.origin),
    };
    let is_around = start <= before.end() && after.start <= later.end();
    if !is_around || later.timeline != after.timeline || !has_edges(segments, before, after) {
        return None;
    }
    for part in (start..later.end()).step_by(MOST_READ) {
        let end = later.end().min(part + MOST_READ as u64);
        tally.add(&local::read_unchecked(segments, later.timeline, part..end)?);
    }
    let gap = || local::read_unchecked(segments, after.timeline, before.end()..after.start);
    cut(segments, &(tally == goal).then(gap)??, before, after)
}

fn has_edges(segments: Segments, before: &Piece, after: &Piece) -> bool {
    let goes_on = before.timeline == after.timeline && before.end() < after.start;
    // An earlier segment may have been removed.
    let begins_file = segments.offset(before.end()) == 0;
    goes_on && (begins_file || is_local(segments, before)) && is_local(segments, after)
}

fn is_local(segments: Segments, piece: &Piece) -> bool {
    local::has(segments, piece.timeline, piece.start, &piece.bytes)
}

/// Whether a later piece shows whose WAL is in the gap that ends at `after`.
pub fn ties_from_after(piece: &Piece, after: &Piece) -> bool {
    piece.timeline == after.timeline && piece.start >= after.start && whole_record(piece).is_some()
}

/// Whether the piece before it does. Two hosts' WAL parts only where a run's own begins, and a run
/// that follows a crash makes a checkpoint there before it commits.
pub fn ties_from_before(before: &Piece, after: &Piece, redo: u64) -> bool {
    before.run == after.run && before.start > redo && whole_record(before).is_some()
}

/// The LSN of the first record that lies wholly in this piece, and in one page.
fn whole_record(piece: &Piece) -> Option<u64> {
    (0..=piece.bytes.len().checked_sub(record::HEADER)?).step_by(LEAST).find_map(|at| {
        let end = at + record::length(&piece.bytes[at..]);
        record::is_whole(piece.bytes.get(at..end)?).then(|| piece.start + at as u64)
    })
}

/// The lost pieces may have been cut elsewhere, but there must be as many.
fn cut(segments: Segments, mut bytes: &[u8], before: &Piece, after: &Piece) -> Option<Vec<Piece>> {
    let mut pieces = Vec::new();
    for number in before.number + 1..after.number {
        let for_later = LEAST * (after.number - number - 1) as usize;
        let start = after.start - bytes.len() as u64;
        let room = CAPACITY.min((segments.0 - segments.offset(start)) as usize);
        let length = bytes.len().checked_sub(for_later).filter(|&it| it > 0)?.min(room);
        let bytes = bytes.split_off(..length)?.into();
        pieces.push(Piece { number, start, bytes, tally: None, ..*after });
    }
    bytes.is_empty().then_some(pieces)
}

/// Writes them to their places. A crash leaves smaller gaps, and none of them beside a piece that was
/// cut otherwise.
pub fn store(blocks: &mut Blocks, places: &[u64], pieces: &[Piece]) -> Result<()> {
    // An old piece could turn up: its chunk was not found, or its good copy was out of reach.
    places.iter().try_for_each(|&place| blocks.write(place, &[]))?;
    blocks.sync()?;
    places.iter().zip(pieces).try_for_each(|(&place, it)| blocks.write(place, &it.encode()))?;
    blocks.sync()?;
    let (first, last) = (pieces[0].number, pieces[pieces.len() - 1].number);
    crate::log(format_args!(
        "blocks {first} to {last} of the WAL were lost, and are taken from pg_wal"
    ));
    Ok(())
}

/// A promotion copies a gap as zeros. This fills them in, if the parent's file has been mended since.
/// Gives the pieces that it has changed.
pub fn copy(
    segments: Segments,
    (parent, end): (u32, u64),
    pieces: &mut [Piece],
) -> Result<Vec<Piece>> {
    let switches = history::switches(pieces[0].timeline)?.unwrap_or_default();
    let end = switches.iter().find(|it| it.0 == parent).map_or(0, |it| it.1.min(end));
    let mut filled = Vec::new();
    for piece in pieces.iter_mut().filter(|it| it.start < end) {
        let range = piece.start..piece.end().min(end);
        let copy = &mut piece.bytes[..(range.end - range.start) as usize];
        if !local::has(segments, parent, range.start, copy)
            && let Some(whole) = local::read(segments, parent, range)
            && copy.iter().zip(&whole).all(|(&ours, &theirs)| ours == theirs || ours == 0)
        {
            copy.copy_from_slice(&whole);
            filled.push(piece.clone());
        }
    }
    Ok(filled)
}

/// Writes those over their blocks' first bytes. A later start may lack the files that vouch for them.
pub fn store_copy(blocks: &mut Blocks, chunks: &Chunks, filled: &[Piece]) -> Result<()> {
    for piece in filled {
        let fork = chunks.fork(piece.number).expect("it is in the log");
        let place = blocks.locate(fork, (piece.number % CHUNK) as u32)?;
        let mut block = blocks.read(place..place + 1)?;
        let old =
            Piece::decode(&block).filter(|it| (it.number, it.start) == (piece.number, piece.start));
        let mut whole =
            old.with_context(|| format!("block {} of its WAL is missing", piece.number))?;
        whole.bytes[..piece.bytes.len()].copy_from_slice(&piece.bytes);
        let bytes = whole.encode();
        block[..bytes.len()].copy_from_slice(&bytes);
        blocks.write(place, &block)?;
        blocks.sync()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_record_that_no_other_host_has_ties_a_file_to_the_log() {
        let mut record = [24, 8, 0].map(u64::to_ne_bytes).concat();
        let checksum = onecopy_wire::crc32c(&record[..record::CHECKSUM]);
        record[record::CHECKSUM..].copy_from_slice(&checksum.to_ne_bytes());
        let after = Piece { start: 80, ..Piece::default() };
        let piece = |start, bytes: &[u8]| Piece { start, bytes: bytes.into(), ..after };
        assert!(ties_from_after(&piece(80, &[&[9; 16], &record[..]].concat()), &after));
        assert!(!ties_from_after(&piece(72, &record), &after));
        assert!(!ties_from_after(&Piece { timeline: 1, ..piece(80, &record) }, &after));
        assert!(ties_from_before(&piece(16, &record), &after, 8));
        assert!(!ties_from_before(&piece(16, &record), &after, 16));
        assert!(!ties_from_before(&Piece { run: 1, ..piece(16, &record) }, &after, 8));
        for bytes in [&[], &[0; 48][..], &[9; 48], &record[..16]] {
            assert!(!ties_from_after(&piece(80, bytes), &after));
            assert!(!ties_from_before(&piece(16, bytes), &after, 8));
        }
    }

    #[test]
    fn a_gap_gets_as_many_pieces_as_it_had_and_each_is_in_one_segment() {
        let lengths = |length: usize| {
            let after = Piece { number: 4, start: length as u64, ..Piece::default() };
            let pieces = cut(Segments(1 << 14), &vec![9; length], &Piece::default(), &after)?;
            assert!(pieces.iter().map(|it| it.number).eq(1..4));
            assert!(pieces.windows(2).all(|it| it[0].end() == it[1].start));
            Some(Vec::from_iter(pieces.iter().map(|it| it.bytes.len())))
        };
        assert_eq!(lengths(24).unwrap(), [8; 3]);
        assert_eq!(lengths(CAPACITY + 80).unwrap(), [CAPACITY, 72, 8]);
        assert_eq!(lengths(1 << 14).unwrap(), [CAPACITY, CAPACITY, 64]);
        assert_eq!([16, (1 << 14) + 8].map(lengths), [None, None]);
    }
}
