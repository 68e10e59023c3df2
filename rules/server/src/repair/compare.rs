//! The mirror compares its copy of a block with the one that the primary has just read.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::is_deleted;
use onecopy_wire::peer::{Comparison, Sample, ToPrimary};
use onecopy_wire::{BlockAddr, Content, ShardId, Version};

use crate::disk::{Cause, Flaw};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::mirror::Mirror;

impl Mirror {
    pub(crate) fn scrub(&self, cx: &mut Cx<'_>, addr: BlockAddr, version: Version, sample: Sample) {
        if is_deleted(&cx.host.volumes, addr) {
            self.tell(cx, ToPrimary::Compared(addr, version, sample, Comparison::Unknown));
        } else if cx.disk.version(self.shard, addr) != version {
            // The primary has no write of the block under way, so the versions must be equal.
            tracing::warn!(block = ?addr, "the scrub found another version than the primary's");
            self.tell(cx, ToPrimary::Diverged);
        } else if sample.batch.is_none()
            && sample.is_confirmed
            && cx.disk.checksum(self.shard, addr) == Some(sample.checksum)
        {
            // Nobody waits for this, and the disk's own scrub holds the bytes to that checksum.
        } else if !cx.host.work.is_swamped() {
            let purpose = Purpose::Compare(sample);
            cx.load(Load { shard: self.shard, addr, version, term: self.term, purpose });
        }
    }

    /// Says whether the block is now in dispute.
    pub(crate) fn on_compared(
        &self,
        cx: &mut Cx<'_>,
        Load { addr, version, .. }: Load,
        sample: Sample,
        content: Option<Content<'_>>,
    ) -> bool {
        cx.host.counters.scrubbed += 1;
        let condition = cx.disk.condition(self.shard, addr);
        let comparison = match content {
            _ if cx.disk.version(self.shard, addr) != version => Comparison::Unknown,
            _ if condition.is_disputed() => Comparison::Differs,
            Some(it) if it.checksum == sample.checksum => Comparison::Same,
            Some(_) if !Guard::UnconfirmedIsCompared.holds() => Comparison::Same,
            Some(_) => Comparison::Differs,
            None => Comparison::Unknown,
        };
        self.tell(cx, ToPrimary::Compared(addr, version, sample, comparison));
        let is_disputed = comparison == Comparison::Differs
            && condition.flaw.is_none()
            && (condition.is_unconfirmed || sample.is_confirmed);
        if is_disputed {
            cx.dispute(self.shard, addr);
        } else if comparison == Comparison::Same && condition.is_unconfirmed {
            cx.disk.confirm(self.shard, addr, sample.checksum);
        }
        is_disputed
    }
}

impl Cx<'_> {
    /// Bars a block's bytes until a confirmed copy or a write replaces them.
    pub fn dispute(&mut self, shard: ShardId, addr: BlockAddr) {
        tracing::warn!(block = ?addr, "the two copies of a block differ");
        self.disk.set_flaw(shard, addr, Some(Flaw { cause: Cause::Disputed, is_lost: false }));
    }
}
