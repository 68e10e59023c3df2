//! How idle lanes sleep. One keeps watch, for letters and for answers, and the others are parked.
//! So an event wakes one lane at most, and none while the watch itself is at work.

use std::cell::Cell;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Wake, Waker};

use onecopy_postgres_channel::Channel;
use parking_lot::{Condvar, Mutex};

thread_local!(static IS_LANE: Cell<bool> = const { Cell::new(false) });

#[derive(Default)]
pub struct Crew {
    has_watch: Mutex<bool>,
    parked: Condvar,
    /// The lanes that are not parked.
    on_duty: AtomicUsize,
}

impl Crew {
    /// Makes this thread a lane, which always looks for answers before it sleeps.
    pub fn join(&self) {
        IS_LANE.set(true);
        self.on_duty.fetch_add(1, SeqCst);
    }

    /// Parks this idle lane if so many others are on duty, and tells whether it did.
    pub fn stand_down(&self, wanted: usize) -> bool {
        let fewer = |lanes: usize| (lanes > wanted.max(1)).then(|| lanes - 1);
        let is_spare = self.on_duty.fetch_update(SeqCst, SeqCst, fewer).is_ok();
        if is_spare {
            self.parked.wait(&mut self.has_watch.lock());
            self.on_duty.fetch_add(1, SeqCst);
        }
        is_spare
    }

    pub fn sleep(&self, channel: &Channel, answers: BorrowedFd<'_>) {
        let mut has_watch = self.has_watch.lock();
        if std::mem::replace(&mut *has_watch, true) {
            drop(has_watch);
            self.stand_down(1);
            return;
        }
        drop(has_watch);
        channel.sleep(answers);
        *self.has_watch.lock() = false;
    }

    /// Wakes a parked lane, if there is one.
    pub fn summon(&self) {
        self.parked.notify_one();
    }
}

/// Wakes the watch for an answer that some other thread has read from its socket.
pub fn alarm(channel: &'static Channel) -> Waker {
    struct Alarm(&'static Channel);
    impl Wake for Alarm {
        fn wake(self: Arc<Self>) {
            if !IS_LANE.get() {
                self.0.wake_agent();
            }
        }
    }
    Arc::new(Alarm(channel)).into()
}
