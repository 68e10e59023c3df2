//! Grows and shrinks a lane's RAM, a step at each tick. Frames follow the lane's share, and slots
//! follow the number of blocks that fit in them. Both come and go at the end.

use super::frames::Usage;
use super::{CopyObserver, Place, Ram, Slot};

/// The most frames that one step adds, at a cache miss or two each.
const MAX_ADDED: usize = 16_384;
/// The most frames, and the most slots, that one step moves.
const MAX_MOVED: usize = 1024;
/// So small a part more slots than blocks fit may stay, as that number changes all the time.
const SPARE_SLOTS: usize = 16;

impl Ram {
    pub(super) fn approach_target(&mut self, net: &mut dyn CopyObserver) {
        if self.target > self.capacity() {
            self.frames.grow(self.target.min(self.capacity() + MAX_ADDED));
            self.add_slots();
        } else if self.target < self.capacity() {
            self.drop_frames(net, self.frames.step_towards(self.target, MAX_MOVED));
        }
        let fit = self.blocks_that_fit();
        let spare = if self.classes.blocks() == 0 { 0 } else { fit / SPARE_SLOTS };
        if self.slot_limit > fit + spare {
            let tail = (fit..self.slots.len()).rev();
            let stays = tail.filter(|&it| self.slots[it].resident.is_some()).nth(MAX_MOVED);
            self.drop_slots(net, stays.map_or(fit, |slot| slot + 1));
            self.classes.trim();
        }
    }

    /// Sees to it that there is a slot for each vacant frame.
    pub(super) fn add_slots(&mut self) {
        let limit = self.blocks_that_fit();
        if limit <= self.slot_limit {
            return;
        }
        self.slot_limit = limit;
        self.slots.reserve(limit - self.slots.len());
        self.vacant.reserve(limit - self.vacant.len());
        for _ in self.index.slots()..limit {
            self.index.grow(|slot| self.slots[slot as usize].resident.expect("it is listed").addr);
        }
        self.sweep.cover(limit);
        self.policy.resize(limit);
    }

    fn blocks_that_fit(&self) -> usize {
        self.occupied() + self.frames.vacant()
    }

    /// The least valuable blocks leave, wherever they lie, until the rest fit.
    fn drop_frames(&mut self, net: &mut dyn CopyObserver, capacity: usize) {
        while self.frames.used() > capacity {
            if let Some(victim) = self.policy.least(|slot| Slot::is_used(&self.slots, slot)) {
                self.remove(net, victim);
            }
        }
        for (usage, frame) in self.frames.shrink(capacity) {
            match usage {
                Usage::Plain(slot) | Usage::Queued(slot) => {
                    self.slots[slot as usize].place = Place::Plain(frame);
                }
                Usage::Class { class, nth } => self.classes.set_frame(class, nth, frame),
                Usage::Free => unreachable!("only frames in use move"),
            }
        }
    }

    fn drop_slots(&mut self, net: &mut dyn CopyObserver, limit: usize) {
        let tail = limit as u32..self.slots.len() as u32;
        for slot in tail.clone() {
            // What the sweep is after must not get behind it.
            if self.is_unwanted(slot) {
                self.remove(net, slot);
            }
        }
        self.vacant.retain(|&slot| (slot as usize) < limit);
        tail.for_each(|slot| self.renumber(slot));
        self.slots.truncate(limit);
        self.slot_limit = limit;
        self.policy.resize(limit);
    }

    fn renumber(&mut self, from: u32) {
        let slot @ Slot { resident: Some(it), place } = self.slots[from as usize] else { return };
        let to = self.vacant.pop().expect("the blocks fit");
        self.slots[to as usize] = slot;
        self.index.remove(it.addr, from);
        self.index.insert(it.addr, to);
        self.policy.place(to, self.policy.rank_of(from));
        match place {
            Place::Compressed(cell) => self.classes.set_slot(cell, to),
            Place::Plain(frame) => {
                let is_queued = self.frames.usage(frame) == Usage::Queued(from);
                self.frames
                    .assign(frame, if is_queued { Usage::Queued(to) } else { Usage::Plain(to) });
            }
        }
    }
}
