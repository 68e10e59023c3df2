//! Reads a backup and its increments as one image.
//!
//! It reads the newest first, and takes each block from the first that names it. So an import
//! writes no block twice, and none that a later moment has discarded or cut off.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use roaring::RoaringTreemap;

use super::{Header, Reader};
use crate::volume::Batch;

pub struct Chain<R> {
    /// Those yet to be read to their ends, oldest first, each with what messages call it.
    left: Vec<(String, Reader<R>)>,
    newest: Header,
    /// The least size that the volume has had since the one that is being read.
    kept_blocks: u64,
    /// The blocks that a newer one has named.
    taken: RoaringTreemap,
    lost_blocks: RoaringTreemap,
}

impl<R: Read> Chain<R> {
    /// Each must be an increment of the one before it.
    pub fn new(backups: Vec<(String, Reader<R>)>) -> Result<Self> {
        for pair in backups.windows(2) {
            let [(earlier_name, earlier), (name, next)] = pair else { unreachable!() };
            ensure!(next.id() != earlier.id(), "{name} is named twice; name each backup once");
            ensure!(
                next.header().is_of_same_volume(earlier.header()),
                "{name} is of another volume than {earlier_name}; name one volume's backups"
            );
            ensure!(
                next.header().base == Some(earlier.id()),
                "{name} is no increment of {earlier_name}, so one is missing, repeated or out of \
                 order; name a full backup, and then each that was made --since the one before"
            );
        }
        let newest = backups.last().expect("there is a backup").1.header().clone();
        let (taken, lost_blocks) = Default::default();
        Ok(Self { left: backups, kept_blocks: newest.blocks, newest, taken, lost_blocks })
    }

    /// Call it first. An increment alone would give a volume with holes.
    pub fn ensure_full(&self) -> Result<()> {
        let (name, first) = &self.left[0];
        ensure!(
            first.header().base.is_none(),
            "{name} has only the changes since another backup; name a full one first, and then \
             its increments in order"
        );
        Ok(())
    }

    /// The newest one's.
    pub fn header(&self) -> &Header {
        &self.newest
    }

    /// `None` only once every backup has passed.
    pub fn next_batch(&mut self) -> Result<Option<Batch>> {
        while let Some(((name, reader), older)) = self.left.split_last_mut() {
            self.kept_blocks = self.kept_blocks.min(reader.header().blocks);
            let is_wanted = |block| block < self.kept_blocks && !self.taken.contains(block);
            if let Some(mut batch) = reader.next_batch().with_context(|| format!("in {name}"))? {
                batch.retain(is_wanted);
                self.taken.extend(batch.blocks.iter().filter(|_| !older.is_empty()));
                return Ok(Some(batch));
            }
            let ending = self.left.pop().expect("it was just read").1.into_ending();
            self.lost_blocks.extend(ending.lost_blocks.iter().filter(|&it| is_wanted(it)));
            self.taken |= ending.lost_blocks | ending.zeros;
        }
        Ok(None)
    }

    /// At the end: the blocks that the exports could not read, and that were not written since.
    pub fn into_lost_blocks(self) -> Vec<u64> {
        assert!(self.left.is_empty(), "lost blocks are listed last");
        self.lost_blocks.into_iter().collect()
    }
}
