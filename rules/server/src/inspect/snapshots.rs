//! Takes a tool's steps of a cut or a fold to the primaries, and tells it which cuts are lost.

use std::collections::BTreeSet;

use onecopy_wire::inspect::{Answer, Duty, Query, ShardStatus};
use onecopy_wire::proof::FoldProof;
use onecopy_wire::snapshot::Folded;
use onecopy_wire::version::Since;
use onecopy_wire::{Version, VolumeId};

use super::queries::not_ready;
use crate::primary::Group;
use crate::{Server, ServerIo};

impl Server {
    /// As [`Self::inspect`], and also for the queries that change something. The caller signs a
    /// [`FoldProof`].
    pub fn on_query(&mut self, io: &mut ServerIo<'_>, query: &Query) -> Answer {
        match *query {
            Query::Cut(ref snapshots, step) => self.handle(io, |shards, cx| {
                // A hold and a marker need ticks.
                shards.by_id.wake_all();
                let mut group = Group::of(cx, snapshots);
                let rows = shards.primaries().filter_map(|it| {
                    Some((it.shard, it.log.term(), it.cut(cx, &mut group, step)?))
                });
                Answer::Cuts(rows.collect())
            }),
            Query::Fold(fold) => self.handle(io, |shards, cx| {
                let primary = shards.by_id.get_mut(&fold.shard).and_then(|it| it.primary_mut());
                let step = primary.and_then(|it| Some((it.fold(cx, fold)?, it.log.term())));
                let Some((folded, term)) = step else { return not_ready(fold.shard) };
                let proof = FoldProof { shard: fold.shard, term, signature: Vec::new() };
                Answer::Folded(folded, Since((folded == Folded::WHOLE).then_some(proof)))
            }),
            _ => self.inspect(io, query),
        }
    }

    /// It looks only at shards that have had a loss.
    pub(super) fn parents_without_cut(
        &self,
        io: &ServerIo<'_>,
        shards: &[ShardStatus],
    ) -> BTreeSet<VolumeId> {
        let has_lost = |it: &&ShardStatus| it.entry.loss_accepted_below > Version::ZERO;
        let served = shards.iter().filter(|it| it.duty == Duty::Serving).filter(has_lost);
        let views = Vec::from_iter(served.map(|it| self.view(io, it.entry.shard)));
        let clones = &self.host.volumes.clones.0;
        let parents = clones.values().filter_map(|it| Some(it.parent?.snapshot));
        let mut lacking = BTreeSet::from_iter(parents);
        lacking.retain(|&id| views.iter().any(|it| it.lacks_cut(id)));
        lacking.extend(clones.keys().filter(|&&id| views.iter().any(|it| it.lacks_seal(id))));
        lacking
    }
}
