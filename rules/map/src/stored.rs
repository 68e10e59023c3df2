//! The parts of the map as files hold them, so that the wire's types are free to change.
//!
//! Postcard is positional, so no field here may ever be added, moved or removed. What the map gains is
//! a new last variant, or is stored beside these: see "map.log" in `docs/disk-format.md`.
#![allow(missing_docs, reason = "each is described with its namesake in `onecopy_wire`")]

mod convert;

use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::rewrite::Rewrite;
use onecopy_wire::{Incarnation, NodeId, Serial, ServerId, ShardId, Term, Version, VolumeId};
use serde::{Deserialize, Serialize};

pub(crate) use self::convert::{load_all, store_all};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub shards: Vec<ShardEntry>,
    pub volumes: Volumes,
    pub servers: Servers,
    pub revoked: BTreeSet<Serial>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ShardEntry {
    pub shard: ShardId,
    pub revision: u64,
    pub term: Term,
    pub start: Version,
    pub home: [ServerId; 2],
    pub newcomer: Option<ServerId>,
    pub former: Former,
    pub primary: Option<Member>,
    pub mirror: Option<Member>,
    pub floor: Version,
    pub loss_accepted_below: Version,
    pub awaits_merge: bool,
    pub given_up: GivenUp,
    pub generation: u64,
    pub unprotected_since: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Former {
    pub servers: [Option<ServerId>; 4],
    pub has_overflowed: bool,
    pub is_checked: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub server: ServerId,
    pub incarnation: Incarnation,
}

/// The versions that a merge of 0.3.0 left out. It is now written as zeros, and ignored.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct GivenUp {
    pub above: Version,
    pub below: Version,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Volumes {
    pub revision: u64,
    pub last_id: VolumeId,
    pub by_id: BTreeMap<VolumeId, Volume>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    pub id: VolumeId,
    pub name: String,
    pub blocks: u64,
    pub victim_cache: bool,
    pub compression: bool,
    pub ram_limit: Option<u32>,
    pub shrinking: bool,
    pub importing: bool,
    pub attachment: Option<Attachment>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: VolumeId,
    pub name: String,
    pub blocks: u64,
    pub taken_at: u64,
    pub state: SnapshotState,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum SnapshotState {
    Taking,
    Named,
    Doubtful,
    Deleted,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Cloned {
    pub root: VolumeId,
    /// Its volume, and the snapshot. Since version 8, ids of zero stand for a flatten with seals.
    pub parent: Option<(VolumeId, VolumeId)>,
}

/// Each volume's, and what has come with them. A file has them beside its [`Volumes`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshots {
    pub lists: BTreeMap<VolumeId, Vec<Snapshot>>,
    pub rewrites: BTreeMap<VolumeId, Rewrite>,
    pub clones: BTreeMap<VolumeId, Cloned>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    pub node: NodeId,
    pub generation: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Servers {
    pub revision: u64,
    pub by_id: BTreeMap<ServerId, ServerInfo>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ServerInfo {
    pub address: String,
    pub domain: Option<String>,
    pub is_draining: bool,
    pub standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    Expected,
    Absent,
    Lost,
    Suspect,
    LostIn { epoch: u64, is_absent: bool },
}
