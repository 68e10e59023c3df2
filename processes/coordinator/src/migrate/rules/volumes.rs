//! What the orders about volumes did.

use onecopy_map_rules::stored::{Attachment, Volume, Volumes};
use onecopy_wire::VolumeId;

use crate::migrate::types::{NewVolume, VolumeEdit};

pub const MAX_VOLUMES: usize = 4096;
pub const LAST_VOLUME: u32 = (1 << 24) - 1;

pub fn is_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
        && name.len() <= 64
}

pub fn is_size(blocks: u64) -> bool {
    (1..=1 << 40).contains(&blocks)
}

pub(super) fn create(volumes: &mut Volumes, new: &NewVolume, compression: bool) -> Option<()> {
    let replaced = match volumes.by_id.values().find(|it| it.name == new.name) {
        Some(old) if old.importing && new.importing => Some(old.id),
        None if volumes.by_id.len() < MAX_VOLUMES => None,
        _ => return None,
    };
    if !is_name(&new.name) || !is_size(new.blocks) || volumes.last_id.0 >= LAST_VOLUME {
        return None;
    }
    volumes.last_id.0 += 1;
    let volume = Volume {
        id: volumes.last_id,
        name: new.name.clone(),
        blocks: new.blocks,
        victim_cache: true,
        compression,
        ram_limit: None,
        shrinking: false,
        importing: new.importing,
        attachment: None,
    };
    volumes.by_id.retain(|&id, _| Some(id) != replaced);
    volumes.by_id.insert(volume.id, volume);
    volumes.revision += 1;
    Some(())
}

pub(super) fn change(
    volumes: &mut Volumes,
    id: VolumeId,
    name: &str,
    edit: VolumeEdit,
) -> Option<()> {
    let volume = volumes.by_id.get_mut(&id).filter(|it| it.name == name)?;
    match edit {
        VolumeEdit::FinishImport(blocks) if volume.importing && is_size(blocks) => {
            (volume.blocks, volume.importing) = (blocks, false);
        }
        VolumeEdit::Resize(blocks) if may_resize(volume, blocks) => {
            volume.shrinking |= blocks < volume.blocks;
            volume.blocks = blocks;
        }
        VolumeEdit::FinishShrink => volume.shrinking = false,
        VolumeEdit::VictimCache(is_on) => volume.victim_cache = is_on,
        VolumeEdit::Compression(is_on) => volume.compression = is_on,
        VolumeEdit::RamLimit(limit) => volume.ram_limit = limit,
        VolumeEdit::Delete if volume.attachment.is_none() => drop(volumes.by_id.remove(&id)),
        VolumeEdit::Attach { node, replacing }
            if !volume.importing && volume.attachment == replacing =>
        {
            volume.attachment = Some(Attachment { node, generation: volumes.revision + 1 });
        }
        VolumeEdit::Detach(it) if volume.attachment == Some(it) => volume.attachment = None,
        _ => return None,
    }
    volumes.revision += 1;
    Some(())
}

fn may_resize(volume: &Volume, blocks: u64) -> bool {
    let is_barred = blocks > volume.blocks && volume.shrinking
        || blocks < volume.blocks && volume.attachment.is_some();
    is_size(blocks) && !volume.importing && !is_barred
}
