//! Leases: the primary's own, and inside it those of its nodes.

use std::time::Duration;

use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LEASE, RECALL_PATIENCE, after_drift, before_drift};
use onecopy_wire::session::{Demand, Lease, LeasedGrant, Source, ToNode};
use onecopy_wire::{BlockAddr, Checksum, Member, NodeId, NodeLane, SessionId, Time, Version};

use crate::ConnId;
use crate::lane::host::Cx;
use crate::primary::directory::holdings::Holding;
use crate::primary::directory::sharing::Contention;
use crate::primary::directory::transits::Recall;
use crate::primary::{Phase, Primary};
use crate::sessions::{Caller, Sender};

/// How long an expired session that is in nobody's way is kept, in case its node renews it.
const GRACE: Duration = Duration::from_secs(2);
/// The grants at one server that the nodes of a limited credential may have, however small it is.
const LEAST_ALLOWANCE: usize = 1 << 21;

pub(in crate::primary) struct Session {
    id: SessionId,
    conn: ConnId,
    /// The node's lane that has the shard.
    lane: NodeLane,
    /// No lease given to it reaches past this.
    expires: Time,
    /// Its node has let a recall wait too long.
    is_stalled: bool,
    /// Its node has been told to leave.
    is_ending: bool,
}

impl Primary {
    pub fn is_leased(&self, now: Time) -> bool {
        now < self.leased_until
    }

    pub(in crate::primary) fn may_answer(&self, now: Time, sender: Sender) -> bool {
        self.is_leased(now)
            && (sender.listed <= self.vouched
                || !self.needs_lease()
                || !Guard::ServesOnlyRoster.holds())
    }

    /// Until when other lanes may lend its copies.
    pub fn lends_until(&self, now: Time) -> Option<Time> {
        self.may_cache(now).then_some(self.leased_until)
    }

    pub fn on_leased(&mut self, cx: &mut Cx<'_>, giver: Member, asked: Time, roster_revision: u64) {
        if !self.hand_over.accepts_lease(asked) || asked <= cx.host.clock_jumped {
            return;
        }
        let given = (asked + after_drift(LEASE), roster_revision);
        self.follower(giver.server).expect("only followers are heard").lease = given;
        self.vouched = self.vouched.max(self.followers_lease().map_or(roster_revision, |it| it.1));
        self.serve_on(cx);
    }

    /// A majority of the coordinators has promised that the term stands `until` then.
    pub fn on_majority_lease(&mut self, cx: &mut Cx<'_>, until: Time) {
        if until > self.majority_until {
            self.majority_until = until;
            self.serve_on(cx);
        }
    }

    /// Answers nothing until its followers and the coordinators have promised again.
    pub fn end_lease(&mut self, cx: &mut Cx<'_>) {
        self.set_lease(cx, Time::ZERO);
        self.majority_until = Time::ZERO;
        self.followers.iter_mut().for_each(|follower| follower.lease.0 = Time::ZERO);
    }

    fn serve_on(&mut self, cx: &mut Cx<'_>) {
        self.extend_lease(cx);
        if self.is_leased(cx.now) {
            if !self.log.is_empty() || self.phase != Phase::Open {
                self.commit_durable(cx);
            }
            cx.resume(self.shard);
        }
    }

    /// As far as both its followers and the coordinators have promised.
    pub(in crate::primary) fn extend_lease(&mut self, cx: &mut Cx<'_>) {
        let followers = self.followers_lease().filter(|_| self.needs_lease()).map(|it| it.0);
        let majority = Guard::PrimaryNeedsMajority.holds().then_some(self.majority_until);
        let limits = followers.into_iter().chain(majority);
        let until = limits.fold(cx.now + after_drift(LEASE), Time::min);
        if until > self.leased_until && !self.hand_over.has_yielded() {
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

    pub(in crate::primary) fn set_lease(&mut self, cx: &mut Cx<'_>, until: Time) {
        if cx.host.volumes.revision < self.generation && Guard::PrimaryKnowsAttachments.holds() {
            return;
        }
        if until < self.leased_until {
            cx.host.ram.hottest.withdraw();
        }
        self.leased_until = until;
        cx.net.observe(CopyEvent::Lease(self.lease_key(), until));
    }

    pub(in crate::primary) fn needs_lease(&self) -> bool {
        Guard::PrimaryNeedsLease.holds()
            && self.followers.iter().any(|follower| follower.may_be_in_map())
    }

    pub fn has_session(&self, node: NodeId) -> bool {
        self.sessions.contains_key(&node)
    }

    /// Extends a node's session to the end of this primary's own lease.
    pub fn renew(&mut self, cx: &Cx<'_>, sender: Sender) -> Option<Lease> {
        if !self.may_answer(cx.now, sender) {
            return None;
        }
        let session = self.sessions.get_mut(&sender.node)?;
        if session.is_stalled || session.is_ending || session.lane != sender.lane {
            return None;
        }
        // What is left has been cut for the slowest clock already, so the node uses all of it.
        let left = self.leased_until - cx.now;
        session.expires = session.expires.max(cx.now + before_drift(left));
        Some(Lease { session: session.id, micros: left.as_micros() as u32 })
    }

    /// Whether a grant of the block to `node` would be given, once it has no other copy.
    pub(in crate::primary) fn may_grant_now(
        &self,
        cx: &Cx<'_>,
        node: NodeId,
        addr: BlockAddr,
    ) -> bool {
        self.may_cache(cx.now)
            && self.hand_over.allows_grants()
            && self.transits.writes(addr).is_empty()
            && self.sessions.get(&node).is_none_or(|it| !it.is_stalled && !it.is_ending)
    }

    /// Gives the caller the block's one copy, if its node can have a session.
    pub(in crate::primary) fn grant(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        block: (Version, Checksum),
    ) -> Option<LeasedGrant> {
        self.grant_ahead(cx, caller, block, None)
    }

    /// The same. The policy hears of a fetched block only once that is used.
    pub(in crate::primary) fn grant_ahead(
        &mut self,
        cx: &mut Cx<'_>,
        Caller { sender, addr, .. }: Caller,
        (version, checksum): (Version, Checksum),
        fetched_from: Option<Source>,
    ) -> Option<LeasedGrant> {
        if !self.hand_over.allows_grants() || !cx.host.nodes.is_open(sender.conn) {
            return None;
        }
        assert!(self.phase == Phase::Open || !Guard::all_hold(), "only an open term grants");
        if !self.is_within_allowance(cx, sender, addr, version) {
            return None;
        }
        self.sessions.entry(sender.node).or_insert_with(|| Session {
            id: cx.host.nodes.next_session(),
            conn: sender.conn,
            lane: sender.lane,
            expires: Time::ZERO,
            is_stalled: false,
            is_ending: false,
        });
        let lease = self.renew(cx, sender)?;
        cx.make_way(addr);
        let (token, contention) = (cx.host.next_token(), Contention::default());
        let node = sender.node;
        let holding = Holding { addr, node, token, version, checksum, contention, fetched_from };
        self.holdings.insert(holding, sender.account);
        let is_proven = fetched_from.is_none() && cx.host.ram.note_grant(addr);
        Some(LeasedGrant { token, lease, is_proven })
    }

    /// Each grant takes memory, and a thin volume has blocks without end.
    pub(in crate::primary) fn is_within_allowance(
        &self,
        cx: &Cx<'_>,
        sender: Sender,
        addr: BlockAddr,
        version: Version,
    ) -> bool {
        let Some(account) = sender.account else { return true };
        // Each shard has a fixed share, as its table keeps the size that it once had.
        let shares = cx.host.stored_shards.max(1) * cx.host.lanes.count();
        let allowance = LEAST_ALLOWANCE.max(2 * cx.host.ram.server_capacity()) / shares;
        // An engine keeps a block even without a grant, so it gets any that is written.
        // The disk's room bounds those.
        let is_engines =
            || cx.host.volumes.attachment(addr.volume()).is_some() && version != Version::ZERO;
        self.holdings.charged_to(account) < allowance || is_engines()
    }

    /// Asks the block's holder, if it has one and has not been asked for as much already.
    pub(in crate::primary) fn recall(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, demand: Demand) {
        let Some(&Holding { node, token, .. }) = self.holdings.get(addr) else { return };
        let recall = &mut self.transits.begin(addr).recall;
        if recall.is_some_and(|it| it.demand != Demand::Lend || demand == Demand::Lend) {
            return;
        }
        *recall = Some(Recall { demand, sent: recall.map_or(cx.now, |it| it.sent) });
        cx.host.counters.recalls += 1;
        cx.net.to_node(self.sessions[&node].conn, &ToNode::Recall { addr, token, demand });
    }

    pub fn on_left(&mut self, cx: &mut Cx<'_>, node: NodeId, id: SessionId) {
        if self.sessions.get(&node).is_some_and(|session| session.id == id) {
            self.end_session(cx, node);
        }
    }

    /// One of a node's lanes has dialled or said goodbye, and it hides its frames before it does.
    pub fn on_hello(&mut self, cx: &mut Cx<'_>, node: NodeId, lane: NodeLane) {
        let is_its = |it: &Session| it.lane == lane || !Guard::HelloEndsOwnLaneOnly.holds();
        if self.sessions.get(&node).is_some_and(is_its) {
            self.end_session(cx, node);
        }
    }

    /// Frees a node's grants. Its frames must be unreadable for good.
    pub fn end_session(&mut self, cx: &mut Cx<'_>, node: NodeId) {
        if self.sessions.remove(&node).is_none() {
            return;
        }
        let recalled = self.recalled().filter(|&(holder, ..)| holder == node);
        let recalled: Vec<_> = recalled.map(|(_, addr, _)| addr).collect();
        self.holdings.void_node(node, cx.host.next_token());
        for addr in recalled {
            self.release(cx, addr);
        }
        cx.host.reviews_due.push(self.shard);
    }

    /// Tells the chosen nodes to leave their sessions.
    pub(in crate::primary) fn dismiss_sessions(
        &mut self,
        cx: &mut Cx<'_>,
        chosen: impl Fn(NodeId) -> bool,
    ) {
        for (_, session) in self.sessions.iter_mut().filter(|(node, _)| chosen(**node)) {
            session.is_ending = true;
            cx.net.to_node(session.conn, &ToNode::Ended(self.shard, session.id));
        }
    }

    pub(in crate::primary) fn expire_sessions(&mut self, cx: &mut Cx<'_>) {
        let recalled: Vec<_> = self.recalled().collect();
        let mut expired = Vec::new();
        self.has_doubtful_session = false;
        for (&node, session) in &mut self.sessions {
            let recalls = recalled.iter().filter(|&&(holder, ..)| holder == node);
            let oldest = recalls.map(|&(.., sent)| sent).min();
            session.is_stalled = oldest.is_some_and(|sent| cx.now - sent > RECALL_PATIENCE);
            let is_in_the_way =
                oldest.is_some() || session.is_ending || !cx.host.nodes.is_open(session.conn);
            self.has_doubtful_session |= is_in_the_way;
            let is_abandoned =
                || cx.now >= session.expires + GRACE && !cx.host.nodes.is_resting(session.conn);
            if cx.now >= session.expires && (is_in_the_way || is_abandoned()) {
                cx.net.to_node(session.conn, &ToNode::Ended(self.shard, session.id));
                expired.push(node);
            }
        }
        for node in expired {
            self.end_session(cx, node);
        }
    }

    /// Each unanswered recall's holder, block and time.
    fn recalled(&self) -> impl Iterator<Item = (NodeId, BlockAddr, Time)> {
        let recalls = self.transits.recalls();
        recalls.filter_map(|(addr, it)| Some((self.holdings.get(addr)?.node, addr, it.sent)))
    }
}
