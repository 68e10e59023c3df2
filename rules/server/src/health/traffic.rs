//! How much a server's network carries, and how much of a queue before it is its lanes' own doing.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::{LASTING, NARROW, PROMPT, SICK, smoothed};
use onecopy_protocol::meter::{Meter, Work};
use onecopy_protocol::timing::TICK;
use onecopy_wire::health::Traffic;
use onecopy_wire::{BLOCK_SIZE, Time};

use crate::lane::host::{Cx, Host};
use crate::replication::partner::Partner;

#[derive(Default)]
pub(super) struct TrafficMeter {
    ways: [Meter; 2],
    ticked: Option<Time>,
    own_wait: Duration,
    /// The last tick that was not prompt, or found that the lane had been busy for as long.
    strained: Time,
    /// The blocks a second that the quickest recent echo has shown, and when.
    shown: (u32, Time),
}

impl TrafficMeter {
    fn note(&mut self, now: Time, bytes: [u64; 2], last_idle: Time) {
        for (meter, bytes) in self.ways.iter_mut().zip(bytes) {
            meter.note(now, Work { done: bytes, busy: now - Time::ZERO });
        }
        let lateness = now - self.ticked.replace(now).map_or(now, |last| last + TICK);
        let wait = lateness.max(now - last_idle);
        self.own_wait = smoothed(self.own_wait, wait);
        if wait > PROMPT {
            self.strained = now;
        }
    }

    /// For how long the lane has run on time, with time to spare. It may have woken since its last tick.
    pub fn at_ease_for(&self, now: Time) -> Duration {
        let runs = self.ticked.is_some_and(|last| now - last <= TICK + PROMPT);
        if runs { now - self.strained } else { Duration::ZERO }
    }

    /// A block has gone to a node and back in this time.
    pub fn note_echo(&mut self, now: Time, took: Duration) {
        let rate = (2.0 / took.as_secs_f64()) as u32;
        if rate >= self.shown(now) {
            self.shown = (rate, now);
        }
    }

    fn shown(&self, now: Time) -> u32 {
        if now - self.shown.1 < LASTING { self.shown.0 } else { 0 }
    }

    pub fn read(&self) -> Traffic {
        let blocks = |it: Meter| (it.rate().unwrap_or_default() / BLOCK_SIZE as f64) as u32;
        Traffic { ways: self.ways.map(blocks), own_wait: self.own_wait }
    }
}

impl Cx<'_> {
    pub(super) fn measure_traffic(&mut self) {
        self.host.health.traffic.note(self.now, self.net.bytes_carried(), self.net.last_idle());
    }

    /// Whether a partner that is being taken back fills its link with half of this server's traffic.
    pub(super) fn is_outpaced(&self, link: &Partner) -> bool {
        let is_less =
            |far: Traffic| self.host.traffic().is_some_and(|it| far.rate() < it.rate() / 2);
        !link.health.is_out(self.now)
            && link.health.is_on_probation(self.now)
            && link.health.queue() > PROMPT
            && queued_traffic(link).is_some_and(is_less)
    }

    /// The blocks a second that this server's link can carry at least.
    pub(super) fn link_width(&self) -> u32 {
        self.host.health.traffic.shown(self.now)
    }
}

/// A partner's, if it is low and that server's own lanes do not explain the last answer's delay.
pub(super) fn queued_traffic(link: &Partner) -> Option<Traffic> {
    let traffic = link.traffic.filter(|_| Guard::NarrowLinkFails.holds())?;
    (traffic.rate() < NARROW && traffic.own_wait < link.health.queue() / SICK).then_some(traffic)
}

impl Host {
    /// That of all lanes, if they all run.
    pub fn traffic(&self) -> Option<Traffic> {
        let others = self.siblings.fresh().map(|it| it.traffic);
        let all = others.fold(self.health.traffic(), |sum, lane| Traffic {
            ways: [0, 1].map(|way| sum.ways[way].saturating_add(lane.ways[way])),
            own_wait: sum.own_wait.max(lane.own_wait),
        });
        self.siblings.all_run().then_some(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After 800 blocks a second in and none out, with a tick in every `stride`.
    fn traffic(stride: usize, is_busy: bool) -> Traffic {
        let mut meter = TrafficMeter::default();
        for tick in (0..200).step_by(stride) {
            let (now, bytes) = (Time::ZERO + TICK * tick, u64::from(tick) * 163_850);
            meter.note(now, [bytes, 0], if is_busy { Time::ZERO } else { now });
        }
        meter.read()
    }

    #[test]
    fn a_lane_that_is_busy_or_starved_owns_up_to_the_wait() {
        assert_eq!(traffic(1, false), Traffic { ways: [800, 0], own_wait: Duration::ZERO });
        assert!([traffic(1, true), traffic(3, false)].iter().all(|it| it.own_wait > TICK));
    }
}
