//! Where blocks that were read ahead wait. It is outside every replacement policy, so they displace
//! only each other.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_wire::{BlockAddr, Time};
use rustc_hash::FxHashMap;

/// A younger block keeps its place. Otherwise too many runs would displace each other's blocks just
/// before their use, and read them all twice.
const LEAST_STAY: Duration = Duration::from_millis(50);

/// Every place was reserved a moment ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

struct Place<T> {
    number: u64,
    since: Time,
    /// `None` while it is on its way.
    block: Option<T>,
}

/// A bounded set of places, each reserved for one block. The oldest makes room.
pub struct AheadBuffer<T> {
    places: FxHashMap<BlockAddr, Place<T>>,
    /// Oldest first. An entry whose place has another number, or none, counts for nothing.
    order: VecDeque<(BlockAddr, u64)>,
    last_number: u64,
}

impl<T> Default for AheadBuffer<T> {
    fn default() -> Self {
        Self { places: FxHashMap::default(), order: VecDeque::new(), last_number: 0 }
    }
}

impl<T> AheadBuffer<T> {
    /// Reserves one of `limit` places for a block that is not here. Gives the block that had it.
    pub fn reserve(&mut self, addr: BlockAddr, now: Time, limit: usize) -> Result<Option<T>, Full> {
        assert!(self.take(addr).flatten().is_none(), "{addr:?} is read ahead twice");
        let displaced = if self.places.len() >= limit { self.take_oldest(now)? } else { None };
        if self.order.len() > 2 * limit {
            let Self { places, order, .. } = self;
            order.retain(|(addr, number)| places.get(addr).is_some_and(|it| it.number == *number));
        }
        self.last_number += 1;
        self.order.push_back((addr, self.last_number));
        self.places.insert(addr, Place { number: self.last_number, since: now, block: None });
        Ok(displaced)
    }

    /// Whether the block has a place, and is still on its way.
    pub fn awaits(&self, addr: BlockAddr) -> bool {
        self.places.get(&addr).is_some_and(|place| place.block.is_none())
    }

    /// Puts a block in the place that [awaits](Self::awaits) it.
    pub fn fill(&mut self, addr: BlockAddr, block: T) {
        let place = self.places.get_mut(&addr).expect("it has a place");
        assert!(place.block.replace(block).is_none(), "{addr:?} arrives twice");
    }

    /// A block that has arrived.
    pub fn get(&self, addr: BlockAddr) -> Option<&T> {
        self.places.get(&addr)?.block.as_ref()
    }

    /// Frees a block's place, if it has one. Inside is the block, if it had arrived.
    #[inline]
    pub fn take(&mut self, addr: BlockAddr) -> Option<Option<T>> {
        if self.places.is_empty() {
            return None;
        }
        self.places.remove(&addr).map(|place| place.block)
    }

    /// Frees the chosen blocks' places, and gives those that had arrived.
    pub fn take_all(&mut self, is_chosen: impl Fn(BlockAddr) -> bool) -> Vec<T> {
        let taken = self.places.extract_if(|&addr, _| is_chosen(addr));
        taken.filter_map(|(_, place)| place.block).collect()
    }

    /// The blocks that have arrived.
    pub fn blocks(&self) -> impl Iterator<Item = &T> {
        self.places.values().filter_map(|place| place.block.as_ref())
    }

    fn take_oldest(&mut self, now: Time) -> Result<Option<T>, Full> {
        while let Some(&(addr, number)) = self.order.front() {
            match self.places.get(&addr).filter(|place| place.number == number) {
                Some(place) if now - place.since < LEAST_STAY => break,
                Some(_) => return Ok(self.take(addr).flatten()),
                None => self.order.pop_front(),
            };
        }
        Err(Full)
    }
}
