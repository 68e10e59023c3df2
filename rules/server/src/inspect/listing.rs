//! Tells tools which blocks of a volume hold data or have changed, a short page at a time.

use std::collections::BTreeSet;
use std::iter;
use std::ops::Range;

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS};
use onecopy_wire::inspect::{Answer, Duty, PAGE};
use onecopy_wire::map::Volumes;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::disk::{Disk, Stored};
use crate::inheritance::View;
use crate::{Server, ServerIo};

/// How many blocks are taken from the disk's index at once. The last of them may be out of range.
const STEP: usize = 32;
/// How many blocks are looked at for a page of changes.
const MOST_PASSED: usize = 4 * PAGE;
/// No volume has this id. A cursor has it among the blocks that only the lack of a record puts on a list.
const UNSTORED: VolumeId = VolumeId(0);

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
        Some(page_of(self.view(io, shard), volume, blocks, after))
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
        Some(page_of(self.view(io, shard), volume, end..u64::MAX, after))
    }

    pub(crate) fn view<'a>(&'a self, io: &'a ServerIo<'_>, shard: ShardId) -> View<'a> {
        View {
            disk: io.disk,
            volumes: &self.host.volumes,
            shard,
            shard_count: self.host.shard_count,
        }
    }
}

/// Discarded blocks count towards the page, so that a call's work is bounded.
/// A clone's inherited blocks come first, as a write makes one its own. Another page may repeat them.
fn page_of(
    view: View<'_>,
    volume: VolumeId,
    blocks: Range<u64>,
    after: Option<BlockAddr>,
) -> Answer {
    let own_after = after.filter(|it| it.volume() == volume);
    let others = own_after.is_none().then(|| walk_inherited(view, volume, blocks.clone(), after));
    let others = Vec::from_iter(others.into_iter().flatten().take(PAGE));
    let own = walk(view.disk, view.shard, volume, blocks, own_after);
    let own = Vec::from_iter(own.take(PAGE - others.len()));
    let last = others.iter().copied().chain(own.iter().map(|it| it.addr)).nth(PAGE - 1);
    let mut inherited = BTreeSet::from_iter(others.iter().map(|it| it.within(volume)));
    inherited.retain(|&addr| view.version(addr) == Version::INHERITED);
    let inherited = inherited.into_iter().map(|addr| (addr, Version::INHERITED));
    let rows = own.iter().filter(|it| !it.discarded).map(|it| (it.addr, it.version));
    let digest = own.iter().fold(0, |digest, it| digest ^ it.addr.digest(it.version));
    Answer::Blocks { rows: inherited.chain(rows).collect(), last, digest }
}

/// Addresses under other ids, with the number of every block that the volume may inherit. It starts
/// again if it does not pass the id of `after`.
pub(crate) fn walk_inherited(
    view: View<'_>,
    volume: VolumeId,
    blocks: Range<u64>,
    after: Option<BlockAddr>,
) -> impl Iterator<Item = BlockAddr> {
    let after_in = move |id| after.filter(|it| it.volume() == id);
    let ids = view.forebears(volume);
    let passed = ids.iter().position(|&id| after_in(id).is_some());
    let unproved = (passed.is_none() && view.lacks_records(volume)).then(|| {
        let start = after_in(UNSTORED).map_or(0, |it| it.block() + 1).max(blocks.start);
        blocks_in_shard(view, volume, start..blocks.end.min(inherited_size(view.volumes, volume)))
    });
    let unproved = unproved.into_iter().flatten().map(|block| BlockAddr::new(UNSTORED, block));
    let walk_of = move |id| walk(view.disk, view.shard, id, blocks.clone(), after_in(id));
    unproved.chain(ids.into_iter().skip(passed.unwrap_or(0)).flat_map(walk_of).map(|it| it.addr))
}

/// The size of a clone's parent, or without one the most that it or its snapshots can read.
fn inherited_size(volumes: &Volumes, clone: VolumeId) -> u64 {
    let of_parent = volumes.ancestors(clone).next().and_then(|it| volumes.blocks_of(it.snapshot));
    let own =
        volumes.snapshots_of(clone).iter().map(|it| it.blocks).chain(volumes.blocks_of(clone));
    of_parent.or_else(|| own.max()).unwrap_or(0).min(Snapshot::MAX_BLOCKS)
}

/// Those of `blocks` that lie in the shard, written or not.
fn blocks_in_shard(
    view: View<'_>,
    volume: VolumeId,
    blocks: Range<u64>,
) -> impl Iterator<Item = u64> {
    let (Range { start, end }, root) = (blocks, view.volumes.root_of(volume));
    let stripes = (start - start % STRIPE_BLOCKS..end).step_by(STRIPE_BLOCKS as usize);
    stripes
        .filter(move |&first| BlockAddr::new(root, first).shard(view.shard_count) == view.shard)
        .flat_map(move |first| first.max(start)..end.min(first + STRIPE_BLOCKS))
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
