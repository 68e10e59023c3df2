//! A device's rate while work queues for it, against the best that it or a partner's has done.
//!
//! Saturated near that baseline it is loaded, however long its queue. Far below it, it is sick.

use std::time::Duration;

use onecopy_protocol::health::{FIRST_BACK_OFF, LONGEST_BACK_OFF, PROMPT, SICK};
use onecopy_protocol::meter::{Meter, Work};
use onecopy_wire::Time;
use onecopy_wire::health::{Rate, Resource, Shortfall};

#[derive(Clone, Copy, Default)]
pub(super) struct Throughput {
    device: Meter,
    /// Busy while some work has waited for longer than is prompt.
    queue: Meter,
    queued: Duration,
    is_saturated: bool,
    baseline: f64,
    /// Its rate when it was last saturated, and when that was, for as long as a server is on probation.
    last_limit: Option<(u32, Time)>,
    /// The time that it has spent since its last good work.
    fruitless: Duration,
}

impl Throughput {
    /// Takes the device's totals and the age of its oldest work, after this process has `run` a while.
    pub fn note(
        &mut self,
        (now, run): (Time, Duration),
        work: Work,
        fruitless: Duration,
        wait: Duration,
    ) {
        self.fruitless = fruitless;
        self.device.note(now, work);
        self.queued += if wait >= PROMPT { run } else { Duration::ZERO };
        self.queue.note(now, Work { done: 0, busy: self.queued });
        // A device that ends its work in batches has a moment with none that is old.
        self.is_saturated = self.queue.is_saturated() || self.is_saturated && self.has_queue();
        self.last_limit = match self.is_saturated && wait >= PROMPT {
            true => Some((self.rate(), now)),
            false => self.last_limit.filter(|&(_, at)| now - at < FIRST_BACK_OFF),
        };
        let remembered = self.baseline * (1.0 - run.div_duration_f64(LONGEST_BACK_OFF));
        self.baseline = remembered.max(self.rate().into());
    }

    pub fn report(&self) -> Rate {
        let saturated = self.device.rate_after(self.fruitless).filter(|_| self.is_saturated);
        Rate { baseline: self.baseline as u32, saturated: saturated.map(|it| it as u32) }
    }

    /// Whether a partner's device is sick, and this one would do better.
    pub fn shortfall_of(
        &self,
        resource: Resource,
        partner: Rate,
        is_overdue: bool,
    ) -> Option<Shortfall> {
        let rate = partner.saturated?;
        // Calls are about to time out, so a smaller gain is worth a failover if it is a sure one.
        if is_overdue && rate.saturating_mul(2) <= self.rate() && self.rate() > 0 {
            return Some(Shortfall { resource, rate, baseline: self.rate() });
        }
        // With little work a device shows less than it can do. With a queue, it has no such excuse.
        // Nor is it any better for having just worked its own queue off.
        let limit = self.last_limit.map_or(u32::MAX, |(it, _)| it.max(self.rate()));
        let baseline = match self.has_queue() {
            true => self.rate(),
            false => partner.baseline.max(self.baseline as u32).min(limit).max(1),
        };
        (rate.saturating_mul(SICK) < baseline).then_some(Shortfall { resource, rate, baseline })
    }

    /// Whether this device did less than twice as much, when it last had work.
    pub fn excuses(&self, rate: u32) -> bool {
        self.device.rate().is_some() && self.rate() < rate.saturating_mul(2)
    }

    /// Whether work has queued for most of the time that would make it saturated.
    pub fn nears_saturation(&self) -> bool {
        self.queue.utilization() > 0.7
    }

    /// Whether work queues though the device is about as quick as ever.
    pub fn is_loaded(&self) -> bool {
        self.has_queue() && f64::from(self.rate()) >= self.baseline / 2.0
    }

    fn has_queue(&self) -> bool {
        self.queue.utilization() > 0.25
    }

    fn rate(&self) -> u32 {
        self.device.rate_after(self.fruitless).unwrap_or_default() as u32
    }
}

#[cfg(test)]
mod tests {
    use onecopy_protocol::timing::TICK;

    use super::*;

    const QUEUE: Duration = Duration::from_secs(3);
    const NONE: Duration = Duration::ZERO;

    /// After three seconds at each of these rates and waits.
    fn after(phases: &[(u64, Duration)]) -> Throughput {
        let (mut it, mut now, mut work) = (Throughput::default(), Time::ZERO, Work::default());
        for &(rate, wait) in phases.iter().flat_map(|phase| [phase; 120]) {
            (now, work) =
                (now + TICK, Work { done: work.done + rate / 40, busy: work.busy + TICK });
            it.note((now, TICK), work, NONE, wait);
        }
        it
    }

    fn is_sick(it: Throughput, partner: Throughput) -> bool {
        partner.shortfall_of(Resource::Writes, it.report(), false).is_some()
    }

    fn is_sick_once_overdue(it: Throughput, partner: Throughput) -> bool {
        partner.shortfall_of(Resource::Writes, it.report(), true).is_some()
    }

    #[test]
    fn a_disk_with_far_more_writes_than_each_of_its_equals_is_not_dropped() {
        assert!(!is_sick_once_overdue(after(&[(600, QUEUE)]), after(&[(500, NONE)])));
        assert!(!is_sick_once_overdue(after(&[(600, QUEUE)]), Throughput::default()));
    }

    #[test]
    fn the_slow_syncs_of_a_partner_with_many_other_writes_excuse_no_slow_disk() {
        let partners = [after(&[(400, QUEUE)]), after(&[(3000, NONE)])];
        assert_eq!(partners.map(|it| is_sick(after(&[(200, QUEUE)]), it)), [false, true]);
    }

    /// Until work is overdue, only a rate under a quarter of another's counts.
    #[test]
    fn nor_do_those_of_its_only_partner_once_work_is_overdue() {
        let (it, partner) = (after(&[(200, QUEUE)]), after(&[(400, QUEUE)]));
        assert_eq!([is_sick(it, partner), is_sick_once_overdue(it, partner)], [false, true]);
    }

    #[test]
    fn a_disk_that_is_nearly_four_times_slower_than_its_partner_is_dropped_once_work_is_overdue() {
        let (it, partner) = (after(&[(160, QUEUE)]), after(&[(600, NONE)]));
        assert_eq!([is_sick(it, partner), is_sick_once_overdue(it, partner)], [false, true]);
    }

    #[test]
    fn a_disk_that_falls_far_below_its_own_baseline_is_sick_only_with_a_queue() {
        let slowed = [NONE, QUEUE].map(|wait| after(&[(4000, NONE), (400, wait)]));
        assert_eq!(slowed.map(|it| is_sick(it, Throughput::default())), [false, true]);
    }

    #[test]
    fn disks_that_slow_down_together_are_not_sick() {
        let slowed = after(&[(4000, NONE), (400, QUEUE)]);
        assert!(!is_sick(slowed, slowed));
        assert!(is_sick(slowed, after(&[(4000, QUEUE)])));
    }
}
