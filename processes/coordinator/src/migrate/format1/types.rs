//! What a file of format 1 holds. The order and the width of every field are fixed for good.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::Deserialize;

use crate::log_file::stored::{LogId, VoterSet};
use crate::migrate::types::{Entry, Outcome, Vote};

pub type ServerId = u32;

#[derive(Deserialize)]
pub struct Image {
    pub vote: Vote,
    pub snapshot: Ledger,
    pub entries: BTreeMap<u64, Entry<Command>>,
}

#[derive(Deserialize)]
pub enum Command {
    Form(ClusterMap),
    Propose(Vec<Proposal>),
    Execute(Order),
    Barrier,
    Reseat(VoterSet),
}

#[derive(Deserialize)]
pub struct Ledger {
    pub applied: LogId,
    pub voters: BTreeSet<u32>,
    pub voter_set: VoterSet,
    pub highest_id: u32,
    pub state: MapState,
    _shard_changed: Vec<u64>,
    _by_change: Vec<(u64, u32)>,
    _shard_moved: Vec<(u64, [Option<ServerId>; 3])>,
    _lists_changed: [u64; 3],
    /// Positions and their authors.
    pub authors: Vec<(u64, u64)>,
}

#[derive(Deserialize)]
pub struct MapState {
    pub map: ClusterMap,
    pub lost: BTreeSet<Member>,
    pub receipts: VecDeque<(u64, Outcome<Volume>)>,
}

#[derive(Deserialize)]
pub struct ClusterMap {
    pub shards: Vec<ShardEntry>,
    pub volumes: Volumes,
    pub servers: Servers,
    pub revoked: BTreeSet<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct ShardEntry {
    pub shard: u32,
    pub revision: u64,
    pub term: u32,
    pub home: [ServerId; 2],
    pub newcomer: Option<ServerId>,
    pub primary: Option<Member>,
    pub mirror: Option<Member>,
    /// A term in the top 20 bits, and a sequence in the other 44.
    pub floor: u64,
    pub loss_accepted_below: u32,
    pub generation: u64,
    pub unprotected_since: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Member {
    pub server: ServerId,
    pub incarnation: u64,
}

#[derive(Deserialize)]
pub struct Volumes {
    pub revision: u64,
    pub last_id: u32,
    pub by_id: BTreeMap<u32, Volume>,
}

#[derive(Clone, Deserialize)]
pub struct Volume {
    pub id: u32,
    pub name: String,
    pub blocks: u64,
    pub victim_cache: bool,
    pub ram_limit: Option<u32>,
    pub shrinking: bool,
    pub attachment: Option<Attachment>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Attachment {
    pub node: u64,
    pub generation: u64,
}

#[derive(Clone, Deserialize)]
pub struct Servers {
    pub revision: u64,
    pub by_id: BTreeMap<ServerId, ServerInfo>,
}

#[derive(Clone, Deserialize)]
pub struct ServerInfo {
    pub address: String,
    pub domain: Option<String>,
    pub is_draining: bool,
    pub is_absent: bool,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Proposal {
    pub shard: u32,
    pub revision: u64,
    pub change: Change,
}

#[derive(Clone, Copy, Deserialize)]
pub enum Change {
    Members { primary: Member, mirror: Option<Member>, position: u64 },
    Floor(u64),
    Absent(ServerId),
    Returned(ServerId),
}

#[derive(Deserialize)]
pub struct Order {
    pub id: u64,
    pub basis: u64,
    pub action: Action,
}

#[derive(Deserialize)]
pub enum Action {
    Volume { name: String, edit: VolumeEdit },
    DeclareLost { server: ServerId, accept_loss: bool },
    AcceptDiskLoss(ServerId),
    Servers { add: Option<NewServer>, drain: Vec<ServerId> },
    Revoke(u64),
}

#[derive(Deserialize)]
pub struct NewServer {
    pub id: ServerId,
    pub address: String,
    pub domain: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
pub enum VolumeEdit {
    Create(u64),
    Resize(u64),
    FinishShrink,
    VictimCache(bool),
    Delete,
    RamLimit(Option<u32>),
    Attach { node: u64, replacing: Option<Attachment> },
    Detach(Attachment),
}
