//! Closes a volume while a tool rewrites it, and opens it only as a whole moment.
//!
//! A closed volume always has an attachment, so the servers refuse all its users, whichever library
//! they have. Only the node that its closure names may attach, and so a later tool fences an earlier one.

use onecopy_protocol::guard::Guard;
use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::rewrite::{Closure, Pairing, Rewrite};
use onecopy_wire::snapshot::SnapshotState;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{NodeId, VolumeId};
use serde::{Deserialize, Serialize};

use super::{MapState, Refusal, VolumeEdit, VolumeRef, volumes};

/// A tool's step. To close a volume that users can open, its node must have attached that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RewriteEdit {
    /// Closes it for a rollback to this snapshot. It opens when that node detaches.
    RollBack(VolumeId),
    /// The same for a replica, and its last whole moment.
    Promote,
    /// Makes a replica of an unfinished import, or of a volume whose present state this snapshot
    /// has. Of a replica of the same source, it changes only the node.
    Follow(Box<Pairing>, Option<VolumeId>),
    /// Gives it this many blocks, as [`VolumeEdit::Resize`] does.
    Refit(u64),
    /// This snapshot of a replica is its last whole moment.
    Receive(Box<Pairing>, VolumeId),
}

impl MapState {
    pub(super) fn edit_rewrite(
        &mut self,
        volume: &VolumeRef,
        node: NodeId,
        edit: &RewriteEdit,
    ) -> Result<Volume, Refusal> {
        if self.map.version < ClusterVersion(7) {
            return Err(Refusal::SnapshotsNeedUpgrade);
        }
        let volumes = &mut self.map.volumes;
        let mut volume = volumes::find(volumes, volume)?;
        let old = volumes.rewrites.0.get(&volume.id).cloned().unwrap_or_default();
        let new = step(volumes, &mut volume, (node, edit), old)?;
        volumes.revision += 1;
        volumes.rewrites.0.insert(volume.id, new);
        keep_attached(&mut volume, volumes.revision);
        volumes.by_id.insert(volume.id, volume.clone());
        // Its cut may be yet to come.
        self.give_up_snapshot_of(volume.id);
        self.raise_generation();
        Ok(volume)
    }

    /// Refuses what users may not do to a closed volume.
    pub(super) fn check_closure(&self, it: &VolumeRef, edit: VolumeEdit) -> Result<(), Refusal> {
        let volumes = &self.map.volumes;
        let closure = volumes.closure(it.id).filter(|_| Guard::ClosureBarsUsers.holds());
        let Some(closure) = closure else { return Ok(()) };
        match edit {
            VolumeEdit::Attach { node, .. } if node == closure.node => Ok(()),
            VolumeEdit::Detach(own) if own.node == closure.node && !closure.is_replica => Ok(()),
            // Every library knows this refusal.
            VolumeEdit::Attach { .. }
            | VolumeEdit::Reattach { .. }
            | VolumeEdit::Detach(_)
            | VolumeEdit::Strand(_) => Err(Refusal::Attached(it.name.clone())),
            VolumeEdit::Resize(_) => check_open(volumes, it.id),
            _ => Ok(()),
        }
    }

    /// Call it once `edit` has been made.
    pub(super) fn end_closure(&mut self, id: VolumeId, edit: VolumeEdit) {
        let rewrites = &mut self.map.volumes.rewrites.0;
        match edit {
            VolumeEdit::Detach(_) => _ = rewrites.entry(id).and_modify(|it| it.closure = None),
            VolumeEdit::Delete => _ = rewrites.remove(&id),
            _ => {}
        }
    }
}

fn step(
    volumes: &Volumes,
    volume: &mut Volume,
    (node, edit): (NodeId, &RewriteEdit),
    Rewrite { closure, mut pairing, rollbacks }: Rewrite,
) -> Result<Rewrite, Refusal> {
    let (id, name) = (volume.id, volume.name.clone());
    let is_attached = volume.attachment.is_some_and(|it| it.node == node);
    let is_own = is_attached && closure.is_some_and(|it| it.node == node);
    let closed = |is_replica, snapshot| Closure { node, is_replica, snapshot };
    let checked = |snapshot, or_doubtful| {
        let found = volumes.snapshots_of(id).iter().find(|it| it.id == snapshot);
        let found =
            found.filter(|it| it.state == SnapshotState::Named || or_doubtful && it.is_readable());
        found.map(|it| it.id).ok_or_else(|| Refusal::SnapshotGivenUp(name.clone()))
    };
    let source = |it: &Pairing| (it.cluster, it.volume);
    let closure = match (edit, closure) {
        (RewriteEdit::RollBack(_), Some(Closure { is_replica: true, .. })) => {
            return Err(Refusal::Replica(name));
        }
        (&RewriteEdit::RollBack(to), _) if is_attached || closure.is_some() => {
            closed(false, Some(checked(to, true)?))
        }
        (RewriteEdit::Promote, Some(Closure { snapshot: None, .. })) => {
            return Err(Refusal::NoWholeMoment(name));
        }
        (RewriteEdit::Promote, Some(it)) => {
            pairing.iter_mut().for_each(|pair| pair.promotions += u64::from(it.is_replica));
            closed(false, it.snapshot)
        }
        (RewriteEdit::Promote, None) => return Err(Refusal::NoReplica(name)),
        (RewriteEdit::Follow(..), Some(Closure { is_replica: false, .. })) => {
            return Err(Refusal::RollingBack(name));
        }
        (RewriteEdit::Follow(new, _), Some(it)) => {
            let own = pairing.as_mut().filter(|own| source(own) == source(new));
            own.ok_or(Refusal::Replica(name))?.interval = new.interval;
            closed(true, it.snapshot)
        }
        (RewriteEdit::Follow(new, None), None) if volume.importing => {
            (volume.importing, pairing) = (false, Some(*new.clone()));
            closed(true, None)
        }
        (&RewriteEdit::Follow(ref new, Some(present)), None) if is_attached => {
            let own = pairing.filter(|own| source(own) == source(new));
            if new.promotions <= own.map_or(0, |it| it.promotions)
                && Guard::OnlyLatestPromotedOverwrites.holds()
            {
                return Err(Refusal::NoReplica(name));
            }
            pairing = Some(*new.clone());
            closed(true, Some(checked(present, false)?))
        }
        (&RewriteEdit::Refit(blocks), Some(it)) if is_own => {
            let resized = volumes::resized(Volume { attachment: None, ..volume.clone() }, blocks)?;
            *volume = Volume { attachment: volume.attachment, ..resized };
            it
        }
        (&RewriteEdit::Receive(ref new, moment), Some(it)) if is_own && it.is_replica => {
            pairing = Some(*new.clone());
            closed(true, Some(checked(moment, false)?))
        }
        _ => return Err(Refusal::Attached(name)),
    };
    let is_new = !matches!(edit, RewriteEdit::Refit(_) | RewriteEdit::Receive(..));
    Ok(Rewrite { closure: Some(closure), pairing, rollbacks: rollbacks + u64::from(is_new) })
}

/// Gives a closed volume that has no attachment one that is nobody's.
pub(super) fn keep_attached(volume: &mut Volume, generation: u64) {
    volume.attachment.get_or_insert(Attachment { node: NodeId(0), generation });
}

/// Refuses a closed volume, and says what opens it.
pub fn check_open(volumes: &Volumes, id: VolumeId) -> Result<(), Refusal> {
    let name = || volumes.name_of(id).unwrap_or_default();
    match volumes.closure(id) {
        Some(Closure { is_replica: true, .. }) => Err(Refusal::Replica(name())),
        Some(_) => Err(Refusal::RollingBack(name())),
        None => Ok(()),
    }
}
