//! Grows and shrinks a lane's RAM, a step at each tick. Slots come and go at the end.

use onecopy_protocol::copies::CopyEvent;

use super::{Ram, Resident, ServerNet};

/// The most slots that one step adds, at a cache miss or two each.
const MAX_ADDED: usize = 16_384;
/// The most blocks that one step moves.
const MAX_MOVED: usize = 1024;

impl Ram {
    pub(super) fn approach_target(&mut self, net: &mut dyn ServerNet) {
        if self.target > self.capacity {
            self.grow(self.target.min(self.capacity + MAX_ADDED));
        } else if self.target < self.capacity {
            let occupied =
                (self.target..self.slots.len()).rev().filter(|&it| self.slots[it].is_some());
            let stays = { occupied }.nth(MAX_MOVED);
            self.shrink(net, stays.map_or(self.target, |slot| slot + 1));
        }
    }

    fn grow(&mut self, capacity: usize) {
        self.capacity = capacity;
        self.slots.reserve(capacity - self.slots.len());
        self.vacant.reserve(capacity - self.vacant.len());
        for _ in self.index.slots()..capacity {
            self.index.grow(|slot| self.slots[slot as usize].expect("it is listed").addr);
        }
        self.sweep.cover(capacity);
        self.policy.resize(capacity);
    }

    /// The blocks of the slots that go compete for those that stay, so the least valuable leave.
    fn shrink(&mut self, net: &mut dyn ServerNet, capacity: usize) {
        let tail = (capacity as u32..).zip(self.slots.drain(capacity.min(self.slots.len())..));
        let homeless = tail.filter_map(|(slot, it)| Some((slot, it?, self.policy.rank_of(slot))));
        let homeless = Vec::from_iter(homeless);
        self.vacant.retain(|&slot| (slot as usize) < capacity);
        self.capacity = capacity;
        self.policy.resize(capacity);
        for &(slot, Resident { addr, .. }, _) in &homeless {
            self.index.remove(addr, slot);
            self.quotas.count(addr, -1);
        }
        for (from, it, rank) in homeless {
            // A void copy must not get behind the sweep.
            let slot = if self.is_void(&it) { None } else { self.make_room(net, it.addr, rank) };
            match slot {
                Some(slot) => {
                    let bytes = *self.memory.block(from);
                    self.occupy(slot, it, rank, &bytes);
                }
                None => net.observe(CopyEvent::Removed { addr: it.addr, token: it.token }),
            }
        }
    }
}
