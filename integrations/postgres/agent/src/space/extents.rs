//! The table, kept on the volume, of what each extent is used for.
//!
//! The volume is cut into groups of 512 extents of 1 MiB. The first block of a group lists its
//! extents, and the rest of that extent holds no pages. A free extent reads as zeros. Changes reach
//! the volume in the order that they were made, so after a crash no fork has a gap. A list counts its
//! writes, so one that is lost or set back is noticed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{BLOCK_SIZE, EngineCompletion, EngineRequest, EngineVolume, Placement};
use onecopy_postgres_channel::Fork;
use onecopy_wire::ZERO_BLOCK;

use crate::attachment::STORAGE_TIMEOUT;

/// Blocks in an extent.
pub const EXTENT: u64 = 128;
const ENTRY_BYTES: usize = 16;
const GROUP: u64 = (BLOCK_SIZE / ENTRY_BYTES) as u64;
const READS_AT_ONCE: usize = 256;

pub fn first_block(extent: u64) -> u64 {
    extent * EXTENT
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    Free,
    /// It is the extent at this index of a fork.
    Pages(Fork, u32),
    /// This many blocks at its start are yet to be discarded.
    Garbage(u32),
    /// A fork may have it already. On the volume it is garbage, all of it.
    Spare,
}

impl Use {
    /// Four little-endian words. The top 4 bits of the last are the kind, and a fork's number.
    fn encode(self) -> [u8; ENTRY_BYTES] {
        let words = match self {
            Self::Free => [0; 4],
            Self::Spare => return Self::Garbage(EXTENT as u32).encode(),
            Self::Garbage(blocks) => [0, 0, 0, 1 << 28 | blocks],
            Self::Pages(Fork { tablespace, database, relation, number }, index) => {
                [tablespace, database, relation, (4 + number) << 28 | index]
            }
        };
        words.map(u32::to_le_bytes).as_flattened().try_into().expect("four words")
    }

    fn decode(entry: &[u8; ENTRY_BYTES]) -> Result<Self> {
        let words = entry.as_chunks().0;
        let [tablespace, database, relation, last] =
            std::array::from_fn(|at| u32::from_le_bytes(words[at]));
        let (kind, value) = (last >> 28, last & ((1 << 28) - 1));
        Ok(match kind {
            0 => Self::Free,
            1 => Self::Garbage(value),
            4..8 => Self::Pages(Fork { tablespace, database, relation, number: kind - 4 }, value),
            _ => bail!("its table of extents is damaged, or from a later version of onecopy"),
        })
    }
}

#[derive(Default)]
struct List {
    /// Whether any of its extents is in use.
    is_used: bool,
    /// These are the first 8 bytes of its last entry that names no fork. Its own extent's names none.
    writes: u64,
}

pub struct Extents {
    volume: EngineVolume,
    /// Of whole groups.
    uses: Vec<Use>,
    free: BTreeSet<u64>,
    garbage: BTreeSet<u64>,
    /// The one group that may differ from the volume.
    unsaved: Option<u64>,
    /// The groups that have a list on the volume.
    lists: BTreeMap<u64, List>,
}

impl Extents {
    pub fn load(volume: &EngineVolume) -> Result<Self> {
        let (uses, free, garbage, unsaved, lists) = Default::default();
        let mut this = Self { volume: volume.clone(), uses, free, garbage, unsaved, lists };
        // A group that is wholly free may look unwritten, and others may follow it.
        let firsts = (0..volume.blocks()).step_by(first_block(GROUP) as usize);
        for (block, list) in read_nonzero(volume, firsts)? {
            let group = block / first_block(GROUP);
            while (this.uses.len() as u64) < group * GROUP {
                this.push(Use::Free);
            }
            for entry in list.as_chunks().0 {
                this.push(Use::decode(entry)?);
            }
            let uses = &this.uses[(group * GROUP) as usize..];
            let writes = u64::from_le_bytes(list.as_chunks().0[count_offset(uses) / 8]);
            this.lists.insert(group, List { is_used: is_used(uses), writes });
        }
        Ok(this)
    }

    /// How often each list has been written, up to a gap or to the last that is in use.
    pub fn writes(&self) -> Vec<u64> {
        (0..self.used_groups()).map_while(|group| Some(self.lists.get(&group)?.writes)).collect()
    }

    /// Fails if a list is older than it was when [`Self::writes`] gave these.
    pub fn require_writes(&self, writes: &[u64]) -> Result<()> {
        for (group, &then) in (0..).zip(writes) {
            ensure!(
                self.lists.get(&group).is_some_and(|now| now.writes >= then),
                "it has lost block {}, which says where some of its pages are, and has an older \
                 one; restore a backup, or if a start of 0.4.0 was cut short, let that finish first",
                first_block(group * GROUP)
            );
        }
        Ok(())
    }

    /// Fails if a list is lost, of which there were so many. Writes those that 0.4.0 has left out.
    pub fn require_lists(&mut self, lists: u64) -> Result<()> {
        let used = self.used_groups();
        // Groups are taken in order, so the next may have come into use since the head was written.
        let groups = 0..lists.max(used + 1);
        let unlisted = Vec::from_iter(groups.filter(|group| !self.lists.contains_key(group)));
        for &group in &unlisted {
            ensure!(
                group >= lists && self.is_blank(group)?,
                "it has lost block {}, which says where some of its pages are; restore a backup",
                first_block(group * GROUP)
            );
        }
        for group in unlisted.into_iter().filter(|&group| group < used) {
            self.set(group * GROUP, Use::Free)?;
        }
        self.save()
    }

    /// Whether each extent of the group starts with zeros, as a free one does.
    fn is_blank(&self, group: u64) -> Result<bool> {
        let firsts = (group * GROUP..(group + 1) * GROUP).map(first_block);
        Ok(read_nonzero(&self.volume, firsts.filter(|&it| it < self.volume.blocks()))?.is_empty())
    }

    fn used_groups(&self) -> u64 {
        self.lists.iter().rfind(|(_, list)| list.is_used).map_or(0, |(group, _)| group + 1)
    }

    /// Every extent of a fork, with the fork and its index there.
    pub fn of_forks(&self) -> impl Iterator<Item = (u64, Fork, u32)> {
        (0..).zip(&self.uses).filter_map(|(extent, used)| match *used {
            Use::Pages(fork, index) => Some((extent, fork, index)),
            _ => None,
        })
    }

    /// Every extent that is garbage, with how many of its blocks are.
    pub fn garbage(&self) -> impl Iterator<Item = (u64, u32)> {
        self.garbage.iter().map(|&extent| match self.uses[extent as usize] {
            Use::Garbage(blocks) => (extent, blocks),
            other => unreachable!("{other:?} is listed as garbage"),
        })
    }

    /// The lowest free extent, unless the volume is full but for its last `reserve` blocks.
    pub fn find_free(&mut self, reserve: u64) -> Option<u64> {
        if self.free.is_empty() {
            (0..GROUP).for_each(|_| self.push(Use::Free));
        }
        self.free
            .first()
            .copied()
            .filter(|extent| first_block(extent + 1) + reserve <= self.volume.blocks())
    }

    /// The change is durable after the next [`Self::save`] at the latest.
    pub fn set(&mut self, extent: u64, to: Use) -> Result<()> {
        if self.unsaved != Some(extent / GROUP) {
            self.save()?;
        }
        self.unsaved = Some(extent / GROUP);
        self.uses[extent as usize] = to;
        self.index(extent);
        Ok(())
    }

    pub fn save(&mut self) -> Result<()> {
        if let Some(group) = self.unsaved.take() {
            let uses = &self.uses[(group * GROUP) as usize..][..GROUP as usize];
            let mut list = Vec::from_iter(uses.iter().flat_map(|used| used.encode()));
            let known = self.lists.entry(group).or_default();
            *known = List { is_used: is_used(uses), writes: known.writes + 1 };
            list[count_offset(uses)..][..8].copy_from_slice(&known.writes.to_le_bytes());
            self.volume.write(first_block(group * GROUP), &list, Placement::Uncached)?;
        }
        Ok(())
    }

    fn push(&mut self, used: Use) {
        self.uses.push(used);
        self.index(self.uses.len() as u64 - 1);
    }

    fn index(&mut self, extent: u64) {
        self.free.remove(&extent);
        self.garbage.remove(&extent);
        match self.uses[extent as usize] {
            Use::Free if !extent.is_multiple_of(GROUP) => self.free.insert(extent),
            Use::Garbage(_) => self.garbage.insert(extent),
            _ => false,
        };
    }
}

fn is_used(group: &[Use]) -> bool {
    group.iter().any(|it| *it != Use::Free)
}

/// Where a group's list has [`List::writes`].
fn count_offset(group: &[Use]) -> usize {
    group.iter().rposition(|it| !matches!(it, Use::Pages(..))).unwrap_or(0) * ENTRY_BYTES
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_format_of_an_entry_is_fixed() {
        let fork = Fork { tablespace: 1, database: 2, relation: u32::MAX, number: 3 };
        let last_index = u32::MAX / EXTENT as u32;
        for (used, bytes) in [
            (Use::Free, [0; 16]),
            (Use::Garbage(128), *b"\0\0\0\0\0\0\0\0\0\0\0\0\x80\0\0\x10"),
            (
                Use::Pages(fork, last_index),
                *b"\x01\0\0\0\x02\0\0\0\xff\xff\xff\xff\xff\xff\xff\x71",
            ),
        ] {
            assert_eq!(used.encode(), bytes);
            assert_eq!(Use::decode(&bytes).unwrap(), used);
        }
        assert!(Use::decode(&[0xff; 16]).is_err());
    }
}
