//! Tells the coordinators how far the shard has committed, so that a disk set back is found out.
//!
//! The first write of each period is reported as it commits, and the rest in the next period.

use std::time::Duration;

use onecopy_wire::Time;
use onecopy_wire::map::{Change, ShardEntry};

use super::{Phase, Primary};
use crate::host::Cx;

/// With a mirror, two disks would have to be set back at once.
const LONE_PERIOD: Duration = Duration::from_millis(100);
const PAIRED_PERIOD: Duration = Duration::from_secs(5);

impl Primary {
    pub(super) fn may_report_floor(&self, cx: &Cx<'_>) -> bool {
        let length = if self.has_mirror(cx) { PAIRED_PERIOD } else { LONE_PERIOD };
        // A server's shards share their periods, so that one proposal carries all their floors.
        let period =
            |at: Time| (at - cx.host.started).as_millis() as u64 / length.as_millis() as u64;
        self.floor_reported.is_none_or(|(at, floor)| {
            period(at) != period(cx.now) || self.witnessing.wants_floor(floor)
        })
    }

    pub(super) fn report_floor(&mut self, cx: &Cx<'_>, entry: &ShardEntry) -> Option<Change> {
        let floor = match self.phase {
            Phase::Open => self.log.committed().max(self.witnessing.told),
            Phase::Marking(_) => self.witnessing.told,
            Phase::Behind(seen) => seen,
            Phase::Fenced => return None,
        };
        if floor <= entry.floor || !self.may_report_floor(cx) {
            return None;
        }
        self.floor_reported = Some((cx.now, floor));
        Some(Change::Floor(floor))
    }
}
