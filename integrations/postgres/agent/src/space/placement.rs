//! Where on the volume each page is. It is in memory alone, so nobody waits for long to use it.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Context, Result};
use onecopy_postgres_channel::{Fork, PageId};
use rustc_hash::FxHashMap;

use super::extents::{EXTENT, Use, first_block};

/// Whether it holds the WAL or the skeleton.
pub fn is_own(fork: Fork) -> bool {
    fork.tablespace == 0
}

/// The extents of a fork that has any.
#[derive(Default)]
struct Placed {
    extents: Vec<u64>,
    length: u64,
    /// Blocks from here on read as zeros. It is past the length only until those are discarded.
    written: u64,
}

#[derive(Default)]
pub struct Placement {
    forks: FxHashMap<Fork, Placed>,
    /// Extents that read as zeros, and that the table lists as garbage, so a crash leaves no page
    /// in a free one. A fork can have one at once.
    pub spares: VecDeque<u64>,
    /// The changes that the table has yet to get, oldest first.
    pub unlisted: Vec<(u64, Use)>,
    /// The extents that hold pages or garbage.
    pub in_use: u64,
    /// Those of the agent's own forks.
    pub own: u64,
    /// The volume is sure to have so many writes of each of the table's lists.
    pub list_writes: Vec<u64>,
    /// How many of each fork's requests wait for the keeper. Later ones must not pass them.
    queued: FxHashMap<Fork, u32>,
}

impl Placement {
    /// Adds an extent from the table, after those before it. Tells whether it was the next.
    pub fn restore(&mut self, extent: u64, fork: Fork, index: u32) -> bool {
        let placed = self.forks.entry(fork).or_default();
        placed.extents.push(extent);
        placed.length += EXTENT;
        placed.written = placed.length;
        self.in_use += 1;
        self.own += u64::from(is_own(fork));
        placed.extents.len() == index as usize + 1
    }

    /// The page's block on the volume, and those of the next pages as far as they follow it there.
    pub fn locate(&self, page: PageId) -> Option<Range<u64>> {
        let block = u64::from(page.block);
        let placed = self.forks.get(&page.fork).filter(|placed| block < placed.length)?;
        let first = first_block(placed.extents[(block / EXTENT) as usize]) + block % EXTENT;
        Some(first..first + (placed.length - block).min(EXTENT - block % EXTENT))
    }

    pub fn block_of(&self, page: PageId) -> Result<u64> {
        self.locate(page)
            .map(|run| run.start)
            .with_context(|| format!("{page} has no place on the volume"))
    }

    pub fn length(&self, fork: Fork) -> u64 {
        self.forks.get(&fork).map_or(0, |placed| placed.length)
    }

    pub fn lengths(&self) -> impl Iterator<Item = (Fork, u64)> {
        self.forks.iter().map(|(&fork, placed)| (fork, placed.length))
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

    /// How many more extents a fork needs for this length.
    pub fn lack(&self, fork: Fork, length: u64) -> usize {
        let has = self.forks.get(&fork).map_or(0, |placed| placed.extents.len());
        (length.div_ceil(EXTENT) as usize).saturating_sub(has)
    }

    /// Lengthens a fork with zeros, unless it has a stale tail or spares are short.
    pub fn grow(&mut self, fork: Fork, length: u64) -> bool {
        let lack = self.lack(fork, length);
        if length <= self.length(fork) {
            return true;
        } else if lack > self.spares.len() || !self.stale_tail(fork).is_empty() {
            return false;
        }
        let placed = self.forks.entry(fork).or_default();
        for extent in self.spares.drain(..lack) {
            self.unlisted.push((extent, Use::Pages(fork, placed.extents.len() as u32)));
            placed.extents.push(extent);
        }
        (placed.length, placed.written) = (length, length);
        self.in_use += lack as u64;
        self.own += u64::from(is_own(fork)) * lack as u64;
        true
    }

    /// Shortens a fork to `keep` blocks at most. The extents past those become garbage.
    pub fn cut(&mut self, fork: Fork, keep: u64) {
        let Some(placed) = self.forks.get_mut(&fork) else { return };
        placed.length = placed.length.min(keep);
        while placed.extents.len() as u64 > keep.div_ceil(EXTENT) {
            let extent = placed.extents.pop().expect("it has more than none");
            let start = placed.extents.len() as u64 * EXTENT;
            self.unlisted.push((extent, Use::Garbage((placed.written - start) as u32)));
            placed.written = start;
            self.own -= u64::from(is_own(fork));
        }
        if keep == 0 {
            self.forks.remove(&fork);
        }
    }

    /// The blocks past a fork's end that must be discarded before it grows over them.
    pub fn stale_tail(&self, fork: Fork) -> Range<u64> {
        self.forks.get(&fork).map_or(0..0, |placed| {
            let last = placed.extents.last().expect("a placed fork has an extent");
            let first = first_block(*last) + placed.length % EXTENT;
            first..first + placed.written - placed.length
        })
    }

    pub fn note_tail_discarded(&mut self, fork: Fork) {
        self.forks.entry(fork).and_modify(|placed| placed.written = placed.length);
    }
}
