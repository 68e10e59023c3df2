//! Counts the operations that all lanes have in flight, and whether any wait for a place.

use std::sync::atomic::Ordering::SeqCst;

use onecopy_pool::Padded;

use crate::recipient::Recipient;
use crate::sync::{AtomicBool, AtomicUsize};

/// The most operations of all queues that the node has at once.
const MAX_OF_QUEUES: usize = 16_384;
/// The most operations that have passed other volumes' waiters.
const MAX_PASSING: usize = 256;
const KINDS: usize = 3;

/// The bound that an operation counts against.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    OfQueue,
    /// `max_in_flight`.
    OfCall,
    /// Other volumes have taken the places of its own kind.
    Passing,
}

/// A number of places of each kind.
#[derive(Clone, Copy, Default)]
pub(crate) struct Places([usize; KINDS]);

impl Places {
    pub fn add(&mut self, recipient: &Recipient) {
        self.0[recipient.place as usize] += 1;
    }
}

pub(crate) struct Room {
    pub max_in_flight: usize,
    taken: Padded<[AtomicUsize; KINDS]>,
    has_waiters: Padded<AtomicBool>,
}

impl Room {
    pub fn new(max_in_flight: usize) -> Self {
        Self { max_in_flight, taken: Padded::default(), has_waiters: Padded::default() }
    }

    /// Takes a place, unless there is none or some operation waits.
    pub fn take_if_first(&self, recipient: &Recipient) -> bool {
        !self.has_waiters() && self.take(recipient.place)
    }

    pub(super) fn take(&self, place: Place) -> bool {
        let kind = place as usize;
        let one_more = |taken| (taken < self.limits()[kind]).then_some(taken + 1);
        self.taken.0[kind].fetch_update(SeqCst, SeqCst, one_more).is_ok()
    }

    /// Whether there is a place of each kind that waiters take.
    pub fn has_some(&self) -> bool {
        let kinds = self.taken.0.iter().zip(self.limits());
        kinds.take(Place::Passing as usize).all(|(taken, limit)| taken.load(SeqCst) < limit)
    }

    /// After [`Self::has_some`]. A caller who had just found nobody waiting may have been quicker.
    pub fn take_anyway(&self, recipient: &Recipient) {
        self.taken.0[recipient.place as usize].fetch_add(1, SeqCst);
    }

    /// Tells whether waiters must now be admitted.
    pub fn give_back(&self, places: Places) -> bool {
        for (taken, count) in self.taken.0.iter().zip(places.0).filter(|it| it.1 > 0) {
            taken.fetch_sub(count, SeqCst);
        }
        places.0 != [0; KINDS] && self.has_waiters()
    }

    pub fn has_waiters(&self) -> bool {
        self.has_waiters.0.load(SeqCst)
    }

    /// Set it before looking for room, and clear it once the admitted are with their lanes.
    pub fn set_has_waiters(&self, has_waiters: bool) {
        self.has_waiters.0.store(has_waiters, SeqCst);
    }

    fn limits(&self) -> [usize; KINDS] {
        [MAX_OF_QUEUES, self.max_in_flight, MAX_PASSING]
    }
}
