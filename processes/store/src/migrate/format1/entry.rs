//! The entries of format 1, and what they are in today's.

use onecopy_server_rules::disk::ShardState;
use onecopy_wire::{ShardId, Term, Version};
use serde::Deserialize;

use crate::error::Unusable;
use crate::format::{self, Body, Location, Stamp, StampKind, StoredState, Sum};

/// Stamps were the positions of these two shards.
const REACHED: u32 = u32::MAX;
const ROUND: u32 = u32::MAX - 1;
/// An erased block had this version.
const ERASED: u64 = u64::MAX;

#[derive(Deserialize)]
enum Entry {
    Block { shard: u32, addr: u64, place: Place, id: Option<WriteId> },
    State { shard: u32, position: u64, complete: bool, _receipts: Receipts },
    Stripe { shard: u32, first: u64, places: Vec<Place> },
    Dropped(u32),
}

// No node that can still connect made these writes, so none will ask for their receipts.
type WriteId = (u64, u64, u64);
type Receipts = (Vec<(u64, Writer)>, u64);
type Writer = (u64, Vec<(u64, u64)>, u64);

#[derive(Clone, Copy, Deserialize)]
struct Place {
    version: u64,
    bytes: Bytes,
}

#[derive(Clone, Copy, Deserialize)]
enum Bytes {
    Zeros,
    At { slot: u32, crc: [u8; 4] },
    Spoiled,
}

impl From<Place> for format::Place {
    fn from(Place { version, bytes }: Place) -> Self {
        match bytes {
            _ if version == ERASED => Self::ERASED,
            Bytes::Zeros => Self::sound(Version(version), Body::Empty),
            Bytes::At { slot, crc } => {
                let sum = Sum::Crc(u32::from_le_bytes(crc));
                Self::sound(Version(version), Body::At(Location { slot, sum }))
            }
            Bytes::Spoiled => Self::missing(Version(version), None),
        }
    }
}

impl From<Entry> for format::Entry {
    fn from(entry: Entry) -> Self {
        let key = |shard| ShardId(shard).into();
        match entry {
            Entry::Block { shard, addr, place, id } => {
                let write = id.map(|_| Default::default());
                Self::Block { shard: key(shard), addr, place: place.into(), write, replaced: None }
            }
            Entry::State { shard: REACHED, position, .. } => stamp(StampKind::Reached, position),
            Entry::State { shard: ROUND, position, .. } => stamp(StampKind::Round, position),
            Entry::State { shard, position, complete, .. } => {
                let state = state(Version(position), complete);
                Self::State { shard: key(shard), state: Box::new(StoredState::from(&state)) }
            }
            Entry::Stripe { shard, first, places } => {
                let places = places.into_iter().map(Into::into).collect();
                Self::Stripe { shard: key(shard), first, places }
            }
            Entry::Dropped(volume) => Self::Dropped { volume },
        }
    }
}

/// A version had its term in the upper 20 bits.
pub fn term_of(version: Version) -> Term {
    Term(version.0 >> 44)
}

/// What is kept of a shard's state.
pub fn state(position: Version, complete: bool) -> ShardState {
    ShardState { position, term: term_of(position), complete, ..ShardState::default() }
}

/// From a count of rounds (36 bits), 27 random bits, and 1 if the round has ended.
fn stamp(kind: StampKind, bits: u64) -> format::Entry {
    let salt = (bits >> 1) as u32 % (1 << 27);
    format::Entry::Stamp(kind, Stamp { rounds: bits >> 28, salt, has_ended: bits & 1 == 1 })
}

/// Visits a series of whole entries.
pub fn decode(mut entries: &[u8], visit: &mut dyn FnMut(format::Entry)) -> Result<(), Unusable> {
    while !entries.is_empty() {
        let entry: Entry;
        (entry, entries) = postcard::take_from_bytes(entries).map_err(|_| Unusable::MALFORMED)?;
        visit(entry.into());
    }
    Ok(())
}
