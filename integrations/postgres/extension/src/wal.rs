//! Checks WAL that was read from a local file against what the volume has.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use onecopy_postgres_channel::{Request, Seal};
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};

use crate::agent::Agent;

const PAGE: u64 = BLOCK_SIZE as u64;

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
                return Ok(false);
            }
        }
        Ok(true)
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
