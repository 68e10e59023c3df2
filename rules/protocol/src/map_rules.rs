//! How the cluster map changes: pure transitions that the coordinators and the simulator share.
//!
//! Every change is a compare-and-swap, so a command that is repeated or arrives late does nothing.

mod loss;
mod moves;
mod placement;
mod servers;
mod volumes;

use std::collections::{BTreeSet, VecDeque};

use onecopy_wire::former::Former;
use onecopy_wire::map::{Change, ClusterMap, GivenUp, MapUpdate, Proposal, ShardEntry, Volume};
use onecopy_wire::{Member, Serial, ServerId, ShardId, Version};
use serde::{Deserialize, Serialize};

pub use self::loss::{LossReport, NOBODY};
pub use self::placement::{PlacementError, SHARDS_LED, check_servers, initial_map};
pub use self::servers::NewServer;
pub use self::volumes::{VolumeEdit, VolumeRef, check_volume_name};
use crate::guard::Guard;
use crate::versions;

/// How many results are kept for operators who lost their answer and ask again.
pub const RECEIPTS: usize = 1024;

/// What an operator can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Makes a volume, with the victim cache on.
    CreateVolume {
        /// What to call it.
        name: String,
        /// Its size.
        blocks: u64,
        /// Whether it stays closed until [`VolumeEdit::FinishImport`].
        importing: bool,
    },
    /// Changes a volume.
    Volume {
        /// The volume.
        volume: VolumeRef,
        /// The change.
        edit: VolumeEdit,
    },
    /// Takes a stopped server out of every in-sync set, and refuses its incarnations from then on.
    DeclareLost {
        /// The server.
        server: ServerId,
        /// Whether shards that only it held go on from the partner's outdated disk.
        accept_loss: bool,
    },
    /// Lets a server lead the shards that only it held, though its disk is old or empty. It first
    /// takes what only its partners have, except in the shards listed.
    AcceptDiskLoss(ServerId, Vec<ShardId>),
    /// Changes the set of servers in one step, so that no shard moves twice.
    Servers {
        /// A server to give a share of the shards.
        add: Option<NewServer>,
        /// Servers to empty.
        drain: Vec<ServerId>,
    },
    /// Makes everyone refuse a credential, for good.
    Revoke(Serial),
    /// Gives servers other addresses or domains, and moves apart the copies that then share one.
    Relocate(Vec<NewServer>),
    /// Lets a server's partners lead some of the shards that only it held, as their disks are better.
    PreferPartners(ServerId, Vec<ShardId>),
}

/// An action that applies at most once, however often it is sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// Drawn at random, and the same in every retry.
    pub id: u64,
    /// What [`MapState::basis`] was when the sender looked.
    pub basis: u64,
    /// What to do.
    pub action: Action,
}

/// What an order did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The volume as the order left it, or as it was when deleted.
    Volume(Volume),
    /// What became of a server's shards.
    Loss(LossReport),
    /// The shards that are moving now.
    Moving(Vec<ShardId>),
    /// The credential is revoked.
    Revoked,
}

/// Why an order changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error("the map changed meanwhile; try again")]
    Stale,
    #[error("volume '{0}' already exists; choose another name, or delete it first")]
    VolumeExists(String),
    #[error("there is no volume '{0}'; `onecopy volume list` shows them all")]
    NoSuchVolume(String),
    #[error(
        "volume '{0}' was deleted meanwhile, and any that has its name now is another; \
         see `onecopy volume list`"
    )]
    VolumeDeleted(String),
    #[error(
        "the import of volume '{0}' has not finished; wait for it, or if it was interrupted, \
         run it again or run `onecopy volume delete {0}`"
    )]
    Importing(String),
    #[error(
        "'{0}' cannot name a volume; use 1 to 64 letters, digits, '-', '_' or '.', \
         starting with a letter or a digit"
    )]
    BadName(String),
    #[error("a volume cannot have {0} blocks; choose a size from 8 KiB to 8 PiB")]
    BadSize(u64),
    #[error(
        "volume '{0}' cannot grow until its last shrink has finished; \
         resize it to its present size to finish that"
    )]
    StillShrinking(String),
    #[error("the cluster has as many volumes as it can hold; delete some")]
    TooManyVolumes,
    #[error("every volume id has been used; copy the data to a new cluster")]
    OutOfVolumeIds,
    #[error("server {0} holds no shard of this cluster; `onecopy status` lists the servers")]
    NoSuchServer(ServerId),
    #[error(
        "the cluster already has server {0}; only a drained one can be added again, in its own domain"
    )]
    ServerExists(ServerId),
    #[error("server {0} has that address; give each server its own port")]
    AddressTaken(ServerId),
    #[error("either every server has a failure domain or none has; check --domain")]
    DomainMismatch,
    #[error("that would leave fewer than two failure domains; add a server first")]
    TooFewDomains,
    #[error(
        "volume '{0}' is attached exclusively to a database engine; stop that engine, \
         or if it has crashed for good, run `onecopy volume detach {0}`"
    )]
    Attached(String),
}

/// The map, and what the coordinators must remember to change it safely.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapState {
    map: ClusterMap,
    lost: BTreeSet<Member>,
    receipts: VecDeque<(u64, Outcome)>,
}

impl MapState {
    /// Starts from `map`, usually [`initial_map`].
    pub fn new(map: ClusterMap) -> Self {
        Self { map, ..Self::default() }
    }

    /// Goes on from `map`, in which the `lost` members may never be in sync again.
    pub fn with_lost(map: ClusterMap, lost: BTreeSet<Member>) -> Self {
        Self { map, lost, ..Self::default() }
    }

    /// The current map.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// Applies those of the servers' proposals that it may. Returns what watchers must hear of.
    pub fn propose(&mut self, proposals: &[Proposal], unix_seconds: u64) -> MapUpdate {
        let mut update = MapUpdate::default();
        proposals.iter().for_each(|proposal| self.apply(proposal, unix_seconds, &mut update));
        if !update.shards.is_empty() {
            moves::plan(&mut self.map, &mut update);
        }
        update
    }

    fn apply(&mut self, proposal: &Proposal, unix_seconds: u64, update: &mut MapUpdate) {
        let Proposal { shard, revision, change } = *proposal;
        let entry = self.map.shards.get_mut(shard.0 as usize).filter(|it| it.revision == revision);
        match (change, entry) {
            (Change::Returned(server), _) => self.set_absent(server, false, update),
            (_, None) => {}
            (Change::Floor(floor), Some(entry)) => entry.floor = entry.floor.max(floor),
            (Change::Checked { is_whole }, Some(entry)) => {
                let checked = Former { is_checked: !entry.former.is_empty(), ..entry.former };
                entry.former = if is_whole { Former::default() } else { checked };
                entry.revision += 1;
                update.shards.push(*entry);
            }
            (Change::Absent(server), Some(entry)) => {
                if entry.involves(server) && !entry.has_in_sync(server) {
                    self.set_absent(server, true, update);
                }
            }
            (Change::Members { primary, mirror, position }, Some(entry)) => {
                let is_lost =
                    [Some(primary), mirror].iter().flatten().any(|it| self.lost.contains(it));
                if !is_lost && admits(entry, primary, mirror, position) {
                    loss::note_heir(entry, position);
                    set_members(entry, primary, mirror, position, unix_seconds);
                    update.shards.push(*entry);
                }
            }
        }
    }

    /// A number that rises whenever the part of the map that `action` concerns changes.
    pub fn basis(&self, action: &Action) -> u64 {
        match action {
            Action::CreateVolume { .. } | Action::Volume { .. } => self.map.volumes.revision,
            Action::DeclareLost { server, .. }
            | Action::AcceptDiskLoss(server, _)
            | Action::PreferPartners(server, _) => {
                let homed = self.map.shards.iter().filter(|entry| entry.home.contains(server));
                homed.map(|entry| entry.revision).sum()
            }
            Action::Servers { .. } | Action::Relocate(_) => self.map.servers.revision,
            Action::Revoke(_) => self.map.revoked.len() as u64,
        }
    }

    /// Carries out an operator's order. Returns its outcome, and what watchers must hear of.
    pub fn execute(
        &mut self,
        order: &Order,
        unix_seconds: u64,
    ) -> Result<(Outcome, MapUpdate), Refusal> {
        let mut update = MapUpdate::default();
        if let Some((_, outcome)) = self.receipts.iter().find(|(id, _)| *id == order.id) {
            return Ok((outcome.clone(), update));
        }
        if order.basis != self.basis(&order.action) {
            return Err(Refusal::Stale);
        }
        let outcome = match order.action {
            Action::CreateVolume { ref name, blocks, importing } => {
                let volume = volumes::create(&mut self.map.volumes, name, blocks, importing)?;
                update.volumes = Some(self.map.volumes.clone());
                Outcome::Volume(volume)
            }
            Action::Volume { ref volume, edit } => {
                let volume = volumes::apply(&mut self.map.volumes, volume, edit)?;
                if let VolumeEdit::Attach { .. } = edit {
                    // Only later primaries need this, so watchers hear of it with the next change.
                    let generation = self.map.volumes.revision;
                    self.map.shards.iter_mut().for_each(|entry| entry.generation = generation);
                }
                update.volumes = Some(self.map.volumes.clone());
                Outcome::Volume(volume)
            }
            Action::DeclareLost { server, accept_loss } => {
                Outcome::Loss(self.declare_lost(server, accept_loss, unix_seconds, &mut update)?)
            }
            Action::AcceptDiskLoss(server, ref alone) => {
                Outcome::Loss(self.accept_disk_loss(server, alone, unix_seconds, &mut update)?)
            }
            Action::PreferPartners(server, ref shards) => {
                Outcome::Loss(self.prefer_partners(server, shards, unix_seconds, &mut update)?)
            }
            Action::Relocate(ref moved) => Outcome::Moving(self.relocate(moved, &mut update)?),
            Action::Servers { ref add, ref drain } => {
                Outcome::Moving(self.change_servers(add.as_ref(), drain, &mut update)?)
            }
            Action::Revoke(serial) => {
                self.map.revoked.insert(serial);
                update.revoked.insert(serial);
                Outcome::Revoked
            }
        };
        if self.receipts.len() == RECEIPTS {
            self.receipts.pop_front();
        }
        self.receipts.push_back((order.id, outcome.clone()));
        Ok((outcome, update))
    }
}

/// Whether these can be the shard's in-sync set, with the primary's disk at `position`.
fn admits(entry: &ShardEntry, primary: Member, mirror: Option<Member>, position: Version) -> bool {
    let mirror_fits =
        mirror.is_none_or(|it| entry.peers_of(primary.server).any(|id| id == it.server));
    let is_behind = Guard::BehindDiskRefuses.holds() && position < entry.floor;
    entry.home.contains(&primary.server)
        && mirror_fits
        && (entry.primary == Some(primary) || !is_behind)
}

/// `position` is how far the shard is known to have got, beyond what the entry says.
fn set_members(
    entry: &mut ShardEntry,
    primary: Member,
    mirror: Option<Member>,
    position: Version,
    unix_seconds: u64,
) {
    if entry.primary != Some(primary) {
        entry.term.0 += 1;
        entry.start = versions::next_start(entry, position);
    }
    if let Some(arrived) = entry.newcomer.take_if(|id| mirror.is_some_and(|it| it.server == *id)) {
        entry.former.push_front(std::mem::replace(&mut entry.home[1], arrived));
    }
    entry.revision += 1;
    entry.primary = Some(primary);
    entry.mirror = mirror;
    if mirror.is_some() {
        entry.given_up = GivenUp::default();
    }
    entry.unprotected_since = match mirror {
        Some(_) => None,
        None => entry.unprotected_since.or(Some(unix_seconds)),
    };
}
