//! Reads every copy of every block, slowly, so that damage is mended while one is still good.
//!
//! A pass begins at a region drawn at random, so that short terms cover the whole shard too.

use onecopy_wire::block::{REGIONS, mix};
use onecopy_wire::peer::{Comparison, Sample, ToMirror};
use onecopy_wire::session::Demand;
use onecopy_wire::{BlockAddr, Time, Version};

use crate::disk::Stored;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::primary::Primary;
use crate::repair::cursor::Cursor;
use crate::repair::search::Bytes;

/// The most blocks of one shard in a tick: 1.25 MiB a second.
const STEP: usize = 4;

pub(in crate::primary) struct Scrub {
    cursor: Cursor,
    /// When the region before this one was due.
    paced: Time,
}

impl Scrub {
    pub fn new(cx: &Cx<'_>, salt: u64) -> Self {
        let region = mix(cx.host.me.incarnation.0 ^ salt) as usize % REGIONS;
        Self { cursor: Cursor { region, from: BlockAddr(0) }, paced: cx.now }
    }
}

impl Primary {
    pub(in crate::primary) fn scrub(&mut self, cx: &mut Cx<'_>) {
        let gap = cx.host.settings.scrub_period / REGIONS as u32;
        if gap.is_zero() || !self.may_cache(cx.now) {
            return;
        }
        let mut room = STEP;
        for _ in 0..REGIONS {
            let Scrub { cursor, paced } = &mut self.scrub;
            if room == 0 || cx.now - *paced < gap || !cx.host.device.has_time() {
                return;
            }
            let region = cursor.region;
            let mut page = cursor.take_in_region(cx, self.shard, room);
            if cursor.region != region {
                (cursor.region, *paced) = (cursor.region % REGIONS, *paced + gap);
            }
            room -= page.len();
            page.retain(|block| !block.discarded);
            self.scrub_blocks(cx, &page, None);
        }
    }

    pub(in crate::primary) fn scrub_blocks(
        &self,
        cx: &mut Cx<'_>,
        blocks: &[Stored],
        batch: Option<u32>,
    ) {
        for &Stored { addr, version, .. } in blocks {
            let purpose = Purpose::Scrub(batch);
            cx.load(self.shard, Load { addr, version, term: self.term, purpose });
        }
    }

    pub fn on_scrubbed(&mut self, cx: &mut Cx<'_>, batch: Option<u32>, load: Load, it: Bytes<'_>) {
        let Load { addr, version, .. } = load;
        cx.host.counters.scrubbed += 1;
        let may_compare =
            self.may_cache(cx.now) && self.has_mirror(cx) && self.is_current(cx, addr, version);
        let Some(content) = it.ok().flatten().filter(|_| may_compare) else {
            return self.note_checked(cx, batch);
        };
        let is_confirmed = !cx.disk.condition(self.shard, addr).is_unconfirmed;
        let sample = Sample { checksum: content.checksum, is_confirmed, batch };
        self.tell(cx, self.partner, ToMirror::Scrub(addr, version, sample));
    }

    pub(in crate::primary) fn on_compared(
        &mut self,
        cx: &mut Cx<'_>,
        (addr, version): (BlockAddr, Version),
        sample: Sample,
        comparison: Comparison,
    ) {
        let condition = cx.disk.condition(self.shard, addr);
        // With a flaw, the bytes that were compared may have been the mirror's own.
        if condition.is_unconfirmed
            && condition.flaw.is_none()
            && self.is_current(cx, addr, version)
        {
            match comparison {
                Comparison::Same => cx.disk.confirm(self.shard, addr, sample.checksum),
                Comparison::Differs => {
                    cx.dispute(self.shard, addr);
                    // A cached copy came from those bytes.
                    if let Some((slot, _)) = cx.host.ram.find(addr) {
                        cx.host.ram.remove(cx.net, slot);
                    }
                    self.recall(cx, addr, Demand::Drop);
                }
                Comparison::Unknown => {}
            }
        }
        self.note_checked(cx, sample.batch);
    }
}
