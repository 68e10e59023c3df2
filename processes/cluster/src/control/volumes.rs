//! An operator's calls that read and change volumes.

use onecopy_map_rules::{
    Action, Counter, Order, Outcome, PartialRound, Refusal, RewriteEdit, SnapshotEdit, VolumeEdit,
    VolumeRef, check_volume_name,
};
use onecopy_os::random;
use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::{Share, Volume, Volumes};
use onecopy_wire::proof::FoldProof;
use onecopy_wire::rewrite::Pairing;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{NodeId, VolumeId};

use super::{Control, ControlError, wrong_answer};
use crate::messages::{Answer, Call, MAX_FOLD_PROOFS, MapMark};

impl Control {
    /// Every volume.
    pub fn volumes(&self) -> Result<Volumes, ControlError> {
        match self.racers.call(Call::Volumes, &mut self.patience())? {
            Answer::Volumes(volumes) => Ok(volumes),
            _ => Err(wrong_answer()),
        }
    }

    /// The volume called `name` just now. Every change names what this returns.
    pub fn volume(&self, name: &str) -> Result<Volume, ControlError> {
        Ok(self
            .volumes()?
            .named(name)
            .cloned()
            .ok_or_else(|| Refusal::NoSuchVolume(name.to_owned()))?)
    }

    /// Makes a volume, with the victim cache on and compression off.
    pub fn create_volume(&self, name: &str, blocks: u64) -> Result<Volume, ControlError> {
        self.create(name, blocks, false)
    }

    /// Makes a volume of at most this size that no node opens by name, in place of any other such.
    pub fn begin_import(&self, name: &str, blocks: u64) -> Result<Volume, ControlError> {
        self.create(name, blocks, true)
    }

    /// See [`VolumeEdit::FinishImport`].
    pub fn finish_import(
        &self,
        volume: impl Into<VolumeRef>,
        blocks: u64,
    ) -> Result<Volume, ControlError> {
        self.edit(volume, VolumeEdit::FinishImport(blocks))
    }

    /// Changes a volume's size. After a shrink, discard past the end and call `finish_shrink`.
    pub fn resize_volume(
        &self,
        volume: impl Into<VolumeRef>,
        blocks: u64,
    ) -> Result<Volume, ControlError> {
        let (volume, map) = (volume.into(), self.map()?);
        let shrinks = map.volumes.by_id.get(&volume.id).is_some_and(|it| blocks < it.blocks);
        match shrinks && map.version >= ClusterVersion(8) {
            true => self.edit(volume, VolumeEdit::Shrink(blocks)),
            false => self.edit(volume, VolumeEdit::Resize(blocks)),
        }
    }

    /// Changes a volume's size, unless that would shrink it, whatever others do to it meanwhile.
    pub fn grow_volume(
        &self,
        volume: &Volume,
        blocks: u64,
    ) -> Result<Option<Volume>, ControlError> {
        loop {
            let volumes = self.volumes()?;
            if volumes.by_id.get(&volume.id).is_some_and(|it| it.usable_blocks() > blocks) {
                return Ok(None);
            }
            let action = Action::Volume { volume: volume.into(), edit: VolumeEdit::Resize(blocks) };
            let order = Order { id: random::number(), basis: volumes.revision, action };
            match self.execute(order, &mut self.patience()) {
                Err(ControlError::Refused(Refusal::Stale)) => {}
                outcome => return as_volume(outcome?).map(Some),
            }
        }
    }

    /// Lets a volume grow again. `revision` is that of the volumes before the discards began; if this
    /// one may have changed since, it fails with [`Refusal::Stale`].
    pub fn finish_shrink(
        &self,
        volume: impl Into<VolumeRef>,
        revision: u64,
    ) -> Result<Volume, ControlError> {
        let action = Action::Volume { volume: volume.into(), edit: VolumeEdit::FinishShrink };
        let order = Order { id: random::number(), basis: revision, action };
        as_volume(self.execute(order, &mut self.patience())?)
    }

    /// Turns a volume's victim cache on or off.
    pub fn set_victim_cache(
        &self,
        volume: impl Into<VolumeRef>,
        on: bool,
    ) -> Result<Volume, ControlError> {
        self.edit(volume, VolumeEdit::VictimCache(on))
    }

    /// Lets a volume's blocks be compressed in storage RAM, or not.
    pub fn set_compression(
        &self,
        volume: impl Into<VolumeRef>,
        on: bool,
    ) -> Result<Volume, ControlError> {
        self.edit(volume, VolumeEdit::Compression(on))
    }

    /// Limits a volume to a share of each server's RAM, or lifts its limit.
    pub fn set_ram_limit(
        &self,
        volume: impl Into<VolumeRef>,
        limit: Option<Share>,
    ) -> Result<Volume, ControlError> {
        self.edit(volume, VolumeEdit::RamLimit(limit))
    }

    /// Deletes a volume, and returns what it was.
    pub fn delete_volume(&self, volume: impl Into<VolumeRef>) -> Result<Volume, ControlError> {
        self.edit(volume, VolumeEdit::Delete)
    }

    /// Names `node` as a volume's attachment, if that is still `replacing`.
    pub fn attach(
        &self,
        volume: impl Into<VolumeRef>,
        node: NodeId,
        replacing: Option<Attachment>,
    ) -> Result<Volume, ControlError> {
        self.edit(volume, VolumeEdit::Attach { node, replacing })
    }

    /// See [`VolumeEdit::Reattach`]. `current` is the attachment of `after`, unless it has detached.
    pub fn reattach(
        &self,
        volume: impl Into<VolumeRef>,
        node: NodeId,
        after: NodeId,
        current: Option<Attachment>,
    ) -> Result<Volume, ControlError> {
        match (self.map()?.version.0, current) {
            (..7, Some(_)) => self.attach(volume, node, current),
            // Nothing shows who detached.
            (..6, None) => Err(Refusal::Attached(volume.into().name).into()),
            _ => self.edit(volume, VolumeEdit::Reattach { node, after }),
        }
    }

    /// Whether a client may have caches from before another host had the volume, as far as the
    /// cluster's version lets it remember.
    pub fn has_outdated_clients(&self, volume: VolumeId) -> Result<bool, ControlError> {
        if !self.remembers_clients()? {
            return Ok(false);
        }
        match self.racers.call(Call::OutdatedClients(volume), &mut self.patience())? {
            Answer::OutdatedClients(has_some) => Ok(has_some),
            _ => Err(wrong_answer()),
        }
    }

    /// Has the coordinators log that the credential does not allow using this volume, if they can.
    pub fn report_refusal(&self, volume: &str) {
        if self.map().is_ok_and(|map| map.version >= ClusterVersion(7)) {
            _ = self.racers.call(Call::Open(volume.into()), &mut self.patience());
        }
    }

    /// See [`VolumeEdit::ForgetClients`].
    pub fn forget_clients(&self, volume: Volume) -> Result<Volume, ControlError> {
        match self.remembers_clients()? {
            true => self.edit(&volume, VolumeEdit::ForgetClients),
            false => Ok(volume),
        }
    }

    /// See [`VolumeEdit::Intrude`]. Earlier versions cannot remember it.
    pub fn intrude(&self, volume: VolumeRef, after: Option<NodeId>) -> Result<(), ControlError> {
        if self.map()?.version >= ClusterVersion(8) {
            self.edit(volume, VolumeEdit::Intrude(after))?;
        }
        Ok(())
    }

    fn remembers_clients(&self) -> Result<bool, ControlError> {
        Ok(self.map()?.version >= ClusterVersion(7))
    }

    /// See [`VolumeEdit::Detach`].
    pub fn detach(
        &self,
        volume: impl Into<VolumeRef>,
        attachment: Attachment,
    ) -> Result<Volume, ControlError> {
        self.detach_as(random::number(), volume, attachment, false)
    }

    /// The same as a given `order`, so that a further call succeeds if an earlier one applied unseen.
    /// With `has_clients` it is [`VolumeEdit::Strand`].
    pub fn detach_as(
        &self,
        order: u64,
        volume: impl Into<VolumeRef>,
        attachment: Attachment,
        has_clients: bool,
    ) -> Result<Volume, ControlError> {
        let edit = match has_clients && self.remembers_clients()? {
            true => VolumeEdit::Strand(attachment),
            false => VolumeEdit::Detach(attachment),
        };
        let action = Action::Volume { volume: volume.into(), edit };
        as_volume(self.order_with::<ControlError>(order, &action, || Ok(action.clone()))?)
    }

    /// Changes a volume's snapshots.
    pub fn edit_snapshots(
        &self,
        volume: impl Into<VolumeRef>,
        edit: SnapshotEdit,
    ) -> Result<Volume, ControlError> {
        as_volume(self.order(Action::Snapshot { volume: volume.into(), edit })?)
    }

    /// See [`Action::BeginSnapshots`]. Gives the id of each.
    pub fn begin_snapshots(
        &self,
        group: &[(Volume, String)],
    ) -> Result<Vec<VolumeId>, ControlError> {
        let members = group.iter().map(|(volume, name)| (volume.into(), name.clone()));
        let first = as_volume(self.order(Action::BeginSnapshots(members.collect()))?)?.id;
        Ok((first.0..).take(group.len()).map(VolumeId).collect())
    }

    /// See [`Action::NameSnapshots`].
    pub fn name_snapshots(&self, group: Vec<(VolumeRef, VolumeId)>) -> Result<(), ControlError> {
        self.order(Action::NameSnapshots(group)).map(drop)
    }

    /// See [`Action::RaiseCounter`]. Gives its value before. A cluster of version 7 keeps none.
    pub fn raise_counter(
        &self,
        volume: &Volume,
        id: u64,
        value: u32,
    ) -> Result<Option<u32>, ControlError> {
        if self.map()?.version < ClusterVersion(8) {
            return Ok(None);
        }
        match self.order(Action::RaiseCounter(volume.into(), Counter { id, value }))? {
            Outcome::Counted(before) => Ok(Some(before)),
            _ => Err(wrong_answer()),
        }
    }

    /// See [`Call::Folded`].
    pub fn show_folded(&self, id: VolumeId, proofs: &[FoldProof]) -> Result<(), ControlError> {
        for some in proofs.chunks(MAX_FOLD_PROOFS) {
            self.racers.call(Call::Folded(id, some.to_vec()), &mut self.patience())?;
        }
        Ok(())
    }

    /// Keeps a temporary snapshot for another while.
    pub fn still_reading(&self, snapshot: VolumeId) -> Result<(), ControlError> {
        self.racers.call(Call::StillReading(snapshot), &mut self.patience()).map(drop)
    }

    /// How far the map has got, unless it does not descend from `earlier`.
    pub fn mark(&self, earlier: Option<MapMark>) -> Result<Option<MapMark>, ControlError> {
        match self.racers.call(Call::Mark(earlier), &mut self.patience())? {
            Answer::Mark(mark) => Ok(mark),
            _ => Err(wrong_answer()),
        }
    }

    /// See [`onecopy_map_rules::MapState::pairing`]. It needs version 8.
    pub fn pairing(
        &self,
        volume: VolumeId,
    ) -> Result<Option<(Pairing, Option<PartialRound>)>, ControlError> {
        match self.racers.call(Call::Pairing(volume), &mut self.patience())? {
            Answer::Pairing(pairing) => Ok(pairing.map(|it| *it)),
            _ => Err(wrong_answer()),
        }
    }

    /// Takes a step of a rollback or of a replica's copy, for the tool with this node.
    pub fn rewrite(
        &self,
        volume: impl Into<VolumeRef>,
        node: NodeId,
        edit: RewriteEdit,
    ) -> Result<Volume, ControlError> {
        as_volume(self.order(Action::Rewrite { volume: volume.into(), node, edit })?)
    }

    /// Makes a volume that begins as one of this volume's snapshots is.
    pub fn clone_snapshot(
        &self,
        volume: impl Into<VolumeRef>,
        snapshot: VolumeId,
        name: &str,
    ) -> Result<Volume, ControlError> {
        check_volume_name(name)?;
        as_volume(self.order(Action::Clone {
            volume: volume.into(),
            snapshot,
            name: name.into(),
        })?)
    }

    /// See [`VolumeEdit::FinishFlatten`].
    pub fn finish_flatten(
        &self,
        volume: impl Into<VolumeRef>,
        losses: u64,
    ) -> Result<Volume, ControlError> {
        self.edit(volume, VolumeEdit::FinishFlatten(losses))
    }

    fn edit(&self, volume: impl Into<VolumeRef>, edit: VolumeEdit) -> Result<Volume, ControlError> {
        as_volume(self.order(Action::Volume { volume: volume.into(), edit })?)
    }

    fn create(&self, name: &str, blocks: u64, importing: bool) -> Result<Volume, ControlError> {
        check_volume_name(name)?;
        as_volume(self.order(Action::CreateVolume { name: name.to_owned(), blocks, importing })?)
    }
}

fn as_volume(outcome: Outcome) -> Result<Volume, ControlError> {
    match outcome {
        Outcome::Volume(volume) => Ok(volume),
        _ => Err(wrong_answer()),
    }
}
