//! Checks WAL that was read from a local file against what the volume has.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use onecopy_postgres_channel::{Request, Seal};
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};

use crate::agent::Agent;

const PAGE: u64 = BLOCK_SIZE as u64;
/// The length of a record that ends its segment, and its kind and resource manager.
const SWITCH: (usize, [u8; 2]) = (24, [0x40, 0]);

/// A file of the WAL.
pub struct Segment<'a> {
    pub path: &'a str,
    pub timeline: u32,
    /// The LSN of its first byte.
    pub start: u64,
}

impl Agent {
    /// Whether the bytes from this offset on agree with the volume, as far as that has them.
    pub fn agrees(&self, segment: &Segment<'_>, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        let end = offset + bytes.len() as u64;
        let pages = (offset - offset % PAGE..end).step_by(BLOCK_SIZE);
        let seals = self.seals(segment.timeline, segment.start + offset, pages.clone().count());
        for (first, seal) in pages.zip(seals) {
            if seal == Seal::LOST {
                return Err(io::Error::other("the volume has lost a part of it"));
            }
            let (from, to) = (first.max(offset), end.min(first + PAGE));
            let (mut page, part) = (ZERO_BLOCK, (from - first) as usize..(to - first) as usize);
            // A seal may cover more than was read.
            if part.start > 0 || part.end < seal.length() {
                File::open(segment.path)?.read_at(&mut page, first)?;
            }
            page[part].copy_from_slice(&bytes[(from - offset) as usize..(to - offset) as usize]);
            if !seal.fits(&page) {
                return self.is_padding(segment, first);
            }
        }
        Ok(true)
    }

    /// The LSN of the first page in this range of one segment, of which the volume has lost a part.
    pub fn first_lost(&self, timeline: u32, range: Range<u64>) -> Option<u64> {
        let mut pages = (range.start - range.start % PAGE..range.end).step_by(BLOCK_SIZE);
        let seals = self.seals(timeline, range.start, pages.clone().count());
        pages.nth(seals.iter().position(|&it| it == Seal::LOST)?)
    }

    /// Whether the volume's WAL leaves the segment before this page. Nothing reads the rest, in which
    /// sound copies differ: a recycled file keeps its old bytes if the zeros were cut off.
    fn is_padding(&self, segment: &Segment<'_>, offset: u64) -> io::Result<bool> {
        let (Ok(file), mut page) = (File::open(segment.path), ZERO_BLOCK) else { return Ok(false) };
        let seals = self.seals(segment.timeline, segment.start, (offset / PAGE) as usize);
        for (first, seal) in (0..).step_by(BLOCK_SIZE).zip(seals) {
            file.read_at(&mut page, first)?;
            if has_switch(&page) && seal.length() == BLOCK_SIZE && seal.fits(&page) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn seals(&self, timeline: u32, lsn: u64, count: usize) -> Vec<Seal> {
        let mut seals = Vec::new();
        while seals.len() < count {
            let lsn = lsn + seals.len() as u64 * PAGE;
            let count = (count - seals.len()).min(BLOCK_SIZE / size_of::<Seal>());
            let request = Request::Seals { timeline, lsn, count: count as u32 };
            let letter = self.wait(self.slot(request).post());
            seals.extend(letter.bytes.as_chunks().0[..count].iter().map(Seal::from_bytes));
        }
        seals
    }
}

/// Whether a page that was written to its end has its segment's last record, or follows that.
fn has_switch(page: &[u8]) -> bool {
    let length = |at: usize| u32::from_ne_bytes(page.as_chunks().0[at / 4]) as usize;
    let has_long_header = u16::from_ne_bytes([page[2], page[3]]) & 2 != 0;
    let mut at = if has_long_header { 40 } else { 24 } + length(16).next_multiple_of(8);
    while at < BLOCK_SIZE {
        let is_switch = length(at) == SWITCH.0 && page.get(at + 16..at + 18) == Some(&SWITCH.1);
        // Only a switch leaves zeros, and its record may have begun on the page before.
        if is_switch || length(at) == 0 {
            return true;
        }
        at += length(at).next_multiple_of(8);
    }
    false
}
