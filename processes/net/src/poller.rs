//! Waits for sockets, a deadline or another thread.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use onecopy_wire::Time;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use onecopy_os::{Bell, clock, spin, work};

use crate::chores::{Allowance, Chore};
use crate::wakefulness::Wakefulness;

/// The most sources that one wait reports. The kernel rotates through the rest.
const MAX_READY: usize = 256;
/// The key of the poller's own timer and bell, which it never reports.
const OWN_KEY: u64 = u64::MAX;
/// A yield that lasts longer has let another thread run.
const QUICK_YIELD: Duration = Duration::from_micros(5);
const NO_TIME: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

/// A source that can make progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ready {
    /// The key that it is watched under.
    pub key: u64,
    pub(crate) readable: bool,
    pub(crate) writable: bool,
    pub(crate) has_ended: bool,
}

impl Ready {
    /// That of its link's [`crate::Links::in_group`].
    pub fn group(&self) -> usize {
        (self.key >> (u64::BITS - crate::links::GROUP_BITS)) as usize
    }
}

struct Shared {
    epoll: OwnedFd,
    bell: Bell,
    state: Wakefulness,
    /// When the loop last found nothing to do.
    last_idle: AtomicU64,
}

/// Ends a [`Poller::wait`] from any thread.
#[derive(Clone)]
pub struct Waker(Arc<Shared>);

impl Waker {
    /// Ends the current wait, or else the next. It makes a system call only if the poller sleeps.
    pub fn wake(&self) {
        if self.0.state.wake() {
            self.0.bell.ring();
        }
    }

    /// When its loop last found nothing to do.
    pub fn last_idle(&self) -> Time {
        Time(self.0.last_idle.load(Ordering::Relaxed))
    }

    pub(crate) fn note_idle(&self, now: Time) {
        self.0.last_idle.store(now.0, Ordering::Relaxed);
    }

    pub(crate) fn is_woken(&self) -> bool {
        self.0.state.is_woken()
    }

    pub(crate) fn epoll(&self) -> &OwnedFd {
        &self.0.epoll
    }
}

/// One event loop's wait.
pub struct Poller {
    shared: Arc<Shared>,
    timer: OwnedFd,
    timer_set_for: Time,
    spin: Duration,
    last_work: Time,
    /// When the thread last had its core back, after a yield or a sleep.
    turn_began: Time,
    last_shared: Time,
    allowance: Allowance,
    /// Until then, chores are no reason to stay awake.
    crowded_until: Time,
    ready: Vec<Ready>,
}

impl Poller {
    /// A poller that spins for `spin` after each [`Self::stay_awake`].
    pub fn new(spin: Duration) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let bell = Bell::new()?;
        // Unlike a timeout on the wait, a timer has no slack and stays set across many sleeps.
        let timer = time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        watch_edges(&epoll, &bell, OWN_KEY)?;
        watch_edges(&epoll, &timer, OWN_KEY)?;
        Ok(Self {
            shared: Arc::new(Shared {
                epoll,
                bell,
                state: Wakefulness::default(),
                last_idle: 0.into(),
            }),
            timer,
            timer_set_for: Time::ZERO,
            spin,
            last_work: Time::ZERO,
            turn_began: Time::ZERO,
            last_shared: Time::ZERO,
            allowance: Allowance::default(),
            crowded_until: Time::ZERO,
            ready: Vec::with_capacity(MAX_READY),
        })
    }

    /// A handle for other threads.
    pub fn waker(&self) -> Waker {
        Waker(self.shared.clone())
    }

    /// Reports `source` under `key` once each time that something arrives on it. No link has such
    /// a key.
    pub fn watch(&self, source: impl AsFd, key: u16) -> io::Result<()> {
        Ok(watch_edges(&self.shared.epoll, source, key.into())?)
    }

    /// Notes real work, after which more is likely. Heartbeats and timers should not call this, so
    /// that an idle process sleeps.
    pub fn stay_awake(&mut self, now: Time) {
        self.last_work = now;
        work::found();
    }

    /// When [`Self::stay_awake`] was last called.
    pub fn last_work(&self) -> Time {
        self.last_work
    }

    /// Until when it polls, if no more work comes.
    pub fn awake_until(&self) -> Time {
        self.last_work + self.spin
    }

    /// The sources that are ready now. If there are none, it may take a step of a chore.
    pub fn look<C: Chore>(&mut self, deadline: Time, chore: &mut C) -> io::Result<&[Ready]> {
        self.ready.clear();
        self.collect(Some(&NO_TIME))?;
        if self.ready.is_empty() && chore.is_due() && clock::now() + C::STEP < deadline {
            self.try_step(clock::now(), chore)?;
        }
        Ok(self.end_wait())
    }

    /// The sources that have become ready during a round. A wake-up is left for the next wait.
    pub fn glance(&mut self) -> io::Result<&[Ready]> {
        self.ready.clear();
        self.collect(Some(&NO_TIME))?;
        Ok(&self.ready)
    }

    /// Returns once a source is ready, a [`Waker`] was called or `deadline` has come.
    pub fn wait(&mut self, deadline: Time) -> io::Result<&[Ready]> {
        self.wait_exactly(Time::NEVER, deadline)
    }

    /// As [`Self::wait`] for the earlier of two deadlines. A sleep ends tens of microseconds late,
    /// so the last stretch before `exact` is spent spinning.
    pub fn wait_exactly(&mut self, exact: Time, rough: Time) -> io::Result<&[Ready]> {
        self.wait_doing(exact, rough, &mut ())
    }

    /// As [`Self::wait_exactly`], and meanwhile does a chore.
    pub fn wait_doing<C: Chore>(
        &mut self,
        exact: Time,
        rough: Time,
        chore: &mut C,
    ) -> io::Result<&[Ready]> {
        self.ready.clear();
        self.end_long_turn();
        self.collect(Some(&NO_TIME))?;
        while self.ready.is_empty() && !self.shared.state.is_woken() {
            let now = clock::now();
            let spin_from = self.spin_from(now, exact);
            if now >= exact.min(rough) {
                break;
            } else if chore.is_due()
                && now + C::STEP < exact
                && (spin::pays(now) && now >= spin_from.min(self.crowded_until)
                    || self.allowance.is_left(now))
            {
                self.try_step(now, chore)?;
            } else if now >= spin_from {
                self.give_way(now);
                self.collect(Some(&NO_TIME))?;
            } else {
                work::pause(now);
                self.sleep(spin_from.min(rough))?;
            }
            self.shared.last_idle.store(self.turn_began.0, Ordering::Relaxed);
        }
        Ok(self.end_wait())
    }

    fn end_wait(&self) -> &[Ready] {
        if !self.ready.is_empty() {
            work::found();
        }
        self.shared.state.end_wait();
        &self.ready
    }

    /// Other threads on this core go first. If any had work, a step comes out of the allowance.
    fn try_step(&mut self, mut now: Time, chore: &mut impl Chore) -> io::Result<()> {
        let mut is_crowded = true;
        if spin::pays(now) {
            self.give_way(now);
            is_crowded = self.turn_began - now > QUICK_YIELD;
            now = self.turn_began;
            self.collect(Some(&NO_TIME))?;
        } else {
            self.turn_began = now;
        }
        if is_crowded {
            self.crowded_until = now + spin::LONGEST_TURN;
        }
        let is_idle = self.ready.is_empty() && !self.shared.state.is_woken();
        if is_idle && (!is_crowded || self.allowance.is_left(now)) {
            chore.step();
            work::found();
            if is_crowded {
                self.allowance.spend(now, clock::now());
            }
            self.collect(Some(&NO_TIME))?;
        }
        Ok(())
    }

    fn end_long_turn(&mut self) {
        if self.spin.is_zero() {
            return;
        }
        let now = clock::now();
        work::next_turn(now, now);
        if now - self.turn_began >= spin::LONGEST_TURN && spin::pays(now) {
            self.give_way(now);
        }
    }

    /// Offers the core to other threads, and says whether any had work. [`Self::ready`] may grow.
    pub fn let_others_work(&mut self) -> io::Result<bool> {
        let before = self.last_shared;
        if !self.spin.is_zero() && spin::pays(clock::now()) {
            self.give_way(clock::now());
            self.collect(Some(&NO_TIME))?;
            self.end_wait();
        }
        Ok(self.last_shared != before)
    }

    /// What the last wait found.
    pub fn ready(&self) -> &[Ready] {
        &self.ready
    }

    /// When another thread last did real work while this one gave way.
    pub fn last_shared(&self) -> Time {
        self.last_shared
    }

    /// Lets other loops on this core run now, between two pieces of work that can wait.
    pub fn step_aside(&mut self) {
        let now = clock::now();
        if !self.spin.is_zero() && spin::pays(now) {
            self.give_way(now);
            work::found();
        }
    }

    fn give_way(&mut self, now: Time) {
        self.turn_began = spin::give_way(now);
        if self.turn_began - now > spin::SHARED_YIELD {
            self.last_shared = self.turn_began;
        }
    }

    /// When to start spinning. Until then the thread may sleep.
    fn spin_from(&self, now: Time, exact: Time) -> Time {
        if !spin::pays(now) {
            exact
        } else if now < self.awake_until() {
            now
        } else {
            Time(exact.0.saturating_sub(self.spin.as_nanos() as u64))
        }
    }

    fn sleep(&mut self, deadline: Time) -> io::Result<()> {
        if deadline != self.timer_set_for {
            let once = Itimerspec { it_interval: NO_TIME, it_value: clock::timespec(deadline) };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.timer_set_for = deadline;
        }
        if self.shared.state.begin_sleep() {
            self.collect(None)?;
            self.shared.state.end_sleep();
            self.turn_began = clock::now();
        }
        Ok(())
    }

    fn collect(&mut self, timeout: Option<&Timespec>) -> io::Result<()> {
        let mut room = [const { MaybeUninit::uninit() }; MAX_READY];
        let events = match epoll::wait(&self.shared.epoll, &mut room, timeout) {
            Ok((events, _)) => events,
            Err(Errno::INTR) => return Ok(()),
            Err(errno) => return Err(errno.into()),
        };
        // An error or a hang-up shows itself to whichever call comes next.
        let ended = EventFlags::ERR | EventFlags::HUP;
        let ready = events.iter().map(|&epoll::Event { flags, data, .. }| Ready {
            key: data.u64(),
            readable: flags.intersects(EventFlags::IN | ended),
            has_ended: flags.intersects(EventFlags::RDHUP | ended),
            writable: flags.intersects(EventFlags::OUT | ended),
        });
        self.ready.extend(ready.filter(|ready| ready.key != OWN_KEY));
        Ok(())
    }
}

/// Readable while a source is ready, so that a thread can sleep without holding the poller.
impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.epoll.as_fd()
    }
}

/// Edge-triggered, so the source need never be read.
fn watch_edges(epoll: &OwnedFd, source: impl AsFd, key: u64) -> Result<(), Errno> {
    epoll::add(epoll, source, EventData::new_u64(key), EventFlags::IN | EventFlags::ET)
}
