//! What a storage server needs from its durable store.

use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Receipts, WriteId};
use onecopy_wire::{BlockAddr, Bytes, Content, ShardId, UNREAD, Version, VolumeId, ZERO_BLOCK};
use serde::{Deserialize, Serialize};

/// A staged record's place in the order of all records since the store opened. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// What a store keeps for a shard besides its blocks. The default is that of an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardState {
    /// The last write or mark.
    pub position: Version,
    /// Whether the disk holds every write up to the position.
    pub complete: bool,
    /// See [`Receipts`].
    pub receipts: Receipts,
}

impl ShardState {
    /// The effect of a [`Record::Write`].
    pub fn note_write(&mut self, id: WriteId, version: Version) {
        self.position = version;
        self.receipts.record(id, version);
    }

    /// The effect of any record.
    pub fn note(&mut self, record: &Record<'_>) {
        match record {
            Record::Write { id, version, .. } => self.note_write(*id, *version),
            Record::Copy { .. } => {}
            Record::Mark { position, complete, receipts } => {
                (self.position, self.complete) = (*position, *complete);
                if let Some(receipts) = receipts {
                    self.receipts = receipts.clone();
                }
            }
        }
    }

    /// Whether it holds a term that `entry` has not reached. The coordinators have then forgotten
    /// that term, and would hand out its versions again.
    pub fn is_ahead_of(&self, entry: &ShardEntry) -> bool {
        self.position.term() > entry.term
    }

    /// The position, if the copy is complete.
    pub fn complete_position(&self) -> Option<Version> {
        self.complete.then_some(self.position)
    }
}

/// A block in a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored {
    /// The block.
    pub addr: BlockAddr,
    /// Never zero.
    pub version: Version,
    /// It has a version but no bytes.
    pub discarded: bool,
}

/// The result of [`Disk::read`].
#[derive(Clone, Copy, Debug)]
pub enum Loaded<'a> {
    /// The bytes, checked against their checksum.
    Data(Content<'a>),
    /// The block is unwritten or discarded.
    Zeros,
    /// The device failed the read, or returned other bytes than were written.
    Damaged,
}

impl<'a> Loaded<'a> {
    /// The content for a copy of the block. A damaged one must be unreadable in its new place too,
    /// rather than leave an older version there, so it gets a wrong checksum.
    pub fn to_copy(self) -> Option<Content<'a>> {
        match self {
            Self::Data(content) => Some(content),
            Self::Zeros => None,
            Self::Damaged => Some(Content { checksum: UNREAD, bytes: Bytes(&ZERO_BLOCK) }),
        }
    }
}

/// A crash-safe store of blocks. No method blocks or fails; results come later, as events.
///
/// Records become durable in the order staged. After a crash the store holds a prefix of them that
/// includes every one reported durable, all published, and for each block the last staged wins.
pub trait Disk {
    /// Starts to make `record` durable. [`Self::state`] changes at once. The block stays at its old
    /// version for readers until the ticket is published.
    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket;

    /// Makes a staged write or copy the block's version for `version`, `read`, `list` and `digests`.
    /// Called once for each, in staging order for any one block, before or after it is durable.
    fn publish(&mut self, ticket: Ticket);

    /// Starts to read the version that is published now, whatever is published later and even if it
    /// is not durable yet. The result comes back with `tag`.
    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64);

    /// The shard's state after every staged record.
    fn state(&self, shard: ShardId) -> &ShardState;

    /// The block's published version, or zero.
    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version;

    /// For each region, the XOR of [`BlockAddr::digest`] over its published blocks.
    fn digests(&self, shard: ShardId) -> Vec<u64>;

    /// The first `limit` published blocks of a region at or above `from`, in address order.
    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored>;

    /// Forgets the blocks of deleted volumes and reuses their space. They may be back after a
    /// restart, and are then dropped again.
    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool);

    /// The device is out of space, but for a reserve that takes the writes already on their way.
    fn is_full(&self) -> bool;

    /// Whether another block may be staged. If not, a burst has used the reserve up, and a block
    /// that found no space would hold up every later record, even those that free some.
    fn has_room(&self) -> bool;

    /// If a flash cache is in front of the disk, the blocks that have lately earned a place in it.
    fn take_favoured(&mut self) -> Vec<BlockAddr> {
        Vec::new()
    }

    /// Hints that a block should be in the flash cache, if there is one.
    fn favour(&mut self, _shard: ShardId, _addr: BlockAddr) {}
}
