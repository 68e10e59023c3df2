//! The date by which credentials expire. It is read once and then counted on, so setting the wall
//! clock cannot make a running process turn anyone away.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

static START: LazyLock<(Duration, Instant)> =
    LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));

/// The time since the Unix epoch.
pub fn now() -> Duration {
    START.0 + START.1.elapsed()
}

#[derive(Debug)]
pub struct Calendar;

impl TimeProvider for Calendar {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(now()))
    }
}
