//! Finds out when one tier has been lost or set back without the other.
//!
//! The disk changes only in rounds, and takes a new stamp as each begins and ends. Flash learns a
//! round's stamps before the disk does, and forgets the earlier one before it drops any block.

use onecopy_protocol::disk::{Disk, Ticket};
use onecopy_wire::block::mix;
use onecopy_wire::peer::Record;
use onecopy_wire::{ShardId, Time, Version};

use crate::Store;

/// Stamps are kept as the positions of shards that no cluster has. On flash, this one is the stamp
/// that the disk has at least reached.
const REACHED: ShardId = ShardId(u32::MAX);
/// On flash only: the round that may be under way.
const ROUND: ShardId = ShardId(u32::MAX - 1);

/// A count of rounds, some random bits that tell two histories apart, and whether the round ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(u64);

impl Stamp {
    const COUNT_SHIFT: u32 = 28;

    fn of(store: &Store, place: ShardId) -> Self {
        Self(store.state(place).position.0)
    }

    fn write(self, store: &mut Store, place: ShardId) -> Ticket {
        store.stage(
            place,
            &Record::Mark {
                position: Version(self.0),
                term: <_>::default(),
                complete: true,
                receipts: None,
            },
        )
    }

    fn ended(self) -> Self {
        Self(self.0 | 1)
    }

    /// Tells flash of a new round.
    pub fn announce(flash: &mut Store, disk: &Store, now: Time) -> (Self, Ticket) {
        let current = Self::of(disk, REACHED);
        let count = (current.0 >> Self::COUNT_SHIFT) + 1;
        let next = Self(count << Self::COUNT_SHIFT | mix(now.0) >> (64 - Self::COUNT_SHIFT) & !1);
        current.write(flash, REACHED);
        (next, next.write(flash, ROUND))
    }

    pub fn begin(self, disk: &mut Store) {
        self.write(disk, REACHED);
    }

    pub fn end(self, disk: &mut Store) -> Ticket {
        self.ended().write(disk, REACHED)
    }

    /// From now flash takes no earlier disk.
    pub fn rely_on(self, flash: &mut Store) {
        self.ended().write(flash, REACHED);
        self.ended().write(flash, ROUND);
    }
}

/// Whether flash has ever moved blocks to a disk.
pub fn has_disk(flash: &Store) -> bool {
    Stamp::of(flash, ROUND) != Stamp(0)
}

/// Returns false if the disk lacks blocks that flash has dropped. If flash is the one that is
/// behind, every shard is marked incomplete, so that none is served before a resync.
pub fn reconcile(flash: &mut Store, disk: &Store) -> bool {
    let found = Stamp::of(disk, REACHED);
    let (reached, round) = (Stamp::of(flash, REACHED), Stamp::of(flash, ROUND));
    if found == reached || [round, round.ended()].contains(&found) && round > reached {
        return true;
    }
    if found < reached {
        return false;
    }
    tracing::warn!("the flash tier is empty or older than the disk; resyncing from the mirrors");
    for shard in flash.shards().into_iter().filter(|&shard| shard < ROUND) {
        let position = flash.state(shard).position;
        flash.stage(
            shard,
            &Record::Mark { position, term: <_>::default(), complete: false, receipts: None },
        );
    }
    found.write(flash, REACHED);
    found.write(flash, ROUND);
    true
}
