//! Reads WAL that only the local files have. They may be recycled, cut short or damaged, so it is
//! checked as recovery would check it.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use onecopy_client::BLOCK_SIZE;

use super::page::{self, PAGE};
use super::{Segments, record};

/// Gives none unless every record that reaches into the range is whole.
pub fn read(segments: Segments, timeline: u32, range: Range<u64>) -> Option<Vec<u8>> {
    read_checked(segments, range, |start| read_page(segments, timeline, start))
}

/// Whether the files have these bytes at this LSN.
pub fn has(segments: Segments, timeline: u32, start: u64, bytes: &[u8]) -> bool {
    read_unchecked(segments, timeline, start..start + bytes.len() as u64)
        .is_some_and(|it| it == bytes)
}

/// Whatever the files have in this range.
pub fn read_unchecked(segments: Segments, timeline: u32, range: Range<u64>) -> Option<Vec<u8>> {
    let (first, mut bytes) = (range.start - range.start % PAGE, Vec::new());
    for start in (first..range.end).step_by(BLOCK_SIZE).filter(|_| !range.is_empty()) {
        bytes.extend(read_page(segments, timeline, start)?);
    }
    bytes.truncate((range.end - first) as usize);
    Some(bytes.split_off(bytes.len().min((range.start - first) as usize)))
}

/// Whether WAL goes on from this LSN to its segment's last page, or to a switch.
pub fn has_rest(segments: Segments, timeline: u32, start: u64) -> bool {
    let end = start.next_multiple_of(segments.0);
    read_page(segments, timeline, end - PAGE).is_some_and(|it| page::address(&it) == end - PAGE)
        || read(segments, timeline, start..end).is_some()
}

fn read_page(segments: Segments, timeline: u32, start: u64) -> Option<Vec<u8>> {
    let (file, mut page) = (File::open(segments.path(timeline, start)).ok()?, vec![0; BLOCK_SIZE]);
    file.read_exact_at(&mut page, segments.offset(start)).ok().map(|()| page)
}

fn read_checked(
    segments: Segments,
    range: Range<u64>,
    read: impl Fn(u64) -> Option<Vec<u8>>,
) -> Option<Vec<u8>> {
    let at = first_record(range.start, &read)?;
    let start = at - at % PAGE;
    let mut walk = Walk { segments, read, start, pages: Vec::new(), at };
    let mut previous = None;
    while walk.at < range.end {
        previous = Some(walk.pass_record(previous)?);
    }
    Some(walk.pages[(range.start - start) as usize..(range.end - start) as usize].into())
}

/// Goes back from an LSN to the first record of a page, or to that page's header.
fn first_record(limit: u64, read: impl Fn(u64) -> Option<Vec<u8>>) -> Option<u64> {
    for start in (0..=limit / PAGE).rev().map(|it| it * PAGE) {
        let page = read(start)?;
        let offset = match page::remainder(&page) {
            0 => 0,
            length => page::header_length(&page) + length.next_multiple_of(8),
        };
        if page::address(&page) == start && offset < PAGE && start + offset <= limit {
            return Some(start + offset);
        }
    }
    None
}

struct Walk<R> {
    segments: Segments,
    read: R,
    /// The LSN of the first of the `pages` that have been read.
    start: u64,
    pages: Vec<u8>,
    at: u64,
}

impl<R: Fn(u64) -> Option<Vec<u8>>> Walk<R> {
    /// Gives the record's LSN.
    fn pass_record(&mut self, previous: Option<u64>) -> Option<u64> {
        let length = record::length(self.rest_of_page(0)?);
        let (start, mut bytes) = (self.at, Vec::new());
        while bytes.len() < length {
            let missing = length - bytes.len();
            let rest = self.rest_of_page(missing as u64)?;
            let part = &rest[..missing.min(rest.len())];
            bytes.extend(part);
            self.at += part.len().next_multiple_of(8) as u64;
        }
        if !record::is_whole(&bytes) || previous.is_some_and(|it| it != record::previous(&bytes)) {
            return None;
        }
        while record::ends_segment(&bytes) && self.segments.offset(self.at) > 0 {
            self.at +=
                self.load()?.iter().try_fold(0, |count, &it| (it == 0).then_some(count + 1))?;
        }
        Some(start)
    }

    /// At a page's start it first passes the header, which must name this `remainder` of a record.
    fn rest_of_page(&mut self, remainder: u64) -> Option<&[u8]> {
        let (at, is_first) = (self.at, self.segments.offset(self.at) == 0);
        if at % PAGE == 0 {
            let page = self.load().filter(|it| page::has_header(it, at, is_first, remainder))?;
            self.at += page::header_length(page);
        }
        self.load()
    }

    fn load(&mut self) -> Option<&[u8]> {
        let offset = (self.at - self.start) as usize;
        if offset >= self.pages.len() {
            self.pages.extend((self.read)(self.at - self.at % PAGE)?);
        }
        Some(&self.pages[offset..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENTS: Segments = Segments(4 * PAGE);
    const SWITCH: usize = record::HEADER;

    /// WAL from the LSN 0 on, with records of these lengths.
    fn wal(lengths: &[usize]) -> Vec<u8> {
        let (mut wal, mut previous) = (Vec::new(), 0_u64);
        for &length in lengths {
            let kind = if length == SWITCH { 0x40 } else { 0 };
            let mut record = [length as u64, previous, kind].map(u64::to_ne_bytes).concat();
            record.resize(length, 9);
            let checksum = onecopy_wire::crc32c(&[&record[24..], &record[..20]].concat());
            record[20..24].copy_from_slice(&checksum.to_ne_bytes());
            for (word, done) in record.chunks(8).zip((0..).step_by(8)) {
                let (at, rest) = (wal.len() as u64, if done == 0 { 0 } else { length - done });
                if at % PAGE == 0 {
                    let is_first = SEGMENTS.offset(at) == 0;
                    let flags = u64::from(rest > 0) | u64::from(is_first) << 1;
                    let header =
                        [0xD116 | flags << 16, at, rest as u64, 0, 0].map(u64::to_ne_bytes);
                    wal.extend(header[..if is_first { 5 } else { 3 }].as_flattened());
                }
                previous = if done == 0 { wal.len() as u64 } else { previous };
                wal.extend(word);
            }
            let unit = if length == SWITCH { SEGMENTS.0 as usize } else { 8 };
            wal.resize(wal.len().next_multiple_of(unit), 0);
        }
        wal
    }

    fn read(wal: &[u8], range: Range<usize>) -> Option<Vec<u8>> {
        read_checked(SEGMENTS, range.start as u64..range.end as u64, |start| {
            let mut page = wal.chunks(BLOCK_SIZE).nth((start / PAGE) as usize)?.to_vec();
            page.resize(BLOCK_SIZE, 0);
            Some(page)
        })
    }

    #[test]
    fn any_range_of_whole_records_is_read() {
        let wal = wal(&[50, 8096, 8160, 20_000, 114, SWITCH, 4000, 600]);
        for start in (0..wal.len()).step_by(8) {
            let range = start..wal.len().min(start + 800);
            assert_eq!(read(&wal, range.clone()).as_deref(), Some(&wal[range]), "{start}");
        }
        assert_eq!(read(&wal, 0..wal.len() + 8), None);
    }

    #[test]
    fn a_record_that_is_damaged_or_cut_short_is_not() {
        let wal = wal(&[50, 20_000, 600]);
        assert_eq!(read(&wal[..17_000], 9000..10_000), None);
        // The second page's magic number, flags, address and remainder, and the record's bytes.
        for place in [8192, 8194, 8200, 8208, 200, 9500, 19_000] {
            let mut wal = wal.clone();
            wal[place] ^= 1;
            assert_eq!(read(&wal, 9000..10_000), None, "{place}");
        }
    }

    #[test]
    fn nor_is_one_from_before_the_file_was_recycled() {
        let (new, old) = (wal(&[400, 400]), wal(&[200, 600, 400]));
        let wal = [&new, &old[new.len()..]].concat();
        assert!(read(&wal, 0..new.len()).is_some());
        assert_eq!(read(&wal, new.len()..wal.len()), None);
    }
}
