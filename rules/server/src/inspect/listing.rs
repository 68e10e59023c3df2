//! Tells tools which blocks of a volume hold data or have changed, a short page at a time.

use std::iter;
use std::ops::Range;

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::REGIONS;
use onecopy_wire::inspect::{Answer, Duty, PAGE};
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::disk::{Disk, Stored};
use crate::{Server, ServerIo};

/// How many blocks are taken from the disk's index at once. The last of them may be out of range.
const STEP: usize = 32;
/// How many blocks are looked at for a page of changes.
const MOST_PASSED: usize = 4 * PAGE;

impl Server {
    pub(crate) fn stored(
        &self,
        io: &ServerIo<'_>,
        (shard, volume): (ShardId, VolumeId),
        blocks: Range<u64>,
        after: Option<BlockAddr>,
    ) -> Option<Answer> {
        self.host.volumes.origin(volume)?;
        self.primary(shard).filter(|it| it.duty(io.now) == Duty::Serving)?;
        Some(page_of(walk(io.disk, shard, volume, blocks, after)))
    }

    /// A discarded block keeps its version, so it is listed too.
    pub(crate) fn changed(
        &self,
        io: &ServerIo<'_>,
        (shard, volume): (ShardId, VolumeId),
        (blocks, since): (Range<u64>, Version),
        after: Option<BlockAddr>,
    ) -> Option<Answer> {
        self.host.volumes.origin(volume)?;
        self.primary(shard).filter(|it| it.duty(io.now) == Duty::Serving)?;
        let mut rows = Vec::new();
        let is_full = |(passed, it): &(usize, Stored)| {
            if it.version > since && (!it.discarded || Guard::ChangesShowDiscards.holds()) {
                rows.push((it.addr, it.version));
            }
            rows.len() == PAGE || *passed == MOST_PASSED
        };
        let last = (1..).zip(walk(io.disk, shard, volume, blocks, after)).find(is_full);
        Some(Answer::Blocks { rows, last: last.map(|(_, it)| it.addr), digest: 0 })
    }

    /// `None` while the answer could still change without another request.
    pub(crate) fn past_end(
        &self,
        io: &ServerIo<'_>,
        (shard, volume): (ShardId, VolumeId),
        after: Option<BlockAddr>,
    ) -> Option<Answer> {
        let end = self.host.volumes.by_id.get(&volume).map_or(u64::MAX, |it| it.blocks);
        let is_past = |addr: BlockAddr| addr.volume() == volume && addr.block() >= end;
        self.primary(shard)
            .filter(|it| it.duty(io.now) == Duty::Serving && !it.log.is_writing_any(is_past))?;
        Some(page_of(walk(io.disk, shard, volume, end..u64::MAX, after)))
    }
}

/// Discarded blocks count towards the page, so that a call's work is bounded.
fn page_of(blocks: impl Iterator<Item = Stored>) -> Answer {
    let page = Vec::from_iter(blocks.take(PAGE));
    let last = page.get(PAGE - 1).map(|it| it.addr);
    let rows = page.iter().filter(|it| !it.discarded).map(|it| (it.addr, it.version)).collect();
    let digest = page.iter().fold(0, |digest, it| digest ^ it.addr.digest(it.version));
    Answer::Blocks { rows, last, digest }
}

/// The blocks in a range that a shard has a version of: region by region, and each in order.
pub(crate) fn walk(
    disk: &dyn Disk,
    shard: ShardId,
    volume: VolumeId,
    blocks: Range<u64>,
    after: Option<BlockAddr>,
) -> impl Iterator<Item = Stored> {
    let (start, end) = (blocks.start, blocks.end.min(BlockAddr::MAX_BLOCKS));
    let regions = after.map_or(0, BlockAddr::region)..if start < end { REGIONS } else { 0 };
    let next = |addr: BlockAddr| BlockAddr(addr.0.wrapping_add(1));
    regions.flat_map(move |region| {
        let resumed = after.filter(|it| it.region() == region);
        let mut from = Some(resumed.map_or(BlockAddr::new(volume, start), next));
        let steps = iter::from_fn(move || {
            let step = disk.list(shard, region, from?, STEP);
            from = step.last().map(|last| next(last.addr));
            Some(step)
        });
        steps.flatten().take_while(move |it| it.addr.volume() == volume && it.addr.block() < end)
    })
}
