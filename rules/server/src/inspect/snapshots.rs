//! Takes a tool's steps of a cut or a fold to the primaries.

use onecopy_wire::inspect::{Answer, Query};

use crate::{Server, ServerIo};

impl Server {
    /// As [`Self::inspect`], and also for the queries that change something.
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
                let folded = primary.and_then(|it| it.fold(cx, fold));
                folded.map_or_else(|| super::queries::not_ready(fold.shard), Answer::Folded)
            }),
            _ => self.inspect(io, query),
        }
    }
}
