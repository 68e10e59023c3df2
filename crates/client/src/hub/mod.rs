//! Shares one runtime among threads, and decides which of them does its I/O.
//!
//! Waking a core takes longer than a RAM hit. So a caller that waits takes the runtime's turns
//! itself, and the background thread listens to the sockets only while no caller does.

mod attendance;
pub(crate) mod background;
mod submissions;
mod wait;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{io, thread};

use attendance::Attendance;
pub(crate) use attendance::watch_sockets;
use onecopy_net::{Poller, Waker};
use onecopy_os::fork::Origin;
use onecopy_os::sync::{Mutex, MutexGuard};
use onecopy_os::{LeaseClock, clock, spin};
use onecopy_protocol::node::Operation;
use onecopy_wire::{Block, BlockAddr, Time};
use submissions::Submissions;
pub(crate) use wait::{Waiter, cooperate};

use crate::runtime::{Recipient, Runtime};
use crate::{Driver, Error, Options, Result};

pub(crate) struct Hub {
    /// In a forked child, nothing else here may be locked, sent through or dropped.
    origin: Origin,
    runtime: Mutex<Runtime>,
    submissions: Submissions,
    /// How many threads need the runtime. Those that only poll give way to them.
    contenders: AtomicUsize,
    /// [`Runtime::deadline`], as of its last unlock.
    deadline: AtomicU64,
    /// The background thread wakes by then, for an operation's deadline.
    alarm: AtomicU64,
    background: Waker,
    /// [`Runtime::trusted_until`], as of its last unlock. [`Time::NEVER`] stands for `None`.
    trusted_until: AtomicU64,
    pub lease_clock: Arc<LeaseClock>,
    pub max_in_flight: usize,
    /// Readable while a socket needs a turn.
    pub sockets: Waker,
    attendance: Attendance,
    /// Where one caller at a time sleeps on the sockets, and what wakes it.
    sentry: Mutex<Poller>,
    sentry_waker: Waker,
    driver: Driver,
    poll: Duration,
}

impl Hub {
    /// `background` wakes the poller that the background thread will wait on.
    pub fn new(
        runtime: Runtime,
        background: Waker,
        options: &Options,
        poll: Duration,
    ) -> io::Result<Self> {
        let sockets = runtime.sockets();
        let sentry = Poller::new(Duration::ZERO)?;
        watch_sockets(sentry.waker(), &sockets)?;
        Ok(Self {
            origin: Origin::here(),
            lease_clock: runtime.lease_clock(),
            runtime: Mutex::new(runtime),
            submissions: Submissions::default(),
            contenders: 0.into(),
            deadline: 0.into(),
            alarm: Time::NEVER.0.into(),
            background: background.clone(),
            trusted_until: 0.into(),
            max_in_flight: options.max_in_flight,
            attendance: Attendance::new(background, sockets.clone())?,
            sockets,
            sentry_waker: sentry.waker(),
            sentry: Mutex::new(sentry),
            driver: options.driver,
            poll,
        })
    }

    /// Whether this process only inherited it through `fork`.
    #[inline]
    pub fn is_inherited(&self) -> bool {
        self.origin.is_inherited()
    }

    pub fn check_origin(&self) -> Result<()> {
        if self.is_inherited() { Err(Error::Inherited) } else { Ok(()) }
    }

    /// As [`Self::with_runtime`], unless it is inherited.
    pub fn with_own_runtime<R>(&self, work: impl FnOnce(&mut Runtime) -> R) -> Option<R> {
        (!self.is_inherited()).then(|| self.with_runtime(work))
    }

    /// Does something with the runtime, and then wakes the callers whose operations that ended.
    pub fn with_runtime<R>(&self, work: impl FnOnce(&mut Runtime) -> R) -> R {
        assert!(!self.is_inherited(), "a child must leave its parent's runtime alone");
        let mut runtime = self.lock();
        // They were called first.
        self.submissions.submit(&mut runtime);
        let result = work(&mut runtime);
        self.unlock(runtime);
        result
    }

    /// Gives the runtime an operation, by the next [`Self::send`] at the latest.
    pub fn submit(&self, addr: BlockAddr, operation: Operation<&Block>, recipient: Recipient) {
        match (self.driver, operation) {
            (Driver::Caller, Operation::Read) => {
                self.submissions.leave((addr, Operation::Read, recipient));
            }
            (Driver::Caller, Operation::Scan) => {
                self.submissions.leave((addr, Operation::Scan, recipient));
            }
            (_, operation) => {
                self.with_runtime(|runtime| runtime.submit(addr, operation, recipient))
            }
        }
    }

    /// Gets what was submitted on its way.
    pub fn send(&self) {
        match self.driver {
            _ if self.is_inherited() => {}
            Driver::Caller => {
                self.submissions.ask_to_send();
                if let Some(runtime) = self.runtime.try_lock() {
                    self.unlock(runtime);
                }
                self.attendance.note_activity();
            }
            Driver::Background => self.attendance.summon(),
        }
    }

    /// Has the background thread send, within milliseconds, what is being held back.
    pub fn send_soon(&self) {
        if !self.is_inherited() {
            self.attendance.note_activity();
        }
    }

    /// Lets the writes in flight end, for at most `patience`. Tells whether they all succeeded.
    pub fn finish_writes(&self, patience: Duration) -> bool {
        let give_up = clock::now() + patience;
        let look = || self.with_runtime(|runtime| (runtime.has_writes(), runtime.failed_writes()));
        let (mut has_writes, failed_before) = look();
        while has_writes && clock::now() < give_up {
            self.send();
            thread::sleep(Duration::from_millis(1));
            has_writes = look().0;
        }
        !has_writes && look().1 == failed_before
    }

    /// Closes the runtime, after which the background thread ends.
    pub fn close(&self) {
        self.with_runtime(Runtime::close);
        self.attendance.summon();
    }

    /// See [`Runtime::trusted_until`].
    pub fn trusted_until(&self) -> Option<Time> {
        Some(Time(self.trusted_until.load(Acquire)))
            .filter(|&until| until != Time::NEVER && !self.is_inherited())
    }

    fn deadline(&self) -> Time {
        Time(self.deadline.load(Relaxed))
    }

    /// Takes a turn, unless another thread is using the runtime or needs to.
    fn try_turn(&self) {
        if self.contenders.load(Relaxed) == 0
            && let Some(mut runtime) = self.runtime.try_lock()
        {
            runtime.turn();
            self.unlock(runtime);
        }
    }

    /// A turn takes microseconds, and a thread that sleeps on the lock loses far more.
    fn lock(&self) -> MutexGuard<'_, Runtime> {
        if let Some(runtime) = self.runtime.try_lock() {
            return runtime;
        }
        self.contenders.fetch_add(1, Relaxed);
        let poll_until = clock::now() + self.poll;
        let runtime = loop {
            if !spin::goes_on(clock::now(), poll_until) {
                break self.runtime.lock();
            }
            if let Some(runtime) = self.runtime.try_lock() {
                break runtime;
            }
        };
        self.contenders.fetch_sub(1, Relaxed);
        runtime
    }

    /// Runs others' submissions, unlocks, and tells whether it woke anyone. No lock ends any other way.
    fn unlock(&self, runtime: MutexGuard<'_, Runtime>) -> bool {
        let mut woke = self.unlock_once(runtime);
        while self.submissions.are_due()
            && let Some(runtime) = self.runtime.try_lock()
        {
            woke |= self.unlock_once(runtime);
        }
        woke
    }

    fn unlock_once(&self, mut runtime: MutexGuard<'_, Runtime>) -> bool {
        self.submissions.run(&mut runtime);
        let wakers = runtime.take_wakers();
        let expiry = runtime.next_expiry();
        self.deadline.store(runtime.deadline().min(expiry).0, Relaxed);
        if expiry.0 < self.alarm.load(Relaxed) {
            self.alarm.store(expiry.0, Relaxed);
            self.background.wake();
        }
        self.trusted_until.store(runtime.trusted_until().unwrap_or(Time::NEVER).0, Release);
        runtime.note_published();
        drop(runtime);
        if wakers.is_empty() {
            return false;
        }
        wakers.into_iter().for_each(std::task::Waker::wake);
        self.sentry_waker.wake();
        true
    }
}
