//! What a file of format 4 holds.
//!
//! Postcard is positional, so no field may ever be added, moved or removed. The format grows by a
//! variant at the end of an enum: a [`Part`] for new state, and a [`Command`] or a [`MapEdit`] that
//! changes it. A snapshot without that part has the state's default. A build refuses a file with a
//! variant that it does not know.

use std::collections::BTreeSet;

use onecopy_cluster::Address;
use onecopy_map_rules::stored::{
    Cloned, ClusterMap, Member, ServerInfo, ShardEntry, Snapshot, Volume,
};
use onecopy_map_rules::{Counter, Cuts};
use onecopy_map_rules::{Doubt, Stranded};
use onecopy_wire::history::HistoryId;
use onecopy_wire::rewrite::Rewrite;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{NodeId, Serial, ServerId, ShardId, Version, VolumeId};
use serde::{Deserialize, Serialize};

/// The first record.
#[derive(Serialize, Deserialize)]
pub struct Image {
    /// The file's header again, for when that is damaged.
    pub header: [u8; super::HEADER],
    /// Whether that one has won is not kept, as no start would believe it.
    pub vote: Leader,
    /// The last entry that the snapshot reflects.
    pub applied: LogId,
    pub snapshot: Vec<Part>,
    pub entries: Vec<Entry>,
    pub committed: u64,
}

/// Any later record.
#[derive(Serialize, Deserialize)]
pub enum Edit {
    Vote(Leader),
    Append(Vec<Entry>),
    Truncate(u64),
    Committed(u64),
}

/// A part of a snapshot.
#[derive(Serialize, Deserialize)]
pub enum Part {
    Voters {
        ids: BTreeSet<u32>,
        set: VoterSet,
        highest_id: u32,
    },
    History(HistoryId),
    Epoch {
        id: u64,
        last_volume: VolumeId,
        began: u64,
    },
    UnservedAfter(VolumeId),
    Authors(Vec<(u64, u64)>),
    Revised(u64),
    Changes {
        shards: Vec<(u64, u64)>,
        lists: [u64; 3],
    },
    Map(ClusterMap),
    /// Follows the map, and adds what that lacks.
    Edit(MapEdit),
    NextSet(VoterSet, BTreeSet<u64>),
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub id: LogId,
    /// With its author. The first entry of each leader has none.
    pub command: Option<(u64, Command)>,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Form(HistoryId, ClusterMap),
    Decide {
        read_at: u64,
        has_proposals: bool,
        edits: Vec<MapEdit>,
    },
    Barrier,
    BeginEpoch,
    HandOver(VoterSet, BTreeSet<u64>),
    Close(VoterSet, BTreeSet<u64>),
    /// A founding, with what its map has beyond the stored one.
    FormWith(HistoryId, ClusterMap, Vec<MapEdit>),
}

#[derive(Serialize, Deserialize)]
pub enum MapEdit {
    Floor {
        shard: ShardId,
        floor: Version,
        ends_merge: bool,
    },
    Shard {
        entry: Box<ShardEntry>,
        floor_read: Version,
    },
    Generation(u64),
    Volumes {
        revision: u64,
        last_id: VolumeId,
        changed: Vec<Volume>,
        removed: Vec<VolumeId>,
    },
    Servers {
        revision: u64,
        changed: Vec<(ServerId, ServerInfo)>,
    },
    Revoked(Serial),
    Lost(Vec<Member>),
    Receipt(u64, Outcome),
    ExpiredReceipts(usize),
    Version(ClusterVersion),
    /// Since version 6.
    Detacher(VolumeId, Option<NodeId>),
    /// Since version 6.
    Awaited(ServerId, Option<Doubt>),
    /// Since version 7.
    Stranded(VolumeId, Option<Stranded>),
    /// Since version 7.
    Snapshot(VolumeId, VolumeId, Option<Snapshot>),
    /// Since version 7.
    Rewrite(VolumeId, Option<Box<Rewrite>>),
    /// Since version 7.
    Cloned(VolumeId, Option<Cloned>),
    /// Since version 8.
    Cuts(VolumeId, Option<Box<Cuts>>),
    /// Since version 8.
    Counter(VolumeId, Option<Counter>),
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Volume(Volume),
    Loss {
        survived: Vec<ShardId>,
        at_risk: Vec<ShardId>,
    },
    Moving(Vec<ShardId>),
    Revoked,
    Finalized,
    /// Since version 8.
    Counted(u32),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct VoterSet {
    pub generation: u64,
    /// Each one's id, address, and address for metrics.
    pub members: Vec<(u32, Address, Option<Address>)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LogId {
    pub leader: Leader,
    pub index: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Leader {
    pub term: u64,
    pub id: u32,
}
