//! What the lanes of a store share: the file, its journal and its free space, under one lock.
//!
//! The lock is held only to change memory. Whoever needs the device takes a [`Job`] away with it,
//! and wake-ups are sent once the lock is free.

mod copies;
mod growth;
mod jobs;
mod state;

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use crossbeam_utils::CachePadded;
#[cfg(test)]
pub use jobs::Done;
pub use jobs::Job;
use onecopy_wire::ShardId;
pub use state::{News, RETRY_PAUSE, SEAL_DELAY, State, Task};

use crate::device::Device;
use crate::fault;
use crate::lanes::{MAX_LANES, Wakeup};
use crate::sync::atomic::AtomicBool;
use crate::sync::atomic::Ordering::Relaxed;
use crate::sync::{Condvar, Mutex, MutexGuard, thread};

/// About 20 µs in all. The lock is held for far less, and a sleep on it would take longer.
const TRIES_BEFORE_SLEEP: usize = if cfg!(feature = "shuttle") { 0 } else { 256 };
const PAUSES_PER_TRY: usize = 4;
const POISONED: &str = "another of the store's threads has panicked";

/// A copy of some fact of the state, which can be read without the lock.
#[derive(Default)]
pub struct Flag(CachePadded<AtomicBool>);

impl Flag {
    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Leaves the cache line with its readers, unless it changes.
    fn set(&self, value: bool) {
        if self.get() != value {
            self.0.store(value, Relaxed);
        }
    }
}

pub struct Shared {
    pub device: Arc<dyn Device>,
    pub path: PathBuf,
    pub fault_file: PathBuf,
    pub is_full: Flag,
    pub is_nearly_full: Flag,
    pub has_room: Flag,
    state: CachePadded<Mutex<State>>,
    /// For lanes that block to open or close the store.
    changed: Condvar,
    wakeups: [OnceLock<Arc<Wakeup>>; MAX_LANES],
}

impl Shared {
    pub fn new(device: Arc<dyn Device>, path: PathBuf, state: State) -> Self {
        Self {
            device,
            fault_file: fault::file_beside(&path),
            path,
            is_full: Flag::default(),
            is_nearly_full: Flag::default(),
            has_room: Flag::default(),
            state: Mutex::new(state).into(),
            changed: Condvar::new(),
            wakeups: [const { OnceLock::new() }; MAX_LANES],
        }
    }

    /// Returns the new lane's number.
    pub fn add_lane(
        &self,
        shards: impl Iterator<Item = ShardId>,
    ) -> io::Result<(usize, Arc<Wakeup>)> {
        let (wakeup, lane) = (Wakeup::new()?, self.with(|state| state.add_lane(shards)));
        Ok((lane, Arc::clone(self.wakeups[lane].get_or_init(|| Arc::new(wakeup)))))
    }

    pub fn wake(&self, lane: usize) {
        self.wakeups[lane].get().inspect(|wakeup| wakeup.send());
    }

    /// Lets `work` change the state, and then wakes those whom that concerns.
    pub fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        let result = work(&mut state);
        self.is_full.set(state.is_full());
        self.is_nearly_full.set(state.space.is_nearly_full());
        self.has_room.set(state.has_room());
        let (lanes, writer, wakes_sleepers) = state.take_wakeups();
        let warning = state.warning.take();
        drop(state);
        warning.inspect(|warning| tracing::warn!(path = %self.path.display(), "{warning}"));
        writer.inspect(|writer| writer.unpark());
        if wakes_sleepers {
            self.changed.notify_all();
        }
        lanes.for_each(|lane| self.wake(lane));
        result
    }

    /// Blocks until more than `count` jobs have ended.
    pub fn wait_for_job_after(&self, count: u64) {
        let mut state = self.lock();
        while state.jobs_ended == count {
            state.is_awaited = true;
            state = self.changed.wait(state).expect(POISONED);
        }
    }

    /// Does jobs on this thread until the store is dropped.
    pub fn serve_as_writer(&self, number: usize) {
        let (me, mut done, mut has_slept) = (thread::current(), None, false);
        loop {
            let next = self.with(|state| {
                let was_woken = state.sleeping_writers[number].take().is_none() && has_slept;
                state.waking_writers -= usize::from(was_woken);
                done.take().into_iter().for_each(|done| state.finish(done));
                let job = (!state.is_dropped).then(|| state.take_job())?;
                state.sleeping_writers[number] = job.is_none().then(|| me.clone());
                Some(job)
            });
            let Some(job) = next else { return };
            has_slept = job.is_none();
            match job {
                Some(job) => done = Some(job.run(self)),
                None => thread::park(),
            }
        }
    }

    /// Ends the writers, even after a panic under the lock.
    pub fn stop(&self) {
        let mut state = self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        state.is_dropped = true;
        state.sleeping_writers.iter().flatten().for_each(|writer| writer.unpark());
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        for _ in 0..TRIES_BEFORE_SLEEP {
            match self.state.try_lock() {
                Ok(state) => return state,
                Err(_) => (0..PAUSES_PER_TRY).for_each(|_| std::hint::spin_loop()),
            }
        }
        self.state.lock().expect(POISONED)
    }
}
