//! The heads and pages of format 1: one copy of each, under a CRC-32C.

use std::thread;

use onecopy_wire::{BLOCK_SIZE, crc32c};

use crate::device::{Buffer, Device, Slot, read_any};
use crate::error::Unusable;
use crate::format::{HEAD_MAGIC, PAGE_MAGIC, PAGES_AHEAD, claimed_format};
use crate::journal::{ReadAhead, Visit};

const HEADER: usize = 56;
const PAGE_BYTES: u64 = (BLOCK_SIZE - HEADER) as u64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Position {
    offset: u64,
    slot: Slot,
    /// The CRC of the page before.
    link: u32,
}

impl Position {
    fn page(self) -> u64 {
        self.offset / PAGE_BYTES
    }

    /// Where its byte is in a head or a page.
    fn in_slot(self) -> usize {
        HEADER + (self.offset % PAGE_BYTES) as usize
    }
}

pub struct Head {
    pub slot: Slot,
    pub commit: u64,
    pub start: Position,
    pub end: Position,
    pub bytes: Box<Buffer>,
}

impl Head {
    pub fn decode(slot: Slot, bytes: Box<Buffer>) -> Option<Self> {
        let bytes = intact(bytes, HEAD_MAGIC)?;
        let position = |at| Position {
            offset: u64_at(&bytes, at),
            slot: u32_at(&bytes, at + 8),
            link: u32_at(&bytes, at + 12),
        };
        let (commit, start, end) = (u64_at(&bytes, 16), position(24), position(40));
        (commit.max(end.offset) < u64::MAX / 2).then_some(Self { slot, commit, start, end, bytes })
    }

    /// Visits each commit's entries from `at` on. Returns the slots of the pages read.
    pub fn read_journal(
        &self,
        device: &dyn Device,
        mut at: Position,
        visit: Visit<'_>,
    ) -> Result<Vec<Slot>, Unusable> {
        let (mut pages, mut stream) = (Vec::new(), Vec::new());
        thread::scope(|scope| {
            let mut ahead = ReadAhead::new(scope, device);
            while at.page() < self.end.page() {
                let accept = |it| intact(it, PAGE_MAGIC).filter(|it| u32_at(it, 16) == at.link);
                let page = match ahead.take(at.page(), at.slot).and_then(accept) {
                    Some(page) => page,
                    None => read_any(device, &[at.slot], accept)?.ok_or(Unusable::BROKEN_CHAIN)?,
                };
                let later = at.page() + PAGES_AHEAD as u64;
                if later < self.end.page() {
                    ahead.guess(later, u32_at(&page, 24));
                }
                stream.extend(&page.0[at.in_slot()..]);
                visit_whole_commits(&mut stream, visit)?;
                pages.push(at.slot);
                let offset = (at.page() + 1) * PAGE_BYTES;
                at = Position { offset, slot: u32_at(&page, 20), link: u32_at(&page, 0) };
            }
            Ok::<_, Unusable>(())
        })?;
        if (at.slot, at.link) != (self.end.slot, self.end.link) || at.offset > self.end.offset {
            return Err(Unusable::BROKEN_CHAIN);
        }
        stream.extend(&self.bytes.0[at.in_slot()..self.end.in_slot()]);
        visit_whole_commits(&mut stream, visit)?;
        if stream.is_empty() { Ok(pages) } else { Err(Unusable::MALFORMED) }
    }
}

/// Each commit's entries follow their length. Leaves in `stream` those whose end is still to come.
fn visit_whole_commits(stream: &mut Vec<u8>, visit: Visit<'_>) -> Result<(), Unusable> {
    let mut unread = &stream[..];
    while let Some((&length, rest)) = unread.split_first_chunk()
        && let Some((entries, rest)) = rest.split_at_checked(u32::from_le_bytes(length) as usize)
    {
        visit(entries)?;
        unread = rest;
    }
    stream.drain(..stream.len() - unread.len());
    Ok(())
}

/// There is no second copy to fall back on, but the CRC singles out one flipped bit.
fn intact(mut slot: Box<Buffer>, magic: [u8; 8]) -> Option<Box<Buffer>> {
    let is_intact = |slot: &Buffer| {
        claimed_format(slot, magic) == Some(1) && u32_at(slot, 0) == crc32c(&slot.0[4..])
    };
    if is_intact(&slot) {
        return Some(slot);
    }
    for bit in 0..8 * BLOCK_SIZE {
        slot.0[bit / 8] ^= 1 << (bit % 8);
        if is_intact(&slot) {
            tracing::warn!("corrected a flipped bit in the store's bookkeeping");
            return Some(slot);
        }
        slot.0[bit / 8] ^= 1 << (bit % 8);
    }
    None
}

fn u32_at(Buffer(bytes): &Buffer, at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("inside the header"))
}

fn u64_at(Buffer(bytes): &Buffer, at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("inside the header"))
}
