//! Lets the simulator replace the detectors' verdicts with chance, to show that no promise rests on one.
//!
//! A build without debug assertions has no such branch.

use std::time::Duration;

use onecopy_wire::block::mix;
use onecopy_wire::{ServerId, Time};

use crate::Server;

/// What a detector is asked of a server.
#[derive(Clone, Copy)]
pub(super) enum Question {
    HasFailed,
    IsLive,
    IsWithinReach,
    HasStayedAway,
    DiskHangs,
    DiskIsSlow,
}

/// How a lane's detectors lie. By default they do not.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lies {
    /// Decides every answer.
    pub seed: u64,
    /// A bit for each kind of verdict that it concerns. The lowest is whether a partner has failed.
    pub kinds: u8,
    /// How many of those in a hundred are left to chance.
    pub percent: u8,
    /// How long each stands.
    pub span: Duration,
}

impl Lies {
    /// For good, the first two servers count as failed, and all else is true.
    pub fn of_failed_partners() -> Self {
        let all = (0..).map(|seed| Self { seed, kinds: 1, percent: 100, span: Duration::MAX });
        let accuses_both = |&lies: &Self| {
            let liar = Liar { lies, round: mix(lies.seed) };
            (0..2).all(|id| liar.answer(Question::HasFailed, Some(ServerId(id)), true))
        };
        all.into_iter().find(accuses_both).expect("one seed in four does")
    }
}

/// The lies of one tick. Every event until the next gets the same answers, as from a true detector.
#[derive(Clone, Copy, Default)]
pub(super) struct Liar {
    lies: Lies,
    round: u64,
}

impl Liar {
    pub fn tick(&mut self, now: Time) {
        if self.is_at_work() {
            self.round = mix(self.lies.seed ^ (now.0 / self.lies.span.as_nanos() as u64));
        }
    }

    #[inline]
    pub fn answer(&self, question: Question, of: Option<ServerId>, truth: bool) -> bool {
        if !self.is_at_work() || self.lies.kinds & 1 << question as u8 == 0 {
            return truth;
        }
        let subject = of.map_or(0, |id| u64::from(id.0) + 1);
        let draw = mix(self.round ^ subject << 8 ^ question as u64);
        if draw % 100 < u64::from(self.lies.percent) { draw >> 63 == 1 } else { truth }
    }

    #[inline]
    pub fn is_at_work(&self) -> bool {
        cfg!(debug_assertions) && self.lies.percent > 0
    }
}

impl Server {
    /// For the simulator. It has no effect in a build without debug assertions.
    pub fn tell_lies(&mut self, lies: Lies) {
        self.host.health.device.liar.lies = lies;
    }
}
