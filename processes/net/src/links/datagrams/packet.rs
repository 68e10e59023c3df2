//! The format of a packet.
//!
//! A **train** is what one send carries. Each of its packets has the train's header and tag, then
//! its own place in the train, then bytes of the stream. So a train is signed once, and any of its
//! packets tells what the others held. TLS protects the bytes, as it does over TCP.

use std::ops::Range;

use smallvec::SmallVec;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// The most gaps that one report names.
pub const MAX_GAPS: usize = 16;
/// What a packet with bytes of the stream spends on the rest.
pub const OVERHEAD: usize = size_of::<Header>() + size_of::<Seal>();

pub type Gaps = SmallVec<[Range<u64>; MAX_GAPS]>;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Header {
    /// The receiver's id for the link.
    pub link: U64,
    /// Of the train, from 1. A resend has a new one.
    pub number: U64,
    /// How many bytes TCP carried before the stream's first.
    pub base: U64,
    /// Where the train's bytes start in the stream.
    pub start: U64,
    /// How far past that the sender has ever sent.
    pub sent: U32,
    /// The sender has all of the other direction up to here.
    pub received: U64,
    /// How much more it has room for.
    pub room: U32,
    /// The highest train that it has seen, and how many microseconds ago.
    pub seen: U64,
    pub seen_ago: U16,
    /// An [`Urgency`].
    pub urgency: u8,
    /// How many [`Gap`]s follow.
    pub gaps: u8,
}

/// Missing bytes, counted from [`Header::received`].
pub type Gap = [U32; 2];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Seal {
    pub tag: [u8; 16],
    /// Where this packet's bytes start in the train's.
    pub place: U16,
}

/// How soon a train must be acknowledged, if nothing goes the other way first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Lazy,
    Prompt,
    AtOnce,
}

pub struct Packet<'a> {
    pub header: &'a Header,
    pub gaps: &'a [Gap],
    /// Both of those.
    pub signed: &'a [u8],
    pub seal: &'a Seal,
    pub bytes: &'a [u8],
}

impl<'a> Packet<'a> {
    pub fn parse(packet: &'a [u8]) -> Option<Self> {
        let (header, rest) = Header::ref_from_prefix(packet).ok()?;
        let (gaps, rest) = <[Gap]>::ref_from_prefix_with_elems(rest, header.gaps.into()).ok()?;
        let signed = &packet[..packet.len() - rest.len()];
        let (seal, bytes) = Seal::ref_from_prefix(rest).ok()?;
        // No sum of offsets overflows.
        let is_sane = (header.start.get() | header.received.get()) >> 62 == 0;
        is_sane.then_some(Self { header, gaps, signed, seal, bytes })
    }

    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        let at = |offset: U32| self.header.received.get() + u64::from(offset.get());
        self.gaps.iter().map(move |&[start, end]| at(start)..at(end))
    }
}
