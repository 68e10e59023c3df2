//! How many resyncs a link may begin at once.
//!
//! Each begins with its shard's receipts, and is answered with its digests. Those of all shards
//! together would hold up the link's heartbeats, and every resync would then begin again.

use onecopy_wire::Time;
use onecopy_wire::block::REGIONS;
use onecopy_wire::receipts::Receipts;

/// A heartbeat waits behind no more than this, and one shard's.
const MOST_BYTES: usize = 1 << 20;
/// About what a writer or a receipt takes in a frame.
const RECEIPT_BYTES: usize = 20;

/// Those that the newcomer may have yet to read, even if their resyncs have been given up.
#[derive(Clone, Default)]
pub(crate) struct Beginnings {
    bytes: usize,
    last: Time,
}

impl Beginnings {
    pub fn has_room(&self) -> bool {
        self.bytes < MOST_BYTES
    }

    pub fn add(&mut self, now: Time, receipts: &Receipts) {
        let items = receipts.parts().0.len() + receipts.count();
        self.bytes += REGIONS * size_of::<u64>() + items * RECEIPT_BYTES;
        self.last = now;
    }

    /// The newcomer has read all that came before the heartbeat that was sent at `asked`. Says
    /// whether that has ended a wait for room.
    pub fn note_answer(&mut self, asked: Time) -> bool {
        asked > self.last && !std::mem::take(self).has_room()
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::receipts::WriteId;
    use onecopy_wire::{NodeId, Version};

    use super::*;

    #[test]
    fn few_shards_with_many_past_writers_begin_before_a_later_heartbeat_is_answered() {
        let (number, confirmed_below, fingerprint) = Default::default();
        let mut receipts = Receipts::default();
        for node in (0..Receipts::MAX_WRITERS as u64).map(NodeId) {
            receipts.record(WriteId { node, number, confirmed_below, fingerprint }, Version(1));
            receipts.confirm_all(node);
        }
        let (mut beginnings, mut begun) = (Beginnings::default(), 0);
        while beginnings.has_room() {
            beginnings.add(Time(5), &receipts);
            begun += 1;
        }
        assert_eq!(begun, 11);
        assert!(!beginnings.note_answer(Time(5)) && !beginnings.has_room());
        assert!(beginnings.note_answer(Time(6)) && beginnings.has_room());
    }
}
