//! Reads, writes and evictions. The caller has the buffer to itself, or is the only one writing it.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_os::clock;
use onecopy_postgres_channel::{Counter, PageId, Reply, Request, Slot};
use onecopy_wire::Block;

use crate::agent::Agent;

const QUICK_HIT: Duration = Duration::from_micros(100);

/// Where a page is read to.
pub struct Destination<'a> {
    pub bytes: &'a mut Block,
    /// The index of the shared buffer that `bytes` is.
    pub buffer: Option<u32>,
}

impl Agent {
    /// Reads consecutive pages, all at once as far as slots are free.
    pub fn read<'a>(
        &self,
        first: PageId,
        destinations: impl Iterator<Item = Destination<'a>>,
    ) -> Result<(), String> {
        let started = clock::now();
        let (mut under_way, mut outcome) = (VecDeque::new(), Ok(()));
        let mut collect = |(posted, to): (_, Destination)| {
            let letter = self.wait(posted);
            match letter.outcome() {
                Ok(reply) => {
                    to.bytes.copy_from_slice(&letter.bytes);
                    self.mark(to.buffer);
                    self.count_read(reply, clock::now() - started);
                }
                Err(message) => outcome = Err(message),
            }
        };
        for (block, to) in (first.block..).zip(destinations) {
            let request = Request::Read { page: PageId { block, ..first }, buffer: to.buffer };
            let slot = self.channel.slot(request).unwrap_or_else(|| {
                under_way.drain(..).for_each(&mut collect);
                self.slot(request)
            });
            under_way.push_back((slot.post(), to));
        }
        under_way.into_iter().for_each(collect);
        outcome
    }

    /// Returns before the write is durable. Later reads see it, and a `Sync` waits for it.
    pub fn write(&self, page: PageId, bytes: &Block, buffer: Option<u32>) {
        self.mark(buffer);
        self.channel.counters().add(Counter::Writes, 1);
        send(self.slot(Request::Write { page, buffer }), bytes);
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

    fn mark(&self, buffer: Option<u32>) {
        if let Some(buffer) = buffer {
            self.channel.buffers()[buffer as usize].store(true, Relaxed);
        }
    }

    fn count_read(&self, reply: Reply, wait: Duration) {
        let counters = self.channel.counters();
        if reply == Reply::FromRam {
            counters.add(Counter::RamHits, 1);
            counters.add(Counter::RamHitsWithin100us, u64::from(wait < QUICK_HIT));
            counters.add(Counter::RamHitWaitNs, wait.as_nanos() as u64);
        } else {
            counters.add(Counter::FlashReads, 1);
            counters.add(Counter::FlashWaitNs, wait.as_nanos() as u64);
        }
    }
}

fn send(mut slot: Slot<'_>, bytes: &Block) {
    slot.bytes.copy_from_slice(bytes);
    slot.post();
}
