//! What the node machine needs from the buffer cache that it governs.

use std::num::NonZeroU64;
use std::ops::Deref;

use onecopy_wire::{Block, BlockAddr, Checksum, ShardId, Time, Token, Version};

use onecopy_protocol::copies::LeaseKey;

/// What a frame holds, and by what right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The block.
    pub addr: BlockAddr,
    /// Its version.
    pub version: Version,
    /// Its checksum.
    pub checksum: Checksum,
    /// The grant.
    pub token: Token,
    /// The frame is readable only while this is its shard's lease, and live.
    pub lease: LeaseKey,
    /// What its grant said of the block's history.
    pub is_proven: bool,
}

/// Names one stay of one block in an engine's buffers. It lasts through a failover, and ends with
/// an eviction, a release, a recall, or the engine's next request for the block. Naming a grant
/// that has ended does nothing, so a notice may be late, repeated or never sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Grant(pub NonZeroU64);

/// A cache of immutable frames, one at most for a block. Other threads may hit it at any time, so
/// whatever hides a frame has taken effect, for all of them, when it returns.
///
/// The bytes may be an engine's own. Such frames have no page, and a [`Grant`] instead.
pub trait Frames {
    /// A counted reference to immutable bytes. It outlives its frame, and is then no cached copy.
    type Page: Clone + Deref<Target = Block>;

    /// Copies bytes into a page that belongs to no frame yet.
    fn page(&mut self, bytes: &Block) -> Self::Page;

    /// The most frames that all the node's lanes hold together. May be zero.
    fn capacity(&self) -> usize;

    /// How many it holds, readable or hidden.
    fn occupied(&self) -> usize;

    /// Its frames' indexes are below this, which never falls.
    fn slots(&self) -> usize;

    /// Call it just before an install, and remove the block that it names.
    fn make_room(&mut self) -> Option<BlockAddr>;

    /// A block to remove now, so that the next install finds room.
    fn early_victim(&mut self) -> Option<BlockAddr> {
        None
    }

    /// A block to remove because another lane has taken its room.
    fn surplus(&mut self) -> Option<BlockAddr>;

    /// Adds a frame. There is room, and the block has none.
    fn install(&mut self, frame: Frame, page: Self::Page);

    /// Removes a block's frame, and tells how often it was hit since it was installed.
    fn remove(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Self::Page>, u8)>;

    /// As `remove`, when the owner of the bytes did not ask for it.
    fn revoke(&mut self, addr: BlockAddr) -> Option<(Frame, Option<Self::Page>, u8)> {
        self.remove(addr)
    }

    /// Gives a hidden frame a new token and lease.
    fn regrant(&mut self, frame: Frame) {
        if let Some((_, Some(page), _)) = self.remove(frame.addr) {
            self.install(frame, page);
        }
    }

    /// Whether the bytes are an engine's, which may keep them with no frame.
    fn are_engines(&self) -> bool {
        false
    }

    /// What an engine calls a block's frame.
    fn grant_of(&self, _: BlockAddr) -> Option<Grant> {
        None
    }

    /// The block whose frame an engine calls so.
    fn block_of(&self, _: Grant) -> Option<BlockAddr> {
        None
    }

    /// So many of an engine's calls get the grant of the block's new frame.
    fn share(&mut self, _: BlockAddr, _takers: usize) {}

    /// One of those calls' results will never be collected. Says whether that is true of them all.
    fn lose_taker(&mut self, _: BlockAddr) -> bool {
        false
    }

    /// A block's frame, readable or hidden. This is no hit.
    fn get(&self, addr: BlockAddr) -> Option<(Frame, Option<Self::Page>)>;

    /// Reads a block, if its frame is readable at `now`.
    fn hit(&self, addr: BlockAddr, now: Time) -> Option<(Version, Self::Page)>;

    /// How often a block's frame was hit since this was last asked, saturating.
    fn take_recent_hits(&mut self, addr: BlockAddr) -> u8;

    /// The block to evict next. There is at least one frame.
    fn victim(&mut self) -> BlockAddr;

    /// The frame at `index`. A frame keeps its index while it lives.
    fn frame_at(&self, index: usize) -> Option<Frame>;

    /// Whether a reader may have relied on a shard's lease since this was last asked.
    fn take_lease_use(&mut self, _: ShardId) -> bool {
        true
    }

    /// Makes `lease` its shard's lease, live before `until`. Frames of other epochs are hidden.
    fn set_lease(&mut self, lease: LeaseKey, until: Time);
}
