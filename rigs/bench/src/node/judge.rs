//! Checks every answer, at moments when that delays no other.
//!
//! Checking a block means reading 8 KiB that may be in no processor cache. So an answer is timed
//! first and stays pinned, and is checked when the node has nothing more urgent to do.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::SeqCst;

use onecopy_client::Page;
use onecopy_policy::prefetch::prefetch;
use onecopy_wire::{Block, BlockAddr, Version, VolumeId};

use super::ledger::Entry;
use crate::orders::Written;
use crate::pages::Pages;
use crate::shared::Shared;
use crate::stamp::Stamp;
use crate::tally::Faults;

/// A write's number is its driver's above this bit, and a count from one below.
const WRITE_COUNT_BITS: u32 = 48;

pub(super) struct Judge<'a> {
    volume: VolumeId,
    /// The block that each page stands for, unless it is the block of the same number.
    blocks: Option<&'a [u64]>,
    pages: &'a Pages,
    shared: &'a Shared,
    last_write: u64,
    /// Writes that were started and not acknowledged. One that failed stays, as it may yet apply.
    open_writes: BTreeSet<u64>,
    /// Pages read, each with the floor that was taken before its request.
    backlog: VecDeque<(u32, Version, Page)>,
    /// Acknowledged writes, until they are taken.
    pub news: Vec<Written>,
}

impl<'a> Judge<'a> {
    pub fn new(
        volume: VolumeId,
        blocks: Option<&'a [u64]>,
        pages: &'a Pages,
        shared: &'a Shared,
        driver: u32,
    ) -> Self {
        let (last_write, open_writes) = (u64::from(driver) << WRITE_COUNT_BITS, BTreeSet::new());
        Self {
            volume,
            blocks,
            pages,
            shared,
            last_write,
            open_writes,
            backlog: VecDeque::new(),
            news: Vec::new(),
        }
    }

    pub fn addr(&self, page: u32) -> BlockAddr {
        BlockAddr::new(self.volume, self.blocks.map_or(page.into(), |blocks| blocks[page as usize]))
    }

    /// See [`Entry::floor`].
    pub fn floor(&self, page: u32) -> Version {
        self.entry(page).floor()
    }

    /// Starts to bring the page's entry into the processor's cache.
    pub fn foresee(&self, page: u32) {
        prefetch(self.shared.ledger(), page as usize);
    }

    /// Fills `block` for a write of `addr`, and returns a number that no other write of the run has.
    pub fn open_write(&mut self, addr: BlockAddr, block: &mut Block) -> u64 {
        self.last_write += 1;
        Stamp { addr, write: self.last_write }.fill_from(self.pages, block);
        self.open_writes.insert(self.last_write);
        self.last_write
    }

    /// At once, so that every read that starts from now on is held to this write.
    pub fn written(
        &mut self,
        page: u32,
        floor: Version,
        at: Version,
        write: u64,
        faults: &mut Faults,
    ) {
        if let Err(wrong) = self.entry(page).check_write(floor, at, write) {
            faults.wrong_answer(format!("write of block {}: {wrong}", self.addr(page).block()));
        }
        self.news.push(Written { page, version: at, write });
        self.open_writes.remove(&write);
        let oldest = self.open_writes.first().map_or(self.last_write + 1, |&write| write);
        self.shared.oldest_open_write(writer(write)).expect("it is ours").store(oldest, SeqCst);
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
            if let Some((page, _, answer)) = self.backlog.front() {
                self.foresee(*page);
                // The processor's own prefetcher stops at each 4 KiB.
                (0..answer.len()).step_by(4096).for_each(|at| prefetch(&answer[..], at));
            }
            let addr = self.addr(page);
            let is_entered = |write| {
                let oldest = self.shared.oldest_open_write(writer(write));
                oldest.is_none_or(|oldest| write < oldest.load(SeqCst))
            };
            if let Err(wrong) = self.entry(page).check_read(
                (addr, self.pages),
                floor,
                answer.version(),
                &answer,
                is_entered,
            ) {
                let (block, source) = (addr.block(), answer.source());
                faults.wrong_answer(format!("read of block {block} from {source:?}: {wrong}"));
            }
        }
    }

    fn entry(&self, page: u32) -> Entry<'a> {
        Entry(&self.shared.ledger()[page as usize])
    }
}

fn writer(write: u64) -> usize {
    (write >> WRITE_COUNT_BITS) as usize
}
