//! Reads every block of this disk, slowly, so that damage is mended while the other copy is good.
//!
//! Each disk keeps its own place, and goes by the time for which its server has run. So neither a
//! restart, nor a change of primary, nor a partner's absence makes it skip a block.

use onecopy_wire::Time;
use onecopy_wire::block::REGIONS;
use onecopy_wire::map::ShardEntry;

use crate::disk::{ScrubPlace, Stored};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::repair::cursor::Cursor;

/// The most blocks of one shard in a tick: 1.25 MiB a second.
const STEP: usize = 4;

/// The scrub of one shard.
#[derive(Default)]
pub(crate) struct Scrub {
    /// The place past the reads under way, and when it was that. `None` before the first tick.
    reached: Option<(ScrubPlace, Time)>,
    is_reading: bool,
}

impl Scrub {
    pub fn tick(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let (shard, period) = (entry.shard, cx.host.settings.scrub_period);
        if period.is_zero() {
            return;
        }
        let (mut place, then) =
            self.reached.unwrap_or_else(|| (cx.disk.scrub_place(shard), cx.now));
        place.waited = period.min(place.waited + (cx.now - then));
        let is_own = |load: &Load| {
            matches!(load.purpose, Purpose::Scrub(None) | Purpose::MirrorScrub)
                && load.addr.shard(cx.host.shard_count) == shard
        };
        self.is_reading = self.is_reading && cx.host.work.is_loading(is_own);
        if !self.is_reading {
            cx.disk.set_scrub_place(shard, place);
            self.step(cx, entry, &mut place);
        }
        self.reached = Some((place, cx.now));
    }

    /// Starts the reads that are due. A disk that is out of sync makes up for them later.
    fn step(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, place: &mut ScrubPlace) {
        let purpose = match Some(cx.host.me) {
            me if entry.primary == me => Purpose::Scrub(None),
            me if entry.mirror == me => Purpose::MirrorScrub,
            _ => return,
        };
        let (gap, mut room) = (cx.host.settings.scrub_period / REGIONS as u32, STEP);
        for _ in 0..REGIONS {
            if room == 0 || place.waited < gap || !cx.host.work.has_time() {
                return;
            }
            let mut cursor = Cursor { region: place.region, from: place.from };
            let page = cursor.take_in_region(cx, entry.shard, room);
            if cursor.region != place.region {
                place.waited -= gap;
            }
            (place.region, place.from) = (cursor.region % REGIONS, cursor.from);
            room -= page.len();
            for &Stored { addr, version, .. } in page.iter().filter(|block| !block.discarded) {
                cx.load(entry.shard, Load { addr, version, term: entry.term, purpose });
                self.is_reading = true;
            }
        }
    }
}
