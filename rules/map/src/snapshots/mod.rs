//! The list of each volume's snapshots. Primaries keep blocks by it, so each change is a new
//! generation, and no later primary serves without it.

mod cutting;

use onecopy_protocol::guard::Guard;
use onecopy_wire::VolumeId;
use onecopy_wire::inspect::CUT_TOGETHER;
use onecopy_wire::map::{MapUpdate, Volume, Volumes};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::version::ClusterVersion;
use serde::{Deserialize, Serialize};

pub use self::cutting::{Cutting, Progress};
use super::volumes::{self, check_volume_name};
use super::{MapState, Refusal, VolumeRef, check_open, clones};

/// A change to one volume's snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotEdit {
    /// Lists one of this name as being taken, unless another is. From version 8 on, only older tools send it.
    Begin(String),
    /// Every shard has committed its cut, in the term that held the writes for it.
    Name(VolumeId),
    /// Ends its use, in whichever state it is.
    Delete(VolumeId),
    /// The same, unless it has been named.
    GiveUp(VolumeId),
    /// Every shard has handed over what older snapshots need of this deleted one. The leader first asks
    /// for their proofs.
    Drop(VolumeId),
}

impl MapState {
    pub(super) fn order_snapshot(
        &mut self,
        volume: &VolumeRef,
        edit: &SnapshotEdit,
        unix_seconds: u64,
    ) -> Result<Volume, Refusal> {
        // Only a round of an older tool begins a replica's moment so, and it has no token.
        let is_moment = matches!(edit, SnapshotEdit::Begin(it) if it.starts_with(Snapshot::MOMENT));
        if is_moment && self.map.version >= ClusterVersion(8) {
            return Err(Refusal::ToolTooOld);
        } else if let SnapshotEdit::Drop(id) = *edit {
            clones::check_drop(&self.map, volume.id, id)?;
        }
        self.edit_snapshots(volume, edit, unix_seconds)
    }

    /// Gives each volume, with the id of its new snapshot.
    pub(super) fn begin_snapshots(
        &mut self,
        group: &[(VolumeRef, String)],
        unix_seconds: u64,
    ) -> Result<Vec<Volume>, Refusal> {
        self.edit_group(group, |draft, (volume, name)| {
            // A round that wakes after a promotion must not hold the volume's writes.
            if name.starts_with(Snapshot::MOMENT) && draft.map.volumes.closure(volume.id).is_none()
            {
                return Err(Refusal::NoReplica(volume.name.clone()));
            }
            let edit = SnapshotEdit::Begin(name.clone());
            let volume = draft.edit_snapshots(volume, &edit, unix_seconds)?;
            Ok(Volume { id: draft.map.volumes.last_id, ..volume })
        })
    }

    pub(super) fn name_snapshots(
        &mut self,
        group: &[(VolumeRef, VolumeId)],
        unix_seconds: u64,
    ) -> Result<Vec<Volume>, Refusal> {
        self.edit_group(group, |draft, (volume, id)| {
            draft.edit_snapshots(volume, &SnapshotEdit::Name(*id), unix_seconds)
        })
    }

    /// Makes every member's edit, or none.
    fn edit_group<T>(
        &mut self,
        group: &[T],
        edit: impl Fn(&mut Self, &T) -> Result<Volume, Refusal>,
    ) -> Result<Vec<Volume>, Refusal> {
        if !(1..=CUT_TOGETHER).contains(&group.len()) {
            return Err(Refusal::BadGroup);
        }
        let mut draft = self.clone();
        let edited = group.iter().map(|it| edit(&mut draft, it)).collect::<Result<_, _>>()?;
        *self = draft;
        Ok(edited)
    }

    fn edit_snapshots(
        &mut self,
        volume: &VolumeRef,
        edit: &SnapshotEdit,
        unix_seconds: u64,
    ) -> Result<Volume, Refusal> {
        if self.map.version < ClusterVersion(7) {
            return Err(Refusal::SnapshotsNeedUpgrade);
        }
        let volumes = &mut self.map.volumes;
        let volume = volumes::whole(volumes::find(volumes, volume)?)?;
        let mut all = volumes.snapshots_of(volume.id).to_vec();
        let state_of = |id| all.iter().find(|it| it.id == id).map(|it| it.state);
        let needed = volumes.closure(volume.id).and_then(|it| it.snapshot);
        match *edit {
            SnapshotEdit::Delete(id) if Some(id) == needed => check_open(volumes, volume.id)?,
            SnapshotEdit::Begin(ref name) => {
                all.push(begin(volumes, (&volume, &all), name, unix_seconds)?);
            }
            SnapshotEdit::Name(id) if state_of(id) == Some(SnapshotState::Taking) => {
                all.last_mut().expect("it was just found").state = SnapshotState::Named;
            }
            SnapshotEdit::Name(_) => return Err(Refusal::SnapshotGivenUp(volume.name)),
            SnapshotEdit::GiveUp(id) if state_of(id) != Some(SnapshotState::Taking) => {}
            SnapshotEdit::Delete(id) | SnapshotEdit::GiveUp(id) => {
                let named = all.iter_mut().filter(|it| it.id == id);
                named.for_each(|it| it.state = SnapshotState::Deleted);
            }
            SnapshotEdit::Drop(id) => all.retain(|it| it.id != id || it.is_live()),
        }
        clones::check_parents(volumes, &volume, &all)?;
        set(volumes, volume.id, all);
        volumes.revision += 1;
        self.begin_generation();
        Ok(volume)
    }

    /// A snapshot has the size that its volume had at the cut, which may be yet to come.
    pub(super) fn give_up_snapshot_of(&mut self, volume: VolumeId) {
        let mut all = self.map.volumes.snapshots_of(volume).to_vec();
        if give_up(&mut all) {
            set(&mut self.map.volumes, volume, all);
            self.begin_generation();
        }
    }

    /// A merge may bring a write without the block that was kept for it.
    pub(super) fn doubt_snapshots(&mut self, update: &mut MapUpdate) {
        if Guard::LossDoubtsSnapshots.holds() && doubt_all(&mut self.map.volumes) {
            self.map.volumes.revision += 1;
            self.begin_generation();
            update.volumes = Some(self.map.volumes.clone());
        }
    }

    fn begin_generation(&mut self) {
        if Guard::PrimaryKnowsSnapshots.holds() {
            self.raise_generation();
        }
    }
}

/// Says whether that has changed any.
pub(super) fn doubt_all(volumes: &mut Volumes) -> bool {
    let before = volumes.snapshots.0.clone();
    for (&volume, all) in &before {
        let mut all = all.clone();
        give_up(&mut all);
        let named = all.iter_mut().filter(|it| it.state == SnapshotState::Named);
        named.for_each(|it| it.state = SnapshotState::Doubtful);
        set(volumes, volume, all);
    }
    volumes.snapshots.0 != before
}

/// A read looks only at its own snapshot and at later ones, so none needs a deleted one that is oldest.
pub(super) fn set(volumes: &mut Volumes, volume: VolumeId, mut all: Vec<Snapshot>) {
    assert!(all.is_sorted_by(|older, newer| older.id < newer.id), "snapshots keep their order");
    all.drain(..all.iter().take_while(|it| !it.is_live()).count());
    match all.is_empty() {
        true => volumes.snapshots.0.remove(&volume),
        false => volumes.snapshots.0.insert(volume, all),
    };
}

/// Says whether one was being taken.
fn give_up(all: &mut [Snapshot]) -> bool {
    let taking = all.last_mut().filter(|it| it.state == SnapshotState::Taking);
    taking.map(|it| it.state = SnapshotState::Deleted).is_some()
}

fn begin(
    volumes: &mut Volumes,
    (volume, others): (&Volume, &[Snapshot]),
    name: &str,
    taken_at: u64,
) -> Result<Snapshot, Refusal> {
    check_volume_name(name.strip_prefix(Snapshot::TEMPORARY).unwrap_or(name))
        .map_err(|_| Refusal::BadSnapshotName(name.to_owned()))?;
    if !name.starts_with(Snapshot::MOMENT) {
        check_open(volumes, volume.id)?;
    }
    if others.last().is_some_and(|it| it.state == SnapshotState::Taking) {
        return Err(Refusal::SnapshotUnderWay(volume.name.clone()));
    } else if others.iter().any(|it| it.name == name && it.is_live()) {
        return Err(Refusal::SnapshotExists(format!("{}@{name}", volume.name)));
    } else if volume.blocks > Snapshot::MAX_BLOCKS {
        return Err(Refusal::TooLargeForSnapshots(volume.name.clone()));
    }
    volumes::check_room(volumes)?;
    volumes.last_id = volumes::next_id(volumes)?;
    let (id, name, blocks) = (volumes.last_id, name.to_owned(), volume.blocks);
    Ok(Snapshot { id, name, blocks, taken_at, state: SnapshotState::Taking })
}
