//! The bytes on the device. Only the types in this folder define them, and a change to one is a new
//! format. `docs/disk-format.md` has the layout.

mod entry;
mod head;
mod page;
mod place;
mod state;

pub use entry::{Entry, Stamp, StampKind, decode, whole_entries};
pub use head::{
    HEAD_MAGIC, Head, Label, MOST_IN_FLIGHT, RING, SMALLEST_FILE, head_slots, is_head_slot,
};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BLOCK_SIZE, checksum};
pub use page::{EARLIER, Lead, PAGE_MAGIC, PAGES_AHEAD, Page, PageRef, Position};
pub use place::{Body, Location, Place, Sum};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use state::{StoredGaps, StoredNominees, StoredState, StoredWrite};

use crate::device::{Buffer, Slot};

/// The newest that this build reads.
pub const FORMAT_VERSION: u32 = SHORT_HEAD_FORMAT;
/// That of a head which ends at [`SHORT_HEAD`]. Since version 7.
const SHORT_HEAD_FORMAT: u32 = 5;
/// That of a page, and of a head which fills its slot. Formats 2 and 3 have the same layout, with
/// fewer kinds of entry. Their heads and pages are read as they are.
pub const WHOLE_SLOT_FORMAT: u32 = 4;
/// The rest of such a head's slot is not written, and means nothing.
pub const SHORT_HEAD: usize = BLOCK_SIZE / 2;
/// How many bytes of the journal a page holds. A head holds fewer.
pub const PAGE_BYTES: usize = BLOCK_SIZE - PAYLOAD - TRAILER;
/// The most that a short head holds.
pub const SHORT_TAIL: usize = SHORT_HEAD - PAYLOAD - TRAILER;
pub const STRIPE: usize = STRIPE_BLOCKS as usize;

// Where the parts of a head or a page begin. The first two are where every format has them.
const MAGIC: usize = 4;
const VERSION: usize = 12;
const HEADER: usize = 16;
const PAYLOAD: usize = 296;
/// The length of the checksum that ends it.
const TRAILER: usize = 8;

/// The two slots that hold the same head or page.
pub type Copies = [Slot; 2];

/// The format that a slot says it has, if it starts with `magic`. Nothing has checked that yet.
pub fn claimed_format(Buffer(bytes): &Buffer, magic: [u8; 8]) -> Option<u32> {
    let version = bytes[VERSION..].first_chunk().expect("inside the slot");
    (bytes[MAGIC..VERSION] == magic).then(|| u32::from_le_bytes(*version))
}

/// How much of its slot a head or a page takes, by what it says.
pub fn length_of(slot: &Buffer) -> usize {
    if claimed_format(slot, HEAD_MAGIC) == Some(SHORT_HEAD_FORMAT) {
        SHORT_HEAD
    } else {
        BLOCK_SIZE
    }
}

/// The checksum that ends a head or a page, if the bytes before it match.
pub fn verified_checksum(slot: &Buffer) -> Option<u64> {
    let (bytes, trailer) = slot.0[..length_of(slot)].split_last_chunk()?;
    Some(checksum(bytes).0).filter(|sum| sum.to_le_bytes() == *trailer)
}

/// Fills as much of a slot as that format takes, and returns its checksum.
fn wrap(
    into: &mut Buffer,
    (magic, format): ([u8; 8], u32),
    header: &impl Serialize,
    payload: &[u8],
) -> u64 {
    into.0[..PAYLOAD].fill(0);
    into.0[MAGIC..VERSION].copy_from_slice(&magic);
    into.0[VERSION..HEADER].copy_from_slice(&format.to_le_bytes());
    let length = length_of(into);
    let (bytes, trailer) = into.0[..length].split_last_chunk_mut().expect("it has a trailer");
    postcard::to_slice(header, &mut bytes[HEADER..PAYLOAD]).expect("the longest header fits");
    let (used, unused) = bytes[PAYLOAD..].split_at_mut(payload.len());
    used.copy_from_slice(payload);
    unused.fill(0);
    let sum = checksum(bytes).0;
    *trailer = sum.to_le_bytes();
    sum
}

/// An intact slot's header and checksum.
fn unwrap<H: DeserializeOwned>(from: &Buffer, magic: [u8; 8]) -> Option<(H, u64)> {
    claimed_format(from, magic).filter(|format| (2..=FORMAT_VERSION).contains(format))?;
    let sum = verified_checksum(from)?;
    Some((postcard::from_bytes(&from.0[HEADER..PAYLOAD]).ok()?, sum))
}

/// The journal's bytes in a head or a page.
pub fn payload(slot: &Buffer) -> &[u8] {
    &slot.0[PAYLOAD..length_of(slot) - TRAILER]
}
