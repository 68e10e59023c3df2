//! Gets the lease that every primary needs from a majority of the coordinators.
//!
//! One lane asks for the whole process, and for every shard that it has. So a primary's partner
//! holds the same lease, and passes on what is left of it in its answer to each heartbeat.

use std::time::Duration;

use onecopy_map_rules::majority_lease::Promises;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, LEASE, after_drift};
use onecopy_wire::notes::{MAX_NOTED, Promise, ShardNote};
use onecopy_wire::peer::{Beat, ShardBeat};
use onecopy_wire::{Member, ShardId, Term, Time};

use crate::lane::host::{Cx, Host};
use crate::lane::shards::Shards;
use crate::shard::Shard;

/// What the coordinators have promised this process for one shard. It outlasts a term.
#[derive(Default)]
pub(crate) struct MajorityLease {
    promises: Promises,
    /// When the last request that a majority granted was made.
    since: Time,
}

impl MajorityLease {
    pub fn until(&self, host: &Host) -> Time {
        if self.since > host.clock_jumped { self.since + after_drift(LEASE) } else { Time::ZERO }
    }
}

impl Shards {
    /// They repeat the last positions, and are answered at once with as much as has been flushed. So
    /// a write commits even if its own note waits for longer than a lease.
    pub(crate) fn routine_notes(&self) -> impl Iterator<Item = ShardNote> {
        self.by_id.values().map(|it| ShardNote {
            shard: it.entry.shard,
            term: it.entry.term,
            position: it.notes.last_position(),
        })
    }

    /// Call it at each tick. The first lane that runs asks for the others too.
    pub(crate) fn ask_for_lease(&self, cx: &mut Cx<'_>) {
        let Host { siblings, lane, lease_asked, .. } = cx.host;
        if cx.now - *lease_asked < HEARTBEAT || siblings.fresh().any(|it| it.lane < *lane) {
            return;
        }
        *lease_asked = cx.now;
        let others = siblings.fresh().flat_map(|it| it.notes.iter().copied());
        let mut notes = Vec::from_iter(self.routine_notes().chain(others));
        if !cx.may_give_positions() {
            notes.iter_mut().for_each(|it| it.position = None);
        }
        notes.chunks(MAX_NOTED).for_each(|shards| cx.net.ask_lease(cx.note_of(shards)));
    }

    /// What is left of the lease for each shard that the sender of `beat` leads. Coordinators of
    /// another epoch than the sender's may be a copy.
    pub(crate) fn leases_to_pass(
        &self,
        cx: &Cx<'_>,
        sender: Member,
        beat: &Beat,
    ) -> Vec<(ShardId, Term, Duration)> {
        if beat.epoch != cx.net.epoch() || !Guard::PartnerPassesLease.holds() {
            return Vec::new();
        }
        let left = |part: &ShardBeat| {
            let Shard { entry, majority_lease, .. } = self.by_id.get(&part.entry.shard)?;
            let until = majority_lease.until(cx.host);
            (entry.primary == Some(sender) && until > cx.now)
                .then(|| (entry.shard, entry.term, until - cx.now))
        };
        beat.shards.iter().filter_map(left).collect()
    }

    /// Takes the leases that a partner has passed on, in answer to the heartbeat sent at `asked`.
    pub(crate) fn on_passed_leases(
        &mut self,
        cx: &mut Cx<'_>,
        asked: Time,
        leases: &[(ShardId, Term, Duration)],
    ) {
        for &(shard, term, left) in leases {
            let current = self.by_id.get_mut(&shard).filter(|it| it.entry.term >= term);
            if let Some(primary) = current.and_then(Shard::primary_mut)
                && asked > cx.host.clock_jumped
            {
                // It has been cut for the slowest clock already.
                primary.on_majority_lease(cx, asked + left.min(after_drift(LEASE)));
            }
        }
    }
}

impl Shard {
    pub(super) fn count_lease(&mut self, cx: &mut Cx<'_>, promise: &Promise) {
        let lease = &mut self.majority_lease;
        let Some(since) = lease.promises.note(&promise.giver, promise.asked) else { return };
        lease.since = lease.since.max(since);
        let until = lease.until(cx.host);
        self.primary_mut().into_iter().for_each(|it| it.on_majority_lease(cx, until));
    }
}
