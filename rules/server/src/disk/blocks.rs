//! Storing, reading and listing blocks.

use std::collections::BTreeSet;
use std::ops::{BitOr, RangeInclusive};

use onecopy_wire::block::REGIONS;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Receipts, WriteId};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::space::Space;
use onecopy_wire::{BlockAddr, Checksum, Content, ShardId, Term, Version, VolumeId};

use super::Intact;

/// A staged record's place in the order of all records since the store opened. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordId(pub u64);

/// How far a store has come with the records. Both only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Synced {
    /// A crash keeps these. But if a block of the last commit is spoiled too, a start takes that
    /// commit for torn, and drops all of it unless it is [known to be flushed](super::surely_flushed).
    pub flushed: RecordId,
    /// A later commit has sealed these, so damage to one block costs only that block.
    pub durable: RecordId,
}

/// One of those two.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Enough for a note.
    Flushed,
    /// Needed for an acknowledgement.
    Sealed,
}

/// What a store keeps for a shard besides its blocks. The default is that of an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardState {
    /// The last write or state record.
    pub position: Version,
    /// That of the last state record.
    pub term: Term,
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
            Record::Write { id, version, .. } | Record::Lost { id, version, .. } => {
                self.note_write(*id, *version);
            }
            Record::Copy { .. } => {}
            Record::State { position, term, complete, receipts } => {
                if *term > self.term && receipts.is_none() {
                    self.receipts.gaps.add(self.position, *position);
                }
                (self.position, self.term, self.complete) = (*position, *term, *complete);
                if let Some(receipts) = receipts {
                    self.receipts = receipts.clone();
                }
            }
        }
    }

    /// Whether it holds a term that `entry` has not reached. The coordinators have then forgotten
    /// that term, and would hand out its versions again.
    pub fn is_ahead_of(&self, entry: &ShardEntry) -> bool {
        self.term > entry.term
    }

    /// The record that changes only the receipts.
    pub fn record_with(&self, receipts: Receipts) -> Record<'static> {
        let Self { position, term, complete, .. } = *self;
        Record::State { position, term, complete, receipts: Some(receipts) }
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

/// Some of a shard's regions. It is coarse, so that a store can afford one for each id in each shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RegionSet(u32);

impl RegionSet {
    /// The empty set.
    pub const NONE: Self = Self(0);
    /// Every region.
    pub const ALL: Self = Self(u32::MAX);

    /// The smallest set that has this region.
    pub fn of(region: usize) -> Self {
        Self(1 << (region / (REGIONS / u32::BITS as usize)))
    }

    /// Whether the region is in it.
    pub fn has(self, region: usize) -> bool {
        self.0 & Self::of(region).0 != 0
    }

    /// In rising order.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..REGIONS).filter(move |&region| self.has(region))
    }
}

impl BitOr for RegionSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// A version of a block that the disk has been given, with its bytes.
pub type Given = ((BlockAddr, Version), Intact);

/// How often a commit writes a block again that it has read back in vain.
pub const REWRITES: usize = 2;

/// What a commit found when it read a block back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadBack {
    /// The bytes that it was given.
    Intact,
    /// Those, once it had written them again.
    Rewritten,
    /// Other bytes or an error, even after [`REWRITES`].
    Spoiled,
}

/// The result of [`DiskBlocks::read`].
#[derive(Clone, Copy, Debug)]
pub enum Loaded<'a> {
    /// The bytes, checked against their checksum.
    Data(Content<'a>),
    /// The block is unwritten or discarded.
    Zeros,
    /// The device returned other bytes than were written, or the block's flaw bars them.
    Damaged,
    /// The device failed the read.
    Unreadable,
}

impl<'a> Loaded<'a> {
    /// The block as a record holds it, unless the read failed.
    pub fn content(self) -> Option<Option<Content<'a>>> {
        match self {
            Self::Data(content) => Some(Some(content)),
            Self::Zeros => Some(None),
            Self::Damaged | Self::Unreadable => None,
        }
    }
}

/// A crash-safe store of blocks.
///
/// Records become durable in the order staged. After a crash the store holds a prefix of them that
/// includes every one reported durable, all published, and for each block the last staged wins.
pub trait DiskBlocks {
    /// Copies a block that is about to be staged, unless it fails its checksum. If the next record
    /// has the copy's own content, its bytes are neither copied nor checked again.
    fn take_in(&mut self, content: Content<'_>) -> Option<Intact>;

    /// Starts to make `record` durable. [`Self::state`] changes at once. The block stays at its old
    /// version for readers until the record id is published.
    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> RecordId;

    /// As [`Self::stage`], and the record's commit reads its block from the device before it counts as
    /// flushed. A block that stays spoiled holds no record up.
    fn stage_and_read_back(&mut self, shard: ShardId, record: &Record<'_>) -> RecordId;

    /// Has the next commit do the same for versions that were staged earlier, if it still has them.
    /// The record id is that of a record which changes nothing.
    fn read_back(&mut self, shard: ShardId, versions: &[Given]) -> RecordId;

    /// The results of both since the last call. Each is here by the time that its record id is flushed.
    fn take_read_backs(&mut self) -> Vec<(ShardId, Version, ReadBack)>;

    /// Makes a staged write or copy the block's version for `version`, `read`, `list` and `digests`.
    /// Called once for each, in staging order for any one block, before or after it is durable.
    fn publish(&mut self, record_id: RecordId);

    /// Starts to read the version that is published now, whatever is published later and even if it
    /// is not durable yet. The result comes back with `tag`.
    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64);

    /// Notes that the published writes with these versions have committed, as have all before them.
    ///
    /// A write or a copy of a later version keeps what it replaces, across crashes too, until such
    /// a call names it. A repair changes nothing of that. Any other copy ends all that is kept of
    /// its block. What is kept of a missing version stays, and then waits for the version that replaces the missing version.
    fn note_committed(&mut self, shard: ShardId, versions: RangeInclusive<Version>);

    /// The shard's state after every staged record.
    fn state(&self, shard: ShardId) -> &ShardState;

    /// The block's published version, or zero.
    fn version(&self, shard: ShardId, addr: BlockAddr) -> Version;

    /// For each region, the XOR of [`BlockAddr::digest`] over its published blocks.
    fn digests(&self, shard: ShardId) -> Vec<u64>;

    /// The first `limit` published blocks of a region at or above `from`, in address order.
    fn list(&self, shard: ShardId, region: usize, from: BlockAddr, limit: usize) -> Vec<Stored>;

    /// As [`Self::list`], of the blocks whose versions are later than `after`. It may look through
    /// the whole region.
    fn list_after(
        &self,
        shard: ShardId,
        place: (usize, BlockAddr),
        after: Version,
        limit: usize,
    ) -> Vec<Stored>;

    /// No other region has a published block under this id.
    fn regions_of(&self, shard: ShardId, volume: VolumeId) -> RegionSet;

    /// Where the first of `snapshots` that has a published version of the block has it. It does not
    /// try each of them. Their ids rise, and the block is below [`Snapshot::MAX_BLOCKS`].
    fn first_kept(&self, shard: ShardId, snapshots: &[Snapshot], block: u64) -> Option<BlockAddr>;

    /// What a read of that version is checked against, if it is confirmed and has no flaw.
    fn checksum(&self, shard: ShardId, addr: BlockAddr) -> Option<Checksum>;

    /// How many published blocks have bytes. It is as cheap.
    fn blocks(&self, shard: ShardId) -> u64;

    /// Each volume's part of those.
    fn blocks_by_volume(&self, shard: ShardId) -> Vec<(VolumeId, u64)>;

    /// The ids that it has anything of, and perhaps some that it had.
    fn volumes(&self) -> BTreeSet<VolumeId>;

    /// Forgets the blocks of deleted volumes and reuses their space. They may be back after a
    /// restart, and are then dropped again.
    fn drop_volumes(&mut self, is_deleted: &dyn Fn(VolumeId) -> bool);

    /// The device is out of space, but for a reserve that takes the writes already on their way.
    fn is_full(&self) -> bool;

    /// It is full, or so nearly that a resync would take the room that callers need.
    fn is_nearly_full(&self) -> bool;

    /// The size and use of the whole disk.
    fn space(&self) -> Space;

    /// Whether another block may be staged. If not, a burst has used the reserve up, and a block
    /// that found no space would hold up every later record, even those that free some.
    fn has_room(&self) -> bool;

    /// Whether a discard of this block may be staged. One that frees nothing could use up the last
    /// of a full journal, if an earlier release left no room to compact that.
    fn has_room_to_discard(&self, shard: ShardId, addr: BlockAddr) -> bool;

    /// If a flash cache is in front of the disk, the blocks that have lately earned a place in it.
    fn take_favoured(&mut self) -> Vec<BlockAddr>;

    /// Hints that a block should be in the flash cache, if there is one.
    fn favour(&mut self, shard: ShardId, addr: BlockAddr);
}
