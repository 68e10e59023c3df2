//! SQLite's five lock levels across nodes: waiting for them, and keeping them alive.

mod entry;
mod ousted;
mod reads;
mod turns;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use onecopy_client::Volume;
use onecopy_os::clock;
use onecopy_os::sync::{Condvar, MappedMutexGuard, Mutex, MutexGuard};
use onecopy_os::thread::Thread;
use onecopy_wire::Time;

use crate::control::{CONTROL_BLOCK, Holder, Level};
use crate::error::{Error, Result};
use crate::snapshot::Snapshot;
use entry::LockEntry;
pub use entry::Renewals;
use reads::Cause;

pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// A lock is kept this long after a transaction, so that a run of them takes it once.
const LINGER: Duration = Duration::from_millis(2);
/// Such a reader looks this often for a writer that waits.
const COURTESY: Duration = Duration::from_millis(5);
/// How long a live holder is waited for, if it cannot be waiting for this connection.
const HOLDER_WAIT: Duration = Duration::from_millis(100);
/// A holder counts as alive for this long after it was seen to be.
const SIGN_OF_LIFE: Duration = HEARTBEAT.saturating_mul(3);
const FIRST_PAUSE: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Unlocked,
    Locked {
        has_written: bool,
    },
    /// SQLite has unlocked, and the entry is kept until then.
    Lingering(Time),
    Closed,
}

/// A level to take, and whether the transaction begins with it.
#[derive(Clone, Copy)]
struct Step {
    level: Level,
    is_first: bool,
}

impl Step {
    fn first(level: Level) -> Self {
        Self { level, is_first: true }
    }

    fn next(level: Level) -> Self {
        Self { level, is_first: false }
    }
}

/// The live holders that a call has given up on. SQLite asks again and again, and takes each
/// answer to come at once.
struct Refusal {
    level: Level,
    blockers: Vec<Holder>,
    /// They were as `blockers` has them at some time after this.
    looked: Time,
    /// One of them has written after this.
    alive: Time,
}

struct State {
    lock_entry: LockEntry,
    usage: Use,
    refusal: Option<Refusal>,
    /// Takes the place of the entry until the transaction ends.
    snapshot: Option<(Snapshot, Cause)>,
    /// See [`Lock::strand`].
    is_stranded: bool,
}

pub struct Lock {
    volume: Volume,
    shared: Arc<(Mutex<State>, Condvar)>,
    keeper: Option<Thread>,
}

impl Lock {
    pub fn new(volume: Volume, renewals: Arc<Renewals>) -> Result<Self> {
        let lock_entry = LockEntry::new(volume.clone(), renewals)?;
        let state = State {
            lock_entry,
            usage: Use::Unlocked,
            refusal: None,
            snapshot: None,
            is_stranded: false,
        };
        let shared = Arc::new((Mutex::new(state), Condvar::new()));
        let kept = Arc::clone(&shared);
        let keeper = onecopy_os::thread::spawn("onecopy-lock", move || keep(&kept.0, &kept.1));
        Ok(Self { volume, shared, keeper: Some(keeper?) })
    }

    pub fn lock_entry(&self) -> MappedMutexGuard<'_, LockEntry> {
        MutexGuard::map(self.state(), |state| &mut state.lock_entry)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.shared.0.lock()
    }

    /// Proves that nobody has broken the lock up to now.
    pub fn confirm(&self) -> Result<()> {
        self.lock_entry().confirm()
    }

    /// Takes a shared lock or, if it is `wanted` and saves a step, a reserved one. A connection
    /// that cannot write its entry gets a snapshot.
    pub fn enter(&self, wanted: Level) -> Result<()> {
        if self.state().resume()? {
            return Ok(());
        }
        let cause = match self.wait_for(Step::first(wanted)) {
            Err(Error::ReadOnly) => Cause::ReadOnly,
            Err(error) if error.is_disk_full() => Cause::NoRoom,
            result => return result,
        };
        Snapshot::latest(&self.volume).map(|it| self.begin(it, cause))
    }

    /// Takes a level above the shared one.
    pub fn acquire(&self, level: Level) -> Result<()> {
        self.state().require_entry()?;
        if level == Level::Reserved && self.lock_entry().surely_holds(level) {
            return Ok(());
        }
        // Pending keeps new readers out while the old ones finish. It is not needed if there are none.
        let (is_pending, has_company) = {
            let lock_entry = self.lock_entry();
            (
                lock_entry.mine().is_some_and(|it| it.level == Level::Pending),
                lock_entry.others().count() > 0,
            )
        };
        if level == Level::Exclusive && !is_pending {
            // Readers may have begun to linger since.
            self.state().refusal = None;
            if !has_company && self.try_raise(Step::next(level))?.is_empty() {
                return Ok(());
            }
            self.wait_for(Step::next(Level::Pending))?;
        }
        self.wait_for(Step::next(level))
    }

    pub fn release(&self, keep_shared: bool) -> Result<()> {
        let mut state = self.state();
        state.is_stranded &= keep_shared;
        let Use::Locked { has_written } = state.usage else { return Ok(()) };
        if state.snapshot.is_some() {
            if !keep_shared {
                (state.usage, state.snapshot) = (Use::Unlocked, None);
            }
            return Ok(());
        }
        if keep_shared {
            return state.lock_entry.lower(true);
        }
        // A writer that has been refused once does not wait for a reader that lingers.
        if !has_written && clock::now() - state.lock_entry.seen > COURTESY {
            drop(state.lock_entry.refresh());
        }
        if state.may_linger(has_written) {
            state.usage = Use::Lingering(clock::now() + LINGER);
            return Ok(());
        }
        state.usage = Use::Unlocked;
        state.lock_entry.lower(false)
    }

    /// Gives up only on a holder that is seen to live, or a caller that never retries would be
    /// shut out for good by a dead one.
    fn wait_for(&self, step @ Step { level, is_first }: Step) -> Result<()> {
        let began = clock::now();
        let first = self.try_raise(step)?;
        if self.state().is_refused_again(level, &first, began) {
            return Err(Error::Busy);
        }
        let (mut blockers, mut pause, mut looked) = (first.clone(), FIRST_PAUSE, began);
        while !blockers.is_empty() {
            let has_beaten = |blocker| !first.contains(blocker);
            let is_alive = match blockers.iter().all(|it| it.blocks(level)) {
                true => blockers.iter().any(has_beaten),
                // There is no room, and one dead holder would make some.
                false => blockers.iter().all(has_beaten),
            };
            let gives_up = match level {
                // The writer needs this connection's shared lock to go.
                Level::Reserved | Level::Pending if !is_first => {
                    is_alive || blockers.iter().any(|it| it.level >= Level::Pending)
                }
                _ => is_alive && clock::now() - began > HOLDER_WAIT,
            };
            if gives_up {
                if is_alive {
                    let refusal = Refusal { level, blockers, looked, alive: began };
                    self.state().refusal = Some(refusal);
                }
                return Err(Error::Busy);
            }
            thread::sleep(pause);
            pause = LONGEST_PAUSE.min(pause * 2);
            looked = clock::now();
            blockers = self.try_raise(step)?;
        }
        Ok(())
    }

    fn try_raise(&self, step: Step) -> Result<Vec<Holder>> {
        let mut state = self.state();
        let blockers = state.lock_entry.raise(step)?;
        if blockers.is_empty() {
            state.usage = Use::Locked { has_written: step.level > Level::Shared };
            self.shared.1.notify_one();
        } else if step.is_first && state.lock_entry.claim_if_passed_over(step.level)? {
            // It holds nobody up, so it can stay to watch for its turn.
            state.refusal = None;
        } else {
            self.volume.concede(CONTROL_BLOCK);
        }
        Ok(blockers)
    }
}

impl State {
    fn may_linger(&self, has_written: bool) -> bool {
        let (entry, is_reader) = (&self.lock_entry, |it: Holder| it.level == Level::Shared);
        if !has_written {
            return entry.others().all(is_reader) && !entry.has_hot_journal();
        }
        entry.mine().is_some_and(is_reader) && entry.last_sound.is_some() && entry.is_alone()
    }

    /// Whether the last refusal still stands, given the `blockers` of a look that began at `looked`.
    fn is_refused_again(&mut self, level: Level, blockers: &[Holder], looked: Time) -> bool {
        let Some(mut last) = self.refusal.take_if(|it| it.level == level) else { return false };
        let is_known = |it: &&Holder| last.blockers.iter().any(|known| known.id == it.id);
        let same = Vec::from_iter(blockers.iter().filter(is_known).copied());
        if same.iter().any(|it| !last.blockers.contains(it)) {
            last.alive = last.looked;
        }
        // After its commit, a holder may be gone at any moment.
        let stands = self.lock_entry.files().redo.is_none()
            && same.iter().any(|it| it.blocks(level))
            && looked - last.alive < SIGN_OF_LIFE;
        self.refusal = stands.then_some(Refusal { blockers: same, looked, ..last });
        stands
    }

    /// Takes up a lingering lock again, unless a writer waits. Says whether it did.
    fn resume(&mut self) -> Result<bool> {
        let Use::Lingering(_) = self.usage else { return Ok(false) };
        if clock::now() - self.lock_entry.seen > COURTESY {
            self.lock_entry.refresh()?;
        }
        let is_free = self.lock_entry.others().all(|other| !other.blocks(Level::Shared));
        if is_free && self.lock_entry.confirm().is_ok() {
            self.usage = Use::Locked { has_written: false };
            return Ok(true);
        }
        self.usage = Use::Unlocked;
        match self.lock_entry.lower(false) {
            Err(error) if !error.is_disk_full() => Err(error),
            _ => Ok(false),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        self.state().usage = Use::Closed;
        self.shared.1.notify_one();
        self.keeper.take().into_iter().for_each(Thread::join);
    }
}

/// Shows that the holder lives or keeps its snapshot ahead of the ring's tail, and ends a lingering
/// lock. Errors can wait for the connection's next call, which meets them too.
fn keep(state: &Mutex<State>, changed: &Condvar) {
    let mut state = state.lock();
    loop {
        match state.usage {
            Use::Unlocked => state = changed.wait(state),
            Use::Closed => return drop(state.lock_entry.lower(false)),
            Use::Lingering(until) if clock::now() >= until => {
                state.usage = Use::Unlocked;
                drop(state.lock_entry.lower(false));
            }
            Use::Locked { .. } | Use::Lingering(_) => {
                if let Some(snapshot) = state.snapshot() {
                    drop(snapshot.follow());
                } else if state.lock_entry.show_life().is_err_and(|it| it.is_disk_full()) {
                    drop(state.confirm_or_take_snapshot());
                }
                MutexGuard::unlocked(&mut state, || thread::sleep(LINGER));
            }
        }
    }
}
