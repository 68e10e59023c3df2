//! Passes the sockets between callers and the background thread, so that a reply wakes nobody else.

use std::cell::Cell;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use onecopy_net::{Poller, Waker};
use onecopy_os::clock;
use onecopy_os::fork::Origin;
use onecopy_os::sync::Mutex;
use onecopy_pool::Padded;
use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::roll::{Listener, Roll};
use crate::options::cores;

/// How often the background thread looks in while the node is in use, and how long a queue's
/// owner or a task may stay away before it takes over.
const NAP: Duration = Duration::from_millis(1);
/// Each look takes a core from a caller that works. So the nap grows to a share of the time for
/// which callers have kept the sockets, up to this.
const LONGEST_NAP: Duration = Duration::from_millis(10);
const NAP_SHARE: u32 = 16;
/// Activity is noted no more often, as all callers would fight over its cache line.
const ACTIVITY_STEP: Duration = Duration::from_micros(100);
/// So many of a crowd poll, and read the others' replies.
const POLLERS_IN_A_CROWD: u32 = 1;
const SOCKETS_KEY: EventData = EventData::new_u64(0);

thread_local!(static ATTENDANTS_HERE: Cell<u32> = const { Cell::new(0) });

/// Whether others count on this thread to read some node's sockets.
pub(crate) fn is_attending() -> bool {
    ATTENDANTS_HERE.get() > 0
}

/// Makes the epoll set `watcher` ready for as long as `sockets` is.
pub(crate) fn watch_sockets(watcher: impl AsFd, sockets: &Waker) -> io::Result<()> {
    Ok(epoll::add(watcher, sockets, SOCKETS_KEY, EventFlags::IN)?)
}

struct Background {
    thread: Waker,
    sockets: Waker,
}

impl Listener for Background {
    fn listen(&self, listens: bool) -> bool {
        let flags = if listens { EventFlags::IN } else { EventFlags::empty() };
        // Changing an entry allocates nothing, and so does not fail.
        epoll::modify(&self.thread, &self.sockets, SOCKETS_KEY, flags).is_ok()
    }
}

pub(super) struct SocketOwner {
    origin: Origin,
    roll: Roll<Background>,
    background: Waker,
    /// More waiters than this would take each other's cores by polling.
    crowd: u32,
    /// When a caller last sent something or attended.
    last_activity: Padded<AtomicU64>,
    /// When the background thread last looked in and had the sockets, or dozed.
    last_needed: AtomicU64,
    /// The background thread sleeps for longer than a nap.
    dozing: AtomicBool,
    summoned: AtomicBool,
}

impl SocketOwner {
    pub fn new(background: Waker, sockets: Waker) -> io::Result<Self> {
        watch_sockets(&background, &sockets)?;
        Ok(Self {
            origin: Origin::here(),
            roll: Roll::new(Background { thread: background.clone(), sockets }),
            background,
            crowd: (cores() as u32 / 2).max(1),
            last_activity: Padded::default(),
            last_needed: 0.into(),
            dozing: false.into(),
            summoned: false.into(),
        })
    }

    /// Whether a caller that must wait should poll, or rather leave that to others and sleep.
    pub fn wants_poller(&self) -> bool {
        let count = self.roll.count();
        count.attendants < POLLERS_IN_A_CROWD || count.attendants + count.dependants < self.crowd
    }

    pub fn is_crowded(&self) -> bool {
        self.roll.count().dependants > self.crowd
    }

    /// Takes the sockets from the background thread. A caller that will be `back_soon` keeps them
    /// for a nap after it leaves, unless others depend on them.
    pub fn attend(&self, back_soon: bool) -> Attendant<'_> {
        self.roll.attend();
        ATTENDANTS_HERE.set(ATTENDANTS_HERE.get() + 1);
        Attendant { socket_owner: self, back_soon }
    }

    /// Makes sure that another thread reads the caller's replies.
    pub fn depend(&self) -> Dependant<'_> {
        self.roll.depend();
        Dependant(self)
    }

    pub fn note_activity(&self, now: Time) {
        if now - Time(self.last_activity.0.load(SeqCst)) >= ACTIVITY_STEP {
            self.last_activity.0.store(now.0, SeqCst);
        }
        if self.dozing.load(SeqCst) && self.dozing.swap(false, SeqCst) {
            self.background.wake();
        }
    }

    /// Has the background thread take a turn now, and poll for what follows.
    pub fn summon(&self) {
        self.summoned.store(true, SeqCst);
        self.background.wake();
    }

    pub fn take_summons(&self) -> bool {
        self.summoned.swap(false, SeqCst)
    }

    pub fn background_listens(&self) -> bool {
        self.roll.background_listens()
    }

    /// For the background thread, before it waits: takes the sockets if their last attendant has
    /// not come back, and tells when to look in again. A caller that has the sockets meets the
    /// lanes' `deadline` too, so waking for that would only contend for their locks.
    pub fn look_in(&self, now: Time, deadline: impl FnOnce() -> Time) -> Time {
        // Set first, so that a caller either sees this or has its activity seen.
        self.dozing.store(true, SeqCst);
        let quiet = now - Time(self.last_activity.0.load(SeqCst));
        if quiet >= NAP {
            self.roll.hand_back();
        }
        let listens = self.background_listens();
        if listens || quiet >= TICK {
            self.last_needed.store(now.0, Relaxed);
        }
        if quiet >= TICK {
            return deadline().min(now + TICK);
        }
        self.dozing.store(false, SeqCst);
        let kept = now - Time(self.last_needed.load(Relaxed));
        let nap = (kept / NAP_SHARE).clamp(NAP, LONGEST_NAP);
        if listens { deadline().min(now + nap) } else { now + nap }
    }
}

/// A caller that listens to the sockets.
pub(super) struct Attendant<'a> {
    socket_owner: &'a SocketOwner,
    back_soon: bool,
}

impl Attendant<'_> {
    pub fn is_alone(&self) -> bool {
        self.socket_owner.roll.count().attendants == 1
    }
}

impl Drop for Attendant<'_> {
    fn drop(&mut self) {
        ATTENDANTS_HERE.set(ATTENDANTS_HERE.get() - 1);
        if !self.socket_owner.origin.is_inherited() {
            self.socket_owner.note_activity(clock::now());
            self.socket_owner.roll.leave(self.back_soon);
        }
    }
}

/// A caller that waits without listening.
pub(super) struct Dependant<'a>(&'a SocketOwner);

impl Drop for Dependant<'_> {
    fn drop(&mut self) {
        if !self.0.origin.is_inherited() {
            self.0.roll.stop_depending();
        }
    }
}

/// Where one caller at a time sleeps on the sockets.
pub(super) struct Sentry {
    poller: Mutex<Poller>,
    waker: Waker,
    is_posted: AtomicBool,
}

impl Sentry {
    pub fn trial(&self, sockets: &Waker, background: &Waker) {
        static OFF: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
        let sets = [(b'N', &self.waker, EventFlags::IN), (b'M', background, EventFlags::empty())];
        for (off, (letter, set, flags)) in OFF.iter().zip(sets) {
            let wanted = onecopy_wire::trial::on(letter);
            if off.load(Relaxed) != wanted && off.swap(wanted, Relaxed) != wanted {
                let _ = match wanted {
                    true => epoll::delete(set, sockets),
                    false => epoll::add(set, sockets, SOCKETS_KEY, flags),
                };
            }
        }
    }

    pub fn new(sockets: &Waker) -> io::Result<Self> {
        let poller = Poller::new(Duration::ZERO)?;
        watch_sockets(poller.waker(), sockets)?;
        Ok(Self { waker: poller.waker(), poller: Mutex::new(poller), is_posted: false.into() })
    }

    /// Sleeps unless it `is_done`. Tells whether the place was free.
    pub fn sleep(&self, until: Time, is_done: impl FnOnce() -> bool) -> bool {
        let Some(mut poller) = self.poller.try_lock() else { return false };
        self.is_posted.store(true, SeqCst);
        let has_slept = is_done() || poller.wait(until).is_ok();
        self.is_posted.store(false, SeqCst);
        has_slept
    }

    /// Call it after making some caller done.
    pub fn wake(&self) {
        if self.is_posted.load(SeqCst) {
            self.waker.wake();
        }
    }
}
