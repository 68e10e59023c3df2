//! Spaces a server's reports on its partners, so that a large cluster's do not fill the leader's link.
//!
//! A lane has one at each tick of a dispute. A lost domain gives most servers a dispute, and so does
//! a network that queues a little everywhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_protocol::health::{LAGGING, LATE};
use onecopy_protocol::timing::TICK;
use onecopy_wire::health::{Dispute, Report};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::{LaneId, Time};

/// If a lane of each server reports, the leader gets so many a second. Twice as many may tell of a lag.
const REPORTS_PER_SECOND: u32 = 2000;

/// What each lane last told the leader.
#[derive(Default)]
pub struct ReportPace(BTreeMap<LaneId, Told>);

struct Told {
    sent: Time,
    troubles: BTreeSet<(ServerLane, Trouble)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Lag,
    /// It shows only between a link's stalls, so reports at even gaps can miss it every time.
    Delay,
    Failure,
}

fn troubles(it: &Dispute) -> impl Iterator<Item = (ServerLane, Trouble)> {
    let all = [
        (it.lag > LAGGING, Trouble::Lag),
        (it.is_delayed.0, Trouble::Delay),
        (it.has_failed, Trouble::Failure),
    ];
    all.into_iter().filter_map(|(has, trouble)| has.then_some((it.peer(), trouble)))
}

impl ReportPace {
    /// Whether this one leaves. The first to tell of each trouble of a link always does.
    pub fn lets_pass(&mut self, report: &Report, servers: usize) -> bool {
        let troubles = BTreeSet::from_iter(report.disputes.iter().flat_map(troubles));
        // The leader forgets a report once it is late.
        let gap = (Duration::from_secs(servers as u64) / REPORTS_PER_SECOND).min(LATE * 3 / 4);
        let gap = if troubles.is_empty() { gap } else { gap / 2 };
        let passes = self.0.get(&report.lane).is_none_or(|last| {
            report.sent - last.sent + TICK >= gap || !troubles.is_subset(&last.troubles)
        });
        // Those come seldom as it is.
        let passes = passes || !report.past_verdicts.0.is_empty();
        if passes {
            self.0.insert(report.lane, Told { sent: report.sent, troubles });
        }
        passes
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{Incarnation, Member, ServerId};

    use super::*;

    /// When reports leave, in milliseconds, if a link has this lag at each tick of a second.
    fn passed(servers: usize, lag: impl Fn(u64) -> u64) -> Vec<u64> {
        let member = |id| Member { server: ServerId(id), incarnation: Incarnation(1) };
        let report = |millis| Report {
            author: member(0),
            lane: LaneId(0),
            sent: Time::ZERO + Duration::from_millis(millis),
            answers: Time::ZERO,
            disputes: vec![Dispute {
                partner: member(1),
                lane: LaneId(0),
                began: Time::ZERO,
                lag: Duration::from_millis(lag(millis)),
                has_failed: lag(millis) > 750,
                is_delayed: Default::default(),
                fell_silent: Default::default(),
                missed_by: 0,
                shortfall: None,
                narrow: None,
            }],
            observers: Vec::new(),
            least_lags: Vec::new(),
            past_verdicts: Default::default(),
        };
        let mut pace = ReportPace::default();
        (0..1000).step_by(25).filter(|&at| pace.lets_pass(&report(at), servers)).collect()
    }

    #[test]
    fn a_small_clusters_reports_all_leave() {
        assert_eq!(passed(50, |_| 0).len(), 40);
    }

    #[test]
    fn a_large_clusters_are_spaced_but_never_come_late() {
        for servers in [750, 7500] {
            assert_eq!(passed(servers, |_| 0), [0, 350, 700]);
        }
    }

    #[test]
    fn a_lag_and_a_failure_are_told_at_once() {
        assert_eq!(passed(750, |at| at), [0, 275, 450, 625, 775, 950]);
    }
}
