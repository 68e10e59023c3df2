//! What a server reports of itself, its shards and its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::{Damage, Progress, Task};
use crate::activity::Activity;
use crate::map::ShardEntry;
use crate::proof::Attestation;
use crate::space::Space;
use crate::version::{Builds, Since};
use crate::{Member, NodeId, Serial, ServerId, Version, VolumeId};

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
    /// The time that its loops have spent in turns that did work, so without idle polling.
    pub work_micros: u64,
    /// What its data is on, such as `tmpfs` or `ext4`.
    pub device: String,
    /// It has not heard the coordinators' leader for seconds, so it could take no shard over.
    pub misses_coordinators: bool,
    /// Calls have waited for seconds for its link or its disk, which are at work.
    pub has_long_queue: bool,
    /// A node has said in the last seconds that calls to it ran out of time.
    pub has_timeouts: Since<6, bool>,
    /// The credentials that it knows to be revoked, by what attests them.
    pub revoked: Since<6, Vec<(BTreeSet<Serial>, Attestation)>>,
    /// The running partners that some node reaches by no way, or whose moves wait as none has found them.
    pub unreached_partners: Vec<ServerId>,
    /// Its disk's size and use.
    pub space: Space,
    /// Its part, as primary, in each volume that it has any in.
    pub volumes: BTreeMap<VolumeId, VolumeUse>,
    /// Its disk has no room for new writes.
    pub disk_full: bool,
    /// Its disk has stopped answering.
    pub disk_hung: bool,
    /// Its disk fails most reads, so it cannot be relied on for any block, damaged or not.
    pub fails_reads: bool,
    /// Its disk has failed too many reads to count as a sound copy, and nobody has cleared it.
    pub is_suspect: bool,
    /// Its disk has shown damage or may be old, and has yet to be read in full.
    pub is_rereading: bool,
    /// Its background work, in the order of [`Task::ALL`].
    pub background: [Progress; Task::ALL.len()],
    /// The size of its RAM, in blocks.
    pub ram_capacity: u64,
    /// How much of that is in use.
    pub ram_used: u64,
    /// The blocks that it holds, which with compression are more.
    pub ram_blocks: u64,
    /// Totals since it started.
    pub counters: Counters,
    /// Its waits. The samples are with the lanes.
    pub activity: Activity,
    /// Each of its lanes.
    pub lanes: Vec<LaneStatus>,
    /// The shards that it stores, except those of a lane that has hung.
    pub shards: Vec<ShardStatus>,
    /// The nodes that are connected, or still hold a lease.
    pub nodes: Vec<NodeStatus>,
    /// Its own build, and those of its nodes that are older.
    pub builds: Builds,
    /// The volumes of which its disk keeps copies that a restore has set aside.
    pub set_aside: Since<8, BTreeSet<VolumeId>>,
    /// The clones' parents whose cut a shard that it serves has lost, and the clones whose seal.
    pub parents_without_cut: Since<8, BTreeSet<VolumeId>>,
}

/// What a volume holds, and is asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeUse {
    /// Blocks that are written and not discarded.
    pub blocks: u64,
    /// Since the start.
    pub total: Calls,
    /// In the last second.
    pub rate: Calls,
}

/// Counts of a volume's calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calls {
    /// Reads answered from RAM or another node's cache.
    pub hits: u64,
    /// Reads that went to flash.
    pub misses: u64,
    /// Writes committed.
    pub writes: u64,
}

impl Calls {
    /// From any tier.
    pub fn reads(self) -> u64 {
        self.hits + self.misses
    }

    /// From 0 to 1, if there were reads.
    pub fn hit_share(self) -> Option<f64> {
        (self.reads() > 0).then(|| self.hits as f64 / self.reads() as f64)
    }
}

impl AddAssign for VolumeUse {
    fn add_assign(&mut self, other: Self) {
        self.blocks += other.blocks;
        self.total += other.total;
        self.rate += other.rate;
    }
}

impl AddAssign for Calls {
    fn add_assign(&mut self, other: Self) {
        self.hits += other.hits;
        self.misses += other.misses;
        self.writes += other.writes;
    }
}

/// One of a server's lanes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneStatus {
    /// Its thread has stopped running, and these figures are the last that it gave.
    pub is_hung: bool,
    /// How many shards it stores.
    pub shards: usize,
    /// How many of them it serves as primary.
    pub leads: usize,
    /// The slots of the server's RAM that it has now.
    pub ram_capacity: u64,
    /// Those in use.
    pub ram_blocks: u64,
    /// The reads that it has answered.
    pub reads: u64,
    /// Its waits and its busiest blocks.
    pub activity: Activity,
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
    /// Whether it has made a request or attended a volume since it was listed.
    pub has_asked: bool,
    /// The server through which it comes, if it is cut from this one.
    pub relay: Option<ServerId>,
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
    /// Those of the RAM hits that only asked for the version, and so moved no block.
    pub version_checks: u64,
    /// Reads answered from another node's cache.
    pub peer_hits: u64,
    /// Reads answered from flash, and reads ahead that went there.
    pub flash_reads: u64,
    /// Reads of flash that fell through to the disk behind it.
    pub disk_reads: u64,
    /// Blocks read ahead, into a node or to be staged.
    pub reads_ahead: u64,
    /// Those of them that were then read.
    pub reads_ahead_used: u64,
    /// Those of them that were given up unread.
    pub reads_ahead_wasted: u64,
    /// Blocks not read ahead, for want of time or room.
    pub reads_ahead_dropped: u64,
    /// Reads answered without a grant.
    pub loans: u64,
    /// Writes committed as primary.
    pub writes: u64,
    /// Their time from arriving until every disk had them, in nanoseconds. It wraps.
    pub write_nanos_on_disks: Since<7, u64>,
    /// Their time from then until they committed, which is mostly the witness's.
    pub write_nanos_at_witness: Since<7, u64>,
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
    /// Blocks compressed in RAM.
    pub compressions: u64,
    /// Reads that found their block compressed.
    pub expansions: u64,
    /// Those of them that found it damaged, and went to flash.
    pub damaged_in_ram: u64,
    /// Hidden frames granted again.
    pub reclaims: u64,
    /// Requests pushed back.
    pub busy: u64,
    /// Calls to it that ran out of time, by their nodes' word.
    pub timed_out: Since<6, u64>,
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
    /// Versions that it and its partners have listed, to find those blocks.
    pub resync_listed: u64,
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
