//! Blocks that storage RAM once held, ranked by how often they were read.
//!
//! It is only ever a hint of what to load from flash, so any list is harmless.

use std::collections::BTreeMap;

use onecopy_wire::{BlockAddr, VolumeId};

/// The blocks of one shard.
#[derive(Clone, Default)]
pub struct WarmList {
    /// Volumes are apart, so that one that must wait holds up no other.
    by_reads: BTreeMap<(u8, VolumeId), Vec<BlockAddr>>,
    len: usize,
}

impl WarmList {
    /// Each block, and its reads.
    pub fn iter(&self) -> impl Iterator<Item = (BlockAddr, u8)> {
        self.by_reads
            .iter()
            .flat_map(|(&(reads, _), addrs)| addrs.iter().map(move |&it| (it, reads)))
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn push(&mut self, addr: BlockAddr, reads: u8) {
        self.by_reads.entry((reads, addr.volume())).or_default().push(addr);
        self.len += 1;
    }

    /// Adds as many of the other's as fit within `limit`, the most read first.
    pub(crate) fn fill_from(&mut self, other: &Self, limit: usize) {
        for (&key, addrs) in other.by_reads.iter().rev() {
            let count = addrs.len().min(limit.saturating_sub(self.len));
            if count > 0 {
                self.by_reads.entry(key).or_default().extend(&addrs[..count]);
                self.len += count;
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
        for (&(reads, _), addrs) in
            self.by_reads.iter_mut().rev().filter(|(key, _)| is_ready(key.1))
        {
            let from = addrs.len().saturating_sub(most - taken.len());
            taken.extend(addrs.drain(from..).map(|addr| (addr, reads)));
        }
        self.by_reads.retain(|_, addrs| !addrs.is_empty());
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
}
