//! Gets the lease that every primary needs from a majority of the coordinators.
//!
//! One lane asks for the whole process, and for every shard that it has. So a primary's partner
//! holds the same lease, and passes on what is left of it in its answer to each heartbeat. From
//! version 7 on a primary takes none that way, as the partner can carry its own requests.
//!
//! Most promises cover all of a lane's shards, and are counted once for all of them.

use std::time::Duration;

use onecopy_map_rules::majority_lease::Promises;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, LEASE, Stalls, after_drift};
use onecopy_wire::notes::{Promise, ShardNote};
use onecopy_wire::peer::{Beat, PassedLeases};
use onecopy_wire::{Member, ShardId, Term, Time};

use crate::lane::host::{Cx, Host};
use crate::lane::shards::Shards;
use crate::replication::witness::Way;
use crate::shard::Shard;

/// What the coordinators have promised this process for one shard, or for all of a lane's. It
/// outlasts a term.
#[derive(Default)]
pub(crate) struct MajorityLease {
    promises: Promises,
    /// When the last request that a majority granted was made.
    since: Time,
    /// The same for any one coordinator.
    latest: Time,
    /// When a majority last answered this server itself, and how long that had taken.
    answered: (Time, Duration),
}

impl MajorityLease {
    pub fn until(&self, host: &Host) -> Time {
        if self.since > host.clock_jumped { self.since + after_drift(LEASE) } else { Time::ZERO }
    }

    /// Whether the next renewal is overdue. Behind a queue a server asks less often, so the time that
    /// the last one took counts twice.
    pub fn is_unanswered(&self, stalls: &Stalls) -> bool {
        let (at, trip) = self.answered;
        stalls.waited(at) >= (HEARTBEAT + trip.min(LEASE)) * 2
    }

    /// Returns its new start, if the promise gives it one.
    fn count(&mut self, promise: &Promise) -> Option<Time> {
        self.latest = self.latest.max(promise.asked);
        let since = self.promises.note(&promise.giver, promise.asked);
        since.filter(|&it| it > self.since)
    }
}

impl Shards {
    /// They repeat the last positions, and are answered at once with as much as has been flushed. So
    /// a write commits even if its own note is lost, or waits for longer than a lease.
    pub(crate) fn routine_notes(&self) -> impl Iterator<Item = ShardNote> {
        self.by_id.values().map(|it| ShardNote {
            shard: it.entry.shard,
            term: it.entry.term,
            position: it.notes.sent,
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
        if !notes.is_empty() {
            cx.net.ask_lease(cx.note_of(notes));
        }
    }

    /// What is left of the lease for each shard that the sender of `beat` leads. Coordinators of
    /// another epoch than the sender's may be a copy.
    pub(crate) fn leases_to_pass<'a>(
        &self,
        cx: &Cx<'_>,
        sender: Member,
        beat: &Beat,
        given: impl Iterator<Item = &'a ShardId>,
    ) -> PassedLeases {
        if beat.epoch != cx.net.epoch() || !Guard::PartnerPassesLease.holds() {
            return PassedLeases::default();
        }
        let left = |Shard { entry, majority_lease, .. }: &Shard| {
            let until = majority_lease.until(cx.host);
            (entry.primary == Some(sender) && until > cx.now)
                .then(|| (entry.shard, entry.term, until - cx.now))
        };
        let listed = beat.shards.iter().filter_map(|part| self.by_id.get(&part.entry.shard));
        let given = given.filter_map(|id| self.by_id.get(id));
        let longer = given.filter(|it| it.majority_lease.since > self.lease.since);
        let others = listed.chain(longer).filter_map(left).collect();
        PassedLeases { standing: self.lease.until(cx.host) - cx.now, others }
    }

    /// Takes the leases that a partner has passed on, in answer to the heartbeat sent at `asked`.
    pub(crate) fn on_passed_leases(
        &mut self,
        cx: &mut Cx<'_>,
        asked: Time,
        leases: impl Iterator<Item = (ShardId, Term, Duration)>,
    ) {
        for (shard, term, left) in leases {
            if !left.is_zero()
                && asked > cx.host.clock_jumped
                && let Some(shard) =
                    self.by_id.get_quietly(&shard).filter(|it| it.entry.term >= term)
                && let Some(primary) = shard.primary_mut()
            {
                // It has been cut for the slowest clock already.
                primary.on_majority_lease(cx, asked + left.min(after_drift(LEASE)));
            }
        }
    }

    /// Counts a promise that `covers` these of the lane's shards.
    pub(super) fn count_lease(
        &mut self,
        cx: &mut Cx<'_>,
        (promise, way): (&Promise, Way),
        covers: &[ShardId],
    ) {
        let (is_whole, before) = (covers.len() == self.by_id.len(), self.lease.since);
        // A coordinator that left another shard out may make a majority with this one.
        if !is_whole || self.partly_promised > before {
            for id in covers {
                let shard = self.by_id.get_quietly(id).expect("it is the lane's");
                if (!is_whole || shard.majority_lease.latest > before)
                    && let Some(since) = shard.majority_lease.count(promise)
                {
                    shard.lease_from(cx, since, way);
                }
            }
        }
        if !is_whole {
            self.partly_promised = self.partly_promised.max(promise.asked);
        } else if let Some(since) = self.lease.count(promise) {
            self.lease.since = since;
            self.all().for_each(|shard| shard.lease_from(cx, since, way));
        }
    }
}

impl Shard {
    fn lease_from(&mut self, cx: &mut Cx<'_>, since: Time, way: Way) {
        self.majority_lease.since = self.majority_lease.since.max(since);
        if way == Way::Direct {
            self.majority_lease.answered = (cx.now, cx.now - since);
        }
        let until = self.majority_lease.until(cx.host);
        self.primary_mut().into_iter().for_each(|it| it.on_majority_lease(cx, until));
    }
}
