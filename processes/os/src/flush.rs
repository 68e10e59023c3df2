//! Every flush of a server's or a coordinator's files, so that a trial can imitate a slower disk.

use std::fs::File;
use std::num::NonZeroU64;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::thread::set_current_timer_slack;

pub use crate::overlap::Overlap;

static LEAST: OnceLock<Duration> = OnceLock::new();

/// Has each later flush of this process take at least so long. Zero changes nothing.
pub fn slow_down(least: Duration) {
    if !least.is_zero() {
        assert_eq!(*LEAST.get_or_init(|| least), least, "a process imitates one disk");
    }
}

/// Whether a flush takes time even on tmpfs.
pub fn is_slowed() -> bool {
    LEAST.get().is_some()
}

/// [`File::sync_data`].
pub fn data(file: &File) -> io::Result<()> {
    paced(|| file.sync_data())
}

/// [`File::sync_all`].
pub fn all(file: &File) -> io::Result<()> {
    paced(|| file.sync_all())
}

fn paced(flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let Some(&least) = LEAST.get() else { return flush() };
    let began = Instant::now();
    flush()?;
    // A sleep is 50 µs late otherwise.
    set_current_timer_slack(Some(NonZeroU64::MIN))?;
    thread::sleep(least.saturating_sub(began.elapsed()));
    Ok(())
}
