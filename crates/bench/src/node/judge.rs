//! Checks every answer, at moments when that delays no other.
//!
//! Checking a block means reading 8 KiB that may be in no processor cache. So an answer is timed
//! first and stays pinned, and is checked when the node has nothing more urgent to do.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;

use onecopy_client::Page;
use onecopy_wire::{BlockAddr, Version, VolumeId};

use super::ledger::Entry;
use crate::tally::Faults;

pub(super) struct Judge<'a> {
    volume: VolumeId,
    /// The block that each page stands for, unless it is the block of the same number.
    blocks: Option<&'a [u64]>,
    ledger: &'a [[AtomicU64; 2]],
    /// Pages read, each with the floor that was taken before its request.
    backlog: VecDeque<(u32, Version, Page)>,
}

impl<'a> Judge<'a> {
    pub fn new(volume: VolumeId, blocks: Option<&'a [u64]>, ledger: &'a [[AtomicU64; 2]]) -> Self {
        Self { volume, blocks, ledger, backlog: VecDeque::new() }
    }

    pub fn addr(&self, page: u32) -> BlockAddr {
        BlockAddr::new(self.volume, self.blocks.map_or(page.into(), |blocks| blocks[page as usize]))
    }

    /// See [`Entry::floor`].
    pub fn floor(&self, page: u32) -> Version {
        self.entry(page).floor()
    }

    /// At once, so that every read that starts from now on is held to this write.
    pub fn written(&self, page: u32, floor: Version, at: Version, write: u64, faults: &mut Faults) {
        if let Err(wrong) = self.entry(page).check_write(floor, at, write) {
            faults.wrong_answer(format!("write of block {}: {wrong}", self.addr(page).block()));
        }
    }

    pub fn read(&mut self, page: u32, floor: Version, answer: Page) {
        self.backlog.push_back((page, floor, answer));
    }

    /// How many reads are still to be checked.
    pub fn backlog(&self) -> usize {
        self.backlog.len()
    }

    /// Checks the oldest reads, until only `keep` are left.
    pub fn catch_up(&mut self, keep: usize, faults: &mut Faults) {
        while self.backlog.len() > keep
            && let Some((page, floor, answer)) = self.backlog.pop_front()
        {
            let addr = self.addr(page);
            if let Err(wrong) = self.entry(page).check_read(addr, floor, answer.version(), &answer)
            {
                let (block, source) = (addr.block(), answer.source());
                faults.wrong_answer(format!("read of block {block} from {source:?}: {wrong}"));
            }
        }
    }

    fn entry(&self, page: u32) -> Entry<'a> {
        Entry(&self.ledger[page as usize])
    }
}
