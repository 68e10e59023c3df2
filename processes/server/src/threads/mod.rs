//! Which thread runs which lane.
//!
//! Each lane has a thread of its own. Under a light load they would all poll, each with cold
//! caches. So a thread that has polled in vain hands its lane to a sibling that still polls, the
//! **carrier**, and rests. The lane comes back once it waits too much there, or the carrier would
//! sleep or has hung. A thread locks one lane at a time, so one that hangs takes only one with it.

mod carrier;
mod patience;
mod roles;
#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, TryLockError};
use std::thread::{self, Thread};
use std::time::Duration;

use onecopy_net::{Inbox, Poller, Waker};
use onecopy_os::{clock, spin, work};
use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;

use self::patience::{Backoff, ROUNDS_PER_CHANCE};
use self::roles::{GROUP, LaneSet, Role, Roles};
use crate::ServerError;

/// A carried lane that has missed so many ticks goes back to its own thread.
const NEGLECTED_TICKS: u32 = 3;

/// A lane, as the threads see it.
pub trait EventLoop {
    fn poller(&self) -> &Poller;
    /// When it needs a round even if nothing arrives. That is a tick away at most.
    fn deadline(&self) -> Time;
    /// When it last got something for which a caller waits.
    fn last_request(&self) -> Time;
    /// Whether it has a use for idle time.
    fn has_chore(&self) -> bool;
    /// Waits for something to do, but not beyond `limit`, and runs a round.
    fn wait_and_run(&mut self, inbox: &mut Inbox, limit: Time) -> Result<(), ServerError>;
    /// Runs a round with whatever has arrived.
    fn run_now(&mut self, inbox: &mut Inbox) -> Result<(), ServerError>;
    fn close(self) -> Result<(), ServerError>;
}

/// Lanes that may share a thread. They are numbered from zero within it.
struct Group<L> {
    is_ending: Arc<AtomicBool>,
    /// How long a thread polls in vain before it hands its lane over.
    poll: Duration,
    /// The process's number for its first lane.
    first: usize,
    members: Vec<Member<L>>,
    roles: Roles,
    /// How many threads run another's lane, as that one has hung in theirs.
    stand_ins: AtomicUsize,
}

#[repr(align(128))]
struct Member<L> {
    /// `None` once it has ended.
    lane: Mutex<Option<L>>,
    waker: Waker,
    thread: OnceLock<Thread>,
    /// When a carrier last ended a round of it.
    last_carried: AtomicU64,
    backoff: Backoff,
}

/// What the thread of one lane does.
pub struct LaneThread<L> {
    group: Arc<Group<L>>,
    own: usize,
    /// The thread's and not the lane's, so that it stays in this core's cache.
    inbox: Inbox,
    /// It offers its lane only once after each piece of work, even if that comes straight back.
    /// Or two idle threads could pass it to and fro, and never sleep.
    offered_after: Option<Time>,
}

impl<L: EventLoop> LaneThread<L> {
    /// One for each lane, in their order.
    pub fn of_lanes(lanes: Vec<L>, poll: Duration, is_ending: &Arc<AtomicBool>) -> Vec<Self> {
        let (mut lanes, mut threads) = (lanes.into_iter(), Vec::new());
        while lanes.len() > 0 {
            let member = |lane: L| Member {
                waker: lane.poller().waker(),
                last_carried: AtomicU64::new(0),
                backoff: Backoff::default(),
                lane: Some(lane).into(),
                thread: OnceLock::new(),
            };
            let members = Vec::from_iter(lanes.by_ref().take(GROUP).map(member));
            let (is_ending, first, (roles, stand_ins)) =
                (Arc::clone(is_ending), threads.len(), Default::default());
            let group = Arc::new(Group { is_ending, poll, first, members, roles, stand_ins });
            threads.extend((0..group.members.len()).map(|own| Self {
                group: Arc::clone(&group),
                own,
                inbox: Inbox::default(),
                offered_after: None,
            }));
        }
        threads
    }

    /// Serves until the process ends, or a store fails.
    pub fn run(mut self) -> Result<(), ServerError> {
        self.group.members[self.own].thread.get_or_init(thread::current);
        let served = self.serve();
        self.group.send_home(self.own, LaneSet::ALL);
        let lane = self.group.members[self.own].lane.lock().ok().and_then(|mut it| it.take());
        served?;
        lane.ok_or(self.group.panicked(self.own))?.close()
    }

    fn serve(&mut self) -> Result<(), ServerError> {
        while !self.group.is_ending() {
            match self.group.roles.of(self.own) {
                Role::Alone => self.run_alone()?,
                Role::Carrier(_) => carrier::carry(&self.group, self.own, &mut self.inbox)?,
                Role::CarriedBy(carrier) => self.rest(carrier)?,
            }
        }
        Ok(())
    }

    fn run_alone(&mut self) -> Result<(), ServerError> {
        let (group, own) = (&*self.group, self.own);
        let mut lane = group.members[own].lane.lock().map_err(|_| group.panicked(own))?;
        let lane = lane.as_mut().expect("only its own thread ends a lane");
        let mut rounds = 0;
        while group.roles.of(own) == Role::Alone && !group.is_ending() {
            let last_work = lane.poller().last_work();
            let offer_at = Some(last_work + group.poll).filter(|&at| {
                at < lane.poller().awake_until() && self.offered_after != Some(last_work)
            });
            if offer_at.is_some_and(|at| at <= clock::now()) {
                self.offered_after = Some(last_work);
                group.offer(own);
            } else {
                lane.wait_and_run(&mut self.inbox, offer_at.unwrap_or(Time::NEVER))?;
                rounds += u32::from(lane.poller().last_work() != last_work);
            }
            if rounds == ROUNDS_PER_CHANCE {
                rounds = 0;
                group.members[own].backoff.prolong();
            }
        }
        Ok(())
    }

    fn rest(&mut self, carrier: usize) -> Result<(), ServerError> {
        let (group, own, since) = (&*self.group, self.own, clock::now());
        work::pause(since);
        while group.roles.of(own) == Role::CarriedBy(carrier) {
            thread::park_timeout(TICK);
            let last_round = since.max(Time(group.members[own].last_carried.load(Relaxed)));
            if clock::now() - last_round > NEGLECTED_TICKS * TICK {
                group.roles.release(carrier, LaneSet::only(own));
                group.members[own].backoff.start();
                return self.stand_in_for(carrier);
            }
        }
        Ok(())
    }

    /// Runs the carrier's lane for as long as the carrier is stuck in ours.
    fn stand_in_for(&mut self, carrier: usize) -> Result<(), ServerError> {
        let (group, inbox) = (&*self.group, &mut self.inbox);
        group.stand_ins.fetch_add(1, Relaxed);
        while group.with(self.own, |_| Ok(()))?.is_none() && !group.is_ending() {
            if group.with(carrier, |lane| lane.wait_and_run(inbox, Time::NEVER))?.is_none() {
                thread::park_timeout(TICK);
            }
        }
        group.stand_ins.fetch_sub(1, Relaxed);
        Ok(())
    }
}

impl<L: EventLoop> Group<L> {
    fn is_ending(&self) -> bool {
        self.is_ending.load(Relaxed)
    }

    fn panicked(&self, lane: usize) -> ServerError {
        ServerError::LanePanicked(self.first + lane)
    }

    /// `None` if another thread has the lane, or it has ended.
    fn with<T>(
        &self,
        lane: usize,
        work: impl FnOnce(&mut L) -> Result<T, ServerError>,
    ) -> Result<Option<T>, ServerError> {
        match self.members[lane].lane.try_lock() {
            Ok(mut lane) => lane.as_mut().map(work).transpose(),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Poisoned(_)) => Err(self.panicked(lane)),
        }
    }

    /// Hands a lane to the carrier or else to any sibling, if that has just polled in vain too.
    fn offer(&self, lane: usize) {
        if self.members[lane].backoff.skips() {
            return;
        }
        let now = clock::now();
        let has_time =
            |other: usize| now - self.members[other].waker.last_idle() < spin::LONGEST_TURN;
        let siblings = (0..self.members.len()).filter(|&it| it != lane);
        let mut able = siblings.filter(|&it| has_time(it) && self.stand_ins.load(Relaxed) == 0);
        if let Some(carrier) = able.find(|&it| self.roles.hand_over(lane, it)) {
            self.members[carrier].waker.wake();
        }
    }

    /// Gives lanes back to their own threads, if `carrier` has them.
    fn send_home(&self, carrier: usize, lanes: LaneSet) {
        let threads = self.roles.release(carrier, lanes).iter();
        threads.filter_map(|lane| self.members[lane].thread.get()).for_each(Thread::unpark);
    }
}
