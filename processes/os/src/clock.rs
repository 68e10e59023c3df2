//! The clock that leases are counted on.

use std::time::Duration;

use onecopy_wire::Time;
use rustix::time::{ClockId, Timespec, clock_gettime};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// Reads `CLOCK_BOOTTIME`. It counts suspended time, and all processes of a machine share it.
#[inline]
pub fn now() -> Time {
    read(ClockId::Boottime)
}

/// The wall clock, which hosts roughly share, and which may jump.
pub fn wall() -> Time {
    read(ClockId::Realtime)
}

#[inline]
fn read(id: ClockId) -> Time {
    let time = clock_gettime(id);
    Time(time.tv_sec as u64 * NANOS_PER_SECOND + time.tv_nsec as u64)
}

/// The CPU time that all threads of this process have used.
pub fn cpu_used() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// A time as the kernel takes it.
pub fn timespec(time: Time) -> Timespec {
    Timespec { tv_sec: (time.0 / NANOS_PER_SECOND) as _, tv_nsec: (time.0 % NANOS_PER_SECOND) as _ }
}
