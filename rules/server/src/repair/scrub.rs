//! Reads every block of this disk once a period, so that damage is mended while the other copy is good.
//!
//! Each disk keeps its own place, and goes by the time for which its server has run. So neither a
//! restart, nor a change of primary, nor a partner's absence makes it skip a block.

use std::time::Duration;

use onecopy_wire::Time;
use onecopy_wire::block::REGIONS;
use onecopy_wire::map::ShardEntry;

use crate::disk::{ScrubPlace, Stored};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::pacer::Checkpoint;
use crate::repair::cursor::Cursor;

/// How often in a period the store is told of a place that has only waited.
const NOTES_PER_PERIOD: u32 = 100_000;

/// The scrub of one shard. Its regions fall due one by one, evenly over the period.
#[derive(Default)]
pub(crate) struct Scrub {
    /// The place past the reads under way, and when it was that. `None` before the first tick.
    reached: Option<(ScrubPlace, Time)>,
    checkpoint: Checkpoint<ScrubPlace>,
    next_note: Time,
}

fn gap(cx: &Cx<'_>) -> Duration {
    cx.host.settings.scrub_period / REGIONS as u32
}

/// `None` for a disk that is out of sync, which makes up for its reads later.
fn purpose(cx: &Cx<'_>, entry: &ShardEntry) -> Option<Purpose> {
    match Some(cx.host.me) {
        me if entry.primary == me => Some(Purpose::Scrub(None)),
        me => (entry.mirror == me).then_some(Purpose::MirrorScrub),
    }
}

impl Scrub {
    /// Call it at each tick.
    pub fn regions_due(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) -> usize {
        let (shard, period) = (entry.shard, cx.host.settings.scrub_period);
        if period.is_zero() {
            return 0;
        }
        let (mut place, then) =
            self.reached.unwrap_or_else(|| (cx.disk.scrub_place(shard), cx.now));
        place.waited = period.min(place.waited + (cx.now - then));
        self.reached = Some((place, cx.now));
        if cx.now >= self.next_note
            && let Some(passed) = self.checkpoint.advance(cx.now, &cx.host.pacer, place)
        {
            cx.disk.set_scrub_place(shard, passed);
            self.next_note = cx.now + period / NOTES_PER_PERIOD;
        }
        let due = place.waited.div_duration_f64(period) * REGIONS as f64;
        purpose(cx, entry).map_or(0, |_| due as usize)
    }

    /// A turn of up to `room` reads. Says whether it wants another at once.
    pub fn read(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, mut room: usize) -> bool {
        let (Some((place, _)), Some(purpose)) = (&mut self.reached, purpose(cx, entry)) else {
            return false;
        };
        for _ in 0..REGIONS {
            if room == 0 || place.waited < gap(cx) {
                break;
            }
            let mut cursor = Cursor { region: place.region, from: place.from };
            let page = cursor.take_in_region(cx, entry.shard, room);
            if cursor.region != place.region {
                place.waited -= gap(cx);
            }
            (place.region, place.from) = (cursor.region % REGIONS, cursor.from);
            room -= page.len();
            for &Stored { addr, version, .. } in page.iter().filter(|block| !block.discarded) {
                cx.load(Load::of(entry, addr, version, purpose));
            }
        }
        room == 0
    }
}
