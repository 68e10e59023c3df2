//! The table, kept on the volume, of what each [unit](super::unit) is used for.
//!
//! A free unit reads as zeros. Changes reach the volume in the order that they were made, so after a
//! crash no fork has a gap. A list counts its writes, so one that is lost or set back is noticed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{EngineCompletion, EngineRequest, EngineVolume, Placement};
use onecopy_postgres_channel::Fork;
use onecopy_wire::ZERO_BLOCK;

use super::list::{List, Use};
use super::unit::{EXTENT, GROUP, Grain, Unit};
use crate::attachment::STORAGE_TIMEOUT;
use crate::instance::Outside;

const READS_AT_ONCE: usize = 256;
/// The lists of so many blocks, 1 TiB, are read before it is asked whether more follow.
const SPAN: u64 = 2048 * GROUP;

/// How often the volume is sure to have had each list written.
#[derive(Clone, Default)]
pub struct Writes {
    /// By group, up to a gap or to the last that is in use.
    pub of_extents: Vec<u64>,
    /// Each with its block.
    pub of_cells: Vec<(u64, u64)>,
}

pub struct Table {
    volume: EngineVolume,
    /// By block. It has those of all groups up to some point, and those of split extents' cells.
    lists: BTreeMap<u64, List>,
    groups: u64,
    /// By grain.
    free: [BTreeSet<Unit>; 2],
    garbage: BTreeSet<Unit>,
    /// The one list that may differ from the volume.
    unsaved: Option<u64>,
}

impl Table {
    pub fn load(volume: &EngineVolume, outside: &Outside) -> Result<Self> {
        let (lists, groups, free, garbage, unsaved) = Default::default();
        let mut this = Self { volume: volume.clone(), lists, groups, free, garbage, unsaved };
        for (block, list) in read_lists_of_extents(volume, outside)? {
            while this.groups < block / GROUP {
                this.add_group(List::unwritten());
            }
            this.add_group(List::decode(&list)?);
        }
        let split = Vec::from_iter(this.entries().filter(|it| it.1 == Use::Split).map(|it| it.0));
        let needed = BTreeSet::from_iter(split.iter().copied().map(list_of_cells));
        let found = read_nonzero(volume, needed.iter().copied())?;
        for block in needed {
            let list = found.get(&block).with_context(|| lost(block) + "; restore a backup")?;
            this.lists.insert(block, List::decode(list)?);
        }
        let is_stray = |&(unit, used): &(Unit, Use)| {
            let extent = Unit::around(unit.first(), Grain::Extent);
            unit != extent && used != Use::Free && this.get(extent) != Use::Split
        };
        let stray = this.entries().find(is_stray).map(|(unit, _)| unit.first() / GROUP * GROUP);
        if let Some(block) = stray {
            bail!("{}, and has an older one; restore a backup", lost(block));
        }
        split.into_iter().flat_map(Unit::cells).for_each(|cell| this.index(cell));
        Ok(this)
    }

    pub fn writes(&self) -> Writes {
        let groups = (0..self.used_groups()).map(|group| self.lists[&(group * GROUP)].writes);
        let cells = self.lists.iter().filter(|(block, _)| !block.is_multiple_of(GROUP));
        Writes {
            of_extents: groups.map_while(|it| it).collect(),
            of_cells: cells.filter_map(|(&block, list)| Some((block, list.writes?))).collect(),
        }
    }

    /// Fails if a list is older than it was when [`Self::writes`] gave these.
    pub fn require_writes(&self, writes: &Writes) -> Result<()> {
        let extents = (0..).step_by(GROUP as usize).zip(writes.of_extents.iter().copied());
        // One that was not loaded lists no split extent now.
        let cells = writes.of_cells.iter().filter(|it| self.lists.contains_key(&it.0));
        for (block, then) in extents.chain(cells.copied()) {
            ensure!(
                self.lists.get(&block).and_then(|now| now.writes) >= Some(then),
                "{}, and has an older one; restore a backup, or if a start of 0.4.0 was cut short, \
                 let that finish first",
                lost(block)
            );
        }
        Ok(())
    }

    /// Fails if a list of extents is lost, of which there were so many. Writes those that 0.4.0 has
    /// left out.
    pub fn require_lists(&mut self, lists: u64) -> Result<()> {
        let used = self.used_groups();
        // Groups are taken in order, so the next may have come into use since the head was written.
        let is_unlisted =
            |group: &u64| self.lists.get(&(group * GROUP)).is_none_or(|list| list.writes.is_none());
        let unlisted = Vec::from_iter((0..lists.max(used + 1)).filter(is_unlisted));
        for &group in &unlisted {
            ensure!(
                group >= lists && self.is_blank(group)?,
                "{}; restore a backup",
                lost(group * GROUP)
            );
        }
        for group in unlisted.into_iter().filter(|&group| group < used) {
            self.touch(group * GROUP)?;
        }
        self.save()
    }

    /// Whether each extent of the group starts with zeros, as a free one does.
    fn is_blank(&self, group: u64) -> Result<bool> {
        let firsts = (group * GROUP..(group + 1) * GROUP).step_by(EXTENT as usize);
        Ok(read_nonzero(&self.volume, firsts.filter(|&it| it < self.volume.blocks()))?.is_empty())
    }

    fn used_groups(&self) -> u64 {
        (0..self.groups).rfind(|it| self.lists[&(it * GROUP)].is_used()).map_or(0, |it| it + 1)
    }

    fn entries(&self) -> impl Iterator<Item = (Unit, Use)> {
        self.lists.iter().flat_map(|(&block, list)| {
            list.uses.iter().enumerate().map(move |(at, &used)| (Unit::listed(block, at), used))
        })
    }

    /// Every unit of a fork, with the fork and the block of that with which it starts.
    pub fn of_forks(&self) -> impl Iterator<Item = (Unit, Fork, u64)> {
        self.entries().filter_map(|(unit, used)| match used {
            Use::Pages(fork, index) => Some((unit, fork, u64::from(index) * unit.grain().blocks())),
            _ => None,
        })
    }

    /// Every unit that is garbage, with how many of its blocks are.
    pub fn garbage(&self) -> impl Iterator<Item = (Unit, u64)> {
        self.garbage.iter().map(|&unit| match self.get(unit) {
            Use::Garbage(blocks) => (unit, blocks.into()),
            other => unreachable!("{other:?} is listed as garbage"),
        })
    }

    /// Makes up to so many units spare, lowest first. It leaves the volume's last `reserve` blocks.
    pub fn take_spares(&mut self, grain: Grain, count: usize, reserve: u64) -> Result<Vec<Unit>> {
        while grain == Grain::Cell
            && !self.has_free(grain, count, reserve)
            && let Some(extent) = self.find_free(Grain::Extent, reserve)
        {
            self.split(extent)?;
        }
        let mut spares = Vec::new();
        while spares.len() < count
            && let Some(unit) = self.find_free(grain, reserve)
        {
            self.set(unit, Use::Spare(grain.blocks() as u32))?;
            spares.push(unit);
        }
        self.save().map(|()| spares)
    }

    /// Those in the volume's last `reserve` blocks do not count.
    fn has_free(&self, grain: Grain, count: usize, reserve: u64) -> bool {
        let usable = self.free[grain as usize].iter().take_while(|it| self.leaves(**it, reserve));
        usable.take(count).count() == count
    }

    fn leaves(&self, unit: Unit, reserve: u64) -> bool {
        unit.blocks().end + reserve <= self.volume.blocks()
    }

    fn find_free(&mut self, grain: Grain, reserve: u64) -> Option<Unit> {
        if self.free[Grain::Extent as usize].is_empty() {
            self.add_group(List::unwritten());
        }
        let lowest = self.free[grain as usize].first().copied();
        lowest.filter(|&it| self.leaves(it, reserve))
    }

    /// Its cells' list is on the volume first, so one that is missing there was lost.
    fn split(&mut self, extent: Unit) -> Result<()> {
        let block = list_of_cells(extent);
        if !self.lists.contains_key(&block) {
            // It goes on counting from its earlier use.
            let earlier = read_nonzero(&self.volume, [block].into_iter())?.remove(&block);
            let writes = earlier.map(|it| List::decode(&it)).transpose()?.and_then(|it| it.writes);
            self.lists.insert(block, List { writes, ..List::unwritten() });
            self.touch(block)?;
        }
        self.set(extent, Use::Split)?;
        extent.cells().for_each(|cell| self.index(cell));
        Ok(())
    }

    /// Frees units that read as zeros, and the extents whose last cells they are.
    pub fn free(&mut self, units: impl Iterator<Item = Unit>) -> Result<()> {
        let mut extents = BTreeSet::new();
        for unit in units {
            self.set(unit, Use::Free)?;
            extents.insert(Unit::around(unit.first(), Grain::Extent));
        }
        for extent in extents {
            if self.get(extent) == Use::Split && extent.cells().all(|it| self.get(it) == Use::Free)
            {
                extent.cells().for_each(|it| _ = self.free[Grain::Cell as usize].remove(&it));
                self.set(extent, Use::Free)?;
            }
        }
        Ok(())
    }

    fn get(&self, unit: Unit) -> Use {
        let (list, index) = unit.entry();
        self.lists[&list].uses[index]
    }

    /// The change is durable after the next [`Self::save`] at the latest.
    pub fn set(&mut self, unit: Unit, to: Use) -> Result<()> {
        let (list, index) = unit.entry();
        self.touch(list)?.uses[index] = to;
        self.index(unit);
        Ok(())
    }

    fn touch(&mut self, list: u64) -> Result<&mut List> {
        if self.unsaved != Some(list) {
            self.save()?;
        }
        self.unsaved = Some(list);
        Ok(self.lists.get_mut(&list).expect("a unit that is in use has a list"))
    }

    pub fn save(&mut self) -> Result<()> {
        if let Some(block) = self.unsaved.take() {
            let list = self.lists.get_mut(&block).expect("it was touched");
            self.volume.write(block, &list.next_write(), Placement::Uncached)?;
        }
        Ok(())
    }

    fn add_group(&mut self, list: List) {
        let (block, entries) = (self.groups * GROUP, 0..list.uses.len());
        self.lists.insert(block, list);
        self.groups += 1;
        entries.for_each(|at| self.index(Unit::listed(block, at)));
    }

    fn index(&mut self, unit: Unit) {
        let used = self.get(unit);
        let free = &mut self.free[unit.grain() as usize];
        free.remove(&unit);
        self.garbage.remove(&unit);
        match used {
            Use::Free if unit.entry().1 > 0 => free.insert(unit),
            Use::Garbage(_) => self.garbage.insert(unit),
            _ => false,
        };
    }
}

fn list_of_cells(extent: Unit) -> u64 {
    Unit::around(extent.first(), Grain::Cell).entry().0
}

fn lost(block: u64) -> String {
    format!("it has lost block {block}, which says where some of its pages are")
}

/// Its time goes by the space in use. A listing of that would take longer, and reads of the rest too.
fn read_lists_of_extents(
    volume: &EngineVolume,
    outside: &Outside,
) -> Result<BTreeMap<u64, Vec<u8>>> {
    let (mut lists, size) = (BTreeMap::new(), volume.blocks());
    for start in (0..size).step_by(SPAN as usize) {
        let end = size.min(start + SPAN);
        let found = read_nonzero(volume, (start..end).step_by(GROUP as usize))?;
        if found.is_empty() && end < size {
            // A group that is wholly free may look unwritten, and others may follow it.
            let later = outside.with_data(end..size)?.filter(|it| it.is_multiple_of(GROUP));
            lists.extend(read_nonzero(volume, later)?);
            break;
        }
        lists.extend(found);
    }
    Ok(lists)
}

/// Those of the blocks that are not all zeros.
fn read_nonzero(
    volume: &EngineVolume,
    blocks: impl Iterator<Item = u64>,
) -> Result<BTreeMap<u64, Vec<u8>>> {
    let (mut queue, mut found) = (volume.queue(READS_AT_ONCE)?, BTreeMap::new());
    for batch in Vec::from_iter(blocks).chunks(READS_AT_ONCE) {
        for &block in batch {
            queue.submit(block, EngineRequest::ReadUncached(block))?;
        }
        for _ in batch {
            let EngineCompletion { tag, result } =
                queue.wait(STORAGE_TIMEOUT).context("no answer")?;
            let page = result?.page.expect("a read gives a page");
            if page[..] != ZERO_BLOCK {
                found.insert(tag, page.to_vec());
            }
        }
    }
    Ok(found)
}
