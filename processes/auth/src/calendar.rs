//! The date by which credentials expire. It is read once and then counted on, so setting the wall
//! clock cannot make a running process turn anyone away.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use onecopy_os::clock;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

/// The date at boot, in nanoseconds, or zero. Not a `LazyLock`, which a fork could leave locked.
static BOOT: AtomicU64 = AtomicU64::new(0);

/// The time since the Unix epoch.
pub fn now() -> Duration {
    if BOOT.load(Relaxed) == 0 {
        let date = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let _ = BOOT.compare_exchange(0, date.wrapping_sub(clock::now().0), Relaxed, Relaxed);
    }
    Duration::from_nanos(BOOT.load(Relaxed).wrapping_add(clock::now().0))
}

#[derive(Debug)]
pub struct Calendar;

impl TimeProvider for Calendar {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(now()))
    }
}
