//! The writes of one commit.

use std::io;
use std::ops::Range;

use onecopy_server_rules::disk::Ticket;

use crate::device::{Buffer, Device, Slot};
use crate::format::{Copies, PageRef};

/// Blocks, journal pages and a head, which one flush makes durable.
#[derive(Default)]
pub struct Group {
    pub commit: u64,
    /// The last record staged before it was closed.
    pub ticket: Ticket,
    /// The numbers of the full pages that its head refers to.
    pub pages: Range<u64>,
    pub slots: Vec<Slot>,
    pub buffers: Vec<Buffer>,
}

impl Group {
    /// Adds a write, of zeros unless the caller changes them.
    pub fn add(&mut self, slot: Slot) -> &mut Buffer {
        self.slots.push(slot);
        self.buffers.push_mut(Buffer::ZERO)
    }

    /// Adds both copies of a head or a page. `encode` returns its checksum.
    pub fn add_twice(&mut self, slots: Copies, encode: impl FnOnce(&mut Buffer) -> u64) -> PageRef {
        let checksum = encode(self.add(slots[0]));
        self.slots.push(slots[1]);
        self.buffers.extend_from_within(self.buffers.len() - 1..);
        PageRef { slots, checksum }
    }

    pub fn fits(&self, capacity: Slot) -> bool {
        self.slots.iter().all(|&slot| slot < capacity)
    }

    /// Blocks until the group is durable. The order of its writes does not matter, as recovery
    /// checks all of them against the head.
    pub fn commit_to(&self, device: &dyn Device) -> io::Result<()> {
        device.write(&self.slots, &self.buffers)?;
        device.sync()
    }
}
