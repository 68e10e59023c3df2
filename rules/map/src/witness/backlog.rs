//! Whether a coordinator's disk stands still. Its answers to requests for a lease wait for no disk, so
//! they come all the same, but they say how far it has flushed.

use onecopy_protocol::health::LATE;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::Time;
use onecopy_wire::notes::{Promise, ShardNote, ShardPromise};

/// One shard stands for all, as one flush takes them all.
#[derive(Default)]
pub(super) struct Backlog(Option<Unflushed>);

#[derive(Clone, Copy)]
struct Unflushed {
    /// As far as it has been flushed.
    shard: ShardNote,
    /// When the first and the last request were made whose answers have said so.
    first: Time,
    last: Time,
}

impl Backlog {
    /// Takes an answer to a request for a lease. It may cover only some of the server's shards.
    pub fn note_answer(&mut self, &Promise { asked, ref shards, .. }: &Promise) {
        let lags = |it: &ShardPromise| it.taken.position.is_some_and(|at| at < it.highest);
        if let Some(known) = &mut self.0 {
            match shards.iter().find(|it| it.taken.shard == known.shard.shard) {
                Some(it) if lags(it) && it.taken == known.shard => return known.last = asked,
                None if asked < known.last + LEASE => return,
                _ => {}
            }
        }
        let part = shards.iter().find(|it| lags(it));
        self.0 = part.map(|it| Unflushed { shard: it.taken, first: asked, last: asked });
    }

    pub fn is_stuck(&self) -> bool {
        self.0.is_some_and(|it| it.last >= it.first + LATE)
    }
}
