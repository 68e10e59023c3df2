//! The database as it was before a transaction that failed, for a reader that cannot roll that back.
//!
//! The journal has SQLite's documented format. As appends are safe here, it has one header, and
//! records up to its end.

use rustc_hash::FxHashMap;

use crate::error::{Error, Result};

/// The magic number, and a count of records that stands for "all".
const OPENING: [u8; 12] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7, 0xff, 0xff, 0xff, 0xff];
/// A record has the page's number before the page, and a checksum after it.
const WORD: usize = 4;
const CHECKSUM_STRIDE: usize = 200;
/// The number of the page that has this byte ends the records.
const LOCK_BYTE: u64 = 1 << 30;

pub struct Originals {
    /// Of the database, in bytes.
    pub length: u64,
    pub page_size: u64,
    /// By a page's index, its offset in the journal.
    offsets: FxHashMap<u64, u64>,
}

impl Originals {
    /// `read` fills a buffer from an offset of the journal, and says whether that had all of it.
    pub fn find(mut read: impl FnMut(u64, &mut [u8]) -> Result<bool>) -> Result<Self> {
        let mut header = [0; OPENING.len() + 4 * WORD];
        let is_whole = read(0, &mut header)?;
        let [seed, pages, sector_size, page_size] =
            [0, 1, 2, 3].map(|index| word(&header[OPENING.len() + index * WORD..]));
        if !is_whole || !header.starts_with(&OPENING) || !(512..=65536).contains(&page_size) {
            return Err(Error::HotJournal);
        }
        let mut record = vec![0; page_size as usize + 2 * WORD];
        let (mut at, page_size) = (u64::from(sector_size), u64::from(page_size));
        let mut offsets = FxHashMap::default();
        while read(at, &mut record)? {
            let (page, checksum) = record[WORD..].split_at(page_size as usize);
            let samples = page.iter().rev().skip(CHECKSUM_STRIDE - 1).step_by(CHECKSUM_STRIDE);
            let sum = samples.fold(seed, |sum, &byte| sum.wrapping_add(byte.into()));
            match u64::from(word(&record)).checked_sub(1) {
                Some(index) if index == LOCK_BYTE / page_size => break,
                Some(index) if sum == word(checksum) => offsets.insert(index, at + WORD as u64),
                _ => return Err(Error::HotJournal),
            };
            at += record.len() as u64;
        }
        Ok(Self { length: u64::from(pages) * page_size, page_size, offsets })
    }

    /// Where the journal has this byte of the database, unless its page is unchanged.
    pub fn in_journal(&self, offset: u64) -> Option<u64> {
        Some(self.offsets.get(&(offset / self.page_size))? + offset % self.page_size)
    }
}

fn word(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(bytes.as_chunks().0[0])
}
