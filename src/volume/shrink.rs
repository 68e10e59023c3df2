//! The second half of a shrink: discarding the blocks past the new end.
//!
//! Each discard is a versioned write, so it recalls cached copies and reaches both mirrors. The map
//! keeps the volume from growing until all are done, and each primary lists what is left. So a shrink
//! can stop anywhere and be run again, and takes as long as there is data, whatever the size.

use anyhow::{Context, Result};
use onecopy_client::{Error, Request};
use onecopy_cluster::{ClusterFile, Control, ControlError, Refusal};
use onecopy_inspect::{Lister, await_leases};
use onecopy_wire::map::{ShardEntry, Volume};
use onecopy_wire::{BLOCK_SIZE, Version};

use super::{PRIMARY_TIMEOUT, progress};

/// Finishes the volume's shrink, if it has one under way.
pub fn finish(file: &ClusterFile, control: &Control, mut volume: Volume) -> Result<Volume> {
    let was_shrinking = volume.shrinking;
    while volume.shrinking {
        let map = control.map()?;
        let revision = map.volumes.revision;
        let now = map.volumes.by_id.get(&volume.id).cloned();
        volume = now.ok_or(Refusal::VolumeDeleted(volume.name))?;
        sweep(file, &volume, revision, |_| true).context(
            "the volume has its new size, but cannot grow until the same command is run again \
             and finishes",
        )?;
        match control.finish_shrink(&volume, revision) {
            // The volumes changed during the sweep, so it may have used an outdated size.
            Err(ControlError::Refused(Refusal::Stale)) => {}
            finished => volume = finished?,
        }
    }
    if was_shrinking {
        // Every primary now tells the size before it extends a lease, under which zeros may be cached.
        await_leases();
    }
    Ok(volume)
}

/// Call it before a volume grows. An earlier shrink's discards may be among the writes of a loss.
pub fn redo_after_losses(file: &ClusterFile, control: &Control, volume: &Volume) -> Result<()> {
    let has_lost = |entry: &ShardEntry| entry.loss_accepted_below > Version::ZERO;
    let map = control.map()?;
    if map.shards.iter().any(has_lost) {
        sweep(file, volume, map.volumes.revision, has_lost).context(
            "the volume was not grown, as an accepted loss may have left old blocks past its end; \
             try again once every shard serves, and no engine has it attached",
        )?;
    }
    Ok(())
}

fn sweep(
    file: &ClusterFile,
    shrunk: &Volume,
    revision: u64,
    is_wanted: fn(&ShardEntry) -> bool,
) -> Result<()> {
    // An attached volume cannot be opened, and usually has nothing to discard.
    let (mut opened, progress) = (None, progress(None)?);
    Lister::new(file, PRIMARY_TIMEOUT)?.clear_past_end(shrunk.id, revision, is_wanted, |left| {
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
