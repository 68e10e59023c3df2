//! The header of a page of PostgreSQL's WAL.

use onecopy_client::BLOCK_SIZE;

pub const PAGE: u64 = BLOCK_SIZE as u64;
/// Where it has its flags, the page's own LSN, and the length of the rest of an earlier page's record.
const FLAGS: usize = 2;
pub const ADDRESS: u64 = 8;
pub const REMAINDER: u64 = 16;
const MAGIC: u16 = 0xD116;
const CONTINUES_RECORD: u16 = 1;
const HAS_LONG_HEADER: u16 = 2;
const IMAGES_ARE_REMOVABLE: u16 = 4;
const OVERWRITES_RECORD: u16 = 8;

pub fn address(page: &[u8]) -> u64 {
    u64::from_ne_bytes(*page[ADDRESS as usize..].first_chunk().expect("it has a header"))
}

pub fn remainder(page: &[u8]) -> u64 {
    u32::from_ne_bytes(*page[REMAINDER as usize..].first_chunk().expect("it has a header")).into()
}

/// Whether it can be the page at this LSN, which may be a segment's first.
pub fn has_header(page: &[u8], start: u64, is_first: bool, rest_of_record: u64) -> bool {
    let expected =
        u16::from(is_first) * HAS_LONG_HEADER + u16::from(rest_of_record > 0) * CONTINUES_RECORD;
    page.starts_with(&MAGIC.to_ne_bytes())
        && flags(page) & !IMAGES_ARE_REMOVABLE == expected
        && (address(page), remainder(page)) == (start, rest_of_record)
}

pub fn header_length(page: &[u8]) -> u64 {
    if flags(page) & HAS_LONG_HEADER != 0 { 40 } else { 24 }
}

/// Whether a recovery gave up the record that reached into this page.
pub fn ends_torn_record(page: &[u8]) -> bool {
    flags(page) & OVERWRITES_RECORD != 0
}

fn flags(page: &[u8]) -> u16 {
    u16::from_ne_bytes([page[FLAGS], page[FLAGS + 1]])
}
