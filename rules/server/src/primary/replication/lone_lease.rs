//! A primary with no mirror in the map holds its lease from a majority of the coordinators.
//!
//! They alone can give its shard away. A server that it is resyncing will not do, as that may be on
//! its own side of a cut.

use onecopy_map_rules::lone_lease::{LeaseRequest, LoneTerm, MAX_TERMS, Promise, Promises};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{HEARTBEAT, LEASE, after_drift};
use onecopy_wire::Time;
use onecopy_wire::map::ShardEntry;

use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::primary::Primary;
use crate::{Server, ServerIo};

#[derive(Default)]
pub(in crate::primary) struct LoneLease {
    promises: Promises,
    next_request: Time,
    pub until: Time,
}

impl Server {
    /// A coordinator has answered a request for a lease.
    pub fn on_promise(&mut self, io: &mut ServerIo<'_>, promise: &Promise) {
        self.handle(io, |shards, cx| {
            for term in &promise.terms {
                let shard = shards.by_id.get_mut(&term.shard);
                let current = shard.filter(|shard| shard.entry.term == term.term);
                if let Some(primary) = current.and_then(|shard| shard.primary_mut()) {
                    primary.on_promise(cx, promise);
                }
            }
        });
    }
}

impl Shards {
    pub(crate) fn ask_lone_leases(&mut self, cx: &mut Cx<'_>) {
        let terms = Vec::from_iter(self.all().filter_map(|shard| {
            let entry = shard.entry;
            shard.primary_mut()?.term_to_lease(cx.now, &entry)
        }));
        for terms in terms.chunks(MAX_TERMS).map(<[_]>::to_vec) {
            cx.net.ask_lease(LeaseRequest { primary: cx.host.me, asked: cx.now, terms });
        }
    }
}

impl Primary {
    /// How far the coordinators let any lease of this primary reach.
    pub(in crate::primary) fn lone_limit(&self) -> Time {
        if self.needs_lone_lease() { self.lone_lease.until } else { Time::NEVER }
    }

    fn needs_lone_lease(&self) -> bool {
        !self.has_in_sync_follower() && Guard::LonePrimaryNeedsLease.holds()
    }

    fn term_to_lease(&mut self, now: Time, entry: &ShardEntry) -> Option<LoneTerm> {
        if !self.needs_lone_lease() || now < self.lone_lease.next_request {
            return None;
        }
        self.lone_lease.next_request = now + HEARTBEAT;
        Some(LoneTerm { shard: self.shard, term: self.term, revision: entry.revision })
    }

    fn on_promise(&mut self, cx: &mut Cx<'_>, promise: &Promise) {
        let since = self.lone_lease.promises.note(&promise.giver, promise.asked);
        if let Some(since) = since.filter(|&since| since > cx.host.clock_jumped) {
            self.lone_lease.until = self.lone_lease.until.max(since + after_drift(LEASE));
            self.lease_itself(cx);
            self.commit_durable(cx);
            cx.resume(self.shard);
        }
    }
}
