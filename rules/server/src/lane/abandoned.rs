//! Frees the blocks of temporary snapshots that the coordinators have deleted for a tool that died.
//!
//! No tool comes back to fold those. So a lane walks the shards that it leads, one page at a tick.
//! The snapshot's line stays in the map until the volume's next deletion drops it.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::map::Volumes;
use onecopy_wire::snapshot::{Fold, Folded};
use onecopy_wire::{ShardId, Time, VolumeId};

use crate::lane::host::Cx;
use crate::lane::shards::Shards;

/// A tool that lives has mostly folded its own by then. It also outlasts a lease, so a primary that
/// still has one has no successor that is unaware of the deletion.
const GRACE: Duration = Duration::from_secs(5);
/// A walk misses the shards that change their primary meanwhile, and the blocks that find no room.
const REPEAT: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Abandoned {
    /// That of the volumes which `due` follows.
    revision: u64,
    /// When each is next walked.
    due: BTreeMap<VolumeId, Time>,
    /// The one that is being walked, and its shards that are left.
    walk: Option<(VolumeId, Vec<ShardId>)>,
}

impl Abandoned {
    fn follow(&mut self, now: Time, volumes: &Volumes) {
        if std::mem::replace(&mut self.revision, volumes.revision) != volumes.revision {
            let all = volumes.snapshots.0.values().flatten();
            let ids = all.filter(|it| it.is_temporary() && !it.is_live()).map(|it| it.id);
            self.due =
                ids.map(|id| (id, self.due.get(&id).copied().unwrap_or(now + GRACE))).collect();
        }
        self.walk.take_if(|(id, left)| left.is_empty() || !self.due.contains_key(id));
    }

    /// The one that has been due for longest.
    fn take_due(&mut self, now: Time) -> Option<VolumeId> {
        let (&id, due) = self.due.iter_mut().filter(|it| *it.1 <= now).min_by_key(|it| *it.1)?;
        *due = now + REPEAT;
        Some(id)
    }
}

impl Shards {
    /// Call it at each tick.
    pub(crate) fn fold_abandoned(&mut self, cx: &mut Cx<'_>) {
        let Self { abandoned, by_id, .. } = self;
        abandoned.follow(cx.now, &cx.host.volumes);
        if abandoned.walk.is_none() {
            let led = by_id.values().filter(|it| it.primary().is_some()).map(|it| it.entry.shard);
            abandoned.walk = abandoned.take_due(cx.now).map(|id| (id, led.collect()));
        }
        let Some((snapshot, left)) = &mut abandoned.walk else { return };
        let (snapshot, volumes_revision) = (*snapshot, abandoned.revision);
        left.pop_if(|&mut shard| {
            let Some(primary) = by_id.get_mut(&shard).and_then(|it| it.primary_mut()) else {
                return true;
            };
            let term = primary.log.term();
            let fold = Fold { shard, term, volumes_revision, snapshot, after: None };
            primary.log.is_leased(cx.now)
                && matches!(primary.fold(cx, fold), Some(Folded::Passed { last: None, .. }))
        });
    }
}
