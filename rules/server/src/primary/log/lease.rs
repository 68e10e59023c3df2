//! The primary's lease: the least of what its followers and the coordinators have promised.

use std::time::Duration;

use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LEASE, after_drift};
use onecopy_wire::{Member, Time};

use super::Log;
use crate::lane::host::Cx;

#[derive(Default)]
pub(super) struct Lease {
    /// Until when it may answer.
    until: Time,
    /// How far the coordinators' lease lets that reach.
    majority_until: Time,
    /// It takes no lease until it knows this revision of the volumes.
    generation: u64,
    /// The roster revision that the mirror has, which is the nodes that it may answer.
    pub vouched: u64,
    /// When it gave the lease up, for the mirror to take over.
    yielded: Option<Time>,
    /// Leases that were asked for earlier than this were given up.
    resumed: Time,
}

impl Lease {
    pub fn new(generation: u64) -> Self {
        Self { generation, ..Self::default() }
    }
}

impl Log {
    pub fn leased_until(&self) -> Time {
        self.lease.until
    }

    pub fn lease_key(&self) -> LeaseKey {
        LeaseKey { shard: self.shard, epoch: self.term.0 as u32 }
    }

    pub fn is_leased(&self, now: Time) -> bool {
        now < self.lease.until
    }

    /// Whether it may answer a node that came on the roster in that revision.
    pub fn may_answer(&self, now: Time, listed: u64) -> bool {
        self.is_leased(now)
            && (listed <= self.lease.vouched
                || !self.needs_lease()
                || !Guard::ServesOnlyRoster.holds())
    }

    /// Until when other lanes may lend its copies.
    pub fn lends_until(&self, now: Time) -> Option<Time> {
        self.may_cache(now).then_some(self.lease.until)
    }

    /// Says whether it took the lease, which `giver` gave with that revision of the roster.
    pub fn on_leased(&mut self, cx: &mut Cx<'_>, giver: Member, asked: Time, roster: u64) -> bool {
        let is_given_up = self.lease.yielded.is_some() || asked < self.lease.resumed;
        if is_given_up || asked <= cx.host.clock_jumped {
            return false;
        }
        let given = (asked + after_drift(LEASE), roster);
        self.follower(giver.server).expect("only followers are heard").lease = given;
        let vouched = self.followers_lease().map_or(roster, |it| it.1);
        self.lease.vouched = self.lease.vouched.max(vouched);
        self.extend_lease(cx);
        true
    }

    /// A majority of the coordinators has promised that the term stands `until` then. Says whether
    /// that is news.
    pub fn on_majority_lease(&mut self, cx: &mut Cx<'_>, until: Time) -> bool {
        let is_news = until > self.lease.majority_until;
        if is_news {
            self.lease.majority_until = until;
            self.extend_lease(cx);
        }
        is_news
    }

    /// Answers nothing until its followers and the coordinators have promised again.
    pub fn end_lease(&mut self, cx: &mut Cx<'_>) {
        self.set_lease(cx, Time::ZERO);
        self.lease.majority_until = Time::ZERO;
        self.followers.iter_mut().for_each(|follower| follower.lease.0 = Time::ZERO);
    }

    /// As far as both its followers and the coordinators have promised.
    pub(super) fn extend_lease(&mut self, cx: &mut Cx<'_>) {
        let followers = self.followers_lease().filter(|_| self.needs_lease()).map(|it| it.0);
        let majority = Guard::PrimaryNeedsMajority.holds().then_some(self.lease.majority_until);
        let limits = followers.into_iter().chain(majority);
        let until = limits.fold(cx.now + after_drift(LEASE), Time::min);
        if until > self.lease.until && self.lease.yielded.is_none() {
            self.set_lease(cx, until);
        }
    }

    /// Whichever of them is the mirror may take over, so the least lease is the one that counts.
    fn followers_lease(&self) -> Option<(Time, u64)> {
        let leases = self.followers.iter().filter(|it| it.may_be_in_map()).map(|it| it.lease);
        match Guard::LeaseFromEveryFollower.holds() {
            true => leases.reduce(|least, it| (least.0.min(it.0), least.1.min(it.1))),
            false => leases.max(),
        }
    }

    pub(super) fn set_lease(&mut self, cx: &mut Cx<'_>, until: Time) {
        if cx.host.volumes.revision < self.lease.generation
            && Guard::PrimaryKnowsAttachments.holds()
        {
            return;
        }
        if until < self.lease.until {
            cx.host.ram.hottest.withdraw();
        }
        let is_promised = until <= self.lease.majority_until || !Guard::all_hold();
        assert!(is_promised, "a lease lies inside the coordinators' promise");
        self.lease.until = until;
        cx.net.observe(CopyEvent::Lease(self.lease_key(), until));
    }

    pub(super) fn needs_lease(&self) -> bool {
        Guard::PrimaryNeedsLease.holds()
            && self.followers.iter().any(|follower| follower.may_be_in_map())
    }

    /// Gives the lease up, and takes no other until [`Self::resume_lease`].
    pub fn yield_lease(&mut self, cx: &mut Cx<'_>) {
        assert!(self.is_empty(), "a primary yields only once every write has committed");
        self.end_lease(cx);
        self.lease.yielded = Some(cx.now);
    }

    pub fn yielded(&self) -> Option<Time> {
        self.lease.yielded
    }

    pub fn resume_lease(&mut self, now: Time) {
        if let Some(at) = self.lease.yielded.take() {
            self.lease.resumed = now.max(at + Duration::from_nanos(1));
        }
    }
}
