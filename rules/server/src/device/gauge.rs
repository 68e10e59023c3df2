//! Reads at depth while a partner's reads queue, so that its disk has a fair measure to be held against.
//!
//! A disk with few reads at a time shows only its latency, however many it could do at once.

use std::time::Duration;

use onecopy_wire::map::ShardEntry;
use onecopy_wire::{ShardId, Time};

use crate::cursor::Cursor;
use crate::disk::Stored;
use crate::host::Cx;
use crate::purpose::{Load, Purpose};

/// With a batch in each tick, that is about three times the rate at which a lane's queue can last 2.25 s.
const LARGEST_BATCH: usize = 256;
/// A batch that takes longer would keep callers waiting, so the next one is smaller.
const BATCH_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Gauge {
    batch: usize,
    began: Time,
    /// It walks through all the blocks, or the device would answer from its cache.
    place: (ShardId, Cursor),
}

impl Gauge {
    /// The size of the next batch, once the last has ended.
    fn next_batch(&mut self, now: Time) -> usize {
        let size = match now - self.began {
            took if took < BATCH_TIME => 2 * self.batch,
            took if took < 4 * BATCH_TIME => self.batch / 2,
            _ => 0,
        };
        (self.batch, self.began) = (size.clamp(1, LARGEST_BATCH), now);
        self.batch
    }
}

impl Cx<'_> {
    /// Starts a batch of reads, if one is due.
    pub fn gauge_disk<'a>(&mut self, entries: impl Iterator<Item = &'a ShardEntry>) {
        let (device, stalls) = (&mut self.host.device, &self.host.stalls);
        let mut partners = self.host.partners.links.values();
        // Reads of a disk behind flash would fill the flash with blocks that nobody wants.
        let is_wanted = device.read_times()[1].is_none()
            && partners.any(|it| {
                it.reads_queue && it.read_times[1].is_none() && it.live(stalls).is_some()
            });
        if !is_wanted
            || !device.has_time_ahead()
            || device.loads.values().any(|(load, _)| load.purpose == Purpose::Trial)
        {
            return;
        }
        let mut entries = Vec::from_iter(entries);
        let (mut left, (first, mut cursor)) =
            (device.gauge.next_batch(self.now), device.gauge.place);
        entries.sort_by_key(|entry| (entry.shard < first, entry.shard));
        for &&ShardEntry { shard, term, .. } in &entries {
            let (blocks, next) = cursor.take(self, shard, left);
            left -= blocks.len();
            for Stored { addr, version, .. } in blocks {
                self.load(shard, Load { addr, version, term, purpose: Purpose::Trial });
            }
            cursor = next.unwrap_or_default();
            self.host.device.gauge.place = (ShardId(shard.0 + u32::from(next.is_none())), cursor);
            if next.is_some() || left == 0 {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_protocol::timing::TICK;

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
}
