//! Has the mirror compare each block that a scrub or a check has read on this disk.

use onecopy_protocol::guard::Guard;
use onecopy_wire::peer::{Comparison, Sample, ToMirror};
use onecopy_wire::{BlockAddr, Version};

use crate::disk::{Flaw, Stored};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::primary::Primary;
use crate::repair::search::Bytes;

impl Primary {
    pub(in crate::primary) fn scrub_blocks(&self, cx: &mut Cx<'_>, blocks: &[Stored], batch: u32) {
        for &Stored { addr, version, .. } in blocks {
            let purpose = Purpose::Scrub(Some(batch));
            cx.load(Load { shard: self.shard, addr, version, term: self.log.term(), purpose });
        }
    }

    pub fn on_scrubbed(&mut self, cx: &mut Cx<'_>, batch: Option<u32>, load: Load, it: Bytes<'_>) {
        let Load { addr, version, .. } = load;
        cx.host.counters.scrubbed += 1;
        let may_compare = self.log.may_cache(cx.now)
            && self.log.has_mirror(cx)
            && self.log.is_current(cx, addr, version);
        let Some(content) = it.ok().flatten().filter(|_| may_compare) else {
            return self.note_checked(cx, batch);
        };
        let is_confirmed = !cx.disk.condition(self.shard, addr).is_unconfirmed;
        let sample = Sample { checksum: content.checksum, is_confirmed, batch };
        self.log.tell(cx, self.log.partner(), ToMirror::Scrub(addr, version, sample));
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
            && self.log.is_current(cx, addr, version)
        {
            match comparison {
                Comparison::Same => cx.disk.confirm(self.shard, addr, sample.checksum),
                Comparison::Differs => {
                    cx.dispute(self.shard, addr);
                    self.directory.distrust(cx, addr);
                    self.distrust_heirs(cx, addr);
                }
                // Another holder may vouch for it, and the search for damaged blocks asks them all.
                Comparison::Unknown if Guard::LoneCrcIsAskedAgain.holds() => {
                    cx.disk.set_flaw(self.shard, addr, Some(Flaw::UNREADABLE));
                }
                Comparison::Unknown => {}
            }
        }
        self.note_checked(cx, sample.batch);
    }
}
