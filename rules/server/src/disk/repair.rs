//! What a store knows of damaged blocks and of writes that may be undone.

use onecopy_wire::inspect::Damage;
use onecopy_wire::{BlockAddr, Checksum, Content, ServerId, ShardId, Version};

use super::{DiskBlocks, RecordId};

/// Why a block is damaged: its disk knows the version, and cannot be relied on for the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A read failed, or nothing vouches for a block of format 1. The bytes stay, and reads go to
    /// the device as before.
    Unreadable,
    /// Its bytes pass their own check, and differ from the other holder's. They stay, and read as
    /// [`Damaged`](super::Loaded::Damaged).
    Disputed,
    /// A missing version: the bytes never arrived. It reads as [`Damaged`](super::Loaded::Damaged).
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

/// What scrubs, repairs and merges need of a store.
pub trait DiskRepair: DiskBlocks {
    /// As [`DiskBlocks::read`], only to see that the block is intact. That earns it no place on flash.
    fn read_to_check(&mut self, shard: ShardId, addr: BlockAddr, tag: u64) {
        self.read(shard, addr, tag);
    }

    /// The condition of a replaced version, if it is kept and no flaw bars it.
    fn replaced(&self, shard: ShardId, addr: BlockAddr, version: Version) -> Option<Condition>;

    /// Starts to read a version that [`Self::replaced`] shows. The result comes back with `tag`.
    fn read_replaced(&mut self, shard: ShardId, addr: BlockAddr, version: Version, tag: u64);

    /// Starts to write intact bytes to a spare place, flush them, and read them from the device. No
    /// block changes, and a crash frees the place. The result comes back with `tag`.
    ///
    /// A copy of `addr` with those bytes that is staged while the result is handled takes that place,
    /// and is not written again. Otherwise the place is freed. A trial of the disk names no block.
    fn write_and_read_back(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64);

    /// Stages a missing version at `version`, to be published like a copy. Any bytes that the block has keep
    /// their space until a write or a copy replaces the missing version, as they may be its last good ones.
    fn stage_missing(&mut self, shard: ShardId, addr: BlockAddr, version: Version) -> RecordId;

    /// The condition of the block's published version.
    fn condition(&self, shard: ShardId, addr: BlockAddr) -> Condition;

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

    /// The writes of an unsealed commit that the store could not read when it opened. It never
    /// reported them durable, but 0.4.0 may have acknowledged them. They outlast further restarts.
    fn torn(&self, shard: ShardId) -> Vec<Torn>;

    /// The last write of a spoiled commit that a start left out, until the shard's position changes.
    /// It outlasts further restarts.
    fn left_out(&self, shard: ShardId) -> Option<Version>;

    /// Notes that the next records undo these writes. If a crash leaves only some of those records,
    /// the remaining writes count as [torn](Self::torn).
    fn note_undoing(&mut self, shard: ShardId, writes: &[Torn]);

    /// Each version that is kept, with the one whose commit ends that. A missing version stands
    /// for all that was kept under it. Besides what a write replaced, it may list what a repair kept.
    fn uncommitted(&self, shard: ShardId) -> Vec<Torn>;

    /// Whether those, and the torn ones, all come from a release that acknowledges a write only once
    /// it has a witness or barriers.
    fn has_barriers(&self) -> bool;

    /// Whether some of them may be those of 0.3.0, the only release that wrote barriers.
    fn may_keep_barriers(&self) -> bool;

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

    /// The last place that was noted. After a crash it may be an earlier one.
    fn scrub_place(&self, shard: ShardId) -> ScrubPlace;

    /// Notes that.
    fn set_scrub_place(&mut self, shard: ShardId, place: ScrubPlace);
}
