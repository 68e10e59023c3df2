//! Notices that the machine was paused with its monotonic clock standing still.
//!
//! A hypervisor can do that, and then sets the wall clock right. So a holder of leases takes any jump
//! of the wall clock for time that has passed. That may end a lease early, which is always safe. A
//! giver never looks at the wall clock.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::{Acquire, Release};

use onecopy_wire::Time;
use rustix::time::{ClockId, clock_gettime};

use crate::clock;

/// A smaller jump is within the leases' margin, and still counts towards the next.
const TOLERANCE_NANOS: i64 = 5_000_000;
/// The coarse clock lags by up to a tick of the kernel.
const COARSE_LAG_NANOS: i64 = 20_000_000;

/// The clock by which a holder judges its leases. All zeros are a valid one, which has a jump to report.
#[repr(transparent)]
pub struct LeaseClock {
    /// How far the wall clock was ahead of the monotonic one when the last jump had been dealt with.
    /// Slewing and suspending change both alike.
    offset: AtomicI64,
}

/// A jump of the wall clock. End every lease, and then give this to [`LeaseClock::accept`].
#[must_use]
pub struct Jump(i64);

impl Default for LeaseClock {
    fn default() -> Self {
        Self { offset: offset_bounds().0.into() }
    }
}

impl LeaseClock {
    /// [`clock::now`], or later if the wall clock has jumped ahead since the last accepted jump.
    #[inline]
    pub fn now(&self) -> Time {
        let by_wall = wall(ClockId::RealtimeCoarse) - self.offset.load(Acquire);
        clock::now().max(Time(by_wall.max(0) as u64))
    }

    /// Looks for a jump in either direction, since one backwards would mask the next. `now` is a
    /// recent [`clock::now`].
    #[inline]
    pub fn jump(&self, now: Time) -> Option<Jump> {
        let offset = self.offset.load(Acquire);
        let ahead = wall(ClockId::RealtimeCoarse) - offset - now.0 as i64;
        if (-COARSE_LAG_NANOS..TOLERANCE_NANOS).contains(&ahead) {
            return None;
        }
        let (least, most) = offset_bounds();
        let is_steady = (least - TOLERANCE_NANOS..most + TOLERANCE_NANOS).contains(&offset);
        (!is_steady).then_some(Jump(least))
    }

    /// Every lease from before the jump has ended, for all threads.
    pub fn accept(&self, jump: Jump) {
        self.offset.store(jump.0, Release);
    }
}

/// The thread may be preempted between two readings, so the offset is known only to lie between these.
fn offset_bounds() -> (i64, i64) {
    let (before, wall, after) = (clock::now(), wall(ClockId::Realtime), clock::now());
    (wall - after.0 as i64, wall - before.0 as i64)
}

#[inline]
fn wall(id: ClockId) -> i64 {
    let time = clock_gettime(id);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// As if the wall clock had just jumped.
    fn after_jump(seconds: i64) -> LeaseClock {
        LeaseClock { offset: (offset_bounds().0 - seconds * 1_000_000_000).into() }
    }

    #[test]
    fn a_jump_ahead_counts_as_time_until_it_is_accepted() {
        let (lease_clock, lease_end) = (after_jump(600), clock::now() + Duration::from_secs(300));
        assert!(lease_clock.now() > lease_end);
        lease_clock.accept(lease_clock.jump(clock::now()).expect("it has jumped"));
        assert!(lease_clock.now() < lease_end);
    }

    #[test]
    fn a_jump_back_prolongs_no_lease_and_is_reported() {
        let (lease_clock, before) = (after_jump(-600), clock::now());
        assert!(lease_clock.now() >= before);
        assert!(lease_clock.jump(clock::now()).is_some());
    }
}
