//! Lets any thread wake a loop, with a system call only if the loop sleeps.

#[cfg(not(test))]
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

#[cfg(test)]
use shuttle::sync::atomic::AtomicU8;

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
pub(crate) struct Wakefulness(AtomicU8);

impl Wakefulness {
    /// Says whether the caller must also end the loop's sleep.
    pub fn wake(&self) -> bool {
        self.0.swap(WOKEN, AcqRel) == ASLEEP
    }

    pub fn is_woken(&self) -> bool {
        self.0.load(Relaxed) == WOKEN
    }

    /// Says whether the loop may sleep. If so, it calls [`Self::end_sleep`] afterwards.
    pub fn begin_sleep(&self) -> bool {
        self.0.compare_exchange(AWAKE, ASLEEP, AcqRel, Acquire).is_ok()
    }

    pub fn end_sleep(&self) {
        let _ = self.0.compare_exchange(ASLEEP, AWAKE, AcqRel, Acquire);
    }

    /// Acquires what every waker so far wrote before it called.
    pub fn end_wait(&self) {
        self.0.swap(AWAKE, AcqRel);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shuttle::sync::mpsc;

    use super::*;

    /// A lost wake-up would show as a deadlock.
    #[test]
    fn in_every_order_a_loop_gets_each_letter_that_is_posted_before_a_wake() {
        let run = || {
            let state = Arc::new(Wakefulness::default());
            let ((post, letters), (ring, bell)) = (mpsc::channel(), mpsc::channel());
            for _ in 0..2 {
                let (state, post, ring) = (Arc::clone(&state), post.clone(), ring.clone());
                shuttle::thread::spawn(move || {
                    post.send(()).unwrap();
                    state.wake().then(|| ring.send(()));
                });
            }
            let mut read = 0;
            while read < 2 {
                while !state.is_woken() && state.begin_sleep() {
                    bell.recv().unwrap();
                    state.end_sleep();
                }
                state.end_wait();
                read += std::iter::from_fn(|| letters.try_recv().ok()).count();
            }
        };
        shuttle::check_dfs(run, Some(200_000));
    }
}
