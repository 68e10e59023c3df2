//! Tells a block that was lost, and then written by someone else, from one that never arrived.
//!
//! The place of the second has an older piece or no data, and the agent writes nothing but pieces.

use anyhow::{Result, ensure};
use onecopy_client::BLOCK_SIZE;
use onecopy_wire::ZERO_BLOCK;

use super::TAILS;
use super::piece::Piece;
use crate::instance::marks::Outside;

pub const WAY_ON: &str = "it was lost and written again, and may have had the last commits; to go \
                          on without those, export the volume, import it and rebuild";

/// Those among the consecutive blocks from `first` on, which have these bytes.
pub fn find(outside: &Outside, first: u64, bytes: &[u8]) -> Result<Vec<u64>> {
    let blocks = (first..).zip(bytes.chunks(BLOCK_SIZE));
    let others = blocks.filter(|(_, it)| *it == ZERO_BLOCK || Piece::length(it).is_none());
    let others = Vec::from_iter(others.map(|(block, _)| block));
    let Some(last) = others.last() else { return Ok(others) };
    Ok(outside.with_data(first..last + 1)?.filter(|it| others.contains(it)).collect())
}

/// Fails if one of the `rewritten` spare blocks may have had more of a run's block than the others.
pub fn check_tails(tails: &[u8], rewritten: &[u64], run: u64, number: u64) -> Result<()> {
    let header = Piece { run, number, ..Piece::default() }.encode();
    let length = |it: &[u8]| Piece::length(it).filter(|_| it[..16] == header[..16]);
    let lengths = Vec::from_iter(tails.chunks(BLOCK_SIZE).map(length));
    // The groups that fill one block take consecutive places.
    let before =
        |block| &lengths[(block - TAILS.start + TAILS.count() as u64 - 1) as usize % lengths.len()];
    ensure!(
        rewritten.iter().all(|&it| Some(before(it)) < lengths.iter().max()),
        "block {number} of its WAL is missing: {WAY_ON}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_place_after_the_longest_tail_can_have_had_more() {
        let mut tails = [ZERO_BLOCK; 16];
        for (place, length) in [(14, 10), (15, 20)] {
            let piece = Piece { run: 1, number: 7, bytes: vec![9; length], ..Piece::default() };
            tails[place] = piece.encode_with(7);
        }
        let refused = |number| {
            Vec::from_iter(
                TAILS.filter(|&it| check_tails(tails.as_flattened(), &[it], 1, number).is_err()),
            )
        };
        assert_eq!(refused(7), [TAILS.start]);
        assert_eq!(refused(8), Vec::from_iter(TAILS));
    }
}
