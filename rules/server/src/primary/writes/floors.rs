//! Tells nodes how far a shard has got, once that could decide a retry.
//!
//! A retry names a version from before its first attempt, and its outcome is unknown if receipts past
//! that have been forgotten. An idle node knows only old versions. Most shards forget nothing, and
//! tell nothing.

use onecopy_protocol::guard::Guard;
use onecopy_wire::Version;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::receipts::Receipts;
use onecopy_wire::session::ToNode;

use crate::ConnId;
use crate::lane::host::Cx;
use crate::primary::Primary;

/// A table that is full forgets only writes that are at least five times as far back.
const STEP: u64 = Receipts::MAX_WRITERS as u64 / 5;

impl Primary {
    /// Call it at each tick after a commit.
    pub fn tell_floor(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        if let Some(floor) = self.floor_past(cx, self.writes.told_floor) {
            self.writes.told_floor = floor;
            cx.tell_every_node(&ToNode::Entries(vec![ShardEntry { floor, ..*entry }]));
        }
    }

    /// For a node that has just connected, or heard of the term.
    pub fn tell_floor_to(&self, cx: &mut Cx<'_>, entry: &ShardEntry, conn: ConnId, seen: Version) {
        if let Some(floor) = self.floor_past(cx, seen) {
            cx.net.to_node(conn, &ToNode::Entries(vec![ShardEntry { floor, ..*entry }]));
        }
    }

    /// What has committed, if a node that knows only this version should hear of that.
    fn floor_past(&self, cx: &Cx<'_>, known: Version) -> Option<Version> {
        let committed = self.log.surely_committed().filter(|&it| it > known)?;
        let receipts = &cx.disk.state(self.shard).receipts;
        let (writers, forgotten) = receipts.parts();
        let is_filling =
            writers.len() > Receipts::MAX_WRITERS / 2 || receipts.count() > Receipts::CROWDED;
        let is_due = known < forgotten || is_filling && committed.0 - known.0 >= STEP;
        (is_due && Guard::PrimaryTellsFloor.holds()).then_some(committed)
    }
}
