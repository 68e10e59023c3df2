//! The pages that a journal would put back, for a reader that does not roll it back.
//!
//! The journal has SQLite's documented format. As appends are safe here, it has one header, and
//! records up to its end.

use onecopy_client::Volume;

use crate::blocks::BLOCK;
use crate::control::File;
use crate::error::{Error, Result};

/// The magic number, and a count of records that stands for "all".
const OPENING: [u8; 12] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7, 0xff, 0xff, 0xff, 0xff];
/// A record has the page's number before the page, and a checksum after it.
const WORD: usize = 4;
const CHECKSUM_STRIDE: usize = 200;
/// The number of the page that has this byte ends the records.
const LOCK_BYTE: u64 = 1 << 30;

pub struct Originals<'a> {
    /// In bytes, before the transaction.
    pub database_length: u64,
    volume: &'a Volume,
    journal_length: u64,
    page_size: u64,
    checksum_seed: u32,
    /// Where the next record begins, and the bytes from there to the end of a block.
    offset: u64,
    buffered: Vec<u8>,
}

impl<'a> Originals<'a> {
    pub fn open(volume: &'a Volume, journal_length: u64) -> Result<Self> {
        let header = volume.scan(File::Journal.block(0))?;
        if header.iter().all(|&byte| byte == 0) {
            return Err(Error::JournalMissing);
        }
        let [checksum_seed, pages, sector_size, page_size] =
            [0, 1, 2, 3].map(|index| word(&header[OPENING.len() + index * WORD..]));
        let (offset, page_size) = (u64::from(sector_size), u64::from(page_size));
        if !header.starts_with(&OPENING) || offset != BLOCK || !(512..=65536).contains(&page_size) {
            return Err(Error::HotJournal);
        }
        let (database_length, buffered) = (u64::from(pages) * page_size, Vec::new());
        Ok(Self {
            database_length,
            volume,
            journal_length,
            page_size,
            checksum_seed,
            offset,
            buffered,
        })
    }

    /// A page's offset in the database, and its bytes.
    pub fn next_page(&mut self) -> Result<Option<(u64, Vec<u8>)>> {
        let size = self.page_size as usize + 2 * WORD;
        if self.offset + size as u64 > self.journal_length {
            return Ok(None);
        }
        while self.buffered.len() < size {
            let index = (self.offset + self.buffered.len() as u64) / BLOCK;
            self.buffered.extend(self.volume.scan(File::Journal.block(index))?.iter());
        }
        let (number, checksum) = (word(&self.buffered), word(&self.buffered[size - WORD..]));
        let page = self.buffered[WORD..size - WORD].to_vec();
        self.buffered.drain(..size);
        self.offset += size as u64;
        let samples = page.iter().rev().skip(CHECKSUM_STRIDE - 1).step_by(CHECKSUM_STRIDE);
        let sum = samples.fold(self.checksum_seed, |sum, &byte| sum.wrapping_add(byte.into()));
        match u64::from(number).checked_sub(1) {
            Some(index) if index == LOCK_BYTE / self.page_size => Ok(None),
            Some(index) if sum == checksum => Ok(Some((index * self.page_size, page))),
            _ => Err(Error::JournalMissing),
        }
    }
}

/// Fails if the header is gone, or `with_records` any of those. SQLite would take such a gap for the
/// journal's end, and leave the rest of the transaction standing.
pub fn require_whole(volume: &Volume, journal_length: u64, with_records: bool) -> Result<()> {
    let mut originals = match Originals::open(volume, journal_length) {
        // Only SQLite can judge a header of another form.
        Err(Error::HotJournal) => return Ok(()),
        opened => opened?,
    };
    while with_records && originals.next_page()?.is_some() {}
    Ok(())
}

fn word(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(bytes.as_chunks().0[0])
}
