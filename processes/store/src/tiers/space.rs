//! How much the tiers hold, and could.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use onecopy_server_rules::disk::DiskBlocks;
use onecopy_wire::space::SpaceReport;
use onecopy_wire::{ShardId, VolumeId};

use super::Tiers;
use crate::Store;
use crate::index::Tally;

impl Tiers {
    /// Returns what tells the store how much its file system has left, and whether a copy shares
    /// its space. That may block, so it is for a thread that is no lane.
    pub fn surveyor(&self) -> impl Fn() -> io::Result<()> + Send + Sync + use<> {
        let shared = Arc::downgrade(&self.lowest().shared);
        let tiers = Vec::from_iter(self.stores().map(|it| Arc::downgrade(&it.shared)));
        let turns = AtomicU32::new(0);
        move || {
            let Some(shared) = shared.upgrade() else { return Ok(()) };
            let bounds = shared.device.bounds()?;
            shared.with(|state| state.space.bounds = bounds);
            let turn = turns.fetch_add(1, Relaxed);
            for tier in tiers.iter().filter_map(Weak::upgrade) {
                if let Err(cause) = tier.look_for_copy(turn) {
                    tracing::debug!("cannot take the store's space back from a copy: {cause}");
                }
            }
            Ok(())
        }
    }

    /// The whole disk's space, with this lane's shards.
    pub fn space_report(&self) -> SpaceReport {
        let shards = self.flash.index().shards().chain(self.lowest().index().shards());
        let blocks = shards.map(|shard| (shard, self.blocks(shard))).filter(|it| it.1 > 0);
        let (space, is_nearly_full) = (self.space(), self.is_nearly_full());
        SpaceReport { space, is_nearly_full, blocks: blocks.collect(), ..Default::default() }
    }

    /// The tier that must hold every block.
    pub(super) fn lowest(&self) -> &Store {
        self.backing.as_ref().map_or(&self.flash, |it| &it.disk)
    }

    pub(super) fn tally(&self, shard: ShardId) -> Tally {
        match &self.backing {
            Some(backing) => backing.shadows.tally(backing.view(&self.flash), shard),
            None => self.flash.index().tally(shard),
        }
    }

    pub(super) fn count_by_volume(&self, shard: ShardId) -> Vec<(VolumeId, u64)> {
        let mut counts = BTreeMap::<_, i64>::new();
        let hidden = self.backing.iter().flat_map(|it| it.shadows.blocks_by_volume(shard));
        let stored = self.stores().flat_map(|it| it.index().blocks_by_volume(shard));
        for (volume, more) in stored.chain(hidden.map(|(volume, blocks)| (volume, -blocks))) {
            *counts.entry(volume).or_default() += more;
        }
        counts.into_iter().map(|(volume, blocks)| (volume, blocks as u64)).collect()
    }
}
