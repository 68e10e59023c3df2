//! Closes a volume while a tool rewrites it, and opens it only as a whole moment.
//!
//! A closed volume always has an attachment, so the servers refuse all its users, whichever library
//! they have. A tool's first order names what it saw, and gets that attachment as its token. Each of
//! its later orders and writes carries the token, so a tool that has lost the volume changes nothing.
//!
//! A closed volume is never smaller than its goal, as growing may have to wait for a mirror.

mod cuts;
mod orders;
mod steps;
mod version_7;

use onecopy_protocol::guard::Guard;
use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::rewrite::Closure;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{NodeId, VolumeId};

pub use self::cuts::{Cuts, PartialRound};
pub use self::orders::{CloseFor, RewriteEdit, RewriteStep, Seen};
use self::steps::Draft;
use super::{MapState, Refusal, VolumeEdit, VolumeRef, snapshots, volumes};

/// From this version on, a tool's orders carry a token.
const TOKENS: ClusterVersion = ClusterVersion(8);
const NOBODY: NodeId = NodeId(0);

impl MapState {
    pub(super) fn edit_rewrite(
        &mut self,
        volume: &VolumeRef,
        node: NodeId,
        edit: &RewriteEdit,
    ) -> Result<Volume, Refusal> {
        let has_token = matches!(edit, RewriteEdit::Close(..) | RewriteEdit::Step(..));
        if has_token && !stores_only_version_7(edit) {
            check_rewrites(self.map.version)?;
        } else if !has_token && self.map.version >= TOKENS {
            return Err(Refusal::ToolTooOld);
        } else if self.map.version < ClusterVersion(7) {
            return Err(Refusal::SnapshotsNeedUpgrade);
        }
        let volumes = &self.map.volumes;
        let mut draft = Draft::of(self, volumes::find(volumes, volume)?);
        let (id, held) = (volume.id, draft.volume.attachment);
        let (was_closed, generation) = (draft.rewrite.closure.is_some(), volumes.revision + 1);
        match edit {
            RewriteEdit::Close(purpose, seen) if *seen == Seen::of(volumes, id) => {
                draft.close(purpose, Attachment { node, generation })?;
            }
            RewriteEdit::Step(token, step) if was_closed && held == Some(*token) => {
                draft.step(step)?;
            }
            _ if has_token => return Err(Refusal::TakenOver(volume.name.clone())),
            _ => {
                draft.rewrite =
                    version_7::step(volumes, &mut draft.volume, (node, edit), draft.rewrite)?;
                keep_attached(&mut draft.volume, generation);
            }
        }
        let Draft { volume, rewrite, snapshots, cuts } = draft;
        match cuts == Cuts::default() {
            true => self.cuts.0.remove(&id),
            false => self.cuts.0.insert(id, cuts),
        };
        // One tool that follows another has no clients.
        match (was_closed, held, volume.attachment) {
            (false, replacing, _) if has_token => {
                self.note_attachment(id, VolumeEdit::Attach { node, replacing }, held.is_some());
            }
            (true, Some(token), None) => self.note_attachment(id, VolumeEdit::Detach(token), true),
            _ => {}
        }
        let volumes = &mut self.map.volumes;
        volumes.revision = generation;
        volumes.rewrites.0.insert(id, rewrite);
        volumes.by_id.insert(id, volume.clone());
        snapshots::set(volumes, id, snapshots);
        // Its cut may be yet to come.
        self.give_up_snapshot_of(id);
        self.raise_generation();
        Ok(volume)
    }

    /// Call it before the map gets this version. A service of version 7 repeats a refused round for
    /// good, and ends only once its replica is another's. Says whether it has changed a volume.
    pub(super) fn end_old_services(&mut self, version: ClusterVersion) -> Result<bool, Refusal> {
        if self.map.version >= TOKENS || version < TOKENS {
            return Ok(false);
        }
        let volumes = &mut self.map.volumes;
        if let Some(it) = volumes.by_id.values().find(|it| awaits_older_tool(volumes, it.id)) {
            return Err(Refusal::OlderRoundBegun(it.name.clone()));
        }
        let closures = volumes.rewrites.0.values_mut().filter_map(|it| it.closure.as_mut());
        let mut has_any = false;
        for closure in closures.filter(|it| it.is_replica) {
            (closure.node, has_any) = (NOBODY, true);
        }
        volumes.revision += u64::from(has_any);
        Ok(has_any)
    }

    /// Refuses what users may not do to a closed volume.
    pub(super) fn check_closure(&self, it: &VolumeRef, edit: VolumeEdit) -> Result<(), Refusal> {
        let volumes = &self.map.volumes;
        let closure = volumes.closure(it.id).filter(|_| Guard::ClosureBarsUsers.holds());
        let Some(closure) = closure else { return Ok(()) };
        let is_old_tool = |node| self.map.version < TOKENS && node == closure.node;
        match edit {
            VolumeEdit::Attach { node, .. } if is_old_tool(node) => Ok(()),
            VolumeEdit::Detach(own) if is_old_tool(own.node) && !closure.is_replica => Ok(()),
            // Every library knows this refusal.
            VolumeEdit::Attach { .. }
            | VolumeEdit::Reattach { .. }
            | VolumeEdit::Detach(_)
            | VolumeEdit::Strand(_) => Err(Refusal::Attached(it.name.clone())),
            VolumeEdit::Resize(_) | VolumeEdit::Shrink(_) => check_open(volumes, it.id),
            _ => Ok(()),
        }
    }

    /// Call it once `edit` has been made.
    pub(super) fn end_closure(&mut self, id: VolumeId, edit: VolumeEdit) {
        let rewrites = &mut self.map.volumes.rewrites.0;
        match edit {
            VolumeEdit::Detach(_) => _ = rewrites.entry(id).and_modify(|it| it.closure = None),
            VolumeEdit::Delete => _ = (rewrites.remove(&id), self.cuts.0.remove(&id)),
            _ => {}
        }
    }
}

/// A promotion's orders leave only states that version 7 knows, so they need no finalize.
fn stores_only_version_7(edit: &RewriteEdit) -> bool {
    matches!(
        edit,
        RewriteEdit::Close(CloseFor::Promotion, _)
            | RewriteEdit::Step(_, RewriteStep::Grow(_) | RewriteStep::Open { .. })
    )
}

/// Gives a closed volume that has no attachment one that is nobody's.
pub(super) fn keep_attached(volume: &mut Volume, generation: u64) {
    volume.attachment.get_or_insert(Attachment { node: NOBODY, generation });
}

/// Refuses a cluster that cannot yet give a tool its token.
pub fn check_rewrites(version: ClusterVersion) -> Result<(), Refusal> {
    (version >= TOKENS).then_some(()).ok_or(Refusal::RewritesNeedUpgrade)
}

/// A tool of version 7 takes a replica by two orders. The second is any node's `Attach`, so it would
/// pass even after a promotion, and the tool would then overwrite the volume.
pub fn awaits_older_tool(volumes: &Volumes, id: VolumeId) -> bool {
    let tool = volumes.closure(id).filter(|it| it.is_replica).map(|it| it.node);
    // A restore leaves the attachment to nobody, and the finalize the closure.
    let holder = volumes.attachment(id).map(|it| it.node);
    tool.zip(holder)
        .is_some_and(|(tool, holder)| tool != holder && ![tool, holder].contains(&NOBODY))
}

/// Whether a tool has closed it, but has yet to give it a goal. No block has been changed.
pub fn is_closed_but_whole(volumes: &Volumes, id: VolumeId) -> bool {
    volumes.closure(id).is_some_and(is_whole)
}

fn is_whole(closure: Closure) -> bool {
    !closure.is_replica && closure.snapshot.is_none()
}

/// Refuses a closed volume, and says what opens it.
pub fn check_open(volumes: &Volumes, id: VolumeId) -> Result<(), Refusal> {
    let name = || volumes.name_of(id).unwrap_or_default();
    match volumes.closure(id) {
        Some(Closure { is_replica: true, .. }) => Err(Refusal::Replica(name())),
        Some(Closure { snapshot: None, .. }) => Err(Refusal::Attached(name())),
        Some(_) => Err(Refusal::RollingBack(name())),
        None => Ok(()),
    }
}
