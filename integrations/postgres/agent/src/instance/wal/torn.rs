//! Finds out whether the local files have later WAL in the place of a torn record.
//!
//! PostgreSQL goes on from the record's start, or from one of its later pages, which it marks.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use onecopy_client::BLOCK_SIZE;

use super::Segments;
use super::page::{self, PAGE};
use super::piece::Piece;
use super::record::{self, HEADER, PREVIOUS};
use crate::instance::layout::unless_missing;

/// The LSN from which these pieces, of one torn record, must not be written.
pub fn replaced_from(segments: Segments, torn: &[Piece]) -> Result<u64> {
    let (Some(first), Some(last)) = (torn.first(), torn.last()) else { return Ok(u64::MAX) };
    let read = |start| {
        let path = segments.path(first.timeline, start);
        read_page(&path, segments.offset(start), start).context(path)
    };
    let bytes = torn.iter().flat_map(|it| &it.bytes);
    let on_first_page = bytes.take((first.start.next_multiple_of(PAGE) - first.start) as usize);
    let previous = Vec::from_iter(on_first_page.copied().take(PREVIOUS.end).skip(PREVIOUS.start));
    if has_record(first.start, &previous, read)? {
        return Ok(first.start);
    }
    for start in (first.start.next_multiple_of(PAGE)..last.end()).step_by(BLOCK_SIZE) {
        if read(start)?.is_some_and(|it| page::ends_torn_record(&it)) {
            return Ok(start);
        }
    }
    Ok(u64::MAX)
}

/// Whether recovery would get past the record at this LSN. A recycled file has valid records too,
/// but those follow another `previous`.
fn has_record(
    mut at: u64,
    previous: &[u8],
    read: impl Fn(u64) -> Result<Option<Vec<u8>>>,
) -> Result<bool> {
    let mut record = Vec::new();
    while let Some(page) = read(at - at % PAGE)? {
        if !record.is_empty() && page::ends_torn_record(&page) {
            return Ok(true);
        }
        record.extend(&page[(at % PAGE).max(page::header_length(&page)) as usize..]);
        let length = record::length(&record);
        if length < HEADER || !record[PREVIOUS.start..].starts_with(previous) {
            break;
        } else if length <= record.len() {
            return Ok(record::is_whole(&record[..length]));
        }
        at = (at + 1).next_multiple_of(PAGE);
    }
    Ok(false)
}

/// Gives none unless the file has the page with this LSN.
fn read_page(path: &str, offset: u64, start: u64) -> Result<Option<Vec<u8>>> {
    let Some(file) = unless_missing(File::open(path))? else { return Ok(None) };
    if file.metadata()?.len() < offset + PAGE {
        return Ok(None);
    }
    let mut page = vec![0; BLOCK_SIZE];
    file.read_exact_at(&mut page, offset)?;
    Ok((page::address(&page) == start).then_some(page))
}

#[cfg(test)]
mod tests {
    use super::record::CHECKSUM;
    use super::*;

    const START: u64 = 2 * PAGE - 64;
    const BEFORE: [u8; 8] = (START - 48).to_ne_bytes();

    /// The second and third pages of a file, with a record of this length at [`START`].
    fn pages(length: u32) -> [Vec<u8>; 2] {
        let mut record = [&length.to_ne_bytes()[..], &[7; 4], &BEFORE].concat();
        record.resize(length as usize, 9);
        let checksum = onecopy_wire::crc32c(&[&record[HEADER..], &record[..CHECKSUM]].concat());
        record[CHECKSUM..HEADER].copy_from_slice(&checksum.to_ne_bytes());
        record.resize(BLOCK_SIZE, 0);
        let (first, rest) = record.split_at(64);
        [[&[0; BLOCK_SIZE - 64], first].concat(), [&[0; 24], rest, &[0; 40]].concat()]
    }

    fn is_found(pages: &[Vec<u8>], previous: &[u8]) -> bool {
        let read = |start| Ok(pages.get((start / PAGE - 1) as usize).cloned());
        has_record(START, previous, read).unwrap()
    }

    #[test]
    fn only_what_recovery_gets_past_takes_a_torn_records_place() {
        for length in [30, 64, 65, 500] {
            let mut pages = pages(length);
            assert!(is_found(&pages, &BEFORE) && is_found(&pages, &[]));
            assert!(!is_found(&pages, &[1; 8]), "it is from before the file was recycled");
            assert_eq!(is_found(&pages[..1], &BEFORE), length <= 64);
            pages[0][BLOCK_SIZE - 64 + HEADER] ^= 1;
            assert!(!is_found(&pages, &BEFORE));
            pages[1][2..4].copy_from_slice(&8_u16.to_ne_bytes());
            assert_eq!(is_found(&pages, &BEFORE), length > 64, "a recovery gave it up");
        }
    }
}
