//! Tells the coordinators of a server that has stayed away, so that they replace it.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::map::{Change, ShardEntry};
use onecopy_wire::{ServerId, Time};

use super::Log;
use crate::lane::host::Cx;

/// The most time between two reports of one server.
const REPEAT: Duration = Duration::from_secs(10);

/// When to report each server that should be following and is not.
pub(super) type Absences = BTreeMap<ServerId, Time>;

impl Log {
    pub fn report_absence(&mut self, cx: &Cx<'_>, entry: &ShardEntry) -> Option<Change> {
        let follows =
            |id| self.followers.iter().any(|it| it.member.server == id && it.takes_writes());
        let missing = Vec::from_iter(entry.peers_of(cx.host.me.server).filter(|&id| !follows(id)));
        // One that was put out is back only once it is in sync. Its resync may run to its end.
        let is_on_trial = |id| {
            !entry.has_in_sync(id)
                && cx.host.partners.of(self.shard, id).health.is_on_probation(cx.now)
        };
        self.absences.retain(|&id, _| missing.contains(&id) || follows(id) && is_on_trial(id));
        let patience = cx.host.settings.remirror_after;
        missing.into_iter().find_map(|id| {
            let due = self.absences.entry(id).or_insert(cx.now + patience);
            (cx.now >= *due).then(|| {
                *due = cx.now + patience.min(REPEAT);
                Change::Absent(id)
            })
        })
    }
}
