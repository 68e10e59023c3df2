//! The bytes on the device. Only the types in this folder define them, and a change to one is a new
//! format. `docs/disk-format.md` has the layout.

mod entry;
mod head;
mod page;
mod place;
mod state;

pub use entry::{Entry, Stamp, StampKind, decode, whole_entries};
pub use head::{HEAD_MAGIC, Head, Label, MOST_IN_FLIGHT, RING, SMALLEST_FILE, head_slots, is_head_slot};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::{BLOCK_SIZE, checksum};
pub use page::{EARLIER, Lead, PAGE_MAGIC, PAGES_AHEAD, Page, PageRef, Position};
pub use place::{Body, Location, Place, Sum};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use state::{StoredGaps, StoredNominees, StoredState, StoredWrite};

use crate::device::{Buffer, Slot};

/// Formats 2 and 3 have the same layout, with fewer kinds of entry. Their heads and pages are read as they are.
pub const FORMAT_VERSION: u32 = 4;
/// How many bytes of the journal a page holds. A head holds fewer.
pub const PAGE_BYTES: usize = TRAILER - PAYLOAD;
pub const STRIPE: usize = STRIPE_BLOCKS as usize;

// Where the parts of a head or a page begin. The first two are where every format has them.
const MAGIC: usize = 4;
const VERSION: usize = 12;
const HEADER: usize = 16;
const PAYLOAD: usize = 296;
const TRAILER: usize = BLOCK_SIZE - 8;

/// The two slots that hold the same head or page.
pub type Copies = [Slot; 2];

/// The format that a slot says it has, if it starts with `magic`. Nothing has checked that yet.
pub fn claimed_format(Buffer(bytes): &Buffer, magic: [u8; 8]) -> Option<u32> {
    let version = bytes[VERSION..].first_chunk().expect("inside the slot");
    (bytes[MAGIC..VERSION] == magic).then(|| u32::from_le_bytes(*version))
}

/// The checksum that ends a head or a page, if the bytes before it match.
pub fn verified_checksum(Buffer(bytes): &Buffer) -> Option<u64> {
    let sum = checksum(&bytes[..TRAILER]).0;
    (bytes[TRAILER..] == sum.to_le_bytes()).then_some(sum)
}

/// Fills a slot of zeros, and returns its checksum.
fn wrap(into: &mut Buffer, magic: [u8; 8], header: &impl Serialize, payload: &[u8]) -> u64 {
    let bytes = &mut into.0;
    bytes[MAGIC..VERSION].copy_from_slice(&magic);
    bytes[VERSION..HEADER].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    postcard::to_slice(header, &mut bytes[HEADER..PAYLOAD]).expect("the longest header fits");
    bytes[PAYLOAD..][..payload.len()].copy_from_slice(payload);
    let sum = checksum(&bytes[..TRAILER]).0;
    bytes[TRAILER..].copy_from_slice(&sum.to_le_bytes());
    sum
}

/// An intact slot's header and checksum.
fn unwrap<H: DeserializeOwned>(from: &Buffer, magic: [u8; 8]) -> Option<(H, u64)> {
    claimed_format(from, magic).filter(|format| (2..=FORMAT_VERSION).contains(format))?;
    let sum = verified_checksum(from)?;
    Some((postcard::from_bytes(&from.0[HEADER..PAYLOAD]).ok()?, sum))
}

/// The journal's bytes in a head or a page.
pub fn payload(Buffer(bytes): &Buffer) -> &[u8] {
    &bytes[PAYLOAD..TRAILER]
}
