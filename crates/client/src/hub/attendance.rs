//! Keeps track of who listens to the sockets, so that someone always does and a reply wakes
//! nobody else.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use onecopy_net::Waker;
use onecopy_os::clock;
use onecopy_os::fork::Origin;
use onecopy_os::sync::Mutex;
use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;
use rustix::event::epoll::{self, EventData, EventFlags};

/// How often the background thread looks in while the node is in use, and how long a queue's
/// owner or a task may stay away before it takes over.
const NAP: Duration = Duration::from_millis(1);
/// Each look takes a core from a caller that works. So the nap grows to a share of the time for
/// which callers have kept the sockets, up to this.
const LONGEST_NAP: Duration = Duration::from_millis(10);
const NAP_SHARE: u32 = 16;
const SOCKETS_KEY: EventData = EventData::new_u64(0);

/// Makes the epoll set `watcher` ready for as long as `sockets` is.
pub(crate) fn watch_sockets(watcher: impl AsFd, sockets: &Waker) -> io::Result<()> {
    Ok(epoll::add(watcher, sockets, SOCKETS_KEY, EventFlags::IN)?)
}

struct Roll {
    /// Callers that are taking turns, or asleep on the sockets.
    attendants: usize,
    /// Parked threads and pending futures, whose replies someone else must read.
    dependants: usize,
    background_listens: bool,
    /// When the background thread last looked in and had the sockets, or dozed.
    last_needed: Time,
}

pub(super) struct Attendance {
    origin: Origin,
    roll: Mutex<Roll>,
    background: Waker,
    sockets: Waker,
    /// When a caller last sent something or attended.
    last_activity: AtomicU64,
    /// The background thread sleeps for longer than a nap.
    dozing: AtomicBool,
    summoned: AtomicBool,
}

impl Attendance {
    pub fn new(background: Waker, sockets: Waker) -> io::Result<Self> {
        watch_sockets(&background, &sockets)?;
        Ok(Self {
            origin: Origin::here(),
            roll: Mutex::new(Roll {
                attendants: 0,
                dependants: 0,
                background_listens: true,
                last_needed: Time::ZERO,
            }),
            background,
            sockets,
            last_activity: 0.into(),
            dozing: false.into(),
            summoned: false.into(),
        })
    }

    /// Takes the sockets from the background thread. A caller that will be `back_soon` keeps them
    /// for a nap after it leaves, unless others depend on them.
    pub fn attend(&self, back_soon: bool) -> Attendant<'_> {
        let mut roll = self.roll.lock();
        roll.attendants += 1;
        self.set_listening(&mut roll, false);
        Attendant { attendance: self, back_soon }
    }

    /// Makes sure that another thread reads the caller's replies.
    pub fn depend(&self) -> Dependant<'_> {
        let mut roll = self.roll.lock();
        roll.dependants += 1;
        self.hand_back(&mut roll);
        Dependant(self)
    }

    pub fn note_activity(&self) {
        self.last_activity.store(clock::now().0, SeqCst);
        if self.dozing.load(SeqCst) && self.dozing.swap(false, SeqCst) {
            self.background.wake();
        }
    }

    /// Has the background thread take a turn now, and poll for what follows.
    pub fn summon(&self) {
        self.summoned.store(true, Relaxed);
        self.background.wake();
    }

    pub fn take_summons(&self) -> bool {
        self.summoned.swap(false, Relaxed)
    }

    /// For the background thread, before it waits: takes the sockets if their last attendant has
    /// not come back, and tells when to look in again. A caller that has the sockets meets the
    /// runtime's `deadline` too, so waking for that would only contend for the lock.
    pub fn look_in(&self, now: Time, deadline: Time) -> Time {
        // Set first, so that a caller either sees this or has its activity seen.
        self.dozing.store(true, SeqCst);
        let quiet = now - Time(self.last_activity.load(SeqCst));
        let mut roll = self.roll.lock();
        if quiet >= NAP {
            self.hand_back(&mut roll);
        }
        if roll.background_listens || quiet >= TICK {
            roll.last_needed = now;
        }
        if quiet >= TICK {
            return deadline;
        }
        self.dozing.store(false, SeqCst);
        let nap = ((now - roll.last_needed) / NAP_SHARE).clamp(NAP, LONGEST_NAP);
        if roll.background_listens { deadline.min(now + nap) } else { now + nap }
    }

    fn hand_back(&self, roll: &mut Roll) {
        if roll.attendants == 0 {
            self.set_listening(roll, true);
        }
    }

    fn set_listening(&self, roll: &mut Roll, listens: bool) {
        let flags = if listens { EventFlags::IN } else { EventFlags::empty() };
        // Changing an entry allocates nothing, and so does not fail.
        if roll.background_listens != listens
            && epoll::modify(&self.background, &self.sockets, SOCKETS_KEY, flags).is_ok()
        {
            roll.background_listens = listens;
        }
    }
}

/// A caller that listens to the sockets.
pub(super) struct Attendant<'a> {
    attendance: &'a Attendance,
    back_soon: bool,
}

impl Attendant<'_> {
    pub fn is_alone(&self) -> bool {
        self.attendance.roll.lock().attendants == 1
    }
}

impl Drop for Attendant<'_> {
    fn drop(&mut self) {
        if self.attendance.origin.is_inherited() {
            return;
        }
        self.attendance.note_activity();
        let mut roll = self.attendance.roll.lock();
        roll.attendants -= 1;
        if !self.back_soon || roll.dependants > 0 {
            self.attendance.hand_back(&mut roll);
        }
    }
}

/// A caller that waits without listening.
pub(super) struct Dependant<'a>(&'a Attendance);

impl Drop for Dependant<'_> {
    fn drop(&mut self) {
        if !self.0.origin.is_inherited() {
            self.0.roll.lock().dependants -= 1;
        }
    }
}
