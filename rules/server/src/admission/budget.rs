//! How many requests of one kind a lane lets its nodes keep open: a bounded time of work.
//!
//! A write is open until both disks have it. So one measure finds whichever is the slowest: a disk,
//! the link between them, or a processor. The witness takes no longer for more writes, and is left out.

use std::time::Duration;

use onecopy_protocol::meter::{Meter, Work};
use onecopy_protocol::timing::{LEASE, TICK};
use onecopy_wire::Time;
use onecopy_wire::activity::Waits;

use super::{LIGHT, OVERDUE};

/// The work that is let in.
const QUEUE_TIME: Duration = Duration::from_millis(200);
/// At so many times its unloaded wait, a device has most of its top rate. No more is let in while a
/// light volume would wait behind it, and otherwise at least twice as much.
const KNEE: u32 = 4;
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
    /// The longest that any has measured.
    unloaded_wait: Duration,
    /// What those that ration give out, and what their nodes want.
    credit: f64,
    demand: f64,
}

impl LaneLoad {
    pub(super) fn and(self, other: Self) -> Self {
        let (credit, demand) = (self.credit + other.credit, self.demand + other.demand);
        let has_light_volume = self.has_light_volume || other.has_light_volume;
        let unloaded_wait = self.unloaded_wait.max(other.unloaded_wait);
        Self { open: self.open.max(other.open), has_light_volume, unloaded_wait, credit, demand }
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
}

#[derive(Default)]
pub(super) struct Budget {
    /// Bounds the memory that requests take, however quick the device.
    most: f64,
    meter: Meter,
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
    /// Since when every wait has been over the longest target.
    late_since: Option<Time>,
    /// Since when the demand has been over the limit.
    short_since: Option<Time>,
    ration: Option<Ration>,
    is_draining: bool,
    drain_began: Time,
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
        let unloaded_wait = self.unloaded_wait.unwrap_or_default();
        LaneLoad { open, has_light_volume, unloaded_wait, credit, demand }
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
        self.meter.note(now, self.work);
        let wait = waited.div_f64(ended.max(1) as f64);
        self.open = waited.div_duration_f64(passed.max(wait)).max(open as f64);
        if self.is_loaded(pressure) {
            self.loaded = now;
        }
        if ended > 0 {
            self.learn(wait, then - self.loaded > wait);
            self.wait = (wait, now);
            // A lane that has measured first keeps the disk too busy for the others to.
            if self.doubts_unloaded_wait() {
                let shown = pressure.siblings.unloaded_wait.min(wait);
                self.unloaded_wait = self.unloaded_wait.max(Some(shown).filter(|it| !it.is_zero()));
            }
            self.late_since = (wait > self.target(false)).then(|| self.late_since.unwrap_or(now));
        }
    }

    /// Credit would have shortened a queue by now, so only a drain can tell what else it is.
    fn doubts_unloaded_wait(&self) -> bool {
        self.is_rationed() && self.late_since.is_some_and(|since| self.wait.1 - since > LEASE)
    }

    /// Light callers are not held back, so their requests stay when the queue is drained.
    /// The least credit counts as a drain if the wait that is left is too long for their queue.
    fn is_loaded(&self, pressure: &Pressure) -> bool {
        let has_slowed = self.ration.is_some_and(|it| it.credit <= LEAST)
            && self.unloaded_wait.is_some_and(|it| self.wait.0 > it.mul_f64(LEAST + LIGHT));
        let few = if self.is_draining || has_slowed { LEAST + LIGHT } else { LEAST };
        // What a drain has left for a whole wait is not held back by credit.
        let has_drained = self.is_draining && self.observed.0 - self.drain_began > self.wait.0;
        let unheld = if has_drained && self.doubts_unloaded_wait() { self.open } else { 0.0 };
        self.open.max(pressure.siblings.open).round() > few + unheld
    }

    /// A pause makes one wait long, so only two in turn show that the device has become slower.
    fn learn(&mut self, wait: Duration, is_unloaded: bool) {
        let Some(known) = self.unloaded_wait.or(is_unloaded.then_some(wait)) else { return };
        let shown = if is_unloaded { wait.min(self.wait.0.max(known)) } else { wait.min(known) };
        let weight = shown.saturating_sub(known).div_duration_f64(QUEUE_TIME).clamp(0.25, 1.0);
        self.unloaded_wait = Some(known.mul_f64(1.0 - weight) + shown.mul_f64(weight));
    }

    /// Begins to ration once a queue has stood for a while, and ends when all can have what they want.
    pub fn revise(&mut self, now: Time, pressure: &Pressure) {
        self.has_light_volume = pressure.has_light_volume;
        let is_shared = self.has_light_volume || pressure.siblings.has_light_volume;
        let in_time = self.meter.rate().map(|rate| rate * (2 * OVERDUE).as_secs_f64());
        self.may_time_out = pressure.is_overdue || in_time.is_some_and(|it| pressure.demand > it);
        let target = self.target(is_shared && !self.may_time_out);
        let demand = pressure.demand.max(self.open);
        let least = self.done_in(target).max(self.floor(pressure));
        let Some(Ration { credit, followed, .. }) = self.ration else {
            self.short_since = (demand > least).then(|| self.short_since.unwrap_or(now));
            if self.short_since.take_if(|since| now - *since >= QUEUE_TIME / 2).is_some() {
                self.ration = Some(Ration { credit: least, demand, followed: now });
            }
            return;
        };
        if !self.is_draining {
            self.drain_began = now;
        }
        self.is_draining = credit < self.most && self.is_time_to_drain(now, target.min(LEASE))
            || credit < demand && self.doubts_unloaded_wait();
        if self.is_draining {
            self.ration = Some(Ration { credit, demand, followed: now });
            return;
        }
        // The lanes of one disk divide it by their demands, so that calls wait alike at all.
        let (credit, others) = (credit * self.correction(target, followed), pressure.siblings);
        let part = (credit + others.credit) * demand / (demand + others.demand).max(1.0);
        let credit = (credit + (part - credit) / 4.0).clamp(least, self.most);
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

    /// It goes by the clock, so that a disk's lanes drain together. First the queue leaves, and then
    /// a few more requests.
    fn is_time_to_drain(&self, now: Time, queue: Duration) -> bool {
        let gap = self.unloaded_wait.map_or(DRAIN_GAP / 8, |_| DRAIN_GAP);
        let phase = Duration::from_nanos(now.0 % gap.as_nanos() as u64);
        phase < queue + queue.min(2 * QUEUE_TIME) + 6 * TICK
    }

    fn target(&self, has_light_volume: bool) -> Duration {
        let alone = self.unloaded_wait.unwrap_or_default();
        // However little credit there is, a write may have to wait for the commit before its own.
        let (knee, longest) = (KNEE * alone, LEASE.max(2 * alone));
        longest.min(if has_light_volume { knee } else { QUEUE_TIME.max(2 * knee) })
    }

    fn done_in(&self, time: Duration) -> f64 {
        self.meter.rate().map_or(FIRST, |rate| rate * time.as_secs_f64()).clamp(LEAST, self.most)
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
        let pressure = Pressure { demand: 100.0, flows: 1, has_light_volume, siblings, is_overdue };
        for now in (1..2360).map(|tick| Time::ZERO + TICK * tick) {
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
