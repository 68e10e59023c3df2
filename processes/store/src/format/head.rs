//! What ends a commit: the journal's extent, and its bytes after the last full page.

use serde::{Deserialize, Serialize};

use super::{
    Copies, Lead, Position, SHORT_HEAD_FORMAT, SHORT_TAIL, WHOLE_SLOT_FORMAT, payload, unwrap, wrap,
};
use crate::device::{Buffer, Slot};

pub const HEAD_MAGIC: [u8; 8] = *b"1copyHED";
/// Commits write this many heads in turn, so that several can be in flight.
pub const RING: usize = 8;
/// The most commits that are at the device together. Since version 7.
pub const MOST_IN_FLIGHT: usize = RING / 2;
/// The heads' first copies begin the file, and their second ones end this many slots.
pub const SMALLEST_FILE: Slot = 256;
const SECOND_COPIES: Slot = SMALLEST_FILE - RING as Slot;

/// Where a commit's head goes.
pub fn head_slots(commit: u64) -> Copies {
    let turn = (commit % RING as u64) as Slot;
    [turn, SECOND_COPIES + turn]
}

pub fn is_head_slot(slot: Slot) -> bool {
    slot < RING as Slot || (SECOND_COPIES..SMALLEST_FILE).contains(&slot)
}

/// Whose store it is. Its server chooses both numbers, and they are zero until one has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// Stands for the cluster and the server.
    #[serde(with = "postcard::fixint::le")]
    pub owner: u64,
    /// Stands for the server's last start on it.
    #[serde(with = "postcard::fixint::le")]
    pub start: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    /// Random, so that a head which was meant for another file does not count.
    #[serde(with = "postcard::fixint::le")]
    pub store: u64,
    pub commit: u64,
    /// How many later heads may be written before any of them is durable.
    pub in_flight: u8,
    pub start: Position,
    /// The journal's end after the last commit that was durable when this one began.
    pub durable: u64,
    pub end: Position,
    pub lead: Lead,
    pub label: Label,
    #[serde(skip)]
    pub tail: Vec<u8>,
}

impl Head {
    /// Of a journal with no entries, which will begin at `start`.
    pub fn empty(store: u64, start: Position) -> Self {
        let (lead, label, tail) = Default::default();
        Self {
            store,
            commit: 0,
            in_flight: 1,
            start,
            durable: start.offset,
            end: start,
            lead,
            label,
            tail,
        }
    }

    pub fn slots(&self) -> Copies {
        head_slots(self.commit)
    }

    /// The last commit that may begin while this one is the last that is durable.
    pub fn horizon(&self) -> u64 {
        self.commit + u64::from(self.in_flight)
    }

    /// Returns its checksum.
    pub fn encode(&self, into: &mut Buffer) -> u64 {
        wrap(into, (HEAD_MAGIC, WHOLE_SLOT_FORMAT), self, &self.tail)
    }

    /// The same, as a short head if it fits in one.
    pub fn encode_shortest(&self, into: &mut Buffer) -> u64 {
        match self.tail.len() <= SHORT_TAIL {
            true => wrap(into, (HEAD_MAGIC, SHORT_HEAD_FORMAT), self, &self.tail),
            false => self.encode(into),
        }
    }

    pub fn decode(from: &Buffer) -> Option<Self> {
        let (head, _) = unwrap::<Self>(from, HEAD_MAGIC)?;
        let is_sound = head.commit < u64::MAX / 2
            && [head.start.offset, head.durable, head.end.offset, u64::MAX / 2].is_sorted()
            && usize::from(head.lead.first_entry) <= head.end.within_page();
        let tail = payload(from).get(..head.end.within_page())?.to_vec();
        is_sound.then_some(Self { tail, ..head })
    }
}
