//! Makes blocks that the log has lost again, from the local files.

use anyhow::Result;

use super::piece::{CAPACITY, Piece};
use super::{Chunks, Segments, history, local};
use crate::instance::blocks::Blocks;

/// The least that a piece has, as WAL is aligned.
const LEAST: usize = 8;

/// The pieces between two, if the files have those two as well, and whole records in between.
pub fn pieces(segments: Segments, before: &Piece, after: &Piece) -> Option<Vec<Piece>> {
    let is_local = |it: &Piece| local::has(segments, it.timeline, it.start, &it.bytes);
    let goes_on = before.timeline == after.timeline && before.end() < after.start;
    // An earlier segment may have been removed. Then only the piece after shows whose file this is.
    let begins_file = segments.offset(before.end()) == 0 && !after.bytes.is_empty();
    if !goes_on || !(begins_file || is_local(before)) || !is_local(after) {
        return None;
    }
    cut(segments, &local::read(segments, after.timeline, before.end()..after.start)?, before, after)
}

/// The lost pieces may have been cut elsewhere, but there must be as many.
fn cut(segments: Segments, mut bytes: &[u8], before: &Piece, after: &Piece) -> Option<Vec<Piece>> {
    let mut pieces = Vec::new();
    for number in before.number + 1..after.number {
        let for_later = LEAST * (after.number - number - 1) as usize;
        let start = after.start - bytes.len() as u64;
        let room = CAPACITY.min((segments.0 - segments.offset(start)) as usize);
        let length = bytes.len().checked_sub(for_later).filter(|&it| it > 0)?.min(room);
        pieces.push(Piece { number, start, bytes: bytes.split_off(..length)?.into(), ..*after });
    }
    bytes.is_empty().then_some(pieces)
}

/// Takes them into the log. A crash leaves smaller gaps, and none of them beside a piece that was cut
/// otherwise.
pub fn store(blocks: &mut Blocks, chunks: &Chunks, pieces: &[Piece]) -> Result<()> {
    let places = pieces.iter().map(|it| chunks.append(blocks, it)).collect::<Result<Vec<_>>>()?;
    // An old piece could turn up: its chunk was not found, or its good copy was out of reach.
    places.iter().try_for_each(|&place| blocks.write(place, &[]))?;
    blocks.sync()?;
    places.iter().zip(pieces).try_for_each(|(&place, it)| blocks.write(place, &it.encode()))?;
    blocks.sync()?;
    let (first, last) = (pieces[0].number, chunks.last() - 1);
    crate::log(format_args!(
        "blocks {first} to {last} of the WAL were lost, and are taken from pg_wal"
    ));
    Ok(())
}

/// A promotion copies a gap as zeros. This fills them in, if the parent's file has been mended since.
pub fn copy(segments: Segments, (parent, end): (u32, u64), pieces: &mut [Piece]) -> Result<()> {
    let switches = history::switches(pieces[0].timeline)?.unwrap_or_default();
    let end = switches.iter().find(|it| it.0 == parent).map_or(0, |it| it.1.min(end));
    for piece in pieces.iter_mut().filter(|it| it.start < end) {
        let range = piece.start..piece.end().min(end);
        let copy = &mut piece.bytes[..(range.end - range.start) as usize];
        if !local::has(segments, parent, range.start, copy)
            && let Some(whole) = local::read(segments, parent, range)
            && copy.iter().zip(&whole).all(|(&ours, &theirs)| ours == theirs || ours == 0)
        {
            copy.copy_from_slice(&whole);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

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
