//! A full piece of the journal, and how pages and heads refer to others.

use serde::{Deserialize, Serialize};

use super::{Copies, PAGE_BYTES, WHOLE_SLOT_FORMAT, unwrap, wrap};
use crate::device::{Buffer, Slot};

pub const PAGE_MAGIC: [u8; 8] = *b"1copyJNL";
/// How far ahead a page's slot is chosen.
pub const PAGES_AHEAD: usize = 16;
/// How many pages before each page and head it names, so that a lost one hides no other.
pub const EARLIER: [u64; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 256, 512];

/// A place in the journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Bytes since the store was made.
    pub offset: u64,
    /// Where the page with that byte is, or will be once it is full.
    pub slots: Copies,
}

impl Position {
    pub fn page(self) -> u64 {
        self.offset / PAGE_BYTES as u64
    }

    pub fn within_page(self) -> usize {
        (self.offset % PAGE_BYTES as u64) as usize
    }
}

/// Where a page or a head is, and the checksum that tells it from anything else in its slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRef {
    pub slots: Copies,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

/// What leads up to the journal's bytes in a page or a head.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lead {
    /// How many of those bytes end an entry that began before. All, if it goes on or ends with them.
    pub first_entry: u16,
    /// The pages at the distances of [`EARLIER`], as far as the journal went back.
    pub earlier: [Option<PageRef>; EARLIER.len()],
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// Its offset in the journal, in pages.
    pub number: u64,
    /// Where the page after goes.
    pub next: Copies,
    /// Where the page [`PAGES_AHEAD`] after is likely to go.
    pub ahead: Slot,
    pub lead: Lead,
}

impl Page {
    /// Returns its checksum.
    pub fn encode(&self, bytes: &[u8], into: &mut Buffer) -> u64 {
        wrap(into, (PAGE_MAGIC, WHOLE_SLOT_FORMAT), self, bytes)
    }

    /// With its checksum.
    pub fn decode(from: &Buffer) -> Option<(Self, u64)> {
        unwrap::<Self>(from, PAGE_MAGIC)
            .filter(|(page, _)| usize::from(page.lead.first_entry) <= PAGE_BYTES)
    }
}
