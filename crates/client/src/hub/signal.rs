//! Wakes one thread, whether it polls or sleeps.
//!
//! It is a bare futex, since the standard library's parking panics in a thread that is ending.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Wake;
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

const LOWERED: u32 = 0;
const RAISED: u32 = 1;
const ASLEEP: u32 = 2;

#[derive(Default)]
pub(super) struct Signal(AtomicU32);

impl Signal {
    pub fn of_this_thread() -> Arc<Self> {
        thread_local!(static SIGNAL: Arc<Signal> = Arc::default());
        // The thread's own is gone if this is called from a destructor as the thread ends.
        SIGNAL.try_with(Arc::clone).unwrap_or_default()
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(SeqCst) == RAISED
    }

    pub fn take(&self) -> bool {
        self.is_raised() && self.0.swap(LOWERED, SeqCst) == RAISED
    }

    /// Sleeps unless it is raised. It may return early.
    pub fn sleep(&self, limit: Option<Duration>) {
        if self.0.compare_exchange(LOWERED, ASLEEP, SeqCst, SeqCst) != Err(RAISED) {
            let limit = limit.and_then(|it| Timespec::try_from(it).ok());
            let _ = futex::wait(&self.0, Flags::PRIVATE, ASLEEP, limit.as_ref());
        }
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        if self.0.swap(RAISED, SeqCst) == ASLEEP {
            // Fails only for a bad address.
            let _ = futex::wake(&self.0, Flags::PRIVATE, 1);
        }
    }
}
