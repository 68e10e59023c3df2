//! A list of the changes since a snapshot's cut has every block that callers have seen change.
//!
//! The snapshot may be long gone, and the shard may have failed over, moved or been resynced since.

use std::collections::BTreeSet;

use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use super::{Promise, Verdict, ensure};
use crate::Sim;
use crate::timeline::Host;

impl Sim {
    /// Passes over a shard whose primary would make a tool wait.
    pub(crate) fn check_changes(&mut self) -> Verdict {
        for (volume, shard, since) in self.operators.pictures.usable_cuts() {
            let Some(listed) = self.list_changes(volume, shard, since) else { continue };
            let is_its = |addr: BlockAddr| {
                addr.volume() == volume && self.world.sharding.shard_of(addr) == shard
            };
            let mut changed = self.operators.pictures.seen_above(since).filter(|&it| is_its(it));
            let missed = changed.find(|it| !listed.contains(it));
            ensure(missed.is_none(), Promise::OneMoment, || {
                format!("the changes since {since:?} in shard {shard} lack {missed:?}")
            })?;
        }
        Ok(())
    }

    fn list_changes(
        &mut self,
        volume: VolumeId,
        shard: ShardId,
        since: Version,
    ) -> Option<BTreeSet<BlockAddr>> {
        let at = self.map().shards[shard.0 as usize].primary?.server.0 as usize;
        let runs = self.servers[at].process.as_ref().is_some_and(|it| !it.has_paused_lane());
        (runs && self.world.is_awake(Host::Server(at))).then_some(())?;
        let (mut listed, mut after) = (BTreeSet::new(), None);
        loop {
            let query = Query::Changed { shard, volume, blocks: 0..u64::MAX, since, after };
            let Answer::Blocks { rows, last, .. } = self.ask(at, &query)? else { return None };
            listed.extend(rows.into_iter().map(|(addr, _)| addr));
            match last {
                Some(_) => after = last,
                None => return Some(listed),
            }
        }
    }
}
