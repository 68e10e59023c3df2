//! Bytes that are written, flushed and read back before any block is given them.
//!
//! No entry names a spare slot until then, so a start finds it free.

use std::collections::VecDeque;

use onecopy_wire::{BlockAddr, Content, ShardId, Version};

use super::Store;
use super::read_backs::idle_entry;
use crate::format::{Body, Location, Place, Sum};
use crate::reads::{FinishedRead, Owner, Request};

#[derive(Default)]
pub struct Spares {
    /// Each with the commit that flushes it, and the tag of its read.
    unflushed: VecDeque<(u64, u64, Request)>,
    /// The read whose result the server is handling, and whether it gave the bytes.
    offered: Option<(Request, bool)>,
}

impl Spares {
    pub fn is_busy(&self) -> bool {
        !self.unflushed.is_empty()
    }

    /// The place that has just been read back with these bytes of the block.
    pub fn take(&mut self, addr: BlockAddr, content: Content<'_>) -> Option<Location> {
        let sum = Some(Sum::Checksum(content.checksum.0));
        let fits = |(it, is_good): &mut (Request, bool)| {
            *is_good && it.addr == addr && it.place.location().map(|it| it.sum) == sum
        };
        self.offered.take_if(fits)?.0.place.location()
    }
}

impl Store {
    pub(crate) fn write_and_read_back(
        &mut self,
        shard: ShardId,
        addr: BlockAddr,
        content: Content<'_>,
        tag: u64,
    ) {
        let buffer = self.take_in(content).expect("the bytes are intact").into_buffer();
        self.taken_in = None;
        let mut slot = 0;
        let commit = self.change(|state, lane| {
            slot = state.space.take();
            state.journal.add_block(slot, buffer);
            state.add_entry(lane, &idle_entry(shard))
        });
        let location = Location { slot, sum: Sum::Checksum(content.checksum.0) };
        let place = Place::sound(Version::ZERO, Body::At(location));
        let request = Request { owner: Owner::Spare, shard, addr, place };
        self.spares.unflushed.push_back((commit, tag, request));
    }

    /// Starts the reads of those that the commits up to `durable` have flushed.
    pub(super) fn read_spares(&mut self, durable: u64) {
        while let Some((_, tag, it)) = self.spares.unflushed.pop_front_if(|it| it.0 <= durable) {
            self.start_read(it, tag);
        }
    }

    pub(super) fn offer_spare(&mut self, read: &FinishedRead) {
        if read.request.owner == Owner::Spare {
            self.free_spare();
            self.spares.offered = Some((read.request, !read.has_failed()));
        }
    }

    /// Frees the place that was offered, unless a block has taken it.
    pub(super) fn free_spare(&mut self) {
        if let Some(slot) = self.spares.offered.take().and_then(|(it, _)| it.place.slot()) {
            // No commit has had a use for it.
            self.slots.retire(slot, 0);
        }
    }
}
