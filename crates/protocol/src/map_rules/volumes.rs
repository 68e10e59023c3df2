//! Creating, resizing and deleting volumes.

use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::{Share, Volume, Volumes};
use onecopy_wire::{BlockAddr, NodeId, VolumeId};
use serde::{Deserialize, Serialize};

use super::Refusal;

const MAX_NAME: usize = 64;
/// Every change sends the whole list to every process, so it must stay small.
const MAX_VOLUMES: usize = 4096;

/// A change to one volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeEdit {
    /// Makes it, with this many blocks and the victim cache on.
    Create(u64),
    /// Gives it this many blocks. After a shrink it cannot grow until [`Self::FinishShrink`].
    Resize(u64),
    /// Records that the blocks past its end have been discarded.
    FinishShrink,
    /// Turns its victim cache on or off.
    VictimCache(bool),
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
    volumes: &mut Volumes,
    name: &str,
    edit: VolumeEdit,
) -> Result<Volume, Refusal> {
    let existing = || volumes.named(name).cloned().ok_or(Refusal::NoSuchVolume(name.to_owned()));
    let volume = match edit {
        VolumeEdit::Create(blocks) => created(volumes, name, blocks)?,
        VolumeEdit::Resize(blocks) => resized(existing()?, blocks)?,
        VolumeEdit::FinishShrink => Volume { shrinking: false, ..existing()? },
        VolumeEdit::VictimCache(victim_cache) => Volume { victim_cache, ..existing()? },
        VolumeEdit::RamLimit(ram_limit) => Volume { ram_limit, ..existing()? },
        VolumeEdit::Delete => attached_to(existing()?, None)?,
        VolumeEdit::Attach { node, replacing } => {
            let attachment = Some(Attachment { node, generation: volumes.revision + 1 });
            Volume { attachment, ..attached_to(existing()?, replacing)? }
        }
        VolumeEdit::Detach(it) => {
            Volume { attachment: None, ..attached_to(existing()?, Some(it))? }
        }
    };
    if edit == VolumeEdit::Delete {
        volumes.by_id.remove(&volume.id);
    } else {
        volumes.by_id.insert(volume.id, volume.clone());
    }
    volumes.last_id = volumes.last_id.max(volume.id);
    volumes.revision += 1;
    Ok(volume)
}

fn created(volumes: &Volumes, name: &str, blocks: u64) -> Result<Volume, Refusal> {
    check_volume_name(name)?;
    check_size(blocks)?;
    if volumes.named(name).is_some() {
        return Err(Refusal::VolumeExists(name.to_owned()));
    }
    if volumes.by_id.len() >= MAX_VOLUMES {
        return Err(Refusal::TooManyVolumes);
    }
    if volumes.last_id >= VolumeId::MAX {
        return Err(Refusal::OutOfVolumeIds);
    }
    let id = VolumeId(volumes.last_id.0 + 1);
    Ok(Volume {
        id,
        name: name.to_owned(),
        blocks,
        victim_cache: true,
        ram_limit: None,
        shrinking: false,
        attachment: None,
    })
}

fn resized(volume: Volume, blocks: u64) -> Result<Volume, Refusal> {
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
