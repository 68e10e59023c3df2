//! The units in which the volume is given out, and where the table has each.
//!
//! The volume is cut into groups of 512 extents of 1 MiB. An extent may be split into 32 cells. A
//! group's first extent holds no pages: its first block lists the extents, and those from the 64th on
//! list the cells.

use std::ops::Range;

use super::list::ENTRIES;

/// Blocks in an extent, a cell and a group.
pub const EXTENT: u64 = 128;
pub const CELL: u64 = 4;
pub const GROUP: u64 = ENTRIES * EXTENT;
const FIRST_LIST_OF_CELLS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grain {
    Extent,
    Cell,
}

impl Grain {
    pub const BOTH: [Self; 2] = [Self::Extent, Self::Cell];

    pub fn blocks(self) -> u64 {
        [EXTENT, CELL][self as usize]
    }
}

/// Its first block, plus its grain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unit(u64);

impl Unit {
    /// The one that has this block.
    pub fn around(block: u64, grain: Grain) -> Self {
        Self(block - block % grain.blocks() + grain as u64)
    }

    /// The one at this index of the list in this block.
    pub fn listed(list: u64, index: usize) -> Self {
        let (group, index) = (list - list % GROUP, index as u64);
        match (list % GROUP).checked_sub(FIRST_LIST_OF_CELLS) {
            Some(nth) => Self::around(group + (nth * ENTRIES + index) * CELL, Grain::Cell),
            None => Self::around(group + index * EXTENT, Grain::Extent),
        }
    }

    /// The reverse of [`Self::listed`].
    pub fn entry(self) -> (u64, usize) {
        let (first, size) = (self.first(), self.grain().blocks());
        let (group, nth) = (first - first % GROUP, first % GROUP / size);
        let list = match self.grain() {
            Grain::Extent => group,
            Grain::Cell => group + FIRST_LIST_OF_CELLS + nth / ENTRIES,
        };
        (list, (nth % ENTRIES) as usize)
    }

    pub fn grain(self) -> Grain {
        Grain::BOTH[(self.0 % CELL) as usize]
    }

    pub fn first(self) -> u64 {
        self.0 - self.0 % CELL
    }

    pub fn blocks(self) -> Range<u64> {
        self.first()..self.first() + self.grain().blocks()
    }

    /// Those into which an extent is split.
    pub fn cells(self) -> impl Iterator<Item = Self> {
        self.blocks().step_by(CELL as usize).map(|it| Self::around(it, Grain::Cell))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_unit_has_an_entry_of_its_own_in_its_groups_first_extent() {
        for grain in Grain::BOTH {
            for unit in (0..2 * GROUP).map(|block| Unit::around(block, grain)) {
                let (list, index) = unit.entry();
                assert_eq!(Unit::listed(list, index), unit);
                assert!(list / GROUP == unit.first() / GROUP && list % GROUP < EXTENT);
            }
        }
        assert_eq!(Unit::around(GROUP + 2049 * CELL, Grain::Cell).entry(), (GROUP + 68, 1));
    }
}
