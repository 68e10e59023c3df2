//! Makes a lane's store, and deals its shards to more lanes.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use onecopy_server_rules::disk::{RecordId, ShardState};
use onecopy_wire::{ShardId, Time};

use super::Store;
use super::releases::Releases;
use super::slots::Slots;
use crate::buffers::Buffers;
use crate::catalog::Catalog;
use crate::error::{StoreError, Unusable};
use crate::fault;
use crate::journal::{bytes_to_repeat, receipt_bytes};
use crate::reads::{Loader, Reads, SlowTier};
use crate::shared::Shared;
use crate::workers::Workers;

impl Store {
    pub(super) fn new_lane(
        (shared, workers): (Arc<Shared>, Arc<Workers>),
        slow_tier: Arc<SlowTier>,
        catalog: Catalog,
    ) -> io::Result<Self> {
        let (lane, wakeup) = shared.add_lane(catalog.shards())?;
        let receipt_bytes = receipt_bytes(catalog.states.values());
        let bytes = bytes_to_repeat(&catalog.index, receipt_bytes);
        let needs_rereading = shared.with(|state| {
            state.compaction.note_catalog(lane, bytes, &mut state.space);
            state.facts.needs_rereading
        });
        let loader = Loader::new(shared.clone(), workers.clone(), wakeup.bell.clone());
        Ok(Self {
            lane,
            wakeup,
            slots: Slots::of(&catalog),
            catalog,
            receipt_bytes,
            buffers: Buffers::default(),
            taken_in: None,
            read_backs: Default::default(),
            spares: Default::default(),
            releases: Releases::default(),
            reads: Reads::new(slow_tier, loader),
            blank: ShardState::default(),
            needs_rereading,
            has_unstored_flaw: false,
            has_found_damage: false,
            lost_pages: 0,
            staged: RecordId(0),
            flushed: RecordId(0),
            durable: RecordId(0),
            sealed: 0,
            awaited_seal: 0,
            awaited: VecDeque::new(),
            has_added: false,
            upkeep_at: None,
            begun_turn: None,
            dropped_in: 0,
            reap_at: Time::ZERO,
            fault: fault::injected(&shared.fault_file),
            failure: None,
            workers,
            shared,
        })
    }

    /// Deals the shards to `count` lanes, of which this is the first. It must not have been polled.
    pub(crate) fn into_lanes(
        mut self,
        count: usize,
        lane_of: &dyn Fn(ShardId) -> usize,
    ) -> Result<Vec<Self>, StoreError> {
        assert!(self.lane == 0 && self.begun_turn.is_none(), "a store is dealt once, as it opens");
        assert!(self.shards().all(|shard| lane_of(shard) < count), "every shard has a lane");
        let mut lanes = Vec::with_capacity(count);
        for lane in 1..count {
            let catalog = self.catalog.extract(|shard| lane_of(shard) == lane);
            catalog.aside.slots().for_each(|slot| self.slots.hand_over(slot));
            self.receipt_bytes -= receipt_bytes(catalog.states.values());
            let left = bytes_to_repeat(&self.catalog.index, self.receipt_bytes);
            self.shared.with(|state| state.compaction.note_catalog(0, left, &mut state.space));
            let shared = (self.shared.clone(), self.workers.clone());
            let store = Self::new_lane(shared, self.reads.slow_tier.clone(), catalog);
            lanes.push(store.map_err(|cause| Unusable::Io(cause).at(&self.shared.path))?);
        }
        lanes.insert(0, self);
        Ok(lanes)
    }

    pub(crate) fn lane(&self) -> usize {
        self.lane
    }

    #[cfg(test)]
    pub(crate) fn while_locked(&self, work: impl FnOnce()) {
        self.shared.with(|_| work());
    }

    pub(crate) fn wake_with(&self, wake: impl Fn() + Send + Sync + 'static) {
        assert!(self.wakeup.waker.set(Box::new(wake)).is_ok(), "a lane has one waker");
    }

    pub(crate) fn wake_lane(&self, lane: usize) {
        self.shared.wake(lane);
    }
}
