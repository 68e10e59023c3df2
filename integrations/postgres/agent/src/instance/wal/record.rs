//! The header of a record of PostgreSQL's WAL.

use std::ops::Range;

/// Where it has the LSN of the record before it, its kind, and its checksum, which is last.
pub const PREVIOUS: Range<usize> = 8..16;
const INFO: usize = 16;
const MANAGER: usize = 17;
pub const CHECKSUM: usize = 20;
pub const HEADER: usize = 24;
const SWITCH: (u8, u8) = (0, 0x40);

pub fn length(record: &[u8]) -> usize {
    u32::from_ne_bytes(*record.first_chunk().expect("it is aligned")) as usize
}

pub fn previous(record: &[u8]) -> u64 {
    u64::from_ne_bytes(record[PREVIOUS].try_into().expect("it has a header"))
}

/// Whether these bytes are one record with the right checksum.
pub fn is_whole(record: &[u8]) -> bool {
    record.split_at_checked(HEADER).is_some_and(|(header, rest)| {
        let (covered, checksum) = header.split_at(CHECKSUM);
        onecopy_wire::crc32c(&[rest, covered].concat()).to_ne_bytes() == checksum
    })
}

/// Whether only zeros follow it in its segment.
pub fn ends_segment(record: &[u8]) -> bool {
    (record[MANAGER], record[INFO] & 0xf0) == SWITCH
}
