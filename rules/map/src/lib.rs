//! How the cluster map changes: pure transitions that the coordinators and the simulator share.
//!
//! Every change is a compare-and-swap, so a command that is repeated or arrives late does nothing.
//! Only a leader runs the rules, and logs hold their results ([`MapEdit`]), so any rule may change.

pub mod ancestry;
mod awaited;
mod clones;
mod counters;
mod edits;
pub mod health;
pub mod last_known;
pub mod link;
mod loss;
pub mod majority_lease;
mod members;
mod moves;
mod orders;
mod placement;
mod refusal;
pub mod restore;
mod rewrites;
pub mod runs;
mod servers;
mod snapshots;
pub mod space;
pub mod stored;
mod stranded;
mod succession;
pub mod upgrade;
mod volumes;
pub mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use onecopy_wire::former::Former;
use onecopy_wire::map::{Change, ClusterMap, MapUpdate, Proposal, Standing, Volume};
use onecopy_wire::version::{ClusterVersion, Since};
use onecopy_wire::{Member, NodeId, ServerId, VolumeId};
use serde::{Deserialize, Serialize};

pub use self::awaited::Doubt;
pub use self::clones::MAX_ANCESTORS;
pub use self::counters::Counter;
pub use self::edits::MapEdit;
pub use self::loss::{LossReport, NOBODY};
use self::members::{admits, raise_floor, set_members};
pub use self::orders::{Action, Order, Outcome};
pub use self::placement::{PlacementError, SHARDS_LED, check_servers, initial_map};
pub use self::refusal::Refusal;
pub use self::rewrites::{
    CloseFor, Cuts, PartialRound, RewriteEdit, RewriteStep, Seen, awaits_older_tool, check_open,
    check_rewrites, is_closed_but_whole,
};
pub use self::servers::NewServer;
pub use self::snapshots::{Cutting, Progress, SnapshotEdit};
use self::space::Reports;
pub use self::stranded::Stranded;
pub use self::succession::{Holding, Source, Succession};
pub use self::volumes::{VolumeEdit, VolumeRef, check_volume_name};

/// How many results are kept for operators who lost their answer and ask again.
pub const RECEIPTS: usize = 1024;

/// The map, and what the coordinators must remember to change it safely.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapState {
    map: ClusterMap,
    /// The runs that an earlier release has barred from every in-sync set.
    lost: BTreeSet<Member>,
    receipts: VecDeque<(u64, Outcome)>,
    /// For a volume with no attachment, the node that had the last one.
    detachers: Since<6, BTreeMap<VolumeId, NodeId>>,
    /// See [`Self::awaited`].
    awaited: Since<6, BTreeMap<ServerId, Doubt>>,
    /// For each volume whose attachments may have left clients behind.
    stranded: Since<7, BTreeMap<VolumeId, Stranded>>,
    /// For each volume that has a pairing.
    cuts: Since<8, BTreeMap<VolumeId, Cuts>>,
    /// By the volume, perhaps deleted since, whose engine has raised it.
    counters: Since<8, BTreeMap<VolumeId, Counter>>,
    /// What moves are planned by. Only a draft has it, so it is in no log.
    #[serde(skip)]
    reports: Option<Arc<Reports>>,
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
            moves::plan(&mut self.map, self.reports.as_deref(), &mut update);
        }
        update
    }

    /// Whether the disks call for a move to start or to be called off.
    pub fn has_moves_due(&self, reports: &Reports) -> bool {
        moves::are_due(&self.map, reports)
    }

    fn apply(&mut self, proposal: &Proposal, unix_seconds: u64, update: &mut MapUpdate) {
        let Proposal { shard, revision, change } = *proposal;
        // That would forget whom the shard waits for.
        if change == Change::Released
            && self.map.shards.get(shard.0 as usize).is_some_and(|it| self.is_in_doubt(it))
        {
            return;
        }
        let entry = self.map.shards.get_mut(shard.0 as usize).filter(|it| it.revision == revision);
        match (change, entry) {
            (Change::Standing(server, standing), _) => self.set_standing(server, standing, update),
            (_, None) => {}
            (Change::Floor(floor), Some(entry)) => raise_floor(entry, floor),
            (Change::Checked, Some(entry)) => {
                entry.former.is_checked = !entry.former.is_empty();
                entry.revision += 1;
                update.shards.push(*entry);
            }
            (Change::Released, Some(entry)) => {
                entry.former = Former::default();
                entry.revision += 1;
                update.shards.push(*entry);
            }
            (Change::Absent(server), Some(entry)) => {
                if entry.involves(server) && !entry.has_in_sync(server) {
                    self.set_standing(server, Standing::Absent, update);
                }
            }
            (Change::Members { primary, mirror, position }, Some(entry)) => {
                let is_lost =
                    [Some(primary), mirror].iter().flatten().any(|it| self.lost.contains(it));
                if !is_lost && admits(entry, primary, mirror, position) {
                    entry.awaits_merge &= mirror.is_none();
                    entry.begin_membership();
                    let position = match self.map.version >= ClusterVersion(6) {
                        true => members::may_have_reached(entry, primary, position),
                        false => position,
                    };
                    set_members(entry, primary, mirror, position, unix_seconds);
                    update.shards.push(*entry);
                }
            }
        }
    }

    fn edit_volume(&mut self, volume: &VolumeRef, edit: VolumeEdit) -> Result<Volume, Refusal> {
        let attached = self.map.volumes.attachment(volume.id).map(|it| it.node);
        let last = attached.or(self.detachers.0.get(&volume.id).copied());
        self.check_closure(volume, edit)?;
        // One tool that follows another has no clients.
        let is_tool = self.map.volumes.closure(volume.id).is_some();
        let volume = volumes::apply(&mut self.map, volume, edit, last)?;
        self.end_closure(volume.id, edit);
        if !is_tool || !matches!(edit, VolumeEdit::Attach { .. }) {
            self.note_attachment(volume.id, edit, attached.is_some());
        }
        match edit {
            VolumeEdit::Attach { .. } | VolumeEdit::Reattach { .. } => self.raise_generation(),
            VolumeEdit::Resize(_) | VolumeEdit::Shrink(_) => self.give_up_snapshot_of(volume.id),
            _ => {}
        }
        Ok(volume)
    }

    /// Remembers who had a volume last, and whether clients may have outlived that.
    fn note_attachment(&mut self, id: VolumeId, edit: VolumeEdit, was_attached: bool) {
        if self.detachers.0.get(&id).is_some_and(|&last| edit == VolumeEdit::Intrude(Some(last))) {
            return;
        }
        self.note_stranded(id, edit, was_attached);
        let Since(detachers) = &mut self.detachers;
        match edit {
            VolumeEdit::Attach { .. }
            | VolumeEdit::Reattach { .. }
            | VolumeEdit::Intrude(_)
            | VolumeEdit::Delete => {
                detachers.remove(&id);
            }
            VolumeEdit::Detach(it) | VolumeEdit::Strand(it)
                if self.map.version >= ClusterVersion(6) =>
            {
                detachers.insert(id, it.node);
            }
            _ => {}
        }
    }

    /// Only later primaries need it, so watchers hear of it with the next change.
    fn raise_generation(&mut self) {
        let generation = self.map.volumes.revision;
        self.map.shards.iter_mut().for_each(|entry| entry.generation = generation);
    }

    /// A number that rises whenever the part of the map that `action` concerns changes.
    pub fn basis(&self, action: &Action) -> u64 {
        match action {
            Action::CreateVolume { .. }
            | Action::CreateCompressedVolume { .. }
            | Action::Volume { .. }
            | Action::Clone { .. }
            | Action::Rewrite { .. }
            | Action::BeginSnapshots(_)
            | Action::NameSnapshots(_)
            | Action::Snapshot { .. } => self.map.volumes.revision,
            Action::DeclareLost { server, .. } | Action::AcceptLoss { server, .. } => {
                let homed = self.map.shards.iter().filter(|entry| entry.home.contains(server));
                homed.map(|entry| entry.changes()).sum::<u64>() + self.ahead().count() as u64
            }
            Action::Servers { .. } | Action::Relocate(_) => self.map.servers.revision,
            Action::Finalize(_) => self.map.version.0.into(),
            Action::Revoke(_) => self.map.revoked.len() as u64,
            // If it applies late or twice, that only leaves numbers unused.
            Action::RaiseCounter(..) => 0,
        }
    }

    /// Whether the receipts show that every change since the order's basis was to a volume of another name.
    /// The order would have one, had it been carried out, as has each revision but that of a loss or a finalize.
    fn has_left_volume_alone(&self, order: &Order) -> bool {
        let names = match &order.action {
            Action::Volume { volume: VolumeRef { name, .. }, .. }
            | Action::Snapshot { volume: VolumeRef { name, .. }, .. }
            | Action::Rewrite { volume: VolumeRef { name, .. }, .. }
            | Action::Clone { name, .. }
            | Action::CreateVolume { name, .. }
            | Action::CreateCompressedVolume { name, .. } => vec![name],
            Action::BeginSnapshots(group) => group.iter().map(|it| &it.0.name).collect(),
            Action::NameSnapshots(group) => group.iter().map(|it| &it.0.name).collect(),
            _ => return false,
        };
        let changed = self.receipts.iter().rev().filter_map(|(_, outcome)| match outcome {
            Outcome::Volume(it) => Some(&it.name),
            _ => None,
        });
        let others = changed.take_while(|it| !names.contains(it)).count() as u64;
        self.map.volumes.revision.checked_sub(order.basis).is_some_and(|since| since <= others)
    }

    /// Whether it finishes a shrink, and the receipts show that the volume has been in that very one
    /// since the order's basis, with no loss. A replica's rounds change the volume far more often.
    fn is_same_shrink(&self, order: &Order) -> bool {
        let Action::Volume { volume, edit: VolumeEdit::FinishShrink } = &order.action else {
            return false;
        };
        let Some(now) = self.map.volumes.by_id.get(&volume.id) else { return false };
        let Some(since) = self.map.volumes.revision.checked_sub(order.basis) else { return false };
        let receipts = self.receipts.iter().rev().map(|(_, outcome)| outcome);
        let changed = receipts.take_while(|it| !matches!(it, Outcome::Loss(_)));
        let changed = changed.filter_map(|outcome| match outcome {
            Outcome::Volume(it) => Some(it),
            _ => None,
        });
        // The size alone proves nothing, as it may have grown and shrunk again in between.
        (0..)
            .zip(changed)
            .filter(|(_, it)| it.name == now.name)
            .take_while(|(_, it)| it.shrinking && it.blocks == now.blocks)
            .any(|(age, _)| age >= since)
    }

    /// Whether the order with this id is known to have been carried out.
    pub fn has_receipt(&self, order: u64) -> bool {
        self.receipts.iter().any(|(id, _)| *id == order)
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
        let is_current = order.basis == self.basis(&order.action)
            || self.has_left_volume_alone(order)
            || self.is_same_shrink(order);
        if !is_current {
            return Err(Refusal::Stale);
        }
        let outcome = match order.action {
            Action::CreateVolume { ref name, blocks, importing }
            | Action::CreateCompressedVolume { ref name, blocks, importing } => {
                let compression = matches!(order.action, Action::CreateCompressedVolume { .. });
                let volume =
                    volumes::create(&mut self.map.volumes, name, blocks, importing, compression)?;
                update.volumes = Some(self.map.volumes.clone());
                Outcome::Volume(volume)
            }
            Action::Volume { ref volume, edit } => {
                let volume = self.edit_volume(volume, edit)?;
                update.volumes = Some(self.map.volumes.clone());
                Outcome::Volume(volume)
            }
            Action::Snapshot { ref volume, ref edit } => {
                let volume = self.order_snapshot(volume, edit, unix_seconds)?;
                update.volumes = Some(self.map.volumes.clone());
                Outcome::Volume(volume)
            }
            Action::BeginSnapshots(ref group) => {
                let begun = self.begin_snapshots(group, unix_seconds)?;
                return Ok(self.end_group(order, begun));
            }
            Action::NameSnapshots(ref group) => {
                let named = self.name_snapshots(group, unix_seconds)?;
                return Ok(self.end_group(order, named));
            }
            Action::Rewrite { ref volume, node, ref edit } => {
                let volume = self.edit_rewrite(volume, node, edit)?;
                update.volumes = Some(self.map.volumes.clone());
                Outcome::Volume(volume)
            }
            Action::Clone { ref volume, snapshot, ref name } => {
                let clone = clones::create(&mut self.map.volumes, (volume, snapshot), name)?;
                update.volumes = Some(self.map.volumes.clone());
                Outcome::Volume(clone)
            }
            Action::DeclareLost { server, epoch, ref successions } => Outcome::Loss(
                self.declare_lost((server, epoch), successions, unix_seconds, &mut update)?,
            ),
            Action::AcceptLoss { server, ref successions } => {
                Outcome::Loss(self.accept_loss(server, successions, unix_seconds, &mut update)?)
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
            Action::RaiseCounter(ref volume, to) => {
                Outcome::Counted(self.raise_counter(volume, to)?)
            }
            Action::Finalize(version) => {
                if self.end_old_services(version)? {
                    update.volumes = Some(self.map.volumes.clone());
                }
                self.map.version = version.max(self.map.version);
                update.version = Some(self.map.version);
                Outcome::Finalized
            }
        };
        self.keep_receipt(order, outcome.clone());
        Ok((outcome, update))
    }

    /// Each volume of a group has taken a revision, so each has a receipt. The first is the outcome.
    fn end_group(&mut self, order: &Order, group: Vec<Volume>) -> (Outcome, MapUpdate) {
        let first = Outcome::Volume(group[0].clone());
        group.into_iter().for_each(|it| self.keep_receipt(order, Outcome::Volume(it)));
        (first, MapUpdate { volumes: Some(self.map.volumes.clone()), ..MapUpdate::default() })
    }

    fn keep_receipt(&mut self, order: &Order, outcome: Outcome) {
        self.receipts.push_back((order.id, outcome));
        if self.receipts.len() > RECEIPTS {
            // A group's go together, as only its first may answer a repeat.
            let oldest = self.receipts[0].0;
            self.receipts.retain(|(id, _)| *id != oldest);
        }
    }
}
