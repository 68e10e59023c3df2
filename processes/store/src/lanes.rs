//! The lanes that share a store, and how one thread wakes another's.

use std::io;
use std::sync::{Arc, OnceLock};

use crossbeam_utils::CachePadded;
use onecopy_os::Bell;

use crate::sync::atomic::AtomicBool;
use crate::sync::atomic::Ordering::{AcqRel, Relaxed};

pub const MAX_LANES: usize = u64::BITS as usize;

/// Lanes, by their numbers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LaneSet(u64);

impl LaneSet {
    pub const ALL: Self = Self(u64::MAX);

    pub fn of(lane: usize) -> Self {
        Self(1 << lane)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn add(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn remove(&mut self, other: Self) {
        self.0 &= !other.0;
    }
}

impl Iterator for LaneSet {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let lane = (!self.is_empty()).then(|| self.0.trailing_zeros() as usize)?;
        self.remove(Self::of(lane));
        Some(lane)
    }
}

/// Tells a lane that the shared state has news for it.
pub struct Wakeup {
    is_pending: CachePadded<AtomicBool>,
    /// The lane's descriptor.
    pub bell: Arc<Bell>,
    /// Used in its place.
    pub waker: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Wakeup {
    pub fn new() -> io::Result<Self> {
        let (is_pending, bell) = (AtomicBool::new(false).into(), Arc::new(Bell::new()?));
        Ok(Self { is_pending, bell, waker: OnceLock::new() })
    }

    pub fn send(&self) {
        if !self.is_pending.swap(true, AcqRel) {
            self.waker.get().map_or_else(|| self.bell.ring(), |wake| wake());
        }
    }

    pub fn is_pending(&self) -> bool {
        self.is_pending.load(Relaxed)
    }

    /// Says whether one was pending. The lane must then fetch the news.
    pub fn take(&self) -> bool {
        self.is_pending() && self.is_pending.swap(false, AcqRel)
    }
}
