//! Sets of lanes, and the earliest of their deadlines.

use std::iter;
use std::ops::BitOrAssign;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use onecopy_node_rules::MAX_NODE_LANES;
use onecopy_pool::Padded;
use onecopy_wire::Time;

use crate::sync::{AtomicU32, AtomicU64};

const _: () = assert!(MAX_NODE_LANES <= u32::BITS as usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LaneSet(u32);

impl LaneSet {
    pub fn of(lane: usize) -> Self {
        Self(1 << lane)
    }

    pub fn first(count: usize) -> Self {
        Self(u32::MAX >> (u32::BITS as usize - count))
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn has_several(self) -> bool {
        self.0.count_ones() > 1
    }

    pub fn insert(&mut self, lane: usize) {
        self.0 |= 1 << lane;
    }

    pub fn pop(&mut self) -> Option<usize> {
        let lowest = (!self.is_empty()).then(|| self.0.trailing_zeros())?;
        self.0 &= self.0 - 1;
        Some(lowest as usize)
    }

    pub fn iter(mut self) -> impl Iterator<Item = usize> {
        iter::from_fn(move || self.pop())
    }
}

impl BitOrAssign for LaneSet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

/// Lanes with duties that any thread may take on. Whoever takes one out must try its lock.
#[derive(Default)]
pub(super) struct Offered(Padded<AtomicU32>);

impl Offered {
    pub fn add(&self, lanes: LaneSet) {
        if !lanes.is_empty() {
            self.0.0.fetch_or(lanes.0, SeqCst);
        }
    }

    /// For work that may be overlooked. A busy node then leaves the cache line alone.
    pub fn add_if_absent(&self, lane: usize) {
        if self.0.0.load(Relaxed) & 1 << lane == 0 {
            self.add(LaneSet::of(lane));
        }
    }

    /// Tries each of the lanes, unless another thread has taken it over meanwhile.
    pub fn share(&self, mut lanes: LaneSet, mut try_lane: impl FnMut(usize)) {
        let Some(first) = lanes.pop() else { return };
        self.add(lanes);
        try_lane(first);
        lanes.iter().filter(|&lane| self.take(lane)).for_each(try_lane);
    }

    fn take(&self, lane: usize) -> bool {
        let bit = 1 << lane;
        self.0.0.load(SeqCst) & bit != 0 && self.0.0.fetch_and(!bit, SeqCst) & bit != 0
    }

    /// From the other end than the thread that offered them.
    pub fn take_any(&self) -> Option<usize> {
        loop {
            let highest = self.0.0.load(SeqCst).checked_ilog2()? as usize;
            if self.take(highest) {
                return Some(highest);
            }
        }
    }
}

/// A time that is no later than any lane's. A lane shows its own first, and then lowers this.
pub(super) struct Earliest(Padded<AtomicU64>);

impl Earliest {
    pub fn new(time: Time) -> Self {
        Self(Padded(time.0.into()))
    }

    pub fn get(&self) -> Time {
        Time(self.0.0.load(SeqCst))
    }

    /// Tells whether it fell.
    pub fn lower(&self, time: Time) -> bool {
        time < self.get() && time.0 < self.0.0.fetch_min(time.0, SeqCst)
    }

    /// Once it has come, the lanes whose times have. It then stands for the others only, until those
    /// have shown new ones.
    pub fn take_due<'a>(
        &self,
        now: Time,
        times: impl Iterator<Item = &'a AtomicU64>,
    ) -> Option<LaneSet> {
        let forget = |time| (time <= now.0).then_some(Time::NEVER.0);
        self.0.0.fetch_update(SeqCst, Relaxed, forget).ok()?;
        let mut due = LaneSet::default();
        for (lane, time) in times.map(|time| Time(time.load(SeqCst))).enumerate() {
            if time <= now { due.insert(lane) } else { _ = self.lower(time) }
        }
        Some(due)
    }
}
