//! What tools ask of a storage server, and through it of database nodes.
//!
//! Each [`Query`] gets one [`Answer`]. Scans come in bounded pages, so they never stall a process.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::activity::Activity;
use crate::map::ShardEntry;
use crate::{BlockAddr, Checksum, Member, NodeId, ServerId, ShardId, Token, Version, VolumeId};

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
    /// Up to [`PAGE`] blocks past a volume's end that hold data. Answered by [`Answer::Blocks`].
    PastEnd {
        /// A shard that the server leads.
        shard: ShardId,
        /// The volume.
        volume: VolumeId,
        /// The revision of the volumes that shrank it.
        volumes_revision: u64,
    },
    /// A page of the blocks in a range that hold data. Answered by [`Answer::Blocks`].
    Stored {
        /// A shard that the server leads.
        shard: ShardId,
        /// The volume.
        volume: VolumeId,
        /// The range.
        blocks: Range<u64>,
        /// Where the page before ended.
        after: Option<BlockAddr>,
    },
    /// Up to [`PAGE`] of the blocks that the server owes. Answered by [`Answer::Owed`].
    Owed {
        /// A shard that the server stores.
        shard: ShardId,
        /// The last block of the page before.
        after: Option<BlockAddr>,
    },
    /// Whatever bytes the disk has of a block in a shard, even those that no read may return. Only
    /// an administrator may ask. Answered by [`Answer::Kept`].
    Kept(ShardId, BlockAddr),
    /// When another server was last heard from. Answered by [`Answer::LastHeard`].
    LastHeard {
        /// That server.
        server: ServerId,
        /// A connected node, or `None` for the server that is asked.
        by: Option<NodeId>,
    },
}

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
    /// See [`Query::PastEnd`] and [`Query::Stored`].
    Blocks {
        /// This page, with each block's version. It may be empty though more follow.
        rows: Vec<(BlockAddr, Version)>,
        /// Where it ended, if more may follow.
        last: Option<BlockAddr>,
        /// The XOR of [`BlockAddr::digest`] over the page's stretch, discarded blocks included.
        digest: u64,
    },
    /// See [`Query::Owed`]. A page that is not full is the last.
    Owed(Vec<OwedBlock>),
    /// See [`Query::Kept`]. `None` if the disk has no bytes that it can read.
    Kept(Option<KeptBytes>),
    /// Why there is no answer just now.
    Unavailable(String),
    /// How long ago, if ever. See [`Query::LastHeard`].
    LastHeard(Option<Duration>),
}

/// A block of which a server has no copy that it can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwedBlock {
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
    /// `None` under a hole, whose own version has taken the place of theirs.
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
    pub owed: u64,
    /// Those of them that no other holder could supply either.
    pub lost: u64,
    /// Those from the store's format 1 that are not owed, and have yet to be compared with the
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

/// A server's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Who answers.
    pub member: Member,
    /// How many shards the cluster has.
    pub shard_count: u32,
    /// The revision of the volumes that it knows.
    pub volumes_revision: u64,
    /// Its process.
    pub pid: u32,
    /// Where a copy of it was last refused, and how many seconds ago. Untrusted text.
    pub refused_copy: Option<(String, u64)>,
    /// Which of its files its next start would not find, if any.
    pub files_gone: Option<String>,
    /// Why it does not follow the coordinators' map, if it has refused that.
    pub refused_map: Option<String>,
    /// The CPU time that its process has used.
    pub cpu_micros: u64,
    /// What its data is on, such as `tmpfs` or `ext4`.
    pub device: String,
    /// Its disk has no room for new writes.
    pub disk_full: bool,
    /// Its disk has stopped answering.
    pub disk_hung: bool,
    /// Its disk fails most reads, so it cannot be relied on for any block, owed or not.
    pub fails_reads: bool,
    /// Its disk has shown damage, and has yet to be read in full.
    pub is_rereading: bool,
    /// Slots in its RAM.
    pub ram_capacity: u64,
    /// Slots in use.
    pub ram_blocks: u64,
    /// Totals since it started.
    pub counters: Counters,
    /// Its waits and its busiest blocks.
    pub activity: Activity,
    /// The shards that it stores.
    pub shards: Vec<ShardStatus>,
    /// The nodes that are connected, or still hold a lease.
    pub nodes: Vec<NodeStatus>,
}

/// A database node, as one server knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub node: NodeId,
    /// Its own description. Untrusted text.
    pub label: String,
    /// Whether [`Query::Frames`] can be passed on to it.
    pub connected: bool,
}

/// One shard on one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The newest entry that the server knows.
    pub entry: ShardEntry,
    /// What the server does for it.
    pub duty: Duty,
    /// How far its disk has got, if that holds a complete copy.
    pub position: Option<Version>,
    /// Its disk has never been given any of the shard.
    pub is_blank: bool,
    /// At a primary, the resync of its partner.
    pub resync: Option<ResyncProgress>,
    /// What is wrong with this server's copy.
    pub damage: Damage,
}

/// What a server does for a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// It is primary and in full service.
    Serving,
    /// It is primary, but waits for its fence, its lease or a hand-over.
    Starting,
    /// It is the in-sync mirror.
    Mirroring,
    /// It is being resynced.
    CatchingUp,
    /// It waits for its partner.
    Waiting,
    /// It should lead, but its disk has lost acknowledged writes.
    Behind,
}

/// How far a resync has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncProgress {
    /// Who is being brought in sync.
    pub server: ServerId,
    /// Regions that differed.
    pub regions: u32,
    /// How many of them are done.
    pub regions_done: u32,
    /// Blocks sent.
    pub blocks_copied: u64,
}

/// A server's totals since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Reads answered from RAM.
    pub ram_hits: u64,
    /// Reads answered from another node's cache.
    pub peer_hits: u64,
    /// Reads answered from flash.
    pub flash_reads: u64,
    /// Reads of flash that fell through to the disk behind it.
    pub disk_reads: u64,
    /// Reads answered without a grant.
    pub loans: u64,
    /// Writes committed as primary.
    pub writes: u64,
    /// Recalls sent.
    pub recalls: u64,
    /// Writes whose senders were asked whether they still wanted them.
    pub challenges: u64,
    /// Held writes that were dropped, as their senders did not say so.
    pub dropped_writes: u64,
    /// Evictions that counted.
    pub evictions: u64,
    /// Notices ignored, because the directory no longer showed their grant.
    pub late_notices: u64,
    /// Blocks put in RAM.
    pub populations: u64,
    /// Blocks that RAM had no room for, and that the policy valued below those in it.
    pub declined: u64,
    /// Blocks read from flash in order to populate RAM.
    pub reloads: u64,
    /// Populations dropped because the bytes were shed and the reload queue was full.
    pub dropped_overload: u64,
    /// Populations dropped because a write, a grant or a failover overtook them.
    pub dropped_overtaken: u64,
    /// Populations dropped because the bytes failed their checksum.
    pub dropped_checksum: u64,
    /// Hidden frames granted again.
    pub reclaims: u64,
    /// Requests pushed back.
    pub busy: u64,
    /// Reads of its disk that ended in an error, or in other bytes than were written.
    pub failed_reads: u64,
    /// Damaged blocks repaired from another holder.
    pub repairs: u64,
    /// Damaged heads and journal pages that its store has rewritten.
    pub bookkeeping_repairs: u64,
    /// Stored blocks that the scrub has read.
    pub scrubbed: u64,
    /// Blocks sent to resync a partner.
    pub resync_copies: u64,
    /// Shards taken over from, or carried on without, a partner that seemed to have failed.
    pub failovers: u64,
}

impl Counters {
    /// Reads answered, from any tier.
    pub fn reads(&self) -> u64 {
        self.ram_hits + self.peer_hits + self.flash_reads
    }

    /// Populations dropped, for any reason.
    pub fn dropped_populations(&self) -> u64 {
        self.dropped_overload + self.dropped_overtaken + self.dropped_checksum
    }
}
