//! When a mirror claims the lead from a running primary that most nodes cannot reach.
//!
//! While that proposal is held for a leader, the pair acknowledges no write without a witness. So in
//! an outage of the coordinators it rests, long enough to be dropped and for the write to go through.

use std::time::Duration;

use onecopy_map_rules::fate::Fate;
use onecopy_wire::Time;
use onecopy_wire::map::ShardEntry;

use crate::lane::host::Cx;

/// Claims and rests alternate at this pace. A write gives its witness up in the middle of the first rest.
const TURN: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Shunning {
    /// Since when a write has lacked its witness, with no claim able to leave.
    stuck_since: Option<Time>,
}

impl Shunning {
    /// Whether to claim the lead now.
    pub fn review(&mut self, cx: &Cx<'_>, entry: &ShardEntry, is_shunned: bool) -> bool {
        let is_stuck = is_shunned
            && cx.disk.state(entry.shard).position > entry.floor
            && cx.net.fate(entry.shard, entry.revision, None) != Fate::Sent;
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(cx.now));
        let is_resting = |since| (cx.now - since).as_millis() / TURN.as_millis() % 2 == 1;
        is_shunned && !self.stuck_since.is_some_and(is_resting)
    }
}
