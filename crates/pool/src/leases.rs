//! Each shard's lease, in a form that every hit can check without a lock.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use onecopy_wire::Time;

use crate::sync::{AtomicU32, AtomicU64};

/// An epoch and its deadline. It has one writer, and epochs never repeat.
#[derive(Default)]
pub(crate) struct Lease {
    epoch: AtomicU32,
    until: AtomicU64,
    /// Only a hint.
    was_used: AtomicBool,
}

impl Lease {
    pub(crate) fn set(&self, epoch: u32, until: Time) {
        if self.epoch.load(SeqCst) != epoch {
            // The old deadline goes first, so that the new epoch is never seen with it.
            self.until.store(Time::ZERO.0, SeqCst);
            self.epoch.store(epoch, SeqCst);
        }
        self.until.store(until.0, SeqCst);
    }

    /// It writes once between two renewals, so hits do not fight over the line.
    #[inline]
    pub(crate) fn note_use(&self) {
        if !self.was_used.load(Relaxed) {
            self.was_used.store(true, Relaxed);
        }
    }

    pub(crate) fn take_use(&self) -> bool {
        self.was_used.swap(false, Relaxed)
    }

    /// Whether frames of `epoch` are readable at `now`.
    #[inline]
    pub(crate) fn covers(&self, epoch: u32, now: Time) -> bool {
        // A deadline that is read between two sightings of an epoch belongs to that epoch.
        self.epoch.load(SeqCst) == epoch
            && now.0 < self.until.load(SeqCst)
            && self.epoch.load(SeqCst) == epoch
    }
}
