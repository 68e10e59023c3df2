//! Tells tools which blocks of a volume hold data or have changed, a short page at a time.

use std::collections::BTreeSet;
use std::iter;
use std::ops::Range;

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::{REGIONS, STRIPE_BLOCKS};
use onecopy_wire::clones::Cloned;
use onecopy_wire::inspect::{Answer, Duty, PAGE};
use onecopy_wire::map::Volumes;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::disk::{Disk, RegionSet, Stored};
use crate::inheritance::View;
use crate::{Server, ServerIo};

/// How many blocks are taken from the disk's index at once. The last of them may be out of range.
const STEP: usize = 32;
/// How many blocks are looked at for a page of changes.
const MOST_PASSED: usize = 4 * PAGE;
/// About how many of its ancestors' blocks are looked at for a page of a clone's.
const MOST_OF_ANCESTORS: u64 = 16 * PAGE as u64;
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
    let (mut inherited, own_after) = (BTreeSet::new(), after.filter(|it| it.volume() == volume));
    let among_others =
        own_after.is_none().then(|| add_inherited(view, volume, &blocks, after, &mut inherited));
    let among_others = among_others.flatten();
    let room = if among_others.is_some() { 0 } else { PAGE - inherited.len() };
    let own = Vec::from_iter(walk(view.disk, view.shard, volume, blocks, own_after).take(room));
    let last = among_others.or_else(|| Some(own.get(room - 1)?.addr));
    let inherited = inherited.into_iter().map(|addr| (addr, Version::INHERITED));
    let rows = own.iter().filter(|it| !it.discarded).map(|it| (it.addr, it.version));
    let digest = own.iter().fold(0, |digest, it| digest ^ it.addr.digest(it.version));
    Answer::Blocks { rows: inherited.chain(rows).collect(), last, digest }
}

/// Adds a page of the blocks that the volume inherits, and says where that ends if more may follow.
///
/// The asker may have no right to the ancestors, which are written on. So the end does not depend on
/// what else they have: it is a block that is inherited from there, or the end of a number of regions that the
/// range and the parent's size alone decide.
fn add_inherited(
    view: View<'_>,
    volume: VolumeId,
    blocks: &Range<u64>,
    after: Option<BlockAddr>,
    inherited: &mut BTreeSet<BlockAddr>,
) -> Option<BlockAddr> {
    view.volumes.cloned(volume)?;
    let (base, mut counted) = (Cloned::base(volume), 0);
    let mut fills_page = |addr: BlockAddr| {
        let is_inherited = view.version(addr.within(volume)) == Version::INHERITED
            && view.comes_from(volume, addr);
        inherited.extend(is_inherited.then_some(addr.within(volume)));
        counted += usize::from(is_inherited || [base, UNSTORED].contains(&addr.volume()));
        counted == PAGE
    };
    let (mut unproved, ids) = sources(view, volume, blocks, after);
    if let Some(last) = unproved.find(|&it| fills_page(it)) {
        return Some(last);
    }
    let blocks = blocks.start
        ..blocks.end.min(parent_size(view.volumes, volume).unwrap_or(Snapshot::MAX_BLOCKS));
    let in_a_region = blocks.end.saturating_sub(blocks.start) / (view.shard_count * REGIONS) as u64;
    let mut regions_left = (MOST_OF_ANCESTORS / in_a_region.max(1)).max(1);
    // Where every block counts as inherited, those that were just passed are all.
    let ids = ids.filter(|&id| id == base || !view.lacks_records(volume));
    for id in ids.filter(|&id| view.disk.regions_of(view.shard, id) != RegionSet::NONE) {
        let after = after.filter(|it| it.volume() == id);
        for region in
            after.map_or(0, |it| it.region() + usize::from(it.block() >= blocks.end))..REGIONS
        {
            let stored = walk_region(view.disk, (view.shard, region), id, blocks.clone(), after);
            if let Some(last) = stored.map(|it| it.addr).find(|&it| fills_page(it)) {
                return Some(last);
            }
            regions_left -= u64::from(id != base);
            if regions_left == 0 {
                return Some(end_of_region(id, region));
            }
        }
    }
    None
}

/// An address in the region that is past every block which can be inherited.
fn end_of_region(id: VolumeId, region: usize) -> BlockAddr {
    let stripes = (Snapshot::MAX_BLOCKS..BlockAddr::MAX_BLOCKS).step_by(STRIPE_BLOCKS as usize);
    let end = stripes.map(|first| BlockAddr::new(id, first)).find(|it| it.region() == region);
    end.expect("one in 256 is")
}

/// Addresses under other ids, with the number of every block that the volume may inherit. It starts
/// again if it does not pass the id of `after`.
pub(crate) fn walk_inherited(
    view: View<'_>,
    volume: VolumeId,
    blocks: Range<u64>,
    after: Option<BlockAddr>,
) -> impl Iterator<Item = BlockAddr> {
    let (unproved, ids) = sources(view, volume, &blocks, after);
    let after_in = move |id| after.filter(|it| it.volume() == id);
    let walk_of = move |id| walk(view.disk, view.shard, id, blocks.clone(), after_in(id));
    unproved.chain(ids.flat_map(walk_of).map(|it| it.addr))
}

/// What is left of that walk: the blocks that no record shows to be empty, and then the ids.
fn sources<'a>(
    view: View<'a>,
    volume: VolumeId,
    blocks: &Range<u64>,
    after: Option<BlockAddr>,
) -> (impl Iterator<Item = BlockAddr> + use<'a>, impl Iterator<Item = VolumeId> + use<>) {
    let after_in = move |id| after.filter(|it| it.volume() == id);
    let ids = view.forebears(volume);
    let passed = ids.iter().position(|&id| after_in(id).is_some());
    let unproved = (passed.is_none() && view.lacks_records(volume)).then(|| {
        let start = after_in(UNSTORED).map_or(0, |it| it.block() + 1).max(blocks.start);
        blocks_in_shard(view, volume, start..blocks.end.min(inherited_size(view.volumes, volume)))
    });
    let unproved = unproved.into_iter().flatten().map(|block| BlockAddr::new(UNSTORED, block));
    (unproved, ids.into_iter().skip(passed.unwrap_or(0)))
}

fn parent_size(volumes: &Volumes, clone: VolumeId) -> Option<u64> {
    volumes.blocks_of(volumes.ancestors(clone).next()?.snapshot)
}

/// The size of a clone's parent, or without one the most that it or its snapshots can read.
fn inherited_size(volumes: &Volumes, clone: VolumeId) -> u64 {
    let own =
        volumes.snapshots_of(clone).iter().map(|it| it.blocks).chain(volumes.blocks_of(clone));
    parent_size(volumes, clone).or_else(|| own.max()).unwrap_or(0).min(Snapshot::MAX_BLOCKS)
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
    let first = after.map_or(0, BlockAddr::region);
    let regions = disk.regions_of(shard, volume).iter().filter(move |&it| it >= first);
    regions.flat_map(move |it| walk_region(disk, (shard, it), volume, blocks.clone(), after))
}

/// One region of that walk.
fn walk_region(
    disk: &dyn Disk,
    (shard, region): (ShardId, usize),
    volume: VolumeId,
    blocks: Range<u64>,
    after: Option<BlockAddr>,
) -> impl Iterator<Item = Stored> {
    let (start, end) = (blocks.start, blocks.end.min(BlockAddr::MAX_BLOCKS));
    let next = |addr: BlockAddr| BlockAddr(addr.0.wrapping_add(1));
    let resumed = after.filter(|it| it.region() == region);
    let mut from = (start < end).then(|| resumed.map_or(BlockAddr::new(volume, start), next));
    let steps = iter::from_fn(move || {
        let step = disk.list(shard, region, from?, STEP);
        from = step.get(STEP - 1).map(|last| next(last.addr));
        Some(step)
    });
    steps.flatten().take_while(move |it| it.addr.volume() == volume && it.addr.block() < end)
}
