//! Reads, writes and evictions. The caller has the buffer to itself, or is the only one writing it.

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_os::clock;
use onecopy_postgres_channel::{Counter, PageId, Posted, Reply, Request, Slot};
use onecopy_protocol::ahead::Detector;
use onecopy_wire::{Block, BlockAddr, Time, VolumeId};
use smallvec::SmallVec;

use crate::agent::{Agent, GivesUp, INTERRUPTED};

const QUICK_HIT: Duration = Duration::from_micros(100);
/// How far a process's runs together may be read ahead, in pages.
const AHEAD: usize = 128;

thread_local!(static RUNS: RefCell<Detector> = RefCell::new(Detector::new(AHEAD)));

/// Where a page is read to.
pub struct Destination<'a> {
    pub bytes: &'a mut Block,
    /// The index of the shared buffer that `bytes` is.
    pub buffer: Option<u32>,
}

/// Reads that have been posted. Those that are left at its end are given up.
#[derive(Default)]
struct UnderWay<'a>(SmallVec<[(Posted<'a>, Destination<'a>); 32]>);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(posted, _)| drop(posted.abandon()));
    }
}

impl Agent {
    /// Reads consecutive pages, all at once as far as slots are free.
    pub fn read<'a>(
        &'a self,
        first: PageId,
        destinations: impl ExactSizeIterator<Item = Destination<'a>>,
        gives_up: GivesUp,
    ) -> Result<(), String> {
        let (started, count, mut under_way) =
            (clock::now(), destinations.len(), UnderWay::default());
        for (block, to) in (first.block..).zip(destinations) {
            let request = Request::Read { page: PageId { block, ..first }, buffer: to.buffer };
            let slot = match self.channel.slot(request) {
                Some(slot) => slot,
                None => {
                    self.collect(&mut under_way, started, gives_up)?;
                    self.slot_unless(request, gives_up).ok_or(INTERRUPTED)?
                }
            };
            under_way.0.push((slot.post(), to));
        }
        self.read_ahead(first, count);
        self.collect(&mut under_way, started, gives_up)
    }

    /// Never waits.
    pub fn prefetch(&self, first: PageId, count: u32) {
        self.channel.slot(Request::Prefetch { first, count }).map(Slot::post);
    }

    /// Returns before the write is durable. Later reads see it, and a `Sync` waits for it.
    pub fn write(&self, page: PageId, bytes: &Block, buffer: Option<u32>) {
        let (request, counters) = (Request::Write { page, buffer }, self.channel.counters());
        self.mark(buffer);
        counters.add(Counter::Writes, 1);
        let slot = self.channel.slot(request).unwrap_or_else(|| {
            let (since, slot) = (clock::now(), self.slot(request));
            counters.add(Counter::WriteWaitNs, (clock::now() - since).as_nanos() as u64);
            slot
        });
        send(slot, bytes);
    }

    pub fn claim(&self, page: PageId, buffer: u32) {
        self.mark(Some(buffer));
        self.slot(Request::Claim { page, buffer }).post();
    }

    /// Never waits. The agent gives up the grant of a dropped eviction when the buffer is next used.
    pub fn evict(&self, buffer: u32, bytes: &Block, from_ring: bool) {
        match self.channel.slot(Request::Evict { buffer, from_ring }) {
            Some(slot) => send(slot, bytes),
            None => self.channel.counters().add(Counter::DroppedEvictions, 1),
        }
    }

    /// Notes that the buffer's page is leaving it, and tells whether the agent knew of it.
    pub fn forget(&self, buffer: u32) -> bool {
        self.channel.buffers()[buffer as usize].swap(false, Relaxed)
    }

    /// It waits for the last first, so that it seldom sleeps twice.
    fn collect(
        &self,
        reads: &mut UnderWay<'_>,
        started: Time,
        gives_up: GivesUp,
    ) -> Result<(), String> {
        while let Some((posted, to)) = reads.0.pop() {
            let letter = self.wait_unless(posted, gives_up).ok_or(INTERRUPTED)?;
            self.count_read(letter.outcome()?, clock::now() - started);
            to.bytes.copy_from_slice(&letter.bytes);
            self.mark(to.buffer);
        }
        Ok(())
    }

    /// PostgreSQL leaves runs to the kernel's read-ahead, for which this stands in.
    fn read_ahead(&self, PageId { fork, block }: PageId, count: usize) {
        // Forks that share a name here can only cause a needless hint.
        let name = VolumeId(((fork.relation << 2 | fork.number) as u16).into());
        RUNS.with_borrow_mut(|runs| {
            for block in (u64::from(block)..).take(count) {
                let read = (BlockAddr::new(name, block), u32::MAX.into());
                runs.note_miss(read, false, clock::now, |hint| {
                    let lowest = hint.addrs().map(BlockAddr::block).min().unwrap_or(block);
                    self.prefetch(PageId { fork, block: lowest as u32 }, hint.blocks.count_ones());
                });
            }
        });
    }

    fn mark(&self, buffer: Option<u32>) {
        if let Some(buffer) = buffer {
            self.channel.buffers()[buffer as usize].store(true, Relaxed);
        }
    }

    fn count_read(&self, reply: Reply, wait: Duration) {
        let counters = self.channel.counters();
        match reply {
            Reply::FromRam => {
                counters.add(Counter::RamHits, 1);
                counters.add(Counter::RamHitsWithin100us, u64::from(wait < QUICK_HIT));
                counters.add(Counter::RamHitWaitNs, wait.as_nanos() as u64);
            }
            Reply::FromAhead => counters.add(Counter::ReadAheadHits, 1),
            Reply::FromWrite => counters.add(Counter::ReadsFromWrites, 1),
            _ => {
                counters.add(Counter::FlashReads, 1);
                counters.add(Counter::FlashWaitNs, wait.as_nanos() as u64);
            }
        }
    }
}

fn send(mut slot: Slot<'_>, bytes: &Block) {
    slot.bytes.copy_from_slice(bytes);
    slot.post();
}
