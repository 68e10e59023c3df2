//! What a lane has done for each volume.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::activity::{VolumeWaits, Waits};
use onecopy_wire::inspect::{Calls, VolumeUse};
use onecopy_wire::map::Volumes;
use onecopy_wire::{BlockAddr, Time, VolumeId};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct VolumeCounters {
    /// Each has its place before its first request, so that counting allocates nothing.
    by_id: BTreeMap<VolumeId, Counts>,
    /// Apart, so that a RAM hit touches none of it.
    waits: BTreeMap<VolumeId, Box<VolumeWaits>>,
    second_began: Time,
}

#[derive(Default)]
struct Counts {
    this_second: Calls,
    earlier: VolumeUse,
}

impl VolumeCounters {
    pub fn of(volumes: &Volumes) -> Self {
        let mut counters = Self::default();
        counters.follow(volumes);
        counters
    }

    pub fn follow(&mut self, volumes: &Volumes) {
        self.by_id.retain(|&id, _| volumes.origin(id).is_some());
        let snapshots = volumes.snapshots.0.values().flatten().map(|it| &it.id);
        volumes.by_id.keys().chain(snapshots).for_each(|&id| _ = self.by_id.entry(id).or_default());
        self.waits.retain(|id, _| self.by_id.contains_key(id));
    }

    pub fn note_wait(
        &mut self,
        addr: BlockAddr,
        wait: Duration,
        kind: impl FnOnce(&mut VolumeWaits) -> &mut Waits,
    ) {
        if self.by_id.contains_key(&addr.volume()) {
            kind(self.waits.entry(addr.volume()).or_default()).add(wait, 1);
        }
    }

    /// A page of them, with their names.
    pub fn waits_from(&self, from: VolumeId, volumes: &Volumes) -> BTreeMap<VolumeId, VolumeWaits> {
        let named = self.by_id.range(from..).filter_map(|(&id, _)| {
            let waits = self.waits.get(&id).map(|it| (**it).clone()).unwrap_or_default();
            Some((id, VolumeWaits { name: volumes.name_of(id)?, ..waits }))
        });
        named.take(VolumeWaits::PAGE).collect()
    }

    pub fn count(&mut self, addr: BlockAddr, add: impl FnOnce(&mut Calls)) {
        if let Some(counts) = self.by_id.get_mut(&addr.volume()) {
            add(&mut counts.this_second);
        }
    }

    pub fn tick(&mut self, now: Time) {
        let span = now - self.second_began;
        if span < SECOND {
            return;
        }
        self.second_began = now;
        let rate = |count| (count as f64 / span.as_secs_f64()).round() as u64;
        for Counts { this_second, earlier } in self.by_id.values_mut() {
            let calls @ Calls { hits, misses, writes } = std::mem::take(this_second);
            earlier.total += calls;
            earlier.rate = Calls { hits: rate(hits), misses: rate(misses), writes: rate(writes) };
        }
    }

    /// Those of the volumes that are in use, with the blocks that are `stored`.
    pub fn with(
        &self,
        stored: impl Iterator<Item = (VolumeId, u64)>,
    ) -> BTreeMap<VolumeId, VolumeUse> {
        let mut all = BTreeMap::new();
        for (&id, counts) in &self.by_id {
            all.entry(id).or_insert(counts.earlier).total += counts.this_second;
        }
        stored.for_each(|(id, blocks)| _ = all.entry(id).and_modify(|it| it.blocks += blocks));
        all.retain(|_, it| *it != VolumeUse::default());
        all
    }
}
