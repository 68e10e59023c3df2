//! The lag of a link with a partner, and the leader's verdict on its far end.
//!
//! Each heartbeat is a probe. Small messages may pass where blocks do not, so some follow a block.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::{
    FIRST_BACK_OFF, HEARTBEAT, HELD_UP, LAGGING, LASTING, LATE, LONGEST_BACK_OFF, PUNCTUAL, QUEUED,
    SICK, smoothed,
};
use onecopy_protocol::timing::{BackOff, LEASE, Stalls, after_drift};
use onecopy_wire::health::{Evidence, Verdict};
use onecopy_wire::{Member, Time};

/// The best round trip grows by this part of the time, so that a longer route comes to be distance.
const FORGETTING: u32 = 200;
/// One in so many heartbeats follows a block.
const BALLASTED: u32 = 10;

/// It lasts for as long as the partner's process, across connections.
#[derive(Clone, Default)]
pub(crate) struct LinkHealth {
    /// When the last answered probe was sent, or the process was first linked.
    answered: Time,
    /// When the last answer came.
    heard: Time,
    best_round_trip: Option<Duration>,
    /// How much longer than that the last answer took.
    queue: Duration,
    average_queue: Duration,
    /// When an answer last took a heartbeat longer, or the process was first linked.
    punctual_since: Time,
    /// When the network last held an answer up, as the lanes at both ends were at ease.
    held_up: Option<Time>,
    /// Until then it counts that it has done so twice in a row.
    delayed_until: Time,
    next_ballast: Time,
    /// When the present dispute began, and the last verdict in it.
    pub(super) dispute: Option<(Time, Option<Verdict>)>,
    /// The dispute is about the present, and not only about a recent delay.
    pub(super) is_unwell: bool,
    /// What a leader held against the partner, until that is in sync again.
    pub(super) past_verdict: Option<(Member, Evidence)>,
    /// Since when the partner's disk has had a shortfall.
    pub(super) short_since: Option<Time>,
    /// That is why it was last put out.
    pub(super) was_narrow: bool,
    /// When a verdict last put it out.
    pub(super) judged_out: Option<Time>,
    /// The link was reset. That is the partner's doing if anybody answers a probe from this time on.
    pub(super) reset_counts_from: Option<Time>,
    out_until: Time,
    leads_from: Time,
    /// The last one that it got as a newcomer, on which the leader does not rule.
    back_off: BackOff,
}

impl LinkHealth {
    pub fn new(now: Time) -> Self {
        Self { answered: now, punctual_since: now, ..Self::default() }
    }

    /// A connection's first probe follows a block, so an answer shows that it carries them.
    pub fn note_connection(&mut self) {
        self.next_ballast = Time::ZERO;
    }

    /// Whether the probe that is about to leave is to follow a block.
    pub fn take_ballast(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_ballast && Guard::ProbesCarryBlocks.holds();
        if is_due {
            self.next_ballast = now + HEARTBEAT * BALLASTED;
        }
        is_due
    }

    pub fn note_answer(&mut self, now: Time, asked: Time, both_at_ease_for: Duration) {
        let (took, forgotten) = (now - asked, (asked - self.answered) / FORGETTING);
        let best = self.best_round_trip.map_or(took, |best| took.min(best + forgotten));
        (self.best_round_trip, self.queue) = (Some(best), took - best);
        (self.answered, self.heard) = (self.answered.max(asked), now);
        // One pause is no queue.
        self.average_queue = smoothed(self.average_queue, self.queue.min(SICK * QUEUED));
        if self.queue > HEARTBEAT {
            self.punctual_since = now;
        }
        // No distance is excused, or a server could come back as far away as it was put out.
        let is_late = self.queue > HELD_UP || took > LATE;
        if is_late && both_at_ease_for > took {
            // One stall makes all the answers late that were under way.
            if self.held_up.is_some_and(|at| at <= asked && now - at < LASTING) {
                self.delayed_until = now + LASTING;
            }
            self.held_up = Some(now);
        } else if is_late {
            // A lane's pause makes its nodes' echoes late too.
            (self.held_up, self.delayed_until) = (None, Time::ZERO);
        }
    }

    /// Whether the network has lately held an answer up, and then another. One outage that has
    /// ended is no reason to act. Nor is a link that brings no answer, as its far end may be paused.
    pub(super) fn is_delayed(&self, now: Time, stalls: &Stalls) -> bool {
        let was_held_up = self.held_up.is_some_and(|at| now - at < LASTING);
        (now < self.delayed_until || was_held_up && stalls.waited(self.answered) > LAGGING)
            && now - self.heard < HELD_UP
            && Guard::DelayedLinkIsJudged.holds()
    }

    /// Whether its answers have long come on time, up to the last.
    pub(super) fn was_punctual(&self) -> bool {
        self.answered - self.punctual_since > PUNCTUAL || !Guard::OnlySuddenSilenceIsPlain.holds()
    }

    pub(super) fn has_answered_within(&self, now: Time, span: Duration) -> bool {
        now - self.answered < span
    }

    pub fn has_answered_since(&self, since: Time) -> bool {
        self.best_round_trip.is_some() && self.answered >= since
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }

    pub fn has_standing_queue(&self) -> bool {
        self.average_queue > QUEUED
    }

    pub fn lag(&self, stalls: &Stalls) -> Duration {
        stalls.waited(self.answered).saturating_sub(self.best_round_trip.unwrap_or_default())
    }

    /// Whether no primary on this link has a lease.
    pub fn is_too_late(&self, stalls: &Stalls) -> bool {
        stalls.waited(self.answered) > after_drift(LEASE) && Guard::LatePartnerFails.holds()
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.dispute?.1
    }

    pub(super) fn keep_out(&mut self, now: Time, back_off: Duration) {
        if !back_off.is_zero() {
            self.out_until = self.out_until.max(now + back_off);
            self.leads_from = self.out_until + FIRST_BACK_OFF;
        }
    }

    /// A newcomer's disk is too slow. Each time that it fails its trial, it stays out twice as long.
    pub(super) fn relapse(&mut self, now: Time) {
        if !self.is_out(now) {
            if !self.is_on_probation(now) {
                self.back_off.reset();
            }
            let back_off = self.back_off.after_failure(FIRST_BACK_OFF, LONGEST_BACK_OFF);
            self.keep_out(now, back_off);
        }
    }

    /// Ends its back-off and its probation.
    pub(super) fn pardon(&mut self) {
        (self.out_until, self.leads_from) = (Time::ZERO, Time::ZERO);
    }

    pub fn is_out(&self, now: Time) -> bool {
        now < self.out_until
    }

    /// A delay begins as a silence, which has no back-off. Later its own resync may fill the link.
    pub(super) fn was_just_out(&self, now: Time) -> bool {
        self.is_out(now) || self.judged_out.is_some_and(|at| now - at < FIRST_BACK_OFF)
    }

    /// Only load shows whether a server that was out has mended, and that takes a while.
    pub fn is_on_trial(&self, now: Time) -> bool {
        self.is_on_probation(now) && now < self.out_until + LASTING
    }

    /// A server that was out leads again only after a while without a late disk.
    pub fn prolong_probation(&mut self, now: Time) {
        if self.is_on_probation(now) {
            self.leads_from = self.leads_from.max(now + FIRST_BACK_OFF);
        }
    }

    pub fn may_lead(&self, now: Time) -> bool {
        self.verdict().is_none() && !self.is_on_probation(now)
    }

    pub fn is_in_dispute(&self) -> bool {
        self.is_unwell
    }

    pub fn is_on_probation(&self, now: Time) -> bool {
        now < self.leads_from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the link is delayed after heartbeats that left and came back at these milliseconds.
    fn is_delayed_after(answers: &[(u64, u64)], both_at_ease_for: Duration) -> bool {
        let at = |millis| Time::ZERO + Duration::from_millis(millis);
        let (mut link, mut now) = (LinkHealth::new(Time::ZERO), Time::ZERO);
        for &(asked, answered) in [(0, 1)].iter().chain(answers) {
            now = at(answered);
            link.note_answer(now, at(asked), both_at_ease_for);
        }
        link.is_delayed(now, &Stalls::default())
    }

    #[test]
    fn two_stalls_in_a_row_are_a_delay_unless_a_lane_explains_them() {
        let stalls = [(100, 400), (500, 800)];
        assert_eq!([LASTING, LAGGING].map(|it| is_delayed_after(&stalls, it)), [true, false]);
    }

    #[test]
    fn one_stall_is_none_and_nor_are_two_that_are_far_apart() {
        assert!(!is_delayed_after(&[(100, 600), (200, 600), (300, 600)], LASTING));
        assert!(!is_delayed_after(&[(100, 400), (2000, 2300)], LASTING));
    }
}
