//! What tools ask of a storage server, and through it of database nodes.
//!
//! Each [`Query`] gets one [`Answer`]. Scans come in bounded pages, so they never stall a process.

mod aside;
mod background;
pub mod lanes;
mod merge;
mod status;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::aside::{AsideCopy, AsideQuery, Restore};
pub use self::background::{Progress, Task};
pub use self::status::{
    Calls, Counters, Duty, LaneStatus, NodeStatus, ResyncProgress, ServerStatus, ShardStatus,
    VolumeUse,
};
use crate::activity::VolumeWaits;
use crate::proof::FoldProof;
use crate::snapshot::{CutRow, CutStep, Fold, Folded};
use crate::version::Since;
use crate::{BlockAddr, Checksum, NodeId, Serial, ServerId, ShardId, Token, Version, VolumeId};

/// A tool's question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Answered by [`Answer::Status`].
    Status,
    /// The slots of storage RAM themselves. Answered by [`Answer::Frames`].
    Ram(Scope),
    /// A connected node's frames. Answered by [`Answer::Frames`].
    Frames(NodeId, Scope),
    /// What the directory believes. Answered by [`Answer::Directory`].
    Directory(Scope),
    /// The committed version of up to [`PAGE`] blocks. Answered by [`Answer::Versions`].
    Versions(Vec<BlockAddr>),
    /// A shard's region digests, to compare mirrors. Answered by [`Answer::Digests`].
    Digests(ShardId),
    /// A page of the blocks past a volume's end that hold data. Answered by [`Answer::Blocks`].
    PastEnd {
        /// A shard that the server leads.
        shard: ShardId,
        /// The volume.
        volume: VolumeId,
        /// The revision of the volumes that shrank it.
        volumes_revision: u64,
        /// Where the page before ended.
        after: Option<BlockAddr>,
    },
    /// A page of the blocks in a range that hold data. Answered by [`Answer::Blocks`].
    Stored {
        /// A shard that the server leads.
        shard: ShardId,
        /// The volume. For a snapshot's id, it lists only the blocks that were kept under that.
        volume: VolumeId,
        /// The range.
        blocks: Range<u64>,
        /// Where the page before ended.
        after: Option<BlockAddr>,
    },
    /// Up to [`PAGE`] of the server's damaged blocks. Answered by [`Answer::Damaged`].
    Damaged {
        /// A shard that the server stores.
        shard: ShardId,
        /// The last block of the page before.
        after: Option<BlockAddr>,
    },
    /// Whatever bytes the disk has of a block in a shard, even those that no read may return. Only
    /// an administrator may ask. If a write has replaced the given version, and that is still kept, it
    /// is read instead. From version 8 on, [`Version::INHERITED`] asks for what a clone inherits there.
    /// Answered by [`Answer::Kept`].
    Kept(ShardId, BlockAddr, Version),
    /// When another server was last heard from. Answered by [`Answer::LastHeard`].
    LastHeard {
        /// That server.
        server: ServerId,
        /// A connected node, or `None` for the server that is asked.
        by: Option<NodeId>,
    },
    /// Refuse this credential from now on, and end its connections. Only an administrator may ask.
    /// Answered by [`Answer::Revoked`], once that is on the server's disk. With it goes the
    /// signature of its [`crate::proof::Attestation`].
    Revoke(Serial, Vec<u8>),
    /// A page of a shard's blocks, from a region and an address in it on. Only an administrator may
    /// ask. Answered by [`Answer::Checksums`].
    Checksums(ShardId, (u16, BlockAddr)),
    /// If the disk is suspect, forget its failed reads and read it again. Only an administrator may
    /// ask. Answered by [`Answer::Cleared`].
    ClearSuspect,
    /// Carry bytes to this coordinator, for a node that is cut from it. It is answered by a greeting,
    /// as [`crate::frame::Caller::Relay`] is. Since version 6.
    Tunnel(u32),
    /// For the copies that a restore has replaced. Only an administrator may ask. Since version 7.
    Aside(AsideQuery),
    /// The replaced versions of a block that [`Self::Kept`] can read, the newest first. Answered by
    /// [`Answer::Versions`]. Since version 7.
    Replaced(ShardId, BlockAddr),
    /// A step of taking these snapshots, [`CUT_TOGETHER`] at most. Only an administrator may ask.
    /// Answered by [`Answer::Cuts`]. Since version 7.
    Cut(Vec<VolumeId>, CutStep),
    /// Only an administrator may ask. Answered by [`Answer::Folded`]. Since version 7.
    Fold(Fold),
    /// A page of the volumes and snapshots, from this id on. Answered by [`Answer::Waits`].
    /// Since version 7.
    Waits(VolumeId),
    /// As [`Self::Stored`], of the blocks under this very id that have a version above `since`.
    /// Discarded ones are listed too. Since version 7.
    Changed {
        /// A shard that the server leads.
        shard: ShardId,
        /// The volume, or a snapshot for its marker.
        volume: VolumeId,
        /// The range.
        blocks: Range<u64>,
        /// The shard's cut.
        since: Version,
        /// Where the page before ended.
        after: Option<BlockAddr>,
    },
}

/// The most snapshots that can share a moment.
pub const CUT_TOGETHER: usize = 64;
/// The most rows in a page.
pub const PAGE: usize = 1024;
/// The most frames in a page, and blocks in a [`Scope`]. It is short, since looking at a frame means
/// checksumming its block on the thread that answers reads.
pub const FRAME_PAGE: usize = 128;

/// Which blocks to look at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// These, [`FRAME_PAGE`] at most.
    Blocks(Vec<BlockAddr>),
    /// A page of all of them, from this cursor. The first is zero.
    Page(u64),
}

/// A server's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// See [`Query::Status`].
    Status(Box<ServerStatus>),
    /// See [`Query::Ram`] and [`Query::Frames`].
    Frames(FramePage),
    /// See [`Query::Directory`].
    Directory {
        /// This page.
        rows: Vec<DirectoryRow>,
        /// The next page's cursor.
        next: Option<u64>,
    },
    /// In the order asked. `None` where the server cannot answer as primary just now, or the
    /// volume was deleted.
    Versions(Vec<Option<Version>>),
    /// See [`Query::Digests`].
    Digests(Vec<u64>),
    /// See [`Query::PastEnd`], [`Query::Stored`] and [`Query::Changed`].
    Blocks {
        /// This page, with each block's version. It may be empty though more follow.
        rows: Vec<(BlockAddr, Version)>,
        /// Where it ended, if more may follow.
        last: Option<BlockAddr>,
        /// The XOR of [`BlockAddr::digest`] over the page's stretch, discarded blocks included.
        digest: u64,
    },
    /// See [`Query::Damaged`]. A page that is not full is the last.
    Damaged(Vec<DamagedBlock>),
    /// See [`Query::Kept`]. `None` if the disk has no bytes that it can read.
    Kept(Option<KeptBytes>),
    /// Why there is no answer just now.
    Unavailable(String),
    /// How long ago, if ever. See [`Query::LastHeard`].
    LastHeard(Option<Duration>),
    /// See [`Query::Revoke`].
    Revoked,
    /// See [`Query::Checksums`].
    Checksums(ChecksumPage),
    /// See [`Query::ClearSuspect`].
    Cleared {
        /// If not, nothing has changed.
        was_suspect: bool,
    },
    /// See [`Query::Aside`]. Since version 7.
    Aside(Vec<AsideCopy>),
    /// See [`Query::Cut`]. Since version 7.
    Cuts(Vec<CutRow>),
    /// See [`Query::Fold`]. The end of a walk that has left no block has a proof. Since version 7.
    Folded(Folded, Since<8, Option<FoldProof>>),
    /// See [`Query::Waits`]. A page that is not full is the last. Since version 7.
    Waits(BTreeMap<VolumeId, VolumeWaits>),
}

impl Answer {
    /// The server does not store the shard, as after a move. Tools know it by its words.
    pub fn not_stored(shard: ShardId) -> Self {
        Self::Unavailable(format!("shard {shard} is not stored here"))
    }
}

/// What one disk's index says of the bytes of up to [`PAGE`] blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumPage {
    /// Those that are neither discarded, damaged nor unconfirmed.
    pub rows: Vec<(BlockAddr, Version, Checksum)>,
    /// Where the next page starts.
    pub next: Option<(u16, BlockAddr)>,
}

/// A block of which a server has no copy that it can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedBlock {
    /// The block.
    pub addr: BlockAddr,
    /// The version that it should have.
    pub version: Version,
    /// No other holder could supply it when they were last asked. They will be asked again.
    pub is_lost: bool,
}

/// A block's bytes on one disk. They passed the check that is stored with them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptBytes {
    /// `None` under a missing version, whose own version has taken the place of theirs.
    pub version: Option<Version>,
    /// They differ from another holder's of the same version.
    pub is_disputed: bool,
    /// Of the bytes, as they left the disk.
    pub checksum: Checksum,
    /// The block.
    pub bytes: Vec<u8>,
}

/// What one disk knows to be wrong with its copy of a shard, in blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    /// Those that it cannot read, and keeps asking the other holders for.
    pub damaged: u64,
    /// Those of them that no other holder could supply either.
    pub lost: u64,
    /// Those from the store's format 1 that are not damaged, and have yet to be compared with the
    /// other holder's.
    pub unconfirmed: u64,
}

/// Some of a process's frames or slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FramePage {
    /// The occupied ones.
    pub rows: Vec<FrameRow>,
    /// The next page's cursor.
    pub next: Option<u64>,
    /// How many the process counts as occupied in all.
    pub counted: u64,
}

/// One occupied frame or slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameRow {
    /// The block.
    pub addr: BlockAddr,
    /// The copy's name.
    pub token: Token,
    /// The version held.
    pub version: Version,
    /// Whether a read could be answered from it now. If not, it is hidden.
    pub readable: bool,
    /// Whether its bytes match their checksum.
    pub intact: bool,
}

/// Where the directory says that a block's copy is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryRow {
    /// The block.
    pub addr: BlockAddr,
    /// The copy's name.
    pub token: Token,
    /// The node that holds it, or `None` for this server's RAM.
    pub holder: Option<NodeId>,
}
