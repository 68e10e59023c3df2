//! The database nodes that a server knows: its roster.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::MANY_LINKS;
use onecopy_wire::inspect::NodeStatus;
use onecopy_wire::map::Volumes;
use onecopy_wire::session::{LeasedGrant, Reply, ToNode};
use onecopy_wire::{
    BlockAddr, LogicalTime, NodeId, NodeLane, ServerId, SessionId, ShardId, Time, Version, VolumeId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::attachments::GONE;
use super::contests::Contests;
use super::histories::Histories;
use super::reach::Reach;
use crate::ConnId;
use crate::lane::host::Cx;

/// A node that holds frames speaks at least this often.
const LATELY: Duration = Duration::from_millis(600);
/// How long `status` tells of a call that has timed out.
const TIMEOUT_SHOWN: Duration = Duration::from_secs(5);
/// How long a node's word counts that its calls queue. It repeats that.
const WORD_LIFE: Duration = Duration::from_millis(500);
/// How often quiet nodes are told the logical time, while it moves.
const TELL_GAP: Duration = Duration::from_millis(500);
/// A lane is saturated once it has had no idle moment for this long.
const SATURATED_AFTER: Duration = Duration::from_millis(2);
/// How often it tells a node so.
const SATURATED_GAP: Duration = Duration::from_millis(250);
/// The most bytes kept of a node's label.
const MAX_LABEL: usize = 256;
/// The most bytes of labels in a lane's status, which must fit a tool's frame.
const LABELS_IN_STATUS: usize = 128 << 10;

/// One of a node's lanes, on one connection.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub node: NodeId,
    pub lane: NodeLane,
    pub conn: ConnId,
    /// The roster revision that first listed the node.
    pub listed: u64,
    /// When its hello arrived.
    pub connected: LogicalTime,
    /// Whose allowance of grants it draws on, if its credential is limited.
    pub account: Option<Account>,
}

/// A number that the nodes share whose limited credentials have one name.
pub(crate) type Account = u32;

/// A request that is owed a reply.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub sender: Sender,
    pub id: u64,
    pub addr: BlockAddr,
    pub arrived: Time,
}

#[derive(Default)]
struct Listing {
    label: String,
    /// Each of its lanes that has dialled: its last dial, and that connection while it lasts.
    lanes: BTreeMap<NodeLane, (u64, Option<ConnId>)>,
    listed: u64,
    has_asked: bool,
}

impl Listing {
    fn connections(&self) -> impl Iterator<Item = ConnId> {
        self.lanes.values().filter_map(|&(_, conn)| conn)
    }

    fn is_connected(&self) -> bool {
        self.connections().next().is_some()
    }
}

struct Connection {
    sender: Sender,
    /// When it last spoke.
    heard: Time,
    /// When it was last called because another of its node's connections stayed silent.
    called: Time,
    /// What it was last told for being quiet.
    told: LogicalTime,
    /// The revision of the last deletion that it was told of.
    told_deletion: u64,
    /// When it was last told that the lane is saturated.
    told_saturated: Time,
    /// The last version of each shard of which it was sent a proof.
    proved: FxHashMap<ShardId, Version>,
    /// The shards of which it has claimed a lost write.
    claimed: FxHashSet<ShardId>,
    /// What it says it has seen of each shard, until the primary has found that on its disk.
    unproved: FxHashMap<ShardId, Version>,
    /// When it last asked for something, and of which volume.
    asked: Option<(Time, VolumeId)>,
    /// When it last said that it shares a volume, and which.
    shared: Option<(Time, VolumeId)>,
    /// It lets its leases lapse until it needs them, and its sessions are kept.
    is_resting: bool,
    /// Its credential lets it only read.
    is_reader: bool,
    /// The server that passes its bytes on, by the node's word.
    relay: Option<ServerId>,
}

/// The latest deletion that this server knows of, or a later creation, which may reuse the name.
#[derive(Default)]
struct LastDeletion {
    /// How many volumes have ever been deleted, and made.
    counts: (usize, usize),
    /// A revision of the volumes that has all of those changes.
    revision: u64,
}

impl LastDeletion {
    fn revision(&mut self, volumes: &Volumes) -> u64 {
        let made = volumes.last_id.0 as usize;
        let counts = (made.saturating_sub(volumes.by_id.len()), made);
        if counts.0 > 0 && counts != self.counts {
            *self = Self { counts, revision: volumes.revision };
        }
        self.revision
    }
}

/// Every node that is connected or may still have a session.
#[derive(Default)]
pub(crate) struct Nodes {
    roster: BTreeMap<NodeId, Listing>,
    /// Those of the roster that may have no connection left.
    departing: FxHashSet<NodeId>,
    connections: FxHashMap<ConnId, Connection>,
    pub(super) contests: Contests,
    /// The relayed connections that have ended, and still count as open and silent.
    pub(super) severed: Vec<ConnId>,
    pub(super) reach: Reach,
    last_session: SessionId,
    time: LogicalTime,
    /// When the newest connection arrived, even if it has ended, and whose it was.
    last_connected: (LogicalTime, NodeId),
    /// The same of any other node.
    last_of_others: LogicalTime,
    told_at: Time,
    last_deletion: LastDeletion,
    /// The revision of the volumes with which it last heard of a new size or history.
    last_change: u64,
    pub histories: Histories,
    revision: u64,
    heard_lately: u32,
    heard_until: Time,
    /// Until when some node's calls are known to have waited for seconds for their turn.
    queue_until: Time,
    timeouts_until: Time,
    recent: FxHashSet<NodeId>,
    /// Who was asked to come back. They do so at their next tick, unless told sooner.
    turned_away: FxHashSet<(ShardId, ConnId)>,
}

impl Nodes {
    /// Any of the `volumes` may have got its size just before this lane began.
    pub fn new(volumes: &Volumes) -> Self {
        Self {
            last_change: volumes.revision,
            histories: Histories::new(volumes),
            ..Self::default()
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.reach.tick(now, || last_word_expected(&self.connections));
        let recent = self.connections.values().filter(|it| now - it.heard < LATELY);
        self.recent.clear();
        self.recent.extend(recent.map(|it| it.sender.node));
        self.heard_lately = self.recent.len() as u32;
        let last = self.connections.values().map(|it| it.heard + LATELY).max();
        self.heard_until = last.unwrap_or_default();
        self.turned_away.retain(|(_, conn)| self.connections.contains_key(conn));
    }

    /// That of the last arrival.
    pub fn time(&self) -> LogicalTime {
        self.time
    }

    /// Rises whenever the roster changes.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// How many nodes spoke lately, as of the last tick.
    pub fn heard_lately(&self) -> u32 {
        self.heard_lately
    }

    /// When the last of them ceases to count, unless it speaks again.
    pub fn heard_until(&self) -> Time {
        self.heard_until
    }

    /// Whether some node's calls have lately waited for seconds for their turn.
    pub fn has_long_queue(&self, now: Time) -> bool {
        now < self.queue_until
    }

    /// Nodes must hear of a volume's new size or history before their next answer or lease.
    pub fn follow_volumes(&mut self, old: &Volumes, new: &Volumes) {
        let mut sizes = old.by_id.iter().filter_map(|(id, it)| Some((it, new.by_id.get(id)?)));
        if self.histories.follow(old, new) || sizes.any(|(old, new)| old.blocks != new.blocks) {
            self.last_change = new.revision;
        }
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.connections.len() > MANY_LINKS
    }

    pub fn is_resting(&self, conn: ConnId) -> bool {
        self.connections.get(&conn).is_some_and(|it| it.is_resting)
    }

    pub(super) fn set_resting(&mut self, conn: ConnId, is_resting: bool) {
        self.connections.get_mut(&conn).into_iter().for_each(|it| it.is_resting = is_resting);
    }

    pub fn next_session(&mut self) -> SessionId {
        self.last_session.0 += 1;
        self.last_session
    }

    pub fn has_timeouts(&self, now: Time) -> bool {
        now < self.timeouts_until
    }

    pub(super) fn note_timeout(&mut self, now: Time) {
        self.timeouts_until = now + TIMEOUT_SHOWN;
    }

    pub(super) fn note_queue(&mut self, now: Time) {
        self.queue_until = now + WORD_LIFE;
    }

    /// Gives an arrival its time.
    pub fn advance_time(&mut self) -> LogicalTime {
        self.time.0 += 1;
        self.time
    }

    /// Whether a later dial of this node's lane has already arrived.
    pub(super) fn is_superseded(&self, node: NodeId, dial: u64) -> bool {
        let last = self.roster.get(&node).and_then(|it| it.lanes.get(&NodeLane::of_dial(dial)));
        last.is_some_and(|&(last, _)| last >= dial)
    }

    pub(super) fn connect(
        &mut self,
        now: Time,
        conn: ConnId,
        node: NodeId,
        dial: u64,
        label: &str,
    ) {
        self.reach.hear(now, || last_word_expected(&self.connections));
        self.reach.note_dial(node);
        let new = || Listing { listed: self.revision + 1, ..Listing::default() };
        let listing = self.roster.entry(node).or_insert_with(new);
        let (lane, listed) = (NodeLane::of_dial(dial), listing.listed);
        listing.label = cut(label, MAX_LABEL);
        listing.lanes.insert(lane, (dial, Some(conn)));
        self.revision = self.revision.max(listed);
        let now_connected = (self.advance_time(), node);
        let (before, whose) = std::mem::replace(&mut self.last_connected, now_connected);
        if whose != node {
            self.last_of_others = before;
        }
        let sender = Sender { node, lane, conn, listed, connected: self.time, account: None };
        self.connections.insert(
            conn,
            Connection {
                sender,
                heard: now,
                called: Time::ZERO,
                told: self.time,
                told_deletion: 0,
                told_saturated: Time::ZERO,
                proved: FxHashMap::default(),
                claimed: FxHashSet::default(),
                unproved: FxHashMap::default(),
                asked: None,
                shared: None,
                relay: None,
                is_resting: false,
                is_reader: false,
            },
        );
    }

    /// When the last hello of another node arrived. Its own lanes share no shard, so they are no rivals.
    pub fn last_hello_besides(&self, node: NodeId) -> LogicalTime {
        if self.last_connected.1 == node { self.last_of_others } else { self.last_connected.0 }
    }

    pub(super) fn disconnect(&mut self, conn: ConnId) {
        if let Some(Connection { sender, heard, .. }) = self.connections.remove(&conn)
            && let Some(listing) = self.roster.get_mut(&sender.node)
            && let Some((_, conn)) = listing.lanes.get_mut(&sender.lane)
        {
            *conn = None;
            self.departing.insert(sender.node);
            self.reach.note_drop(sender.node, heard);
        }
    }

    /// Drops the disconnected nodes that have no session.
    pub(super) fn forget_departed(&mut self, mut has_session: impl FnMut(NodeId) -> bool) {
        let before = self.roster.len();
        self.departing.retain(|node| !self.roster[node].is_connected());
        for node in self.departing.extract_if(|&node| !has_session(node)) {
            self.roster.remove(&node);
        }
        self.revision += u64::from(self.roster.len() != before);
    }

    /// Notes that a connection spoke, and says whose it is.
    pub(super) fn hear(
        &mut self,
        now: Time,
        conn: ConnId,
        asks: Option<VolumeId>,
    ) -> Option<Sender> {
        self.reach.hear(now, || last_word_expected(&self.connections));
        let Connection { sender, heard, asked, .. } = self.connections.get_mut(&conn)?;
        *heard = now;
        if asks.is_some_and(|volume| asked.replace((now, volume)).is_none()) {
            self.roster.get_mut(&sender.node).expect("a connected node is listed").has_asked = true;
        }
        Some(*sender)
    }

    pub(super) fn limit(&mut self, conn: ConnId, account: Account, is_reader: bool) {
        if let Some(it) = self.connections.get_mut(&conn) {
            (it.sender.account, it.is_reader) = (Some(account), is_reader);
        }
    }

    pub(super) fn note_relay(&mut self, conn: ConnId, relay: ServerId) {
        if let Some(it) = self.connections.get_mut(&conn) {
            it.relay = Some(relay);
        }
    }

    pub(super) fn note_sharer(&mut self, now: Time, conn: ConnId, volume: VolumeId) {
        if let Some(it) = self.connections.get_mut(&conn) {
            it.shared = Some((now, volume));
        }
    }

    pub(super) fn has_sharer(&self, now: Time, volume: VolumeId) -> bool {
        let mut said = self.connections.values().filter_map(|it| it.shared);
        said.any(|(at, shared)| shared == volume && now - at < GONE)
    }

    pub(super) fn is_relayed(&self, conn: ConnId) -> bool {
        self.connections.get(&conn).is_some_and(|it| it.relay.is_some())
    }

    pub fn is_open(&self, conn: ConnId) -> bool {
        self.connections.contains_key(&conn)
    }

    /// The connection of one of a node's lanes.
    pub(super) fn holder_of(&self, node: NodeId, lane: NodeLane) -> Option<ConnId> {
        self.roster.get(&node)?.lanes.get(&lane)?.1
    }

    pub(super) fn is_first_claim(&mut self, conn: ConnId, shard: ShardId) -> bool {
        self.connections.get_mut(&conn).is_some_and(|it| it.claimed.insert(shard))
    }

    pub(super) fn note_unproved(&mut self, conn: ConnId, shard: ShardId, version: Version) {
        if let Some(it) = self.connections.get_mut(&conn) {
            it.unproved.insert(shard, version);
        }
    }

    /// Whether the sender says that it has seen a version which the disk `lacks`.
    pub fn has_seen_more(
        &mut self,
        sender: Sender,
        shard: ShardId,
        lacks: impl Fn(Version) -> bool,
    ) -> bool {
        let Some(it) = self.connections.get_mut(&sender.conn) else { return false };
        let is_lacking = it.unproved.get(&shard).is_some_and(|&seen| lacks(seen));
        if !is_lacking {
            it.unproved.remove(&shard);
        }
        is_lacking
    }

    /// The one on which the node spoke last.
    pub fn connection_of(&self, node: NodeId) -> Option<ConnId> {
        self.roster.get(&node)?.connections().max_by_key(|&conn| self.last_heard_on(conn))
    }

    /// When a connected node last spoke.
    pub(super) fn last_heard(&self, node: NodeId) -> Option<Time> {
        self.last_heard_on(self.connection_of(node)?)
    }

    pub fn last_heard_on(&self, conn: ConnId) -> Option<Time> {
        Some(self.connections.get(&conn)?.heard)
    }

    /// When it was called, if it has not spoken since.
    pub(super) fn unanswered_call(&self, conn: ConnId) -> Option<Time> {
        self.connections.get(&conn).filter(|it| it.called > it.heard).map(|it| it.called)
    }

    /// Notes a call on the other connections of this one's node, and gives them. It leaves out those
    /// that have been called since `since`, or have yet to answer.
    pub(super) fn call_siblings(&mut self, now: Time, conn: ConnId, since: Time) -> Vec<ConnId> {
        let Some(own) = self.connections.get(&conn) else { return Vec::new() };
        let mut siblings = Vec::from_iter(self.roster[&own.sender.node].connections());
        siblings.retain(|&sibling| {
            let it = self.connections.get_mut(&sibling).expect("the roster lists open ones");
            let is_due = sibling != conn && it.called <= it.heard.min(since);
            it.called = if is_due { now } else { it.called };
            is_due
        });
        siblings
    }

    /// A connection of each node in the order in which they are asked to observe this server, so that
    /// its partners choose the same. Silent ones come last, and before them those with a limited credential.
    /// Readers could make up any number of votes, so they have none while another node speaks.
    pub fn observers(&self, now: Time) -> Vec<(NodeId, ConnId)> {
        let all = self.roster.iter().filter_map(|(&id, it)| Some((id, it.connections().next()?)));
        let mut all = Vec::from_iter(all);
        let is_silent = |node| self.last_heard(node).is_none_or(|at| now - at >= GONE);
        let is_reader = |conn| self.connections[&conn].is_reader;
        if all.iter().any(|&(node, conn)| !is_reader(conn) && !is_silent(node)) {
            all.retain(|&(_, conn)| !is_reader(conn));
        }
        all.sort_by_cached_key(|&(node, conn)| {
            (is_silent(node), self.connections[&conn].sender.account.is_some())
        });
        all
    }

    pub fn last_requests(&self) -> impl Iterator<Item = (ConnId, Time, VolumeId)> {
        self.connections
            .iter()
            .filter_map(|(&conn, it)| it.asked.map(|(at, volume)| (conn, at, volume)))
    }

    pub fn count(&self) -> usize {
        self.roster.len()
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.roster.keys().copied().collect()
    }

    pub fn statuses(&self) -> Vec<NodeStatus> {
        let status = |(&node, listing): (&NodeId, &Listing)| NodeStatus {
            node,
            label: cut(&listing.label, LABELS_IN_STATUS / self.roster.len()),
            connected: listing.is_connected(),
            has_asked: listing.has_asked,
            relay: listing.connections().find_map(|conn| self.connections[&conn].relay),
        };
        self.roster.iter().map(status).collect()
    }
}

impl Cx<'_> {
    /// A version that `reply` shows must have committed.
    pub fn reply(&mut self, caller: Caller, grant: Option<LeasedGrant>, reply: Reply<'_>) {
        if let Some(version) = reply.version_seen() {
            self.prove(caller, version);
        }
        self.net.to_node(caller.sender.conn, &caller.reply(self.host.nodes.time, grant, reply));
    }

    /// Comes before a node is shown a committed version, so that it can later report its loss.
    pub fn prove(&mut self, Caller { sender, addr, .. }: Caller, version: Version) {
        if sender.account.is_some()
            && let Some(connection) = self.host.nodes.connections.get_mut(&sender.conn)
            && let shard = self.host.sharding.shard_of(addr)
            && let proved = connection.proved.entry(shard).or_default()
            && *proved < version
        {
            *proved = version;
            self.net.send_proof(sender.conn, shard, version);
        }
    }

    /// Sends a reply that asks the caller to try again, and remembers to tell it when.
    pub fn turn_away(&mut self, caller: Caller, reply: Reply<'_>) {
        let shard = self.host.sharding.shard_of(caller.addr);
        self.host.nodes.turned_away.insert((shard, caller.sender.conn));
        self.host.counters.busy += u64::from(reply == Reply::Busy);
        self.reply(caller, None, reply);
    }

    /// Keeps the logical time of quiet nodes fresh. Replies and renewals do that for the others.
    /// In a crowd it would cost far more than the challenges that it saves.
    pub fn tell_time(&mut self) {
        let nodes = &mut self.host.nodes;
        if self.now - nodes.told_at < TELL_GAP || nodes.is_crowded() {
            return;
        }
        nodes.told_at = self.now;
        for (&conn, it) in &mut nodes.connections {
            if it.told < nodes.time && self.now - it.heard >= LATELY && !it.is_resting {
                it.told = nodes.time;
                self.net.to_node(conn, &ToNode::Time(nodes.time));
            }
        }
    }

    pub fn tell_every_node(&mut self, message: &ToNode<'_>) {
        self.host.nodes.connections.keys().for_each(|&conn| self.net.to_node(conn, message));
    }

    /// Whether the lane has lately had no idle moment.
    pub fn is_saturated(&self) -> bool {
        self.now - self.net.last_idle() >= SATURATED_AFTER
    }

    /// Nodes would take slow hits for a narrow link, and have their evictions reloaded from flash.
    /// A tick comes sooner than they decide that.
    pub fn tell_of_saturation(&mut self) {
        if !self.is_saturated() {
            return;
        }
        for (&conn, it) in &mut self.host.nodes.connections {
            if it.asked.is_some_and(|(at, _)| at - it.told_saturated >= SATURATED_GAP) {
                it.told_saturated = self.now;
                self.net.to_node(conn, &ToNode::Saturated);
            }
        }
    }

    /// Comes before the answer to a node that knew this revision of the volumes. One that is cut
    /// from the coordinators would otherwise go on renewing a deleted volume's frames.
    pub(super) fn tell_of_deletions(&mut self, conn: ConnId, known: u64) {
        let (nodes, volumes) = (&mut self.host.nodes, &self.host.volumes);
        let needed = nodes.last_deletion.revision(volumes).max(nodes.last_change);
        if known < needed
            && let Some(it) =
                nodes.connections.get_mut(&conn).filter(|it| it.told_deletion < needed)
            && Guard::DeletionPrecedesLease.holds()
        {
            it.told_deletion = needed;
            self.net.to_node(conn, &ToNode::Volumes(volumes.clone()));
        }
    }

    /// Tells the nodes that were turned away from a shard to try again.
    pub fn resume(&mut self, shard: ShardId) {
        if self.host.nodes.turned_away.is_empty() {
            return;
        }
        let resume = ToNode::Resume(shard, self.host.nodes.time);
        for (_, conn) in self.host.nodes.turned_away.extract_if(|&(from, _)| from == shard) {
            self.net.to_node(conn, &resume);
        }
    }
}

impl Caller {
    pub fn reply(
        self,
        time: LogicalTime,
        grant: Option<LeasedGrant>,
        reply: Reply<'_>,
    ) -> ToNode<'_> {
        ToNode::Reply { id: self.id, addr: self.addr, time, grant, reply }
    }
}

/// When the last of those that should go on speaking spoke.
fn last_word_expected(connections: &FxHashMap<ConnId, Connection>) -> Option<Time> {
    connections.values().filter(|it| !it.is_resting).map(|it| it.heard).max()
}

fn cut(label: &str, bytes: usize) -> String {
    label[..label.floor_char_boundary(bytes)].into()
}
