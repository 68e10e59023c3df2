//! Creating, resizing and deleting volumes.

use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::{ClusterMap, ShardEntry, Share, Volume, Volumes};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, NodeId, VolumeId};
use serde::{Deserialize, Serialize};

use super::{Refusal, clones};

const MAX_NAME: usize = 64;
/// Every change sends the whole list to every process, so it must stay small. Snapshots count too.
pub(super) const MAX_VOLUMES: usize = 4096;

/// One volume for good. An order names this, since a name alone may pass to another volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRef {
    /// Its id.
    pub id: VolumeId,
    /// Its name, which is what a credential lists.
    pub name: String,
}

impl From<&Volume> for VolumeRef {
    fn from(volume: &Volume) -> Self {
        Self { id: volume.id, name: volume.name.clone() }
    }
}

/// A change to one volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeEdit {
    /// Ends its import at this many blocks, past which nothing was written, and lets nodes open it.
    FinishImport(u64),
    /// Gives it this many blocks. After a shrink it cannot grow until [`Self::FinishShrink`].
    Resize(u64),
    /// Records that the blocks past its end have been discarded. It is refused while a disk may have
    /// missed that, as an accepted loss would bring them back.
    FinishShrink,
    /// Turns its victim cache on or off.
    VictimCache(bool),
    /// Lets its blocks be compressed in storage RAM, or not.
    Compression(bool),
    /// Removes it. Its id is never used again.
    Delete,
    /// Sets or lifts its limit on storage RAM.
    RamLimit(Option<Share>),
    /// Attaches it exclusively.
    Attach {
        /// To this node.
        node: NodeId,
        /// Only if this is still its attachment.
        replacing: Option<Attachment>,
    },
    /// Ends this attachment. It must have started, so that no older one is left, and have stopped.
    Detach(Attachment),
    /// Attaches it in succession to one node, unless it has had another attachment since.
    /// Since version 6, in which that node must have detached.
    Reattach {
        /// To this node.
        node: NodeId,
        /// The node whose clients it takes on.
        after: NodeId,
    },
    /// As [`Self::Detach`], but clients keep caches of it, and may come back. Since version 7.
    Strand(Attachment),
    /// An operator says that no client with outdated caches is left. Since version 7.
    ForgetClients,
    /// Its base has every block that it inherits, so it needs no parent. It is refused if a disk may
    /// lack some, as after another loss than those of this [`ClusterMap::digest_of_losses`].
    /// Since version 7.
    FinishFlatten(u64),
    /// As [`Self::Resize`], which from version 8 on only grows, as that needs a lesser right.
    /// Since version 8.
    Shrink(u64),
    /// A gateway is about to write it with no attachment. That outdates the clients of the last one,
    /// unless that was this node's, whose clients the gateway takes on. Since version 8.
    Intrude(Option<NodeId>),
}

/// Accepts names that are safe in a shell, a URL and an NBD export list.
pub fn check_volume_name(name: &str) -> Result<(), Refusal> {
    let starts_well = name.starts_with(|first: char| first.is_ascii_alphanumeric());
    let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    if starts_well && plain && name.len() <= MAX_NAME {
        Ok(())
    } else {
        Err(Refusal::BadName(name.to_owned()))
    }
}

pub(super) fn apply(
    map: &mut ClusterMap,
    volume @ VolumeRef { id, name }: &VolumeRef,
    edit: VolumeEdit,
    last_attached: Option<NodeId>,
) -> Result<Volume, Refusal> {
    let old = find(&map.volumes, volume)?;
    if let VolumeEdit::FinishFlatten(losses) = edit {
        clones::finish_flatten(map, &old, losses)?;
    }
    let ClusterMap { volumes, shards, version, .. } = map;
    let attach = |old, node, replacing| {
        let attachment = Some(Attachment { node, generation: volumes.revision + 1 });
        Ok::<_, Refusal>(Volume { attachment, ..attached_to(whole(old)?, replacing)? })
    };
    let volume = match edit {
        VolumeEdit::FinishImport(blocks) => imported(old, blocks)?,
        VolumeEdit::Resize(blocks)
            if blocks < old.usable_blocks() && *version >= ClusterVersion(8) =>
        {
            return Err(Refusal::ToolTooOld);
        }
        VolumeEdit::Resize(blocks) | VolumeEdit::Shrink(blocks) => resized(whole(old)?, blocks)?,
        VolumeEdit::FinishShrink
            if old.shrinking && shards.iter().any(ShardEntry::may_have_old_copy) =>
        {
            return Err(Refusal::StillShrinking(old.name));
        }
        VolumeEdit::FinishShrink => Volume { shrinking: false, ..old },
        VolumeEdit::VictimCache(victim_cache) => Volume { victim_cache, ..old },
        VolumeEdit::Compression(compression) => Volume { compression, ..old },
        VolumeEdit::RamLimit(ram_limit) => Volume { ram_limit, ..old },
        VolumeEdit::Delete => {
            // Nothing else deletes a rollback's goal, and the rollback may lack the room to end.
            let goal = volumes.closure(*id).filter(|it| !it.is_replica).and_then(|it| it.snapshot);
            let mut stay = volumes.snapshots_of(*id).iter().filter(|it| !it.is_temporary());
            match stay.find(|it| goal.is_none() || it.is_live() && Some(it.id) != goal) {
                Some(oldest) => {
                    return Err(Refusal::HasSnapshot(format!("{name}@{}", oldest.name)));
                }
                None if volumes.closure(*id).is_some() => {
                    clones::check_parents(volumes, &old, &[]).map(|()| old)?
                }
                None => attached_to(old, None)?,
            }
        }
        VolumeEdit::Attach { node, replacing } => attach(old, node, replacing)?,
        VolumeEdit::Reattach { node, after } if last_attached == Some(after) => {
            attach(old.clone(), node, old.attachment)?
        }
        VolumeEdit::Reattach { .. } => return Err(Refusal::Attached(old.name)),
        VolumeEdit::Detach(it) | VolumeEdit::Strand(it) => {
            Volume { attachment: None, ..attached_to(old, Some(it))? }
        }
        VolumeEdit::Intrude(_) if old.attachment.is_some() => {
            return Err(Refusal::Attached(old.name));
        }
        VolumeEdit::Intrude(_) | VolumeEdit::ForgetClients | VolumeEdit::FinishFlatten(_) => old,
    };
    if edit == VolumeEdit::Delete {
        volumes.by_id.remove(id);
        volumes.snapshots.0.remove(id);
        volumes.clones.0.remove(id);
    } else {
        volumes.by_id.insert(*id, volume.clone());
    }
    volumes.revision += 1;
    Ok(volume)
}

/// An import deletes an unfinished one of its name. That gets no further, as its id is gone.
pub(super) fn create(
    volumes: &mut Volumes,
    name: &str,
    blocks: u64,
    importing: bool,
    compression: bool,
) -> Result<Volume, Refusal> {
    check_volume_name(name)?;
    check_size(blocks)?;
    let replaced = match volumes.named(name) {
        Some(old) if old.importing && importing => Some(old.id),
        Some(old) if old.importing => return Err(Refusal::Importing(name.to_owned())),
        Some(_) => return Err(Refusal::VolumeExists(name.to_owned())),
        None => check_room(volumes).map(|()| None)?,
    };
    let volume = Volume {
        id: next_id(volumes)?,
        name: name.to_owned(),
        blocks,
        victim_cache: true,
        compression,
        ram_limit: None,
        shrinking: false,
        importing,
        attachment: None,
    };
    volumes.by_id.retain(|&id, _| Some(id) != replaced);
    volumes.by_id.insert(volume.id, volume.clone());
    volumes.last_id = volume.id;
    volumes.revision += 1;
    Ok(volume)
}

pub(super) fn find(volumes: &Volumes, it: &VolumeRef) -> Result<Volume, Refusal> {
    let found = volumes.by_id.get(&it.id).filter(|found| found.name == it.name);
    found.cloned().ok_or_else(|| Refusal::VolumeDeleted(it.name.clone()))
}

pub(super) fn check_room(volumes: &Volumes) -> Result<(), Refusal> {
    let snapshots: usize = volumes.snapshots.0.values().map(Vec::len).sum();
    (volumes.by_id.len() + snapshots < MAX_VOLUMES).then_some(()).ok_or(Refusal::TooManyVolumes)
}

pub(super) fn next_id(volumes: &Volumes) -> Result<VolumeId, Refusal> {
    let next = VolumeId(volumes.last_id.0 + 1);
    (next <= VolumeId::MAX).then_some(next).ok_or(Refusal::OutOfVolumeIds)
}

fn imported(volume: Volume, blocks: u64) -> Result<Volume, Refusal> {
    check_size(blocks)?;
    match volume.importing {
        true => Ok(Volume { blocks, importing: false, ..volume }),
        false => Err(Refusal::VolumeExists(volume.name)),
    }
}

pub(super) fn whole(volume: Volume) -> Result<Volume, Refusal> {
    if volume.importing { Err(Refusal::Importing(volume.name)) } else { Ok(volume) }
}

pub(super) fn resized(volume: Volume, blocks: u64) -> Result<Volume, Refusal> {
    check_size(blocks)?;
    if volume.shrinking && blocks > volume.blocks {
        return Err(Refusal::StillShrinking(volume.name));
    }
    let volume = if blocks < volume.blocks { attached_to(volume, None)? } else { volume };
    Ok(Volume { blocks, shrinking: volume.shrinking || blocks < volume.blocks, ..volume })
}

fn attached_to(volume: Volume, expected: Option<Attachment>) -> Result<Volume, Refusal> {
    if volume.attachment == expected { Ok(volume) } else { Err(Refusal::Attached(volume.name)) }
}

fn check_size(blocks: u64) -> Result<(), Refusal> {
    if (1..=BlockAddr::MAX_BLOCKS).contains(&blocks) {
        Ok(())
    } else {
        Err(Refusal::BadSize(blocks))
    }
}
