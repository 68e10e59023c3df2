//! Drives the lanes, on whichever thread has work for them or waits.
//!
//! All lanes' sockets are in one poller. The thread that finds some ready leaves them with their
//! lanes, and serves those one by one. Other waiting threads take some of them off its hands.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use onecopy_os::{clock, spin, work};
use onecopy_wire::Time;

use super::Hub;
use super::handover::{Duties, Handover, Locked};
use super::lane_set::LaneSet;
use crate::runtime::{Job, Runtime};
use crate::sync::AtomicU64;

pub(super) struct Lane {
    pub runtime: Handover<Runtime, Job>,
    /// [`Runtime::deadline`] and [`Runtime::next_expiry`], as of its last unlock.
    deadline: AtomicU64,
    expiry: AtomicU64,
}

impl Lane {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime: Handover::new(runtime), deadline: 0.into(), expiry: Time::NEVER.0.into() }
    }
}

/// What one thread's rounds have led to.
#[derive(Default)]
pub(super) struct Progress {
    /// The lanes that it has asked for something, and must still try.
    pub asked: LaneSet,
    pub has_woken: bool,
}

impl Hub {
    /// Does something with a lane, and then wakes the callers whose operations that ended.
    pub fn with_lane<R>(&self, lane: usize, work: impl FnOnce(&mut Runtime) -> R) -> R {
        assert!(!self.is_inherited(), "a child must leave its parent's lanes alone");
        self.with_held(lane, self.lock(lane), work)
    }

    /// The same, unless another thread has the lane.
    pub fn with_free_lane<R>(
        &self,
        lane: usize,
        work: impl FnOnce(&mut Runtime) -> R,
    ) -> Option<R> {
        Some(self.with_held(lane, self.lanes[lane].runtime.try_lock()?, work))
    }

    fn with_held<R>(
        &self,
        lane: usize,
        mut held: Locked<'_, Runtime, Job>,
        work: impl FnOnce(&mut Runtime) -> R,
    ) -> R {
        let mut progress = Progress::default();
        // They were called first.
        let duties = self.lanes[lane].runtime.collect(&mut held);
        take_in(&mut held);
        let result = work(&mut held.0);
        self.end_round(lane, held, duties, &mut progress);
        if self.lanes[lane].runtime.is_due() {
            progress.asked.insert(lane);
        }
        self.serve(&mut progress);
        result
    }

    /// Does the same with each lane in turn.
    pub fn each_lane<R>(&self, mut work: impl FnMut(&mut Runtime) -> R) -> impl Iterator<Item = R> {
        (0..self.lanes.len()).map(move |lane| self.with_lane(lane, &mut work))
    }

    pub(super) fn ask(&self, lanes: LaneSet, duties: Duties, progress: &mut Progress) {
        lanes.iter().for_each(|lane| self.lanes[lane].runtime.ask(duties));
        progress.asked |= lanes;
    }

    /// Does the I/O that is due and that no other thread is at. Tells whether it woke anyone.
    pub(super) fn take_turn(&self, now: Time) -> bool {
        let mut progress = Progress::default();
        while let Some(lane) = self.offered.take_any() {
            self.serve_lane(lane, &mut progress);
        }
        if !progress.has_woken {
            self.poll_sockets(&mut progress);
        }
        if let Some(due) = self.next_due.take_due(now, self.lanes.iter().map(|it| &it.deadline)) {
            self.ask(due, Duties::TURN, &mut progress);
        }
        let is_idle = !progress.has_woken && progress.asked.is_empty();
        if is_idle && let Some(lane) = self.idle_work.take_any() {
            self.ask(LaneSet::of(lane), Duties::IDLE, &mut progress);
        }
        self.serve(&mut progress);
        progress.has_woken
    }

    /// For the background thread: ends the operations whose time is up.
    pub(super) fn heed_alarm(&self, now: Time) {
        if let Some(due) = self.alarm.take_due(now, self.lanes.iter().map(|it| &it.expiry)) {
            let mut progress = Progress::default();
            self.ask(due, Duties::TURN, &mut progress);
            self.with_admission(&mut progress, |_| {});
            self.serve(&mut progress);
        }
    }

    /// Tries each lane that it has asked for something, unless another thread takes that over.
    pub(super) fn serve(&self, progress: &mut Progress) {
        while !progress.asked.is_empty() {
            let asked = std::mem::take(&mut progress.asked);
            let began = asked.has_several().then(clock::now);
            self.offered.share(asked, |lane| self.serve_lane(lane, progress));
            began.into_iter().for_each(|began| self.divisible_work.add(clock::now() - began));
        }
    }

    /// For the background thread: polls for offered lanes and serves them, for one turn on its
    /// core. Tells how long other threads had that meanwhile.
    pub(super) fn relieve_callers(&self, began: Time) -> Duration {
        let (mut now, mut lost) = (began, Duration::ZERO);
        while now - began < spin::LONGEST_TURN {
            let mut progress = Progress::default();
            if let Some(lane) = self.offered.take_any() {
                work::found();
                self.serve_lane(lane, &mut progress);
                self.divisible_work.add(clock::now() - now);
                self.serve(&mut progress);
            }
            let yielded = clock::now();
            now = spin::give_way(yielded);
            if now - yielded > spin::SHARED_YIELD {
                lost += now - yielded;
            }
        }
        lost
    }

    fn serve_lane(&self, lane: usize, progress: &mut Progress) {
        if self.serve_rounds(lane, progress) {
            self.hand_off(LaneSet::of(lane));
        }
    }

    /// Leaves lanes that have work to the background thread. Once the node is closed that may have
    /// ended, so the caller has them fail what they were left.
    pub(super) fn hand_off(&self, lanes: LaneSet) {
        self.offered.add(lanes);
        self.socket_owner.summon();
        if self.common.is_closed() {
            let mut progress = Progress::default();
            while let Some(lane) = self.offered.take_any() {
                while self.serve_rounds(lane, &mut progress) {}
            }
            self.serve(&mut progress);
        }
    }

    /// Tells whether work is left.
    fn serve_rounds(&self, lane: usize, progress: &mut Progress) -> bool {
        self.lanes[lane].runtime.serve(|mut held, duties| {
            take_in(&mut held);
            self.end_round(lane, held, duties, progress);
        })
    }

    fn poll_sockets(&self, progress: &mut Progress) {
        let Some(mut poller) = self.poller.0.try_lock() else { return };
        let mut found = LaneSet::default();
        match poller.wait(Time::ZERO) {
            Ok(ready) => ready.iter().for_each(|&ready| {
                self.lanes[ready.group()].runtime.leave(Job::Ready(ready));
                found.insert(ready.group());
            }),
            Err(error) => self.common.fail(&error),
        }
        drop(poller);
        self.ask(found, Duties::TURN, progress);
    }

    /// A round takes microseconds, and a thread that sleeps on the lock loses far more.
    fn lock(&self, lane: usize) -> Locked<'_, Runtime, Job> {
        let runtime = &self.lanes[lane].runtime;
        runtime
            .try_lock()
            .or_else(|| spin::until(self.poll, || runtime.try_lock()))
            .unwrap_or_else(|| runtime.lock())
    }

    /// Does the duties, unlocks, and sees to what that led to. No lock ends any other way.
    fn end_round(
        &self,
        index: usize,
        mut held: Locked<'_, Runtime, Job>,
        duties: Duties,
        progress: &mut Progress,
    ) {
        let (lane, runtime) = (&self.lanes[index], &mut held.0);
        if duties.has(Duties::SHED) {
            runtime.shed();
        }
        if duties.has(Duties::TURN) {
            runtime.turn();
        } else if duties.has(Duties::SEND) {
            runtime.flush();
        } else if duties.has(Duties::IDLE) {
            runtime.use_idle_time();
        }
        if runtime.has_idle_work() {
            self.idle_work.add_if_absent(index);
        }
        let (wakers, places) = runtime.end_round();
        let expiry = runtime.next_expiry();
        let deadline = runtime.deadline().min(expiry);
        for (shown, time) in [(&lane.deadline, deadline), (&lane.expiry, expiry)] {
            if shown.load(Relaxed) != time.0 {
                shown.store(time.0, SeqCst);
            }
        }
        drop(held);

        self.next_due.lower(deadline);
        self.set_alarm(expiry);
        if self.room.give_back(places) {
            self.with_admission(progress, |_| {});
        }
        if let Some(debtor) = self.budget.debtor().filter(|_| !self.common.is_closed()) {
            self.ask(LaneSet::of(debtor), Duties::SHED, progress);
        }
        if !wakers.is_empty() {
            progress.has_woken = true;
            wakers.into_iter().for_each(std::task::Waker::wake);
            self.sentry.wake();
        }
    }

    pub(super) fn set_alarm(&self, expiry: Time) {
        if self.alarm.lower(expiry) {
            self.common.background.wake();
        }
    }
}

fn take_in(held: &mut Locked<'_, Runtime, Job>) {
    let (runtime, jobs) = &mut **held;
    runtime.begin_round(clock::now());
    jobs.drain(..).for_each(|job| runtime.take_in(job));
}
