//! What a file of format 2 or 3 holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use onecopy_map_rules::stored::{
    Attachment, ClusterMap, Member, Servers, ShardEntry, Volume, Volumes,
};
use onecopy_wire::history::HistoryId;
use onecopy_wire::{NodeId, Serial, ServerId, ShardId, Version, VolumeId};
use serde::Deserialize;

use crate::log_file::stored::{Leader, LogId, VoterSet};

#[derive(Deserialize)]
pub struct Image {
    pub vote: Vote,
    pub snapshot: Ledger,
    pub entries: BTreeMap<u64, Entry<Command>>,
    pub committed: u64,
}

#[derive(Deserialize)]
pub struct Vote {
    pub leader: Leader,
    _has_won: bool,
}

/// Format 1 has these too, with other commands, and never `Committed`.
#[derive(Deserialize)]
pub enum Edit<C> {
    Vote(Vote),
    Append(Vec<Entry<C>>),
    Truncate(u64),
    Committed(u64),
}

#[derive(Deserialize)]
pub struct Entry<C> {
    pub id: LogId,
    /// Raft's blank entry is variant 0, and no entry ever changed its membership.
    pub payload: Option<Stamped<C>>,
}

#[derive(Deserialize)]
pub struct Stamped<C> {
    pub command: C,
    pub author: u64,
    pub unix_seconds: u64,
}

#[derive(Deserialize)]
pub enum Command {
    Form(HistoryId, ClusterMap),
    /// As 317d1f6 wrote them. In format 3 only builds before 0.3.0 did, under five sets of rules.
    Format2Propose(Vec<Proposal>),
    Execute(Order),
    Barrier,
    ChangeVoters(VoterSet),
    BeginEpoch,
    /// What an entry of format 1 did: the parts that changed, and all lost members.
    Overwrite(MapUpdate, BTreeSet<Member>),
    /// Format 2 lacks this one and the rest.
    HandOver(VoterSet, BTreeSet<u64>),
    /// A `Format2Propose` that 0.3.0 took over.
    InheritedPropose(Vec<Proposal>),
    /// The same for a `DeclareLostAndBar`.
    InheritedExecute(Order),
    Propose(Vec<Proposal>),
}

#[derive(Deserialize)]
pub struct MapUpdate {
    pub shards: Vec<ShardEntry>,
    pub volumes: Option<Volumes>,
    pub servers: Option<Servers>,
    pub revoked: BTreeSet<Serial>,
}

#[derive(Deserialize)]
pub struct Ledger {
    pub applied: LogId,
    pub voters: BTreeSet<u32>,
    pub voter_set: VoterSet,
    pub highest_id: u32,
    pub state: MapState,
    pub history: Option<HistoryId>,
    pub epoch: Epoch,
    pub _changes: Changes,
    /// Positions and their authors.
    pub authors: Vec<(u64, u64)>,
}

#[derive(Default, Deserialize)]
pub struct Epoch {
    pub id: u64,
    pub last_volume: VolumeId,
    pub began: u64,
    pub unserved_after: Option<VolumeId>,
}

/// When each part last changed. No watcher outlives an upgrade, so nobody asks.
#[derive(Default, Deserialize)]
pub struct Changes {
    _shards: Vec<u64>,
    _by_position: Vec<(u64, ShardId)>,
    _moves: Vec<(u64, [Option<ServerId>; 7])>,
    _lists: [u64; 3],
}

#[derive(Deserialize)]
pub struct MapState {
    pub map: ClusterMap,
    pub lost: BTreeSet<Member>,
    pub receipts: VecDeque<(u64, Outcome<Volume>)>,
}

/// A replay needs only the ids of the latest orders, so it adds each as `Other`.
#[derive(Deserialize)]
#[expect(dead_code, reason = "an outcome is read only to get past it")]
pub enum Outcome<V> {
    Volume(V),
    Loss(Vec<ShardId>, Vec<ShardId>),
    Moving(Vec<ShardId>),
    Other,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Proposal {
    pub shard: ShardId,
    pub revision: u64,
    pub change: Change,
}

#[derive(Clone, Copy, Deserialize)]
pub enum Change {
    Members { primary: Member, mirror: Option<Member>, position: Version },
    Floor(Version),
    Checked { is_whole: bool },
    Absent(ServerId),
    Returned(ServerId),
    Released,
    Withdrawn,
}

#[derive(Deserialize)]
pub struct Order {
    pub id: u64,
    pub basis: u64,
    pub action: Action,
}

#[derive(Deserialize)]
pub enum Action {
    CreateCompressedVolume(NewVolume),
    Volume { id: VolumeId, name: String, edit: VolumeEdit },
    DeclareLostAndBar { server: ServerId, accept_loss: bool },
    AcceptDiskLoss { server: ServerId, alone: Vec<ShardId> },
    Servers { add: Option<NewServer>, drain: Vec<ServerId> },
    Revoke(Serial),
    Relocate(Vec<NewServer>),
    PreferPartners { server: ServerId, shards: Vec<ShardId> },
    // 317d1f6 lacks the rest.
    DeclareLost { server: ServerId, accept_loss: bool },
    GiveUpHolders { server: ServerId, shards: Vec<ShardId>, holders: Vec<ServerId> },
    CreateVolume(NewVolume),
}

#[derive(Deserialize)]
pub struct NewVolume {
    pub name: String,
    pub blocks: u64,
    pub importing: bool,
}

#[derive(Clone, Deserialize)]
pub struct NewServer {
    pub id: ServerId,
    pub address: String,
    pub domain: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
pub enum VolumeEdit {
    FinishImport(u64),
    Resize(u64),
    FinishShrink,
    VictimCache(bool),
    Compression(bool),
    Delete,
    RamLimit(Option<u32>),
    Attach { node: NodeId, replacing: Option<Attachment> },
    Detach(Attachment),
}
