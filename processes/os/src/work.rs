//! Adds up the time that polling loops spend in turns that did work.
//!
//! A process's CPU time says little of what a request costs, as a loop that polls fills its core
//! at any load. A turn runs from one wait or yield to the next, so [`crate::spin`] and the poller
//! mark its ends with clock readings that they take anyway. A loop only says that it [`found`] work.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_wire::Time;

use crate::clock;

/// A thread keeps up to this many nanoseconds to itself, so that threads seldom share a cache line.
const MAX_UNSHARED: u64 = 1_000_000;

static TOTAL_NANOS: AtomicU64 = AtomicU64::new(0);

thread_local!(static TURN: Turn = const { Turn::new() });

/// Counts this thread's present turn. It reads the clock only after a sleep.
#[inline]
pub fn found() {
    TURN.with(|turn| turn.note_work(clock::now));
}

/// Ends this thread's turn at `ended`, and begins its next at `began`.
#[inline]
pub fn next_turn(ended: Time, began: Time) {
    TURN.with(|turn| {
        turn.end(ended, Some(began));
        if turn.unshared.get() >= MAX_UNSHARED {
            turn.share();
        }
    });
}

/// Ends this thread's turn, as it is about to sleep. The next begins when it has [`found`] work.
pub fn pause(now: Time) {
    TURN.with(|turn| {
        turn.end(now, None);
        turn.share();
    });
}

/// The time of all ended turns that did work, in all threads of this process. It includes whatever
/// the scheduler took from those turns, and may lack the last millisecond of each other thread.
pub fn total() -> Duration {
    TURN.with(Turn::share);
    Duration::from_nanos(TOTAL_NANOS.load(Relaxed))
}

struct Turn {
    /// `None` since a sleep.
    began: Cell<Option<Time>>,
    did_work: Cell<bool>,
    unshared: Cell<u64>,
}

impl Turn {
    const fn new() -> Self {
        Self { began: Cell::new(None), did_work: Cell::new(false), unshared: Cell::new(0) }
    }

    fn note_work(&self, now: impl FnOnce() -> Time) {
        self.did_work.set(true);
        if self.began.get().is_none() {
            self.began.set(Some(now()));
        }
    }

    fn end(&self, now: Time, next: Option<Time>) {
        if let (Some(began), true) = (self.began.replace(next), self.did_work.take()) {
            self.unshared.set(self.unshared.get() + now.0.saturating_sub(began.0));
        }
    }

    fn share(&self) {
        if let nanos @ 1.. = self.unshared.take() {
            TOTAL_NANOS.fetch_add(nanos, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_turns_yields_and_sleeps_do_not_count() {
        let turn = Turn::new();
        turn.end(Time(0), Some(Time(100)));
        turn.end(Time(110), Some(Time(200)));
        turn.note_work(|| unreachable!("an open turn needs no clock"));
        turn.end(Time(207), Some(Time(300)));
        turn.end(Time(310), None);
        assert_eq!(turn.unshared.get(), 7);

        turn.note_work(|| Time(9000));
        turn.end(Time(9020), None);
        assert_eq!(turn.unshared.get(), 27);
    }
}
