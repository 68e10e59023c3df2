//! What a lane knows of its own slots: which are being read, and which are still to be written.
//!
//! Only the lane that has a block retires its slot. So a read takes no lock: the lane keeps the
//! slot back until its reads have ended.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::buffers::Buffers;
use crate::catalog::Catalog;
use crate::device::{Buffer, Slot};

#[derive(Default)]
struct Pin {
    reads: u32,
    retired_in: Option<u64>,
}

#[derive(Default)]
pub struct Slots {
    pins: FxHashMap<Slot, Pin>,
    /// For the shared space, each with the commit from which on the journal has no use for it.
    pub retired: Vec<(Slot, u64)>,
    /// Each block that is not known to be durable, with its commit.
    unwritten: FxHashMap<Slot, (u64, Arc<Buffer>)>,
    by_commit: VecDeque<(u64, Slot)>,
    /// The pins that end with a commit.
    pinned_until: VecDeque<(u64, Slot)>,
}

impl Slots {
    /// A copy that is set aside pins its slot, like a read that lasts.
    pub fn of(catalog: &Catalog) -> Self {
        let mut slots = Self::default();
        catalog.aside.slots().for_each(|slot| slots.pin(slot));
        catalog.only_aside().for_each(|(_, slot)| slots.retire(slot, 0));
        slots
    }

    /// Such a slot is another lane's now.
    pub fn hand_over(&mut self, slot: Slot) {
        self.pins.remove(&slot);
    }

    /// Such a pin ends with this commit.
    pub fn unpin_in(&mut self, slot: Slot, commit: u64) {
        let retired_in = self.pins.get_mut(&slot).and_then(|pin| pin.retired_in.as_mut());
        retired_in.into_iter().for_each(|it| *it = commit.max(*it));
        self.unpin(slot);
    }

    pub fn pin(&mut self, slot: Slot) {
        self.pins.entry(slot).or_default().reads += 1;
    }

    pub fn pin_until(&mut self, slot: Slot, commit: u64) {
        self.pin(slot);
        self.pinned_until.push_back((commit, slot));
    }

    pub fn unpin(&mut self, slot: Slot) {
        let Entry::Occupied(mut pin) = self.pins.entry(slot) else {
            unreachable!("a read unpins its slot once")
        };
        pin.get_mut().reads -= 1;
        if pin.get().reads == 0 {
            self.retired.extend(pin.remove().retired_in.map(|commit| (slot, commit)));
        }
    }

    pub fn retire(&mut self, slot: Slot, commit: u64) {
        match self.pins.get_mut(&slot) {
            Some(pin) => pin.retired_in = Some(commit),
            None => self.retired.push((slot, commit)),
        }
    }

    pub fn note_staged(&mut self, slot: Slot, commit: u64, buffer: Arc<Buffer>) {
        assert!(!self.pins.contains_key(&slot), "slot {slot} is taken while it is read");
        self.unwritten.insert(slot, (commit, buffer));
        self.by_commit.push_back((commit, slot));
    }

    /// The bytes of a block that the device may not have yet.
    pub fn unwritten(&self, slot: Slot) -> Option<Arc<Buffer>> {
        self.unwritten.get(&slot).map(|(_, buffer)| Arc::clone(buffer))
    }

    pub fn note_durable(&mut self, durable: u64, buffers: &mut Buffers) {
        while let Some((_, slot)) = self.pinned_until.pop_front_if(|it| it.0 <= durable) {
            self.unpin(slot);
        }
        while let Some((_, slot)) = self.by_commit.pop_front_if(|(commit, _)| *commit <= durable) {
            // Other lanes' commits may have freed the slot, and this one may have taken it again.
            if let Entry::Occupied(block) = self.unwritten.entry(slot)
                && block.get().0 <= durable
            {
                buffers.give(block.remove().1);
            }
        }
    }
}
