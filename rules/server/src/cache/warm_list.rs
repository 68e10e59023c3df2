//! Blocks that storage RAM once held, ranked by how often they were read.
//!
//! It is only ever a hint of what to load from flash, so any list is harmless.

use std::collections::BTreeMap;
use std::sync::Arc;

use onecopy_wire::{BlockAddr, VolumeId};

const CHUNK: usize = 1024;

/// Lists share these, as copying all of a lane's blocks would pause it for tens of milliseconds.
type Chunk = Arc<Vec<BlockAddr>>;

/// The blocks of one shard.
#[derive(Clone, Default)]
pub struct WarmList {
    /// Volumes are apart, so that one that must wait holds up no other.
    by_reads: BTreeMap<(u8, VolumeId), Vec<Chunk>>,
    len: usize,
}

impl WarmList {
    /// Each block, and its reads.
    pub fn iter(&self) -> impl Iterator<Item = (BlockAddr, u8)> {
        self.by_reads.iter().flat_map(|(&(reads, _), chunks)| {
            chunks.iter().flat_map(|it| it.iter()).map(move |&it| (it, reads))
        })
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn push(&mut self, addr: BlockAddr, reads: u8) {
        let chunks = self.by_reads.entry((reads, addr.volume())).or_default();
        match chunks.last_mut().filter(|it| it.len() < CHUNK) {
            Some(last) => Arc::make_mut(last).push(addr),
            None => chunks.push(vec![addr].into()),
        }
        self.len += 1;
    }

    /// Adds as many of the other's as fit within `limit`, the most read first.
    pub(crate) fn fill_from(&mut self, other: &Self, limit: usize) {
        for (&key, chunks) in other.by_reads.iter().rev() {
            for chunk in chunks {
                let part = match limit.saturating_sub(self.len) {
                    0 => return,
                    room if room < chunk.len() => chunk[..room].to_vec().into(),
                    _ => Arc::clone(chunk),
                };
                self.len += part.len();
                self.by_reads.entry(key).or_default().push(part);
            }
        }
    }

    /// Removes up to `most` blocks of the volumes that are ready, the most read first.
    pub(crate) fn take(
        &mut self,
        most: usize,
        is_ready: impl Fn(VolumeId) -> bool,
    ) -> Vec<(BlockAddr, u8)> {
        let mut taken = Vec::new();
        for (&(reads, _), chunks) in
            self.by_reads.iter_mut().rev().filter(|(key, _)| is_ready(key.1))
        {
            while taken.len() < most
                && let Some(last) = chunks.last_mut()
            {
                let from = last.len().saturating_sub(most - taken.len());
                taken.extend(Arc::make_mut(last).drain(from..).map(|addr| (addr, reads)));
                chunks.pop_if(|it| it.is_empty());
            }
        }
        self.by_reads.retain(|_, chunks| !chunks.is_empty());
        self.len -= taken.len();
        taken
    }
}

impl Extend<(BlockAddr, u8)> for WarmList {
    fn extend<T: IntoIterator<Item = (BlockAddr, u8)>>(&mut self, blocks: T) {
        blocks.into_iter().for_each(|(addr, reads)| self.push(addr, reads));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_read_come_first_and_a_volume_that_waits_stays_listed() {
        let block = |volume, reads| (BlockAddr::new(VolumeId(volume), u64::from(reads)), reads);
        let (mut all, mut list) = (WarmList::default(), WarmList::default());
        all.extend([block(1, 5), block(1, 0), block(2, 7), block(1, 9), block(1, 1)]);
        list.fill_from(&all, 4);
        assert_eq!(list.take(2, |volume| volume.0 == 1), [block(1, 9), block(1, 5)]);
        assert_eq!(list.take(9, |_| true), [block(2, 7), block(1, 1)]);
        assert_eq!(list.len(), 0);
    }

    #[test]
    fn a_long_list_is_shared_and_outlasts_the_use_of_its_copy() {
        let blocks = Vec::from_iter((0..3 * CHUNK as u64 + 5).map(|it| (BlockAddr(it), 1)));
        let (mut all, mut copy) = (WarmList::default(), WarmList::default());
        all.extend(blocks.clone());
        copy.fill_from(&all, usize::MAX);
        assert!(all.by_reads.values().flatten().all(|it| Arc::strong_count(it) == 2));
        let mut taken = [7, CHUNK, usize::MAX].map(|most| copy.take(most, |_| true)).concat();
        taken.sort();
        assert!(taken == blocks && copy.len() == 0 && all.iter().eq(blocks));
    }
}
