//! Nodes' sessions, whose leases lie inside the primary's own, and the grants and recalls in them.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{RECALL_PATIENCE, before_drift};
use onecopy_wire::session::{Demand, Lease, LeasedGrant, Source, ToNode};
use onecopy_wire::{BlockAddr, Checksum, NodeId, NodeLane, SessionId, Time, Version, VolumeId};
use rustc_hash::FxHashSet;

use super::Directory;
use super::holdings::Holding;
use super::sharing::Contention;
use super::transits::Recall;
use crate::ConnId;
use crate::lane::host::Cx;
use crate::primary::log::Log;
use crate::sessions::{Caller, Sender};

/// How long an expired session that is in nobody's way is kept, in case its node renews it.
const GRACE: Duration = Duration::from_secs(2);
/// The grants at one server that the nodes of a limited credential may have, however small it is.
const LEAST_ALLOWANCE: usize = 1 << 21;

pub(super) struct Session {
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

impl Directory {
    pub fn has_session(&self, node: NodeId) -> bool {
        self.sessions.contains_key(&node)
    }

    /// Extends a node's session to the end of this primary's own lease.
    pub fn renew(&mut self, cx: &Cx<'_>, log: &Log, sender: Sender) -> Option<Lease> {
        if !log.may_answer(cx.now, sender.listed) {
            return None;
        }
        let session = self.sessions.get_mut(&sender.node)?;
        if session.is_stalled || session.is_ending || session.lane != sender.lane {
            return None;
        }
        // What is left has been cut for the slowest clock already, so the node uses all of it.
        let left = log.leased_until() - cx.now;
        session.expires = session.expires.max(cx.now + before_drift(left));
        Some(Lease { session: session.id, micros: left.as_micros() as u32 })
    }

    /// Whether a grant of the block to `node` would be given, once it has no other copy.
    pub fn may_grant_now(&self, cx: &Cx<'_>, log: &Log, node: NodeId, addr: BlockAddr) -> bool {
        log.may_cache(cx.now)
            && !self.is_releasing
            && !log.is_writing(addr)
            && self.sessions.get(&node).is_none_or(|it| !it.is_stalled && !it.is_ending)
    }

    /// Gives the caller the block's one copy, if its node can have a session.
    pub(super) fn grant(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        caller: Caller,
        block: (Version, Checksum),
    ) -> Option<LeasedGrant> {
        self.grant_ahead(cx, log, caller, block, None)
    }

    /// The same. The policy hears of a fetched block only once that is used.
    pub(super) fn grant_ahead(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        Caller { sender, addr, .. }: Caller,
        (version, checksum): (Version, Checksum),
        fetched_from: Option<Source>,
    ) -> Option<LeasedGrant> {
        if self.is_releasing || !cx.host.nodes.is_open(sender.conn) {
            return None;
        }
        assert!(log.is_open() || !Guard::all_hold(), "only an open term grants");
        if !self.is_within_allowance(cx, sender, addr, version) {
            return None;
        }
        self.sessions.entry(sender.node).or_insert_with(|| {
            self.sessions_due = Time::ZERO;
            Session {
                id: cx.host.nodes.next_session(),
                conn: sender.conn,
                lane: sender.lane,
                expires: Time::ZERO,
                is_stalled: false,
                is_ending: false,
            }
        });
        let lease = self.renew(cx, log, sender)?;
        cx.make_way(addr);
        let (token, contention) = (cx.host.next_token(), Contention::default());
        let (node, is_kept) = (sender.node, false);
        let holding =
            Holding { addr, node, token, version, checksum, contention, fetched_from, is_kept };
        self.holdings.insert(holding, sender.account);
        let is_proven = fetched_from.is_none() && cx.host.ram.note_grant(addr);
        Some(LeasedGrant { token, lease, is_proven })
    }

    /// Each grant takes memory, and a thin volume has blocks without end.
    pub(super) fn is_within_allowance(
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
    pub(super) fn recall(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, demand: Demand) {
        let Some(&Holding { node, token, .. }) = self.holdings.get(addr) else { return };
        let recall = &mut self.transits.begin(addr).recall;
        if recall.is_some_and(|it| it.demand != Demand::Lend || demand == Demand::Lend) {
            return;
        }
        *recall = Some(Recall { demand, sent: recall.map_or(cx.now, |it| it.sent) });
        cx.host.counters.recalls += 1;
        cx.net.to_node(self.sessions[&node].conn, &ToNode::Recall { addr, token, demand });
    }

    pub fn is_session(&self, node: NodeId, id: SessionId) -> bool {
        self.sessions.get(&node).is_some_and(|session| session.id == id)
    }

    /// Whether the node's session is of that lane.
    pub fn is_of_lane(&self, node: NodeId, lane: NodeLane) -> bool {
        let is_its = |it: &Session| it.lane == lane || !Guard::HelloEndsOwnLaneOnly.holds();
        self.sessions.get(&node).is_some_and(is_its)
    }

    /// Frees a node's grants, whose frames must be unreadable for good. Returns the recalled blocks.
    pub fn end_session(&mut self, cx: &mut Cx<'_>, node: NodeId) -> Vec<BlockAddr> {
        assert!(self.sessions.remove(&node).is_some(), "a session ends once");
        let recalled = self.recalled().filter(|&(holder, ..)| holder == node);
        let recalled: Vec<_> = recalled.map(|(_, addr, _)| addr).collect();
        self.holdings.void_node(node, cx.host.next_token());
        recalled.iter().for_each(|&addr| self.release(cx, addr));
        cx.host.reviews_due.push(self.shard);
        recalled
    }

    /// Tells every node to leave its session, and grants nothing until [`Self::resume_grants`].
    pub fn release_all(&mut self, cx: &mut Cx<'_>) {
        self.is_releasing = true;
        self.dismiss_sessions(cx, |_| Guard::HandOverEndsSessions.holds());
    }

    pub fn resume_grants(&mut self) {
        self.is_releasing = false;
    }

    /// Tells the other nodes that hold blocks of `holder`'s volume to leave. Says whether none does.
    pub fn clear_for(&mut self, cx: &mut Cx<'_>, holder: NodeId, volume: VolumeId) -> bool {
        let held = self.holdings.all().filter(|it| it.addr.volume() == volume && it.node != holder);
        let others: FxHashSet<_> = held.map(|it| it.node).collect();
        self.dismiss_sessions(cx, |node| others.contains(&node));
        others.is_empty()
    }

    /// Tells the chosen nodes to leave their sessions.
    fn dismiss_sessions(&mut self, cx: &mut Cx<'_>, chosen: impl Fn(NodeId) -> bool) {
        for (_, session) in self.sessions.iter_mut().filter(|(node, _)| chosen(**node)) {
            session.is_ending = true;
            cx.net.to_node(session.conn, &ToNode::Ended(self.shard, session.id));
        }
    }

    /// Call it when a connection has ended, whose sessions are to end as soon as their leases do.
    pub fn doubt_sessions(&mut self) {
        self.sessions_due = Time::ZERO;
    }

    /// Whether [`Self::expire_sessions`] may find anything, if only reads and writes have come since.
    pub fn may_expire_session(&self, now: Time) -> bool {
        self.has_doubtful_session
            || now >= self.sessions_due
            || self.transits.recalls().next().is_some()
    }

    /// The nodes whose sessions are to end now. They have been told.
    pub fn expire_sessions(&mut self, cx: &mut Cx<'_>) -> Vec<NodeId> {
        let recalled: Vec<_> = self.recalled().collect();
        let mut expired = Vec::new();
        (self.has_doubtful_session, self.sessions_due) = (false, Time::NEVER);
        for (&node, session) in &mut self.sessions {
            self.sessions_due = self.sessions_due.min(session.expires + GRACE);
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
        expired
    }

    /// Each unanswered recall's holder, block and time.
    fn recalled(&self) -> impl Iterator<Item = (NodeId, BlockAddr, Time)> {
        let recalls = self.transits.recalls();
        recalls.filter_map(|(addr, it)| Some((self.holdings.get(addr)?.node, addr, it.sent)))
    }
}
