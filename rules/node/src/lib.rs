//! A database node's rules.
//!
//! A frame is readable only under the live lease of the session that was granted it, and it is
//! hidden before any message that lets another copy exist. A block has one request in flight, or
//! else a pipeline of writes, and a request is given up only together with its session.

mod ahead;
mod attachment;
mod borrowing;
mod cache;
mod challenges;
mod checks;
mod clock_jump;
mod congestion;
mod credit;
mod deadlines;
mod emptying;
mod fairness;
mod flows;
mod frames;
mod handshakes;
mod idle;
mod io;
mod lanes;
mod late_recall;
mod lines;
mod link_table;
mod links;
mod pipeline;
mod queue;
mod reclaim;
mod replies;
mod requests;
mod resting;
mod retries;
mod riders;
mod setbacks;
mod shard;
mod shares;
mod traffic;
mod updates;
mod ways;
mod window;

use std::time::Duration;

pub use attachment::AttachmentState;
pub use emptying::Emptying;
pub use frames::{Frame, Frames, Grant};
pub use io::{NodeIo, NodeNet, OpId, Operation, Outcome};
use onecopy_wire::lanes::{KnownLanes, ServerLane};
use onecopy_wire::map::{ClusterMap, MapUpdate, ShardEntry, Volumes};
use onecopy_wire::session::{ToNode, ToServer};
use onecopy_wire::{Block, BlockAddr, NodeLane, ServerId, ShardId, Time};
pub use resting::Resting;
use rustc_hash::{FxHashMap, FxHashSet};
pub use setbacks::Setback;
pub use shares::{MAX_NODE_LANES, Rank, Shares};
pub use updates::Update;
pub use ways::Way;

use self::ahead::Ahead;
use self::attachment::Attaching;
use self::borrowing::HotBlocks;
use self::deadlines::Deadlines;
use self::fairness::Fairness;
use self::idle::IdleWork;
use self::late_recall::LateRecall;
use self::lines::Lines;
use self::link_table::LinkTable;
use self::links::Link;
use self::queue::Queue;
use self::reclaim::Reclaimer;
use self::retries::Retries;
use self::shard::Shard;
use self::traffic::Traffic;
use self::ways::Relays;
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::known_map::{merge_entry, merge_volumes};
use onecopy_protocol::settings::Population;
use onecopy_protocol::timing::Stalls;

/// A node's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeSettings {
    /// See [`Population`].
    pub population: Population,
    /// How long an operation is retried before it fails.
    pub timeout: Duration,
    /// See [`Resting`].
    pub resting: Resting,
    /// Whether an accepted loss fails all its operations. Its owner must then submit no more.
    pub ends_at_loss: bool,
}

impl Default for NodeSettings {
    fn default() -> Self {
        Self {
            population: Population::default(),
            timeout: Duration::from_secs(30),
            resting: Resting::default(),
            ends_at_loss: false,
        }
    }
}

type Io<'a, F> = NodeIo<'a, <F as Frames>::Page>;

/// One database node, or one [lane](Shares) of it. It dials a server when it first needs it, and the rest little by little.
pub struct Node<F: Frames + ?Sized> {
    settings: NodeSettings,
    frames: Box<F>,
    volumes: Volumes,
    has_heard_of_loss: bool,
    shards: Vec<Shard>,
    links: LinkTable,
    lanes: KnownLanes,
    relays: Relays,
    retries: FxHashMap<ServerId, Retries>,
    handshakes: handshakes::Handshakes,
    shares: Shares,
    lane: NodeLane,
    /// The servers' lanes that should lead a shard, of any lane. Empty from a change until a tick.
    leaders: FxHashSet<ServerLane>,
    ticks: usize,
    /// The blocks that have callers waiting or a request in flight.
    queues: FxHashMap<BlockAddr, Queue<F::Page>>,
    /// Some block's callers may wait for nothing but the next tick.
    has_unsent: bool,
    /// The shards that await receipts or refuse writes.
    blocked: FxHashSet<ShardId>,
    hot: HotBlocks,
    late_recall: LateRecall,
    lines: Lines<F::Page>,
    fairness: Fairness,
    ahead: Ahead<F::Page>,
    deadlines: Deadlines,
    reclaimer: Reclaimer,
    attaching: Option<Attaching>,
    stalls: Stalls,
    traffic: Traffic,
    idle: IdleWork,
    /// Leases that were asked for until then are void.
    clock_jumped: Time,
    /// Numbers requests, writes and dials.
    last_number: u64,
    /// That of the last waiter.
    last_place: u64,
}

impl<F: Frames + ?Sized> Node<F> {
    /// Starts with empty `frames`.
    pub fn new(map: ClusterMap, settings: NodeSettings, frames: Box<F>) -> Self {
        let whole = Shares::new(map.shards.iter().map(|_| 0));
        Self::in_lane(map, settings, frames, (whole, 0, KnownLanes::default()))
    }

    /// The same, as the lane with an index. `lanes` is what some servers have told of theirs.
    pub fn in_lane(
        map: ClusterMap,
        settings: NodeSettings,
        frames: Box<F>,
        (shares, lane, lanes): (Shares, usize, KnownLanes),
    ) -> Self {
        let (lane, entries) = (NodeLane(lane as u8), map.shards.clone());
        let mut node = Self {
            settings,
            frames,
            volumes: map.volumes,
            shards: map.shards.into_iter().map(Shard::new).collect(),
            links: LinkTable::default(),
            lanes,
            relays: Relays::default(),
            retries: FxHashMap::default(),
            handshakes: Default::default(),
            shares,
            lane,
            leaders: FxHashSet::default(),
            ticks: 0,
            queues: FxHashMap::default(),
            has_unsent: false,
            blocked: FxHashSet::default(),
            hot: HotBlocks::default(),
            late_recall: LateRecall::default(),
            lines: Lines::default(),
            fairness: Fairness::default(),
            ahead: Ahead::default(),
            deadlines: Deadlines::default(),
            reclaimer: Reclaimer::default(),
            attaching: None,
            has_heard_of_loss: false,
            stalls: Stalls::default(),
            traffic: Traffic::default(),
            idle: IdleWork::default(),
            clock_jumped: Time::ZERO,
            last_number: 0,
            last_place: 0,
        };
        node.shares.sharding.follow(&node.volumes);
        node.relays.learn(&map.servers);
        entries.iter().for_each(|entry| node.link_shard(entry));
        node
    }

    /// The cache.
    pub fn frames(&self) -> &F {
        &self.frames
    }

    /// Copies bytes into a page, for a write.
    pub fn page(&mut self, bytes: &Block) -> F::Page {
        self.frames.page(bytes)
    }

    /// The newest volumes that it knows.
    pub fn volumes(&self) -> &Volumes {
        &self.volumes
    }

    /// Whether a loss has been accepted since its first map.
    pub fn has_heard_of_loss(&self) -> bool {
        self.has_heard_of_loss
    }

    /// A server sent a message.
    pub fn on_message(&mut self, io: &mut Io<'_, F>, server: ServerLane, message: ToNode<'_>) {
        let link = self.link(server);
        if link.is_parting() {
            return;
        }
        link.hear(&message);
        match message {
            ToNode::Reply { id, addr, grant, reply, .. } => {
                self.on_reply(io, server, (id, addr), grant, reply);
            }
            ToNode::Recall { addr, token, demand } => {
                self.on_recall(io, server, addr, token, demand);
            }
            ToNode::Offer(addrs) => self.on_offer(io, server, &addrs),
            ToNode::Credit(flow, credit) => {
                self.link(server).flows.note_credit(flow, credit);
                self.send_deferred(io, server);
            }
            ToNode::Saturated => self.link(server).congestion.note_saturated(io.now),
            ToNode::Renewed { asked, leases, is_crowded, .. } => {
                self.link(server).is_crowded = is_crowded.0;
                self.link(server).note_renewal(asked, io.now);
                for (shard, lease) in leases {
                    if self.has_session(shard, server, lease.session) {
                        self.extend_lease(io, shard, asked, lease);
                    }
                }
                self.finish_waking(io, server);
            }
            ToNode::Hot(addr, ticket) => self.on_hot(io.now, server, addr, ticket),
            ToNode::Ended(shard, session) => {
                if self.has_session(shard, server, session) {
                    self.end_session(io, shard);
                }
                io.net.send(server, &ToServer::Left(shard, session));
            }
            ToNode::Challenge { id, addr } => self.on_challenge(io, server, (id, addr)),
            ToNode::Time(_) => {}
            ToNode::Resume(shard, _) => self.send_waiting(io, |entry| entry.shard == shard),
            ToNode::Attended(answer) => self.on_attended(io, server, answer),
            ToNode::RollCall(call) => io.net.send(server, &ToServer::Present(call)),
            ToNode::SiblingCall(call, dial) if io.net.is_dialling(server, dial) => {
                io.net.send(server, &ToServer::Sibling(call));
            }
            ToNode::SiblingCall(call, _) => io.net.send(server, &ToServer::Present(call)),
            ToNode::Echo(bytes) => io
                .net
                .send(server, &ToServer::Echo(self.distance(), self.longest_wait(io.now), bytes)),
            ToNode::Entries(shards) => {
                self.on_map(io, MapUpdate { shards, ..MapUpdate::default() })
            }
            ToNode::Proof(shard, proof) => {
                if let Some(shard) = self.shards.get_mut(shard.0 as usize) {
                    shard.keep_proof(proof);
                }
            }
            ToNode::Volumes(volumes) => {
                self.on_map(io, MapUpdate { volumes: Some(volumes), ..MapUpdate::default() });
            }
            // The process around the lanes answers these, for all of them.
            ToNode::LastHeard(..) | ToNode::Inspect(..) => {}
        }
    }

    /// The coordinators sent part of the map.
    pub fn on_map(&mut self, io: &mut Io<'_, F>, update: MapUpdate) {
        update.servers.iter().for_each(|servers| self.relays.learn(servers));
        if let Some(old) = update.volumes.and_then(|heard| merge_volumes(&mut self.volumes, heard))
        {
            self.shares.sharding.follow(&self.volumes);
            self.end_rolled_back(io, &old);
            self.reclaimer.visit_all(self.frames.slots());
            self.drop_fetched_of_deleted_volumes(io);
        }
        let mut moved = false;
        for entry in update.shards {
            moved |= self.adopt(io, entry);
        }
        if moved {
            self.send_waiting(io, |_| true);
        }
    }

    /// Lets time pass. Call it every [`onecopy_protocol::timing::TICK`].
    pub fn tick(&mut self, io: &mut Io<'_, F>) {
        self.stalls.tick(io.now);
        self.ticks += 1;
        self.traffic.tick(self.links_in_use());
        self.tend_links(io);
        self.tend_attachment(io);
        self.tend_borrowing(io.now);
        self.fail_waiters(io, io.now);
        self.send_waiting(io, |_| true);
        self.reclaimer.refill(self.frames.slots());
        self.sweep_frames(io);
    }

    /// Fails what is outstanding, as if its time had run out.
    pub fn fail_all(&mut self, io: &mut Io<'_, F>) {
        self.fail_waiters(io, Time::NEVER);
    }

    /// Hides every frame, tells the servers, and fails what is outstanding. Flush, then hang up.
    pub fn close(&mut self, io: &mut Io<'_, F>) {
        for shard in 0..self.shards.len() {
            self.end_session(io, ShardId(shard as u32));
        }
        self.say_goodbye(io);
        self.fail_all(io);
        self.queues.clear();
    }

    /// Takes in an entry. Says whether the shard has a new primary.
    fn adopt(&mut self, io: &mut Io<'_, F>, entry: ShardEntry) -> bool {
        if self.shows_loss(&entry) {
            self.note_loss(io);
        }
        let Some(shard) = self.shards.get_mut(entry.shard.0 as usize) else { return false };
        let Some(old) = merge_entry(&mut shard.entry, entry) else { return false };
        shard.has_changed_term |= old.term != entry.term;
        self.relink(&old);
        if !self.has_shard(entry.shard) {
            return false;
        }
        // A mirror gets the lead only once a node has found it.
        let is_to_lead = |server| entry.home[0] == server && old.home[0] != server;
        if let Some(mirror) = entry.mirror
            && (entry.mirror != old.mirror || is_to_lead(mirror.server))
        {
            self.link(self.lanes.locate(mirror.server, entry.shard)).is_in_doubt = true;
        }
        if old.term == entry.term {
            return false;
        }
        self.forget_primary(io, &[entry.shard]);
        io.net.observe(CopyEvent::Accepts(entry.shard, entry.term, entry.primary));
        // Another lane may have put the node on the roster.
        let in_touch = self.shares.count() > 1
            || entry.home.iter().chain(&old.home).any(|&server| self.is_in_touch(server));
        if let Some(primary) = self.shard(entry.shard).primary()
            && in_touch
            && self.reach(io, primary)
        {
            io.net.send(primary, &self.shard(entry.shard).report());
        }
        true
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn shard_of(&self, addr: BlockAddr) -> ShardId {
        self.shares.sharding.shard_of(addr)
    }

    fn shard(&mut self, id: ShardId) -> &mut Shard {
        &mut self.shards[id.0 as usize]
    }

    fn link(&mut self, server: ServerLane) -> &mut Link {
        self.links.entry(server).or_default()
    }
}
