//! Gets the lease that every primary needs from a majority of the coordinators.
//!
//! One lane asks for the whole process, and for every shard that it has. So a primary's partner
//! holds the same lease, and passes on what is left of it in its answer to each heartbeat.

use std::time::Duration;

use onecopy_map_rules::majority_lease::{KnownTerm, LeaseRequest, MAX_TERMS, Promise, Promises};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, LEASE, after_drift};
use onecopy_wire::peer::{Beat, ShardBeat};
use onecopy_wire::{Member, ShardId, Term, Time};

use crate::lane::host::{Cx, Host};
use crate::lane::shards::Shards;
use crate::shard::Shard;
use crate::{Server, ServerIo};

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

impl Server {
    /// A coordinator has answered a request for a lease. Every lane with one of its shards needs it.
    pub fn on_promise(&mut self, io: &mut ServerIo<'_>, promise: &Promise) {
        self.handle(io, |shards, cx| {
            for known in &promise.terms {
                let shard = shards.by_id.get_mut(&known.shard);
                if let Some(shard) = shard.filter(|it| it.entry.term >= known.term) {
                    shard.on_promise(cx, promise);
                }
            }
        });
    }
}

impl Shards {
    pub(crate) fn known_terms(&self) -> impl Iterator<Item = KnownTerm> {
        self.by_id.values().map(|it| KnownTerm { shard: it.entry.shard, term: it.entry.term })
    }

    /// Call it at each tick. The first lane that runs asks for the others too.
    pub(crate) fn ask_for_lease(&self, cx: &mut Cx<'_>) {
        let Host { siblings, lane, lease_asked, .. } = cx.host;
        if cx.now - *lease_asked < HEARTBEAT || siblings.fresh().any(|it| it.lane < *lane) {
            return;
        }
        *lease_asked = cx.now;
        let others = siblings.fresh().flat_map(|it| it.terms.iter().copied());
        for terms in Vec::from_iter(self.known_terms().chain(others)).chunks(MAX_TERMS) {
            cx.net.ask_lease(LeaseRequest { asked: cx.now, terms: terms.to_vec() });
        }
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
    fn on_promise(&mut self, cx: &mut Cx<'_>, promise: &Promise) {
        let lease = &mut self.majority_lease;
        let Some(since) = lease.promises.note(&promise.giver, promise.asked) else { return };
        lease.since = lease.since.max(since);
        let until = lease.until(cx.host);
        self.primary_mut().into_iter().for_each(|it| it.on_majority_lease(cx, until));
    }
}
