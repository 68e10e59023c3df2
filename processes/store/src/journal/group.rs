//! The writes of one commit.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use super::new_blocks::{self, NewBlock};
use super::read_back::{Attempt, WrittenPage};
use crate::device::{Buffer, Device, Slot, Write};
use crate::format::{Copies, Head, PageRef};
use crate::lanes::LaneSet;

static ZEROS: LazyLock<Arc<Buffer>> = LazyLock::new(|| Arc::new(Buffer::ZERO));

/// Blocks, journal pages and heads, which one flush makes durable.
#[derive(Default)]
pub struct Group {
    pub writes: Vec<Write>,
    /// The journal's pages among them.
    pages: Vec<WrittenPage>,
    /// The blocks to read back, its own or earlier groups'.
    pub new_blocks: Vec<NewBlock>,
    /// How many of the writes are blocks.
    pub blocks: u32,
    /// Past its highest slot.
    end: Slot,
}

impl Group {
    pub fn add(&mut self, slot: Slot, buffer: Arc<Buffer>) {
        self.writes.push((slot, buffer));
        self.end = self.end.max(slot + 1);
    }

    pub fn add_zeros(&mut self, slots: impl IntoIterator<Item = Slot>) {
        slots.into_iter().for_each(|slot| self.add(slot, Arc::clone(&ZEROS)));
    }

    /// Adds both copies of a head or a page. `encode` fills zeros, and returns its checksum.
    pub fn add_twice(&mut self, slots: Copies, encode: impl FnOnce(&mut Buffer) -> u64) -> PageRef {
        let mut buffer = Arc::new(Buffer::ZERO);
        let checksum = encode(Arc::make_mut(&mut buffer));
        slots.into_iter().for_each(|slot| self.add(slot, Arc::clone(&buffer)));
        PageRef { slots, checksum }
    }

    /// As [`Self::add_twice`], for a page that is to be read back.
    pub fn add_page(
        &mut self,
        number: u64,
        slots: Copies,
        encode: impl FnOnce(&mut Buffer) -> u64,
    ) -> PageRef {
        let place = self.add_twice(slots, encode);
        let (_, bytes) = self.writes.last().expect("it was just added");
        self.pages.push(WrittenPage { number, place, bytes: Arc::clone(bytes) });
        place
    }

    pub fn fits(&self, capacity: Slot) -> bool {
        self.end <= capacity
    }

    pub fn clear(&mut self) {
        self.writes.clear();
        self.pages.clear();
        (self.blocks, self.end) = (0, 0);
    }

    /// Blocks until the group is durable. The order of its writes does not matter, as recovery
    /// checks all of them against the head.
    pub fn commit_to(&self, device: &dyn Device) -> io::Result<()> {
        device.write(&self.writes)?;
        device.sync()
    }
}

/// A closed group, and the head that goes with it.
pub struct Commit {
    pub group: Group,
    pub head: Head,
    /// Those that wait for it.
    pub lanes: LaneSet,
    pub read_back: Attempt,
    /// Once it has run: how many blocks it had, and how long the device took.
    pub served: (u32, Duration),
    /// Kept for its memory.
    head_bytes: Arc<Buffer>,
}

impl Commit {
    pub fn new(head: Head) -> Self {
        let (group, lanes, read_back, served) = Default::default();
        Self { group, head, lanes, read_back, served, head_bytes: Arc::clone(&ZEROS) }
    }

    /// The numbers of the full pages that its head refers to.
    pub fn pages(&self) -> Range<u64> {
        self.head.start.page()..self.head.end.page()
    }

    /// Blocks until it is durable, and lets go of its buffers. Returns what the head's slots hold.
    pub fn run(&mut self, device: &dyn Device) -> io::Result<PageRef> {
        let began = Instant::now();
        self.read_back.write_again(device)?;
        let (commit, fallback) = (self.head.commit, self.read_back.fallback.as_ref());
        let stand_in = fallback.and_then(|it| it.stand_in(commit));
        let (slots, bytes) = (self.head.slots(), Arc::make_mut(&mut self.head_bytes));
        bytes.0.fill(0);
        let head =
            PageRef { slots, checksum: stand_in.as_ref().unwrap_or(&self.head).encode(bytes) };
        let without_head = self.group.writes.len();
        if stand_in.is_none() || fallback.is_some_and(|it| it.may_write(commit)) {
            slots.into_iter().for_each(|slot| self.group.add(slot, Arc::clone(&self.head_bytes)));
        }
        // It may be run again.
        (self.group.commit_to(device))
            .and_then(|()| new_blocks::read_back(device, &mut self.group.new_blocks))
            .inspect_err(|_| self.group.writes.truncate(without_head))?;
        self.read_back.read(device, self.group.pages.drain(..), (&self.head, head));
        self.served = (self.group.blocks, began.elapsed());
        self.group.clear();
        Ok(head)
    }
}
