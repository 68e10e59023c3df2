//! A lane's shards by id, and which of them are active.
//!
//! Ticks, reviews and heartbeats pass over the [quiescent](crate::lane::quiescence) ones. Taking a
//! shard to change it makes it active, so no event can forget to.

use onecopy_wire::ShardId;
use rustc_hash::FxHashMap;

use crate::shard::Shard;

#[derive(Default)]
pub(crate) struct ShardTable {
    slots: Vec<Slot>,
    places: FxHashMap<ShardId, usize>,
    /// Their places. It has room for all.
    active: Vec<usize>,
    /// Where [`Self::wake_next`] goes on.
    turn: usize,
}

struct Slot {
    shard: Shard,
    is_active: bool,
}

impl ShardTable {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn contains_key(&self, id: &ShardId) -> bool {
        self.places.contains_key(id)
    }

    pub fn get(&self, id: &ShardId) -> Option<&Shard> {
        Some(&self.slots[*self.places.get(id)?].shard)
    }

    /// Makes it active.
    pub fn get_mut(&mut self, id: &ShardId) -> Option<&mut Shard> {
        Some(self.wake_at(*self.places.get(id)?))
    }

    /// Leaves it as it is, for a change that needs no tick to follow.
    pub fn get_quietly(&mut self, id: &ShardId) -> Option<&mut Shard> {
        Some(&mut self.slots[*self.places.get(id)?].shard)
    }

    pub fn values(&self) -> impl Iterator<Item = &Shard> + Clone {
        self.slots.iter().map(|it| &it.shard)
    }

    /// As [`Self::get_quietly`].
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.slots.iter_mut().map(|it| &mut it.shard)
    }

    pub fn insert(&mut self, shard: Shard) {
        let place = self.slots.len();
        assert!(self.places.insert(shard.entry.shard, place).is_none(), "a shard is stored once");
        self.slots.push(Slot { shard, is_active: false });
        self.active.reserve(self.slots.len() - self.active.len());
        self.wake_at(place);
    }

    pub fn remove(&mut self, id: &ShardId) {
        let Some(place) = self.places.remove(id) else { return };
        self.slots.swap_remove(place);
        if let Some(moved) = self.slots.get(place) {
            self.places.insert(moved.shard.entry.shard, place);
        }
        self.active.clear();
        self.active.extend((0..self.slots.len()).filter(|&at| self.slots[at].is_active));
    }

    pub fn active(&self) -> impl Iterator<Item = &Shard> {
        self.active.iter().map(|&at| &self.slots[at].shard)
    }

    pub fn for_each_active(&mut self, mut visit: impl FnMut(&mut Shard)) {
        self.active.iter().for_each(|&at| visit(&mut self.slots[at].shard));
    }

    pub fn wake_all(&mut self) {
        if self.active.len() < self.slots.len() {
            (0..self.slots.len()).for_each(|at| _ = self.wake_at(at));
        }
    }

    /// Wakes each shard once in so many calls.
    pub fn wake_next(&mut self, calls: usize) {
        self.turn = (self.turn + 1) % calls;
        (self.turn..self.slots.len()).step_by(calls).for_each(|at| _ = self.wake_at(at));
    }

    pub fn quiesce(&mut self, mut is_done: impl FnMut(&Shard) -> bool) {
        self.active.retain(|&at| {
            let slot = &mut self.slots[at];
            slot.is_active = !is_done(&slot.shard);
            slot.is_active
        });
    }

    fn wake_at(&mut self, place: usize) -> &mut Shard {
        let slot = &mut self.slots[place];
        if !slot.is_active {
            slot.is_active = true;
            self.active.push(place);
        }
        &mut slot.shard
    }
}
