//! The second half of a shrink: discarding the blocks past the new end.
//!
//! Each discard is a versioned write, so it recalls cached copies and reaches both mirrors. The map
//! keeps the volume from growing until every disk has them, and each primary lists what is left. So a
//! shrink can stop anywhere and be run again, and takes as long as there is data, whatever the size.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{Error, Request};
use onecopy_cluster::{ClusterFile, Control, ControlError, Refusal};
use onecopy_inspect::{Lister, await_leases, name_some};
use onecopy_wire::map::{ClusterMap, ShardEntry, Volume};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, Version};

use super::{PRIMARY_TIMEOUT, progress};
use crate::output::remark;

/// Why no shrink can end as the map is, and what the operator does about that.
fn old_copies(map: &ClusterMap) -> String {
    let kept = map.shards.iter().filter(|it| it.former.is_checked);
    let keepers = BTreeSet::from_iter(kept.flat_map(|it| it.former.iter()));
    let until = match name_some("server", keepers) {
        Some(keepers) => format!(
            "the moved shards that are kept on {keepers} have every block on sound disks again; \
             erase no disk, write what `onecopy lost-blocks` lists again or put it back with \
             `onecopy recover`, delete any snapshot that it still lists, replace any disk that \
             `onecopy status` calls suspect, and repeat this"
        ),
        None => "every shard has its mirror, and none is moving; see `onecopy status`".into(),
    };
    format!(
        "a disk that is out of sync may still have the blocks that were cut off, so the volume \
         cannot grow until {until}"
    )
}

/// Finishes the volume's shrink, if it has one under way and no disk has missed it.
pub fn finish(file: &ClusterFile, control: &Control, mut volume: Volume) -> Result<Volume> {
    let was_shrinking = volume.shrinking;
    while volume.shrinking {
        let volumes = control.volumes()?;
        let now = volumes.by_id.get(&volume.id).cloned();
        volume = now.ok_or(Refusal::VolumeDeleted(volume.name))?;
        sweep(file, &volume, volumes.revision, |_| true, discarder(file, &volume)?).context(
            "the volume has its new size, but cannot grow until the same command is run again \
             and finishes",
        )?;
        match control.finish_shrink(&volume, volumes.revision) {
            // The volume changed during the sweep, which may have used an outdated size.
            Err(ControlError::Refused(Refusal::Stale)) => {}
            Err(ControlError::Refused(Refusal::StillShrinking(_))) => {
                remark(old_copies(&control.map()?));
                break;
            }
            finished => volume = finished?,
        }
    }
    if was_shrinking {
        // Every primary now tells the size before it extends a lease, under which zeros may be cached.
        await_leases();
    }
    Ok(volume)
}

/// Call it before a volume grows. An earlier shrink's discards may be among the writes of a loss,
/// or may have waited only for a mirror.
pub fn clear_for_growth(file: &ClusterFile, control: &Control, volume: &Volume) -> Result<()> {
    let has_lost = |entry: &ShardEntry| entry.loss_accepted_below > Version::ZERO;
    let map = control.map()?;
    let (revision, is_mirrored) =
        (map.volumes.revision, !map.shards.iter().any(ShardEntry::may_have_old_copy));
    ensure!(is_mirrored || !volume.shrinking, old_copies(&map));
    if map.shards.iter().any(has_lost) {
        let mut discard = discarder(file, volume)?;
        let redo = |left: &_| if is_mirrored { discard(left) } else { bail!(old_copies(&map)) };
        sweep(file, volume, revision, has_lost, redo).context(
            "the volume was not grown, as an accepted loss may have left old blocks past its end; \
             try again once every shard serves",
        )?;
    }
    if volume.shrinking {
        // Whoever interrupted a shrink must not finish it by trying to undo it.
        let refuse = |_: &_| bail!(Refusal::StillShrinking(volume.name.clone()));
        sweep(file, volume, revision, |_| true, refuse)?;
        await_leases();
        control.finish_shrink(volume, revision)?;
    }
    Ok(())
}

type Left = [(BlockAddr, Version)];

fn sweep(
    file: &ClusterFile,
    shrunk: &Volume,
    revision: u64,
    is_wanted: fn(&ShardEntry) -> bool,
    clear: impl FnMut(&Left) -> Result<()>,
) -> Result<()> {
    Lister::new(file, PRIMARY_TIMEOUT)?.clear_past_end(shrunk.id, revision, is_wanted, clear)
}

fn discarder(file: &ClusterFile, shrunk: &Volume) -> Result<impl FnMut(&Left) -> Result<()>> {
    // There is usually nothing to discard.
    let (mut opened, progress) = (None, progress(None)?);
    Ok(move |left: &Left| {
        let volume = match &opened {
            Some(volume) => volume,
            None => opened.insert(crate::block::open_again(file, shrunk)?),
        };
        // If this process stalls, another may finish the shrink and grow the volume again.
        let discards = left.iter().map(|&(addr, at)| Request::DiscardIf(addr.block(), at));
        volume.batch(discards).into_iter().try_for_each(|result| match result {
            Err(Error::Conflict { .. }) => Ok(()),
            result => result.map(drop),
        })?;
        progress.inc((left.len() * BLOCK_SIZE) as u64);
        Ok(())
    })
}
