//! A lane's shards by id, and which of them are active or steady.
//!
//! Ticks, reviews and heartbeats pass over the [quiescent](crate::lane::quiescence) ones, and do
//! little for the steady ones. Taking a shard to change it makes it active and no longer steady, so
//! no event can forget to. Only an event that says it is routine leaves a shard steady.

use onecopy_wire::ShardId;
use onecopy_wire::lanes::ServerLane;
use rustc_hash::FxHashMap;

use crate::shard::Shard;

#[derive(Default)]
pub(crate) struct ShardTable {
    shards: Vec<Shard>,
    /// One for each shard. They lie apart, so that passing a shard over fetches none of its memory.
    marks: Vec<Mark>,
    places: FxHashMap<ShardId, usize>,
    /// Their places. It has room for all.
    active: Vec<usize>,
    /// Where [`Self::wake_next`] goes on.
    turn: usize,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    is_active: bool,
    /// The one link of a shard that is steady.
    steady_on: Option<ServerLane>,
}

impl ShardTable {
    pub fn len(&self) -> usize {
        self.shards.len()
    }

    pub fn contains_key(&self, id: &ShardId) -> bool {
        self.places.contains_key(id)
    }

    pub fn get(&self, id: &ShardId) -> Option<&Shard> {
        Some(&self.shards[*self.places.get(id)?])
    }

    /// Makes it active, and no longer steady.
    pub fn get_mut(&mut self, id: &ShardId) -> Option<&mut Shard> {
        self.get_for(id, false)
    }

    /// Makes it active, for a step of a read or a write that can give a review nothing to do.
    pub fn get_routinely(&mut self, id: &ShardId) -> Option<&mut Shard> {
        self.get_for(id, true)
    }

    /// One of those two.
    pub fn get_for(&mut self, id: &ShardId, is_routine: bool) -> Option<&mut Shard> {
        Some(self.wake_at(*self.places.get(id)?, is_routine))
    }

    /// Leaves it as it is, for a change that needs no tick to follow.
    pub fn get_quietly(&mut self, id: &ShardId) -> Option<&mut Shard> {
        Some(&mut self.shards[*self.places.get(id)?])
    }

    pub fn values(&self) -> impl Iterator<Item = &Shard> + Clone {
        self.shards.iter()
    }

    /// As [`Self::get_quietly`].
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.shards.iter_mut()
    }

    pub fn insert(&mut self, shard: Shard) {
        let place = self.shards.len();
        assert!(self.places.insert(shard.entry.shard, place).is_none(), "a shard is stored once");
        self.shards.push(shard);
        self.marks.push(Mark::default());
        self.active.reserve(self.shards.len() - self.active.len());
        self.wake_at(place, false);
    }

    pub fn remove(&mut self, id: &ShardId) {
        let Some(place) = self.places.remove(id) else { return };
        self.shards.swap_remove(place);
        self.marks.swap_remove(place);
        if let Some(moved) = self.shards.get(place) {
            self.places.insert(moved.entry.shard, place);
        }
        self.active.clear();
        self.active.extend((0..self.marks.len()).filter(|&at| self.marks[at].is_active));
    }

    pub fn active(&self) -> impl Iterator<Item = &Shard> {
        self.active.iter().map(|&at| &self.shards[at])
    }

    /// The active ones that are not steady.
    pub fn unsteady(&self) -> impl Iterator<Item = &Shard> {
        let places = self.active.iter().filter(|&&at| self.marks[at].steady_on.is_none());
        places.map(|&at| &self.shards[at])
    }

    /// With its link, if it is steady.
    pub fn for_each_active(&mut self, mut visit: impl FnMut(&mut Shard, Option<ServerLane>)) {
        self.active.iter().for_each(|&at| visit(&mut self.shards[at], self.marks[at].steady_on));
    }

    pub fn for_each_unsteady(&mut self, mut visit: impl FnMut(&mut Shard)) {
        self.for_each_active(|shard, steady_on| {
            if steady_on.is_none() {
                visit(shard);
            }
        });
    }

    pub fn wake_all(&mut self) {
        (0..self.shards.len()).for_each(|at| _ = self.wake_at(at, false));
    }

    /// Wakes each shard once in so many calls.
    pub fn wake_next(&mut self, calls: usize) {
        self.turn = (self.turn + 1) % calls;
        (self.turn..self.shards.len()).step_by(calls).for_each(|at| _ = self.wake_at(at, false));
    }

    /// None is steady any longer, and none is woken.
    pub fn doubt_all(&mut self) {
        self.marks.iter_mut().for_each(|mark| mark.steady_on = None);
    }

    /// The chosen ones among the active are no longer steady.
    pub fn doubt(&mut self, is_chosen: impl Fn(&Shard) -> bool) {
        for &at in &self.active {
            self.marks[at].steady_on.take_if(|_| is_chosen(&self.shards[at]));
        }
    }

    /// Finds the active ones that have become steady, and of the steady ones those that are done.
    pub fn quiesce(
        &mut self,
        steady_on: impl Fn(&Shard) -> Option<ServerLane>,
        is_done: impl Fn(&Shard) -> bool,
    ) {
        self.active.retain(|&at| {
            let (shard, mark) = (&self.shards[at], &mut self.marks[at]);
            mark.steady_on = mark.steady_on.or_else(|| steady_on(shard));
            mark.is_active = mark.steady_on.is_none() || !is_done(shard);
            mark.is_active
        });
    }

    fn wake_at(&mut self, place: usize, is_routine: bool) -> &mut Shard {
        let mark = &mut self.marks[place];
        if !is_routine {
            mark.steady_on = None;
        }
        if !mark.is_active {
            mark.is_active = true;
            self.active.push(place);
        }
        &mut self.shards[place]
    }
}
