//! Carries a lane's floors to the coordinators, and notices when they are out of reach.
//!
//! One report is on its way at a time, with every shard that is due. So however many writes there
//! are, a lane puts one proposal for each shard ahead of a failover's.

use std::time::Duration;

use onecopy_wire::Time;
use onecopy_wire::map::{Change, Proposal};

use crate::host::Cx;
use crate::shard::Shard;
use crate::shards::Shards;

/// How soon a report that has no answer is made again.
const REPEAT: Duration = Duration::from_millis(200);
/// How long a whole pair waits for the coordinators. It outlasts an election.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct FloorReports {
    /// A shard may have something to report.
    pub is_due: bool,
    sent: Time,
    /// Since when they have had no answer.
    owed_since: Option<Time>,
    /// That has been for all of this lane's patience.
    pub is_overdue: bool,
    /// Whole pairs commit without waiting, until the next answer.
    pub is_given_up: bool,
}

impl FloorReports {
    pub fn note_answer(&mut self) {
        *self = Self { is_due: true, sent: self.sent, ..Self::default() };
    }
}

impl Shards {
    pub(crate) fn report_floors(&mut self, cx: &mut Cx<'_>) {
        if !std::mem::take(&mut cx.host.floor_reports.is_due) {
            return;
        }
        if cx.now - cx.host.floor_reports.sent < REPEAT
            && self.primaries().any(|primary| primary.awaits_floor())
        {
            return;
        }
        let proposals = Vec::from_iter(self.all().filter_map(Shard::report_floor));
        if proposals.is_empty() {
            cx.host.floor_reports = FloorReports::default();
            return;
        }
        cx.net.propose(&proposals);
        cx.host.floor_reports.sent = cx.now;
        let owed_since = *cx.host.floor_reports.owed_since.get_or_insert(cx.now);
        if cx.host.stalls.waited(owed_since) >= REPEAT {
            cx.review_patience(owed_since);
        }
    }
}

impl Shard {
    fn report_floor(&mut self) -> Option<Proposal> {
        let change = Change::Floor(self.primary_mut()?.report_floor()?);
        Some(Proposal { shard: self.entry.shard, revision: self.entry.revision, change })
    }
}

impl Cx<'_> {
    /// What the rest of the process has waited counts too, or a caller would wait once for each lane.
    fn review_patience(&mut self, owed_since: Time) {
        let has_lasted = |since| self.host.stalls.waited(since) >= PATIENCE;
        let is_overdue = has_lasted(owed_since);
        let is_given_up = is_overdue
            || has_lasted(self.net.leader_due())
            || self.host.siblings.fresh().any(|report| report.misses_coordinators);
        let reports = &mut self.host.floor_reports;
        if is_given_up && !reports.is_given_up {
            tracing::warn!(
                "the coordinators do not answer; shards with a mirror go on without them"
            );
        }
        reports.is_overdue |= is_overdue;
        reports.is_given_up |= is_given_up;
    }
}
