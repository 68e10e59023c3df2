//! Reads at depth while a partner's reads queue, so that its disk has a fair measure to be held against.
//!
//! A disk with few reads at a time shows only its latency, however many it could do at once.

use std::time::Duration;

use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS, mix};
use onecopy_wire::health::{Rates, Resource};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ShardId, Time};

use crate::disk::Stored;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::repair::cursor::Cursor;

/// With a batch in each tick, that is about three times the rate at which a lane's queue can last 2.25 s.
const LARGEST_BATCH: usize = 256;
/// A batch that takes longer would keep callers waiting, so the next one is smaller.
const BATCH_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Gauge {
    batch: usize,
    began: Time,
    /// It walks through all the stripes, or the device would answer from its cache.
    shard: ShardId,
    cursor: Cursor,
    stripes_passed: u64,
}

impl Gauge {
    /// The size of the next batch, once the last has ended.
    pub fn next_batch(&mut self, now: Time) -> usize {
        let size = match now - self.began {
            took if took < BATCH_TIME => 2 * self.batch,
            took if took < 4 * BATCH_TIME => self.batch / 2,
            _ => 0,
        };
        (self.batch, self.began) = (size.clamp(1, LARGEST_BATCH), now);
        self.batch
    }

    /// Any one block of each of the shard's next stripes, until `left` or the shard has ended.
    /// A stripe's blocks may lie side by side, and some disks read those far faster than callers'.
    fn pick(
        &mut self,
        shard: ShardId,
        left: &mut usize,
        list: impl Fn(Cursor) -> Vec<Stored>,
    ) -> Vec<Stored> {
        let (mut cursor, mut picked) = (std::mem::take(&mut self.cursor), Vec::new());
        while *left > 0 && cursor.region < REGIONS {
            let next_region = Cursor { region: cursor.region + 1, ..Cursor::default() };
            let mut blocks = list(cursor);
            let Some(stripe) = blocks.first().map(|it| it.addr.stripe()) else {
                cursor = next_region;
                continue;
            };
            blocks.retain(|it| it.addr.stripe() == stripe && !it.discarded);
            picked.extend(blocks.get(mix(self.stripes_passed) as usize % blocks.len().max(1)));
            (*left, self.stripes_passed) = (*left - 1, self.stripes_passed + 1);
            let next = (stripe + 1).checked_mul(STRIPE_BLOCKS);
            cursor = next.map_or(next_region, |from| Cursor { from: BlockAddr(from), ..cursor });
        }
        (self.shard, self.cursor) = match cursor.region < REGIONS {
            true => (shard, cursor),
            false => (ShardId(shard.0 + 1), Cursor::default()),
        };
        picked
    }
}

impl Cx<'_> {
    /// Starts a batch of reads, if one is due.
    pub fn gauge_disk<'a>(&mut self, entries: impl Iterator<Item = &'a ShardEntry>) {
        let (device, work, stalls) = (&self.host.health.device, &self.host.work, &self.host.stalls);
        let mut partners = self.host.partners.links.values();
        // Reads of a disk behind flash would fill the flash with blocks that nobody wants.
        let has_one_tier = |rates: &Rates| rates[Resource::DiskReads as usize].baseline == 0;
        let is_wanted = partners.any(|it| {
            let has_queue = it.rates[Resource::FlashReads as usize].saturated.is_some();
            has_queue && has_one_tier(&it.rates) && it.live(stalls).is_some()
        }) && has_one_tier(&device.rates());
        // Or two slow disks would give each other a queue for ever. One that has it shows its rate.
        let is_saturated = device.rates()[Resource::FlashReads as usize].saturated.is_some();
        if !is_wanted
            || is_saturated
            || !work.has_time_ahead(device)
            || work.is_loading(|load| load.purpose == Purpose::Trial)
        {
            return;
        }
        let mut entries = Vec::from_iter(entries);
        let gauge = &mut self.host.health.device.gauge;
        let (mut left, first) = (gauge.next_batch(self.now), gauge.shard);
        entries.sort_by_key(|entry| (entry.shard < first, entry.shard));
        for &&ShardEntry { shard, term, .. } in &entries {
            let list =
                |at: Cursor| self.disk.list(shard, at.region, at.from, STRIPE_BLOCKS as usize);
            for Stored { addr, version, .. } in
                self.host.health.device.gauge.pick(shard, &mut left, list)
            {
                self.load(Load { shard, addr, version, term, purpose: Purpose::Trial });
            }
            if left == 0 {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use onecopy_protocol::timing::TICK;
    use onecopy_wire::Version;

    use super::*;

    /// The largest batch on a disk that reads `rate` blocks a second.
    fn largest_at(rate: u32) -> usize {
        let (mut gauge, mut now) = (Gauge::default(), Time::ZERO);
        let batches = (0..50).map(|_| {
            let batch = gauge.next_batch(now);
            now = now + (Duration::from_secs(batch as u64) / rate).max(TICK);
            batch
        });
        batches.max().expect("there are batches")
    }

    #[test]
    fn batches_grow_only_while_they_keep_no_caller_waiting_for_long() {
        assert_eq!([150, 25_000].map(largest_at), [16, LARGEST_BATCH]);
    }

    #[test]
    fn a_walk_reads_one_block_of_each_stripe_and_the_next_walk_reads_others() {
        const STRIPES: usize = 300;
        let all = || (0..STRIPES as u64 * STRIPE_BLOCKS).map(BlockAddr);
        let list = |at: Cursor| {
            let rest = all().filter(|it| it.region() == at.region && *it >= at.from);
            let stored = rest.map(|addr| Stored { addr, version: Version(1), discarded: false });
            stored.take(STRIPE_BLOCKS as usize).collect()
        };
        let mut gauge = Gauge::default();
        let mut walk = || {
            let mut read = Vec::new();
            gauge.shard = ShardId(0);
            while gauge.shard == ShardId(0) {
                read.extend(gauge.pick(ShardId(0), &mut 7, list).iter().map(|it| it.addr));
            }
            read
        };
        let (first, second) = (walk(), walk());
        let stripes = BTreeSet::from_iter(first.iter().map(|it| it.stripe()));
        assert_eq!((first.len(), stripes.len()), (STRIPES, STRIPES));
        let neighbours = first.windows(2).filter(|it| it[0].stripe().abs_diff(it[1].stripe()) < 3);
        assert!(neighbours.count() < STRIPES / 20);
        assert!(first.iter().filter(|it| second.contains(it)).count() < STRIPES / 4);
    }
}
