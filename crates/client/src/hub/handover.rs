//! A lock whose holder does the work that others leave for it.
//!
//! Callers that each waited for a lane would pass it from core to core, and make a system call for
//! each request. This way one thread sends for all of them, and nobody waits to ask.

use std::mem;
use std::ops::BitOr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;

use onecopy_pool::Padded;

use crate::sync::{AtomicU32, Mutex, MutexGuard};

/// After so many rounds for others, a caller must get on with its own work.
const MOST_ROUNDS: usize = 4;

/// What the holder is asked to do, besides taking the jobs in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Duties(u32);

impl Duties {
    pub const SEND: Self = Self(1);
    pub const TURN: Self = Self(2);
    pub const SHED: Self = Self(4);
    pub const IDLE: Self = Self(8);

    pub fn has(self, duty: Self) -> bool {
        self.0 & duty.0 != 0
    }
}

impl BitOr for Duties {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

struct Left<J> {
    /// Each has a place among the operations in flight, or stands for a socket or a caller's call.
    jobs: Mutex<Vec<J>>,
    duties: AtomicU32,
}

pub(super) struct Handover<T, J> {
    left: Padded<Left<J>>,
    /// With room for the jobs that are being taken in.
    held: Padded<Mutex<(T, Vec<J>)>>,
}

pub(super) type Locked<'a, T, J> = MutexGuard<'a, (T, Vec<J>)>;

impl<T, J> Handover<T, J> {
    pub fn new(value: T) -> Self {
        let left = Left { jobs: Mutex::new(Vec::new()), duties: 0.into() };
        Self { left: Padded(left), held: Padded(Mutex::new((value, Vec::new()))) }
    }

    /// The next holder gets it, before any later one.
    pub fn leave(&self, job: J) {
        self.left.0.jobs.lock().push(job);
    }

    /// Try the lock after this. If that fails, its holder will see [`Self::is_due`].
    pub fn ask(&self, duties: Duties) {
        self.left.0.duties.fetch_or(duties.0, SeqCst);
        fence(SeqCst);
    }

    /// To be asked after each unlock.
    pub fn is_due(&self) -> bool {
        fence(SeqCst);
        self.left.0.duties.load(SeqCst) != 0
    }

    /// Unless another thread holds it, gives it to `round` with what was left, for as long as more is
    /// asked. Tells whether it stopped early, and so left that to the caller.
    pub fn serve(&self, mut round: impl FnMut(Locked<'_, T, J>, Duties)) -> bool {
        for _ in 0..MOST_ROUNDS {
            let Some(mut held) = self.try_lock() else { return false };
            let duties = self.collect(&mut held);
            round(held, duties);
            if !self.is_due() {
                return false;
            }
        }
        true
    }

    pub fn try_lock(&self) -> Option<Locked<'_, T, J>> {
        self.held.0.try_lock()
    }

    pub fn lock(&self) -> Locked<'_, T, J> {
        self.held.0.lock()
    }

    /// Takes the duties, and then the jobs that were left before them into `held`.
    pub fn collect(&self, held: &mut Locked<'_, T, J>) -> Duties {
        let Left { jobs, duties } = &self.left.0;
        let duties = if duties.load(Relaxed) == 0 { 0 } else { duties.swap(0, SeqCst) };
        assert!(held.1.is_empty(), "the last jobs were taken in");
        mem::swap(&mut *jobs.lock(), &mut held.1);
        Duties(duties)
    }
}
