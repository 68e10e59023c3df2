//! What a storage server needs from its durable store.

mod intact;

use std::ops::RangeInclusive;

pub use intact::{Buffer, Intact};
use onecopy_wire::inspect::Damage;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Receipts, WriteId};
use onecopy_wire::space::Space;
use onecopy_wire::{BlockAddr, Checksum, Content, ServerId, ShardId, Term, Version, VolumeId};

/// After this many failed reads a disk is suspect.
pub const SUSPECT_AFTER: u32 = 8;

/// A staged record's place in the order of all records since the store opened. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// How far a store has come with the records. Both only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Synced {
    /// A crash keeps these. But if a block of the last commit is spoiled too, a start takes that
    /// commit for torn, and drops all of it.
    pub flushed: Ticket,
    /// A later commit has sealed these, so damage to one block costs only that block.
    pub durable: Ticket,
}

/// What a store keeps for a shard besides its blocks. The default is that of an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardState {
    /// The last write or mark.
    pub position: Version,
    /// That of the last mark.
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
            Record::Write { id, version, .. } => self.note_write(*id, *version),
            Record::Copy { .. } => {}
            Record::Mark { position, term, complete, receipts } => {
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
    pub fn mark_with(&self, receipts: Receipts) -> Record<'static> {
        let Self { position, term, complete, .. } = *self;
        Record::Mark { position, term, complete, receipts: Some(receipts) }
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

/// Why a block is damaged: its disk knows the version, and cannot be relied on for the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A read failed, or nothing vouches for a block of format 1. The bytes stay, and reads go to
    /// the device as before.
    Unreadable,
    /// Its bytes pass their own check, and differ from the other holder's. They stay, and read as
    /// [`Loaded::Damaged`].
    Disputed,
    /// A missing version: the bytes never arrived. It reads as [`Loaded::Damaged`].
    Missing,
}

/// What is noted of a damaged block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flaw {
    /// Why.
    pub cause: Cause,
    /// No other holder could supply it when they were last asked.
    pub is_lost: bool,
}

impl Flaw {
    /// Before anybody has been asked for the block.
    pub const UNREADABLE: Self = Self { cause: Cause::Unreadable, is_lost: false };
}

/// How far a stored block can be relied on. A write or a copy sets it to the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// If it is damaged.
    pub flaw: Option<Flaw>,
    /// It is from the store's format 1, and only a CRC vouches for it. A read checks that CRC, and
    /// returns a checksum computed just then.
    pub is_unconfirmed: bool,
}

impl Condition {
    /// See [`Cause::Disputed`].
    pub fn is_disputed(self) -> bool {
        self.flaw.is_some_and(|flaw| flaw.cause == Cause::Disputed)
    }
}

/// A write that a crash may have left unacknowledged, and that can be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Torn {
    /// The block.
    pub addr: BlockAddr,
    /// The write's version.
    pub version: Version,
    /// The block's version before that write.
    pub replaced: Version,
}

/// How far the scrub has got through one disk's copy of a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubPlace {
    /// The region that is next.
    pub region: usize,
    /// Its blocks below this have been read.
    pub from: BlockAddr,
    /// The running time since the region before was due.
    pub waited: std::time::Duration,
}

/// The number of the pass that a store asks for as it opens. A process's other passes are later.
pub const RESUMED_PASS: u32 = 1;

/// How far a pass over all of a disk has got in one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RereadPlace {
    /// The pass's number.
    pub pass: u32,
    /// The region that is next. The first follows the last.
    pub region: usize,
    /// How many that pass has read.
    pub regions_read: usize,
}

/// The result of [`Disk::read`].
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

/// What the store's devices have done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queueing {
    /// Of flash, and of the disk behind it.
    pub service: [Service; 2],
    /// Likewise.
    pub commits: [Commits; 2],
    /// This lane has records on flash that wait for the disk to make room there.
    pub holds_back: bool,
    /// The device that takes new records does not give back the journal that it was last given.
    pub loses_writes: bool,
    /// Records wait for a commit that has found no space. Reads go on.
    pub awaits_space: bool,
}

/// What one device has committed for all lanes since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Commits {
    /// How many have ended.
    pub count: u64,
    /// Another is at the device.
    pub is_open: bool,
    /// How many blocks they had.
    pub blocks: u64,
    /// How long they took.
    pub busy: std::time::Duration,
}

impl Commits {
    /// Counts one more.
    pub fn add(&mut self, blocks: u32, took: std::time::Duration) {
        self.count += 1;
        self.blocks += u64::from(blocks);
        self.busy += took;
    }
}

/// What one device has done for all lanes since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Service {
    /// How many reads have ended with the right bytes.
    pub reads: u64,
    /// How many have ended without.
    pub failed: u64,
    /// How many it has answered, though a simulated latency may still hold some back.
    pub answered: u64,
    /// It owes this lane an answer.
    pub is_open: bool,
    /// For how long it had any.
    pub busy: std::time::Duration,
    /// This lane has work that waits for its turn there.
    pub has_queue: bool,
}

/// Failed reads of which no caller was told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwnFailures {
    /// Of blocks that the store moved between its tiers, or then found in the other one.
    pub blocks: u64,
    /// Of its heads and its journal.
    pub bookkeeping: u64,
}

/// A crash-safe store of blocks. No method blocks or fails; results come later, as events.
///
/// Records become durable in the order staged. After a crash the store holds a prefix of them that
/// includes every one reported durable, all published, and for each block the last staged wins.
pub trait Disk {
    /// Copies a block that is about to be staged, unless it fails its checksum. If the next record
    /// has the copy's own content, its bytes are neither copied nor checked again.
    fn take_in(&mut self, content: Content<'_>) -> Option<Intact>;

    /// Starts to make `record` durable. [`Self::state`] changes at once. The block stays at its old
    /// version for readers until the ticket is published.
    fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket;

    /// Makes a staged write or copy the block's version for `version`, `read`, `list` and `digests`.
    /// Called once for each, in staging order for any one block, before or after it is durable.
    fn publish(&mut self, ticket: Ticket);

    /// Starts to read the version that is published now, whatever is published later and even if it
    /// is not durable yet. The result comes back with `tag`.
    fn read(&mut self, shard: ShardId, addr: BlockAddr, tag: u64);

    /// As [`Self::read`], only to see that the block is intact. That earns it no place on flash.
    fn read_to_check(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        self.read(shard, addr, tag);
    }

    /// Notes that the published writes with these versions have committed, as have all before them.
    ///
    /// A write or a copy of a later version keeps what it replaces, across crashes too, until such
    /// a call names it. A repair changes nothing of that. Any other copy ends all that is kept of
    /// its block. What is kept of a missing version stays, and then waits for the version that replaces the missing version.
    fn note_committed(&mut self, shard: ShardId, versions: RangeInclusive<Version>);

    /// The condition of a replaced version, if it is kept and no flaw bars it.
    fn replaced(&self, shard: ShardId, addr: BlockAddr, version: Version) -> Option<Condition>;

    /// Starts to read a version that [`Self::replaced`] shows. The result comes back with `tag`.
    fn read_replaced(&mut self, shard: ShardId, addr: BlockAddr, version: Version, tag: u64);

    /// Starts to write intact bytes to a spare place, flush them, and read them from the device. No
    /// block changes, and a crash frees the place. The result comes back with `tag`.
    ///
    /// A copy of `addr` with those bytes that is staged while the result is handled takes that place,
    /// and is not written again. Otherwise the place is freed.
    fn write_and_read_back(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64);

    /// The same, only to try the disk. Nothing takes that place, so the bytes may be made up.
    fn write_on_trial(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64) {
        self.write_and_read_back(shard, addr, it, tag);
    }

    /// Keeps the place of the good result that is being handled. The next write of that block with
    /// those bytes takes it.
    fn keep_spare(&mut self);

    /// Whether such a place is kept.
    fn has_spare(&self, addr: BlockAddr, checksum: Checksum) -> bool;

    /// Frees it, if it is.
    fn free_spare(&mut self, addr: BlockAddr, checksum: Checksum);

    /// Starts to read some of the store's own bookkeeping. The result comes back with `tag`, and
    /// says only whether it is [`Loaded::Unreadable`].
    fn probe(&mut self, tag: u64);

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

    /// Stages a missing version at `version`, to be published like a copy. Any bytes that the block has keep
    /// their space until a write or a copy replaces the missing version, as they may be its last good ones.
    fn stage_missing(&mut self, shard: ShardId, addr: BlockAddr, version: Version) -> Ticket;

    /// The condition of the block's published version.
    fn condition(&self, shard: ShardId, addr: BlockAddr) -> Condition;

    /// What a read of that version is checked against, if it is confirmed and has no flaw.
    fn checksum(&self, shard: ShardId, addr: BlockAddr) -> Option<Checksum>;

    /// Notes or clears a flaw of the published version, which is no discard and has no record
    /// waiting to be published. It shows at once, and is durable soon unless the disk is full.
    /// Only a write or a copy ends a missing version.
    fn set_flaw(&mut self, shard: ShardId, addr: BlockAddr, flaw: Option<Flaw>);

    /// Gives an unconfirmed block its checksum, on the terms of [`Self::set_flaw`].
    fn confirm(&mut self, shard: ShardId, addr: BlockAddr, checksum: Checksum);

    /// The first `limit` published blocks with a flaw that lie past `after`, in an order that stays
    /// the same. `after` need not have a flaw any more.
    fn damaged(&self, shard: ShardId, after: Option<BlockAddr>, limit: usize) -> Vec<BlockAddr>;

    /// How many published blocks are in each condition. It is cheap: every heartbeat asks.
    fn damage(&self, shard: ShardId) -> Damage;

    /// How many published blocks have bytes. It is as cheap.
    fn blocks(&self, shard: ShardId) -> u64;

    /// Each volume's part of those.
    fn blocks_by_volume(&self, shard: ShardId) -> Vec<(VolumeId, u64)>;

    /// The writes of an unsealed commit that the store could not read when it opened. It never
    /// reported them durable, but 0.4.0 may have acknowledged them. They outlast further restarts.
    fn torn(&self, shard: ShardId) -> Vec<Torn>;

    /// The last write of a spoiled commit that a start left out, until the shard's position changes.
    /// It outlasts further restarts.
    fn left_out(&self, shard: ShardId) -> Option<Version>;

    /// Notes that the next records undo these writes. If a crash leaves only some of those records,
    /// the remaining writes count as [torn](Self::torn).
    fn note_undoing(&mut self, shard: ShardId, writes: &[Torn]);

    /// Each version that is kept, with the one whose commit ends that. Besides what a write
    /// replaced, it may list for that write what was kept under a missing version, or by a repair.
    fn uncommitted(&self, shard: ShardId) -> Vec<Torn>;

    /// Whether those, and the torn ones, all come from a release that acknowledges a write only once
    /// it has a witness or barriers.
    fn has_barriers(&self) -> bool;

    /// Whether this very disk held the shard in the store's format 1. A block of that time which it
    /// lacks then never reached it.
    fn was_converted(&self, shard: ShardId) -> bool;

    /// The other of the shard's two servers at that time, if this was one and has noted it.
    fn partner_in_format_1(&self, shard: ShardId) -> Option<ServerId>;

    /// Whether the disk has shown damage or may be a copy, and has yet to be read in full.
    fn needs_rereading(&self) -> bool;

    /// Notes that. It shows at once, and is durable soon unless the disk is full.
    fn set_needs_rereading(&mut self, is_needed: bool);

    /// The last place that was noted, or an earlier one. One from before this process is of pass zero,
    /// or of [`RESUMED_PASS`] if the store was closed in good order and the place was not outdated.
    fn reread_place(&self, shard: ShardId) -> RereadPlace;

    /// Notes that.
    fn set_reread_place(&mut self, shard: ShardId, place: RereadPlace);

    /// Notes that what earlier passes have read counts no more, in any lane.
    fn outdate_passes_before(&mut self, pass: u32);

    /// Counts a failed read, and says whether it is the one that makes the disk suspect. The count
    /// is of all lanes, and is durable soon.
    fn note_failed_read(&mut self) -> bool;

    /// Those since the last call. Each is given to one lane, which is to count it.
    fn take_own_failures(&mut self) -> OwnFailures;

    /// Whether [`SUSPECT_AFTER`] reads have failed since the disk was new, or an operator cleared it.
    fn is_suspect(&self) -> bool;

    /// The last place that was noted. After a crash it may be an earlier one.
    fn scrub_place(&self, shard: ShardId) -> ScrubPlace;

    /// Notes that.
    fn set_scrub_place(&mut self, shard: ShardId, place: ScrubPlace);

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

impl dyn Disk + '_ {
    /// The position up to which it has every write and has seen each commit, if its copy is complete.
    pub fn last_committed(&self, shard: ShardId) -> Option<Version> {
        let in_doubt = self.uncommitted(shard).into_iter();
        let before_each = in_doubt.map(|it| Version(it.version.0.saturating_sub(1)));
        Some(before_each.fold(self.state(shard).complete_position()?, Version::min))
    }

    /// The torn writes that may still be undone. One that has committed since, with another disk's
    /// bytes, stays listed as torn until its block is written again.
    pub fn torn_in_doubt(&self, shard: ShardId) -> Vec<Torn> {
        let (mut torn, uncommitted) = (self.torn(shard), self.uncommitted(shard));
        // An undo that a crash has cut short leaves a missing version, under which nothing waits for a commit.
        let is_missing =
            |it| self.condition(shard, it).flaw.is_some_and(|it| it.cause == Cause::Missing);
        torn.retain(|write| {
            uncommitted.iter().any(|it| it.version == write.version) || is_missing(write.addr)
        });
        torn
    }
}
