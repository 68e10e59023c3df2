//! Takes a tool's steps of a cut or a fold to the primaries, and tells it which cuts are lost.

use std::collections::BTreeSet;

use onecopy_wire::VolumeId;
use onecopy_wire::clones::Parent;
use onecopy_wire::inspect::{Answer, Duty, Query, ShardStatus};
use onecopy_wire::proof::FoldProof;
use onecopy_wire::snapshot::{Folded, SnapshotState};
use onecopy_wire::version::Since;

use super::queries::not_ready;
use crate::{Server, ServerIo};

impl Server {
    /// As [`Self::inspect`], and also for the queries that change something. The caller signs a
    /// [`FoldProof`].
    pub fn on_query(&mut self, io: &mut ServerIo<'_>, query: &Query) -> Answer {
        match *query {
            Query::Cut(ref snapshots, step) => self.handle(io, |shards, cx| {
                // A hold and a marker need ticks.
                shards.by_id.wake_all();
                let rows = shards
                    .primaries()
                    .filter_map(|it| Some((it.shard, it.log.term(), it.cut(cx, snapshots, step)?)));
                Answer::Cuts(rows.collect())
            }),
            Query::Fold(fold) => self.handle(io, |shards, cx| {
                let primary = shards.by_id.get_mut(&fold.shard).and_then(|it| it.primary_mut());
                let step = primary.and_then(|it| Some((it.fold(cx, fold)?, it.log.term())));
                let Some((folded, term)) = step else { return not_ready(fold.shard) };
                let is_whole = folded == Folded::Passed { last: None, has_left_some: false };
                let proof = FoldProof { shard: fold.shard, term, signature: Vec::new() };
                Answer::Folded(folded, Since(is_whole.then_some(proof)))
            }),
            _ => self.inspect(io, query),
        }
    }

    /// Only a doubtful snapshot can lack a cut, so a sound cluster looks at no shard for this.
    pub(super) fn parents_without_cut(
        &self,
        io: &ServerIo<'_>,
        shards: &[ShardStatus],
    ) -> BTreeSet<VolumeId> {
        let volumes = &self.host.volumes;
        let is_sound = |parent: &Parent| {
            let all = volumes.snapshots_of(parent.volume);
            let at = all.binary_search_by_key(&parent.snapshot, |it| it.id);
            at.is_ok_and(|at| all[at].state == SnapshotState::Named)
        };
        let doubtful =
            volumes.clones.0.values().filter_map(|it| it.parent).filter(|it| !is_sound(it));
        let mut parents = BTreeSet::from_iter(doubtful.map(|it| it.snapshot));
        let served = || shards.iter().filter(|it| it.duty == Duty::Serving);
        parents.retain(|&id| served().any(|it| self.view(io, it.entry.shard).lacks_cut(id)));
        parents
    }
}
