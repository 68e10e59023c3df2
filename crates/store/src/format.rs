//! The bytes on the device. A change here, or to a type that an entry holds, is a new format.

use std::borrow::Cow;

use onecopy_protocol::disk::ShardState;
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ShardId, Version, VolumeId, crc32c};
use serde::{Deserialize, Serialize};

use crate::device::{Buffer, Slot};
use crate::error::Unusable;

pub const FORMAT_VERSION: u32 = 1;
/// The first slots hold the heads, which commits write in turn.
pub const HEADS: Slot = 2;
/// How many bytes of the journal a page holds. A head holds fewer.
pub const PAGE_BYTES: usize = BLOCK_SIZE - HEADER;
/// How far ahead a page's slot is chosen.
pub const PAGES_AHEAD: usize = 16;
pub const STRIPE: usize = STRIPE_BLOCKS as usize;

const HEADER: usize = 56;
pub const HEAD_MAGIC: [u8; 8] = *b"1copyHED";
pub const PAGE_MAGIC: [u8; 8] = *b"1copyJNL";

/// Where a block's bytes are, and what they must add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub slot: Slot,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Unwritten or discarded.
    #[default]
    Zeros,
    At(Location),
    /// The bytes did not match their checksum when they were staged.
    Spoiled,
}

/// All that the store knows of a block. The default is an unwritten one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub version: Version,
    pub body: Body,
}

impl Place {
    pub fn slot(self) -> Option<Slot> {
        match self.body {
            Body::At(location) => Some(location.slot),
            Body::Zeros | Body::Spoiled => None,
        }
    }
}

/// One change in the journal.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// A block staged in this commit. With an id it is a write, which moves the shard's position.
    Block { shard: ShardId, addr: BlockAddr, place: Place, id: Option<WriteId> },
    /// A shard's whole state.
    State { shard: ShardId, state: Cow<'a, ShardState> },
    /// A stripe's blocks, repeated so that older entries can go.
    Stripe { shard: ShardId, first: BlockAddr, places: Cow<'a, [Place]> },
    /// Every block of the volume is forgotten.
    Dropped(VolumeId),
}

/// A place in the journal, with what it takes to read on from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// Bytes since the store was made.
    pub offset: u64,
    /// Where the page with that byte is, or will be once it is full.
    pub slot: Slot,
    /// The checksum of the page before it.
    pub link: u32,
}

impl Position {
    pub fn page(self) -> u64 {
        self.offset / PAGE_BYTES as u64
    }

    pub fn within_page(self) -> usize {
        (self.offset % PAGE_BYTES as u64) as usize
    }

    fn encode(self, into: &mut [u8]) {
        into[..8].copy_from_slice(&self.offset.to_le_bytes());
        into[8..12].copy_from_slice(&self.slot.to_le_bytes());
        into[12..16].copy_from_slice(&self.link.to_le_bytes());
    }

    fn decode(from: &[u8]) -> Self {
        Self { offset: u64_at(from, 0), slot: u32_at(from, 8), link: u32_at(from, 12) }
    }
}

/// What a commit writes last: the journal's extent, and its bytes after the last full page.
#[derive(Clone, Debug)]
pub struct Head {
    pub commit: u64,
    pub start: Position,
    pub end: Position,
    pub tail: Vec<u8>,
}

impl Head {
    pub fn of_empty_store(commit: u64) -> Self {
        let start = Position { offset: 0, slot: HEADS, link: 0 };
        Self { commit, start, end: start, tail: Vec::new() }
    }

    pub fn slot(&self) -> Slot {
        (self.commit % u64::from(HEADS)) as Slot
    }

    pub fn encode(&self, into: &mut Buffer) {
        into.0[16..24].copy_from_slice(&self.commit.to_le_bytes());
        self.start.encode(&mut into.0[24..]);
        self.end.encode(&mut into.0[40..]);
        seal(into, HEAD_MAGIC, &self.tail);
    }

    pub fn decode(from: &Buffer) -> Result<Self, Unusable> {
        let payload = unseal(from, HEAD_MAGIC)?;
        let (start, end) = (Position::decode(&from.0[24..]), Position::decode(&from.0[40..]));
        let commit = u64_at(&from.0, 16);
        if commit.max(end.offset) > u64::MAX / 2 {
            return Err(Unusable::Damaged("its head is malformed"));
        }
        let tail = payload[..end.within_page()].to_vec();
        Ok(Self { commit, start, end, tail })
    }
}

/// A full piece of the journal.
pub struct Page<'a> {
    /// The checksum of the page before.
    pub link: u32,
    /// Where the page after goes.
    pub next: Slot,
    /// Where the page [`PAGES_AHEAD`] after is likely to go.
    pub ahead: Slot,
    pub bytes: &'a [u8],
}

impl<'a> Page<'a> {
    /// Returns the next page's link.
    pub fn encode(&self, into: &mut Buffer) -> u32 {
        into.0[16..20].copy_from_slice(&self.link.to_le_bytes());
        into.0[20..24].copy_from_slice(&self.next.to_le_bytes());
        into.0[24..28].copy_from_slice(&self.ahead.to_le_bytes());
        seal(into, PAGE_MAGIC, self.bytes)
    }

    /// Also returns the next page's link.
    pub fn decode(from: &'a Buffer) -> Option<(Self, u32)> {
        let bytes = unseal(from, PAGE_MAGIC).ok()?;
        let [sum, link, next, ahead] = [0, 16, 20, 24].map(|at| u32_at(&from.0, at));
        Some((Self { link, next, ahead, bytes }, sum))
    }
}

/// Adds what heads and pages have in common, and returns the checksum.
fn seal(Buffer(bytes): &mut Buffer, magic: [u8; 8], payload: &[u8]) -> u32 {
    bytes[4..12].copy_from_slice(&magic);
    bytes[12..16].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    bytes[HEADER..][..payload.len()].copy_from_slice(payload);
    let sum = crc32c(&bytes[4..]);
    bytes[..4].copy_from_slice(&sum.to_le_bytes());
    sum
}

fn unseal(Buffer(bytes): &Buffer, magic: [u8; 8]) -> Result<&[u8], Unusable> {
    match u32_at(bytes, 12) {
        _ if bytes[4..12] != magic => Err(Unusable::Damaged("it does not start as a store does")),
        FORMAT_VERSION if u32_at(bytes, 0) == crc32c(&bytes[4..]) => Ok(&bytes[HEADER..]),
        FORMAT_VERSION => Err(Unusable::Damaged("neither head matches its checksum")),
        other => Err(Unusable::OtherFormat(other)),
    }
}

fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("inside the header"))
}

fn u64_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("inside the header"))
}
