//! A lane's reads on their way through the slow tier.

use std::collections::VecDeque;
use std::sync::Arc;

use onecopy_server_rules::disk::Service;
use onecopy_wire::Time;

use super::fair::FairQueue;
use super::{FinishedRead, Loader, Request, SlowTier};
use crate::buffers::Buffers;
use crate::device::{Buffer, Slot};

/// A read waits, is in service until both the device and the floor let it go, and is then taken.
pub struct Reads {
    pub slow_tier: Arc<SlowTier>,
    loader: Loader,
    /// As many as the lane has requests in flight. Most hold no buffer yet.
    waiting: FairQueue<FinishedRead>,
    in_service: usize,
    /// By the time they are due.
    loaded: VecDeque<FinishedRead>,
}

impl Reads {
    pub fn new(slow_tier: Arc<SlowTier>, loader: Loader) -> Self {
        let (waiting, loaded) = Default::default();
        Self { slow_tier, loader, waiting, in_service: 0, loaded }
    }

    /// Queues a read that needs no device. `buffer` has the bytes of a block that has any.
    pub fn add_known(&mut self, tag: u64, request: Request, buffer: Option<Arc<Buffer>>) {
        self.waiting.push(
            request.addr.volume(),
            FinishedRead { buffer, ..FinishedRead::new(tag, request) },
        );
    }

    /// Queues a read of `slot`, which the caller has pinned.
    pub fn add_stored(&mut self, tag: u64, request: Request, slot: Slot) {
        self.waiting.push(
            request.addr.volume(),
            FinishedRead { pinned: Some(slot), ..FinishedRead::new(tag, request) },
        );
    }

    /// Takes in what the device has read, and gives it waiting reads while there is room.
    pub fn advance(&mut self, now: Time, buffers: &mut Buffers, mut unpin: impl FnMut(Slot)) {
        loop {
            while let Some(mut read) = self.loader.next_loaded() {
                self.slow_tier.throughput.note_answer();
                if let Some(slot) = read.pinned
                    && let Some(buffer) = read.try_again()
                {
                    self.loader.add(read, slot, buffer);
                    self.loader.submit();
                    continue;
                }
                read.pinned.into_iter().for_each(&mut unpin);
                self.hold(read);
            }
            if !self.can_admit() {
                return;
            }
            while let Some(mut read) = self.can_admit().then(|| self.waiting.pop()).flatten() {
                (read.due, self.in_service) = (self.slow_tier.enter(now), self.in_service + 1);
                match read.pinned {
                    Some(slot) => {
                        self.loader.add(read, slot, buffers.take());
                    }
                    None => self.hold(read),
                }
            }
            self.loader.submit();
        }
    }

    fn can_admit(&self) -> bool {
        !self.waiting.is_empty()
            && self.in_service < self.slow_tier.depth()
            && self.loader.has_room()
    }

    fn hold(&mut self, read: FinishedRead) {
        self.loaded.insert(self.loaded.partition_point(|other| other.due <= read.due), read);
    }

    pub fn take(&mut self, now: Time) -> Option<FinishedRead> {
        let read = self.loaded.pop_front_if(|read| read.due <= now)?;
        self.in_service -= 1;
        if read.pinned.is_some() {
            self.slow_tier.leave(read.due, now, read.has_failed());
        }
        Some(read)
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.can_admit() { Some(Time::ZERO) } else { self.loaded.front().map(|read| read.due) }
    }

    /// `holds_up_writes` says that records wait for its reads.
    pub fn service(&self, holds_up_writes: bool) -> Service {
        Service {
            has_queue: holds_up_writes || !self.waiting.is_empty(),
            is_open: self.in_service > self.loaded.len(),
            ..self.slow_tier.throughput.service()
        }
    }

    pub fn is_busy(&self) -> bool {
        self.in_service > 0 || !self.waiting.is_empty()
    }
}
