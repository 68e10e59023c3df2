//! How many requests of one kind a lane lets its nodes keep open: a bounded time of work.
//!
//! A write is open until both disks have it. So one measure finds whichever is the slowest: a disk,
//! the link between them, or a processor. The witness takes no longer for more writes, and is left out.

use std::time::Duration;

use onecopy_protocol::meter::{Meter, Work};
use onecopy_protocol::timing::{LEASE, TICK};
use onecopy_wire::Time;
use onecopy_wire::activity::Waits;

use super::cut::{Cut, Finding};
use super::{LIGHT, OVERDUE};

/// The work that is let in.
const QUEUE_TIME: Duration = Duration::from_millis(200);
/// At so many times its unloaded wait, a device has nearly its top rate.
const KNEE: f64 = 8.0;
/// While a light volume would wait behind them, requests may take only so many times that wait. Less
/// would leave a heavy volume far under half of a slow disk. See journal/neighbours.md.
const BESIDE_LIGHT: f64 = 4.0;
/// The least credit that a lane gives out.
pub(super) const LEAST: f64 = 2.0;
/// How often a lasting queue is drained, to see whether the unloaded wait has grown.
const DRAIN_GAP: Duration = Duration::from_secs(20);
/// Until a rate is known.
const FIRST: f64 = 128.0;

/// What one or several lanes ask of the disk that they share.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LaneLoad {
    /// At the busiest of them.
    open: f64,
    has_light_volume: bool,
    /// What those that ration give out, and what their nodes want.
    credit: f64,
    demand: f64,
}

impl LaneLoad {
    pub(super) fn and(self, other: Self) -> Self {
        let (credit, demand) = (self.credit + other.credit, self.demand + other.demand);
        let has_light_volume = self.has_light_volume || other.has_light_volume;
        Self { open: self.open.max(other.open), has_light_volume, credit, demand }
    }
}

#[derive(Clone, Copy, Default)]
struct Ration {
    credit: f64,
    demand: f64,
    /// When the credit last followed a wait.
    followed: Time,
}

/// What is asked of a lane at one tick.
pub(super) struct Pressure {
    /// The requests that are open here or wait in nodes.
    pub demand: f64,
    /// How many flows have any.
    pub flows: usize,
    pub has_light_volume: bool,
    pub siblings: LaneLoad,
    /// Calls have waited for [`OVERDUE`].
    pub is_overdue: bool,
    /// The time by the wall clock.
    pub wall: Time,
    /// This server's disk has a queue, of any lanes' or servers' work, and is as quick as ever.
    pub disk_is_loaded: bool,
}

impl Pressure {
    /// Whether a light volume waits behind a heavy one at this disk.
    fn is_shared(&self) -> bool {
        self.has_light_volume || self.siblings.has_light_volume
    }
}

#[derive(Default)]
pub(super) struct Budget {
    /// Bounds the memory that requests take, however quick the device.
    most: f64,
    meter: Meter,
    metered: Time,
    work: Work,
    /// The last tick, and the sum of all waits by then.
    observed: (Time, Duration),
    /// The mean wait of the last requests that ended, and when they did.
    wait: (Duration, Time),
    /// How many were open at the last tick, or in the mean since the one before.
    open: f64,
    /// When it last had a queue.
    loaded: Time,
    unloaded_wait: Option<Duration>,
    cut: Option<Cut>,
    /// Since when the demand has been over the limit.
    short_since: Option<Time>,
    ration: Option<Ration>,
    is_draining: bool,
    drained_until: Time,
    may_time_out: bool,
    has_light_volume: bool,
}

impl Budget {
    pub fn new(most: u16) -> Self {
        Self { most: most.into(), ..Self::default() }
    }

    pub fn load(&self) -> LaneLoad {
        let Ration { credit, demand, .. } = self.ration.unwrap_or_default();
        let Self { open, has_light_volume, .. } = *self;
        LaneLoad { open, has_light_volume, credit, demand }
    }

    pub fn is_rationed(&self) -> bool {
        self.ration.is_some()
    }

    pub fn may_time_out(&self) -> bool {
        self.may_time_out
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// The credit that it gives out, unless it drains.
    pub fn credit(&self) -> f64 {
        self.ration.map_or_else(|| self.done_in(self.target(false)), |it| it.credit)
    }

    /// Takes the waits of all that have ever ended, and how many are open.
    pub fn observe(&mut self, now: Time, waits: &Waits, open: usize, pressure: &Pressure) {
        let (then, before) = std::mem::replace(&mut self.observed, (now, waits.total()));
        let (passed, waited) = (now - then, waits.total().saturating_sub(before));
        let ended = waits.count() - self.work.done;
        self.work.done += ended;
        self.work.busy += if open > 0 { passed } else { passed.min(waited) };
        // Or the meter would remember only the last batch of a slow device, however small.
        if now - self.metered >= self.unloaded_wait.unwrap_or_default() {
            self.meter.note(now, self.work);
            self.metered = now;
        }
        let wait = waited.div_f64(ended.max(1) as f64);
        self.open = waited.div_duration_f64(passed.max(wait)).max(open as f64);
        if self.is_loaded(pressure) {
            self.loaded = now;
        }
        if ended > 0 {
            let is_busy = self.is_rationed() || pressure.is_shared();
            self.learn(wait, then - self.loaded, is_busy);
            self.wait = (wait, now);
            match pressure.disk_is_loaded || self.has_just_drained() || wait <= self.target(false) {
                true => self.cut = None,
                false => self.try_cut(now, ended, wait),
            }
        }
    }

    /// A drain lowers every rate for a moment, which says nothing of the device.
    fn has_just_drained(&self) -> bool {
        self.observed.0 < self.drained_until
    }

    /// A wait that is too long may be no queue, and less credit would then only lower the rate.
    fn try_cut(&mut self, now: Time, ended: u64, wait: Duration) {
        let Some(cut) = &mut self.cut else {
            // Other lanes and servers keep a queue by their own measure, which may be a little longer.
            let is_far_too_long = wait > self.times_unloaded(KNEE) * 3 / 2;
            let open = self.open.clamp(2.0 * LEAST, self.most);
            self.cut = is_far_too_long.then(|| Cut::new(now, open, wait));
            return;
        };
        let Some(finding) = cut.observe(now, ended, wait) else { return };
        if let Finding::Slower(alone) = finding {
            self.unloaded_wait = self.unloaded_wait.max(Some(alone));
            // Twice what was open, as it may now take twice that wait.
            self.ration.iter_mut().for_each(|it| it.credit = 4.0 * cut.credit());
        }
        self.cut = None;
    }

    /// Light callers are not held back, so their requests stay when the queue is drained.
    /// The least credit counts as a drain if the wait that is left is too long for their queue.
    fn is_loaded(&self, pressure: &Pressure) -> bool {
        let has_slowed = self.ration.is_some_and(|it| it.credit <= LEAST)
            && self.unloaded_wait.is_some_and(|it| self.wait.0 > it.mul_f64(LEAST + LIGHT));
        let few = if self.is_draining || has_slowed { LEAST + LIGHT } else { LEAST };
        self.open.max(pressure.siblings.open).round() > few
    }

    /// A pause makes one wait long, so only two in turn show that the device has become slower. While
    /// it `is_busy`, a lone write waits for another lane's commit, and at first for all their queues.
    fn learn(&mut self, wait: Duration, unloaded_for: Duration, is_busy: bool) {
        let Some(known) = self.unloaded_wait.or((unloaded_for > wait).then_some(wait)) else {
            return;
        };
        let commits = if is_busy { 2 } else { 1 };
        let slower =
            Some(wait.min(self.wait.0) / commits).filter(|_| unloaded_for > commits * wait);
        let shown = wait.min(known.max(slower.unwrap_or_default()));
        let weight = shown.saturating_sub(known).div_duration_f64(QUEUE_TIME).clamp(0.25, 1.0);
        self.unloaded_wait = Some(known.mul_f64(1.0 - weight) + shown.mul_f64(weight));
    }

    /// Begins to ration once a queue has stood for a while, and ends when all can have what they want.
    pub fn revise(&mut self, now: Time, pressure: &Pressure) {
        self.has_light_volume = pressure.has_light_volume;
        if !self.has_just_drained() {
            let in_time = self.meter.rate().map(|rate| rate * (2 * OVERDUE).as_secs_f64());
            self.may_time_out = in_time.is_some_and(|it| pressure.demand > it);
        }
        self.may_time_out |= pressure.is_overdue;
        let target = self.target(pressure.is_shared() && !self.may_time_out);
        let demand = pressure.demand.max(self.open);
        let halved = self.cut.as_ref().map(Cut::credit);
        let least = halved.unwrap_or_else(|| self.done_in(target).max(self.floor(pressure)));
        let Some(Ration { credit, followed, .. }) = self.ration else {
            self.short_since = (demand > least).then(|| self.short_since.unwrap_or(now));
            // Only a request that has ended meanwhile can show a queue, but a crowd cannot wait for it.
            let is_shown = |since| self.wait.1 >= since || demand > self.most;
            let has_stood = |since: &mut Time| now - *since >= QUEUE_TIME / 2 && is_shown(*since);
            if self.short_since.take_if(has_stood).is_some() {
                self.ration = Some(Ration { credit: least, demand, followed: now });
            }
            return;
        };
        self.is_draining = (credit < self.most || pressure.is_shared())
            && halved.is_none()
            && self.is_time_to_drain(pressure.wall, target.min(LEASE));
        if self.is_draining {
            self.drained_until = now + LEASE;
            self.ration = Some(Ration { credit, demand, followed: now });
            return;
        }
        // The lanes of one disk divide it by their demands, so that calls wait alike at all.
        let (credit, others) = (credit * self.correction(target, followed), pressure.siblings);
        let part = (credit + others.credit) * demand / (demand + others.demand).max(1.0);
        let credit = (credit + (part - credit) / 4.0).clamp(least, halved.unwrap_or(self.most));
        let followed = followed.max(self.wait.1);
        self.ration = (credit < demand).then_some(Ration { credit, demand, followed });
    }

    /// Credit is also spent on the way and on RAM hits, so it follows the wait that it brings about.
    /// A change shows only one wait later, so it takes two to make.
    fn correction(&self, target: Duration, followed: Time) -> f64 {
        let (wait, ended) = self.wait;
        if ended <= followed || wait.is_zero() {
            return 1.0;
        }
        let gain = (ended - followed).div_duration_f64(wait.max(target)).min(1.0) / 2.0;
        target.div_duration_f64(wait).powf(gain).clamp(0.5, 2.0)
    }

    /// One for each flow, unless the device is so slow that they can take turns, which come at ticks.
    fn floor(&self, pressure: &Pressure) -> f64 {
        self.done_in(2 * TICK).min(pressure.flows as f64).max(LEAST)
    }

    /// It goes by the wall clock, so that all lanes and servers that write to a disk drain together.
    /// Or each would take the others' queue for its unloaded wait. First the queue leaves, and then a
    /// few more requests.
    fn is_time_to_drain(&self, wall: Time, queue: Duration) -> bool {
        let gap = self.unloaded_wait.map_or(DRAIN_GAP / 8, |_| DRAIN_GAP);
        let phase = Duration::from_nanos(wall.0 % gap.as_nanos() as u64);
        phase < queue + queue.min(2 * QUEUE_TIME) + 6 * TICK
    }

    fn target(&self, has_light_volume: bool) -> Duration {
        match has_light_volume {
            true => self.times_unloaded(BESIDE_LIGHT),
            false => self.times_unloaded(KNEE).max(QUEUE_TIME),
        }
    }

    fn times_unloaded(&self, factor: f64) -> Duration {
        let alone = self.unloaded_wait.unwrap_or_default();
        // However little credit there is, a write may have to wait for the commit before its own.
        alone.mul_f64(factor).min(LEASE.max(2 * alone))
    }

    fn done_in(&self, time: Duration) -> f64 {
        let done = self.meter.rate().map_or(FIRST, |rate| rate * time.as_secs_f64());
        // Nothing is known of a device that has stopped ending requests, until it ends one.
        let is_unknown = !self.is_rationed() && self.meter.stalled_for() > self.target(false);
        done.clamp(if is_unknown { FIRST } else { LEAST }, self.most)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// How many of 100 writers have a write open after a minute, if each takes `wait` however many there are.
    fn open_at(wait: Duration) -> usize {
        let (mut budget, mut waits, mut open) =
            (Budget::new(1024), Waits::default(), VecDeque::new());
        let (has_light_volume, siblings, is_overdue) = Default::default();
        for now in (1..2360).map(|tick| Time::ZERO + TICK * tick) {
            let (demand, flows, wall) = (100.0, 1, now);
            let pressure = Pressure {
                demand,
                flows,
                has_light_volume,
                siblings,
                is_overdue,
                wall,
                disk_is_loaded: false,
            };
            while let Some(began) = open.pop_front_if(|began| now - *began >= wait) {
                waits.add(now - began, 1);
            }
            budget.observe(now, &waits, open.len(), &pressure);
            budget.revise(now, &pressure);
            let credit = if budget.is_draining() { LEAST } else { budget.credit() };
            open.resize(open.len().max(credit.min(pressure.demand) as usize), now);
        }
        open.len()
    }

    #[test]
    fn credit_is_not_cut_for_a_wait_that_one_write_alone_would_have() {
        assert_eq!([600, 1300, 1800].map(Duration::from_millis).map(open_at), [100; 3]);
    }
}
