//! The second half of a shrink: discarding the blocks past the new end.
//!
//! Each discard is a versioned write, so it recalls cached copies and reaches both mirrors. The map
//! keeps the volume from growing until all are done, and each primary lists what is left. So a shrink
//! can stop anywhere and be run again, and takes as long as there is data, whatever the size.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use onecopy_client::{Error, Request};
use onecopy_cluster::{ClusterFile, Control, ControlError, Refusal};
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::{ClusterMap, Volume};
use onecopy_wire::{BlockAddr, ShardId, Version};

/// How long a shard may be without a primary that answers. A failover takes 5 s at most.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(50);

/// Finishes the volume's shrink, if it has one under way.
pub fn finish(file: &ClusterFile, control: &Control, mut volume: Volume) -> Result<Volume> {
    let progress = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template("{human_pos} blocks discarded")?);
    while volume.shrinking {
        let map = control.map()?;
        let revision = map.volumes.revision;
        let now = map.volumes.by_id.get(&volume.id).cloned();
        volume = now.context("the volume was deleted meanwhile")?;
        let sweep = Sweep { file, control, volume: &volume, revision, map };
        sweep.run(&progress).context(
            "the volume has its new size, but cannot grow until the same command is run again \
             and finishes",
        )?;
        match control.finish_shrink(&volume.name, revision) {
            // The volumes changed during the sweep, so it may have used an outdated size.
            Err(ControlError::Refused(Refusal::Stale)) => {}
            finished => volume = finished?,
        }
    }
    Ok(volume)
}

struct Sweep<'a> {
    file: &'a ClusterFile,
    control: &'a Control,
    volume: &'a Volume,
    revision: u64,
    map: ClusterMap,
}

impl Sweep<'_> {
    fn run(mut self, progress: &ProgressBar) -> Result<()> {
        let volume = crate::block::open(self.file, &self.volume.name)?;
        anyhow::ensure!(volume.id() == self.volume.id, "the volume was deleted meanwhile");
        for shard in (0..self.map.shards.len() as u32).map(ShardId) {
            loop {
                let left = self.left_in(shard)?;
                if left.is_empty() {
                    break;
                }
                // If this process stalls, another may finish the shrink and grow the volume again.
                let discards = left.iter().map(|&(addr, at)| Request::DiscardIf(addr.block(), at));
                volume.batch(discards).into_iter().try_for_each(|result| match result {
                    Err(Error::Conflict { .. }) => Ok(()),
                    result => result.map(drop),
                })?;
                progress.inc(left.len() as u64);
            }
        }
        Ok(())
    }

    /// Some of the blocks still to discard, from whichever server leads the shard by now.
    fn left_in(&mut self, shard: ShardId) -> Result<Vec<(BlockAddr, Version)>> {
        let started = Instant::now();
        loop {
            match self.ask_primary(shard) {
                Err(_) if started.elapsed() < PATIENCE => thread::sleep(RETRY),
                answer => {
                    return answer.with_context(|| format!("shard {shard}; see `onecopy status`"));
                }
            }
            self.map = self.control.map()?;
        }
    }

    fn ask_primary(&self, shard: ShardId) -> Result<Vec<(BlockAddr, Version)>> {
        let primary = self.map.shards[shard.0 as usize].primary.context("it has no primary")?;
        let file = self.file.as_of(&self.map);
        let address = &file.server(primary.server)?.address;
        let query =
            Query::PastEnd { shard, volume: self.volume.id, volumes_revision: self.revision };
        let credential = self.file.client_credential()?;
        match ServerClient::connect(address.as_str(), primary.server, &credential, DEFAULT_TIMEOUT)?
            .ask(&query)?
        {
            Answer::Blocks(blocks) => Ok(blocks),
            Answer::Unavailable(reason) => bail!(reason),
            _ => bail!("its primary answered another question"),
        }
    }
}
