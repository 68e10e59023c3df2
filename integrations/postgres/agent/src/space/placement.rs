//! Where on the volume each page is. It is in memory alone, so nobody waits for long to use it.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Context, Result};
use onecopy_postgres_channel::{Fork, PageId};
use rustc_hash::FxHashMap;

use super::list::Use;
use super::table::Writes;
use super::unit::{CELL, EXTENT, Grain, Unit};

/// Whether it holds the WAL or the skeleton.
pub fn is_own(fork: Fork) -> bool {
    fork.tablespace == 0
}

/// The units of a fork that has any.
#[derive(Default)]
struct Placed {
    /// Whether its first MiB is in cells.
    is_split: bool,
    units: Vec<Unit>,
    length: u64,
    /// Blocks from here on read as zeros. It is past the length only until those are discarded.
    written: u64,
}

impl Placed {
    /// The index and the grain of the unit for this block.
    fn position(&self, block: u64) -> (usize, Grain) {
        match (self.is_split, block / EXTENT) {
            (false, index) => (index as usize, Grain::Extent),
            (true, 0) => ((block / CELL) as usize, Grain::Cell),
            (true, index) => ((EXTENT / CELL + index - 1) as usize, Grain::Extent),
        }
    }

    /// The blocks that its units have.
    fn capacity(&self) -> u64 {
        let cells = self.units.len().min(if self.is_split { (EXTENT / CELL) as usize } else { 0 });
        cells as u64 * CELL + (self.units.len() - cells) as u64 * EXTENT
    }

    /// How many more units of each grain it needs for this length.
    fn lack(&self, length: u64) -> [usize; 2] {
        let (has, in_cells) = (self.capacity(), if self.is_split { EXTENT } else { 0 });
        let extents = length.saturating_sub(has.max(in_cells)).div_ceil(EXTENT);
        [extents, length.min(in_cells).saturating_sub(has).div_ceil(CELL)].map(|it| it as usize)
    }
}

#[derive(Default)]
pub struct Placement {
    forks: FxHashMap<Fork, Placed>,
    /// Once there are so many forks, a new one starts in cells.
    pub most_whole_forks: Option<usize>,
    /// By grain, units that read as zeros, and that the table lists as garbage, so a crash leaves no
    /// page in a free one. A fork can have one at once.
    pub spares: [VecDeque<Unit>; 2],
    /// The changes that the table has yet to get, oldest first, each with the fork that it is about.
    unlisted: Vec<(Fork, Unit, Use)>,
    /// The blocks of the units that hold pages or garbage.
    pub in_use: u64,
    /// Those of the agent's own forks.
    pub own: u64,
    pub list_writes: Writes,
    /// How many of each fork's requests wait for the keeper. Later ones must not pass them.
    queued: FxHashMap<Fork, u32>,
}

impl Placement {
    /// Adds a unit from the table, which has the fork's blocks from `start` on. Tells whether it was
    /// the next.
    pub fn restore(&mut self, unit: Unit, fork: Fork, start: u64) -> bool {
        let (is_split, size) = (unit.grain() == Grain::Cell, unit.grain().blocks());
        let placed = self.forks.entry(fork).or_insert(Placed { is_split, ..Placed::default() });
        let is_next = placed.length == start && placed.position(start).1 == unit.grain();
        placed.units.push(unit);
        placed.length += size;
        placed.written = placed.length;
        self.in_use += size;
        self.own += u64::from(is_own(fork)) * size;
        is_next
    }

    /// The page's block on the volume, and those of the next pages as far as they follow it there.
    pub fn locate(&self, page: PageId) -> Option<Range<u64>> {
        let block = u64::from(page.block);
        let placed = self.forks.get(&page.fork).filter(|placed| block < placed.length)?;
        let (index, grain) = placed.position(block);
        let unit = placed.units[index].blocks();
        let first = unit.start + block % grain.blocks();
        Some(first..unit.end.min(first + placed.length - block))
    }

    pub fn block_of(&self, page: PageId) -> Result<u64> {
        self.locate(page)
            .map(|run| run.start)
            .with_context(|| format!("{page} has no place on the volume"))
    }

    pub fn length(&self, fork: Fork) -> u64 {
        self.forks.get(&fork).map_or(0, |placed| placed.length)
    }

    /// The forks in the order of their first blocks, in which freeing them writes few lists.
    pub fn in_order(&self, is_wanted: impl Fn(Fork) -> bool) -> Vec<Fork> {
        let mut forks = Vec::from_iter(self.forks.keys().copied().filter(|&it| is_wanted(it)));
        forks.sort_by_cached_key(|fork| self.forks[fork].units[0]);
        forks
    }

    pub fn is_queued(&self, fork: Fork) -> bool {
        self.queued.contains_key(&fork)
    }

    pub fn note_queued(&mut self, fork: Fork) {
        *self.queued.entry(fork).or_default() += 1;
    }

    pub fn note_served(&mut self, fork: Fork) {
        if let Some(count @ 2..) = self.queued.remove(&fork) {
            self.queued.insert(fork, count - 1);
        }
    }

    /// Whether a new fork starts in cells.
    pub fn is_crowded(&self) -> bool {
        self.most_whole_forks.is_some_and(|most| self.forks.len() >= most)
    }

    fn empty(&self, fork: Fork) -> Placed {
        Placed { is_split: self.is_crowded() && !is_own(fork), ..Placed::default() }
    }

    /// How many more units of each grain a fork needs for this length.
    pub fn lack(&self, fork: Fork, length: u64) -> [usize; 2] {
        self.forks.get(&fork).unwrap_or(&self.empty(fork)).lack(length)
    }

    /// Lengthens a fork with zeros, unless it has a stale tail or spares are short.
    pub fn grow(&mut self, fork: Fork, length: u64) -> bool {
        let mut lack = self.lack(fork, length).into_iter().zip(&self.spares);
        if length <= self.length(fork) {
            return true;
        } else if lack.any(|(lack, spares)| lack > spares.len())
            || !self.stale_tail(fork).is_empty()
        {
            return false;
        }
        let empty = self.empty(fork);
        let placed = self.forks.entry(fork).or_insert(empty);
        while let start = placed.capacity()
            && start < length
        {
            let grain = placed.position(start).1;
            let unit = self.spares[grain as usize].pop_front().expect("they were counted");
            self.unlisted.push((fork, unit, Use::Pages(fork, (start / grain.blocks()) as u32)));
            placed.units.push(unit);
            self.in_use += grain.blocks();
            self.own += u64::from(is_own(fork)) * grain.blocks();
        }
        (placed.length, placed.written) = (length, length);
        true
    }

    /// Shortens a fork to `keep` blocks at most. The units past those become garbage.
    pub fn cut(&mut self, fork: Fork, keep: u64) {
        let Some(placed) = self.forks.get_mut(&fork) else { return };
        placed.length = placed.length.min(keep);
        let kept = keep.checked_sub(1).map_or(0, |last| placed.position(last).0 + 1);
        while placed.units.len() > kept {
            let unit = placed.units.pop().expect("it has more than none");
            let start = placed.capacity();
            self.unlisted.push((fork, unit, Use::Garbage((placed.written - start) as u32)));
            placed.written = start;
            self.own -= u64::from(is_own(fork)) * unit.grain().blocks();
        }
        if keep == 0 {
            self.forks.remove(&fork);
        }
    }

    /// Each step from one list to another costs the table a write, so the forks take their steps
    /// together. Each one's changes stay in their order, which leaves it no gap after a crash.
    pub fn take_unlisted(&mut self) -> Vec<(Unit, Use)> {
        let mut last = FxHashMap::default();
        let mut changes = Vec::from_iter(self.unlisted.drain(..).map(|(fork, unit, to)| {
            let list = unit.entry().0;
            let (step, at) = last.entry(fork).or_insert((0_u32, list));
            (*step, *at) = (*step + u32::from(*at != list), list);
            ((*step, list), (unit, to))
        }));
        changes.sort_by_key(|it| it.0);
        changes.into_iter().map(|it| it.1).collect()
    }

    /// The blocks past a fork's end that must be discarded before it grows over them.
    pub fn stale_tail(&self, fork: Fork) -> Range<u64> {
        self.forks.get(&fork).map_or(0..0, |placed| {
            let last = placed.units.last().expect("a placed fork has a unit");
            let first = last.first() + placed.length % last.grain().blocks();
            first..first + placed.written - placed.length
        })
    }

    pub fn note_tail_discarded(&mut self, fork: Fork) {
        self.forks.entry(fork).and_modify(|placed| placed.written = placed.length);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const FORK: Fork = Fork { tablespace: 1, database: 1, relation: 1, number: 0 };

    fn blocks(placement: &Placement, length: u64) -> Vec<u64> {
        let block_of = |block| placement.block_of(PageId { fork: FORK, block }).unwrap();
        (0..length as u32).map(block_of).collect()
    }

    #[test]
    fn forks_that_grew_side_by_side_are_freed_in_few_writes_and_each_from_its_end() {
        let mut placement = Placement { most_whole_forks: Some(0), ..Placement::default() };
        let forks = Vec::from_iter((0..1000).map(|relation| Fork { relation, ..FORK }));
        let cells = (0..12_000).map(|it| Unit::around(EXTENT + it * CELL, Grain::Cell));
        placement.spares[Grain::Cell as usize].extend(cells);
        for cells in 1..=12 {
            assert!(forks.iter().all(|&fork| placement.grow(fork, cells * CELL)));
        }
        let owners = BTreeMap::from_iter(placement.take_unlisted());
        forks.iter().for_each(|&fork| placement.cut(fork, 0));

        let (changes, mut left) = (placement.take_unlisted(), [12; 1000]);
        assert!(changes.chunk_by(|a, b| a.0.entry().0 == b.0.entry().0).count() < 100);
        for (unit, _) in changes {
            let Use::Pages(fork, index) = owners[&unit] else { panic!("it had no fork") };
            left[fork.relation as usize] -= 1;
            assert_eq!(index, left[fork.relation as usize]);
        }
        assert_eq!(left, [0; 1000]);
    }

    #[test]
    fn a_forks_pages_keep_blocks_of_their_own_through_every_resize_and_a_start() {
        for most_whole_forks in [None, Some(0)] {
            let mut placement = Placement { most_whole_forks, ..Placement::default() };
            let (mut unused, mut table) = ((1..).map(|it| it * EXTENT), BTreeMap::new());
            for length in [1, 4, 5, 3, 127, 128, 129, 130, 600, 256, 128, 9, 300, 0, 2] {
                let before = blocks(&placement, length.min(placement.length(FORK)));
                placement.cut(FORK, length);
                placement.note_tail_discarded(FORK);
                for (grain, lack) in Grain::BOTH.into_iter().zip(placement.lack(FORK, length)) {
                    let spares = unused.by_ref().take(lack).map(|it| Unit::around(it, grain));
                    placement.spares[grain as usize].extend(spares);
                }
                assert!(placement.grow(FORK, length));
                assert!(placement.spares.iter().all(VecDeque::is_empty));
                let after = blocks(&placement, length);
                assert!(after.starts_with(&before));
                assert_eq!(BTreeSet::from_iter(&after).len(), after.len());

                table.extend(placement.take_unlisted());
                let mut started = Placement::default();
                let owned = table.iter().filter_map(|(&unit, used)| match *used {
                    Use::Pages(_, index) => Some((u64::from(index) * unit.grain().blocks(), unit)),
                    _ => None,
                });
                for (start, unit) in BTreeSet::from_iter(owned) {
                    assert!(started.restore(unit, FORK, start));
                }
                assert_eq!(blocks(&started, length), after);
                let is_in_cells = most_whole_forks.is_some() && length < EXTENT;
                let grain = if is_in_cells { CELL } else { EXTENT };
                assert_eq!(started.in_use, length.next_multiple_of(grain));
            }
        }
    }
}
