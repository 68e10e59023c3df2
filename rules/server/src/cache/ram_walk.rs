//! Goes round a lane's RAM a step at each tick, once for all the shards that it is handing over.

use std::time::Duration;

use onecopy_protocol::sharding::Sharding;
use onecopy_protocol::timing::TICK;
use onecopy_wire::{BlockAddr, ShardId};
use rustc_hash::FxHashMap;

use super::Ram;

#[derive(Default)]
pub(crate) struct RamWalk {
    first_slot: usize,
    /// This tick's blocks, once a shard has asked for its own.
    step: Option<FxHashMap<ShardId, Vec<BlockAddr>>>,
}

impl RamWalk {
    /// How many slots a step has.
    pub const STEP: usize = 32_768;

    pub fn lap_time(ram: &Ram) -> Duration {
        TICK * ram.high_water().div_ceil(Self::STEP) as u32
    }

    /// A shard's blocks in this tick's step.
    pub fn take(&mut self, ram: &Ram, shard: ShardId, sharding: &Sharding) -> Vec<BlockAddr> {
        let step = self.step.get_or_insert_with(|| {
            let mut step = FxHashMap::<_, Vec<_>>::default();
            for addr in ram.blocks_in(self.first_slot..self.first_slot + Self::STEP) {
                step.entry(sharding.shard_of(addr)).or_default().push(addr);
            }
            step
        });
        step.remove(&shard).unwrap_or_default()
    }

    /// Call it after the shards' ticks.
    pub fn advance(&mut self, ram: &Ram) {
        let next = self.step.take().map(|_| self.first_slot + Self::STEP);
        self.first_slot = next.filter(|&it| it < ram.high_water()).unwrap_or(0);
    }
}
