//! Turns SIGINT and SIGTERM into a request that a command can honour after cleaning up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

const SIGNALS: [i32; 2] = [SIGINT, SIGTERM];
const LOOK_GAP: Duration = Duration::from_millis(50);

/// Whether the user has asked the command to stop.
#[derive(Default)]
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// From now on those signals no longer end the process.
    pub fn on_signal() -> io::Result<Self> {
        Self::default().listen()
    }

    /// The same, but a second signal does end it.
    pub fn on_first_signal() -> io::Result<Self> {
        let stop = Self::default();
        for signal in SIGNALS {
            flag::register_conditional_default(signal, Arc::clone(&stop.0))?;
        }
        stop.listen()
    }

    /// Whether a signal has come.
    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Fails once a signal has come.
    pub fn check(&self) -> io::Result<()> {
        if self.is_asked() { Err(io::Error::other("interrupted")) } else { Ok(()) }
    }

    /// Sleeps for `span`, or until a signal comes.
    pub fn sleep(&self, span: Duration) {
        let started = Instant::now();
        while let Some(left) = span.checked_sub(started.elapsed())
            && !self.is_asked()
        {
            thread::sleep(left.min(LOOK_GAP));
        }
    }

    fn listen(self) -> io::Result<Self> {
        for signal in SIGNALS {
            flag::register(signal, Arc::clone(&self.0))?;
        }
        Ok(self)
    }
}
