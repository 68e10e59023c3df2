//! A lane's connections: who is at the far end of each, and what the lane sends on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onecopy_map_rules::link::Proposals;
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::health::LATE;
use onecopy_server_rules::{ConnId, CopyObserver, LaneReport, ServerNet};
use onecopy_wire::frame::{Caller, PartnerHello};
use onecopy_wire::health::Report;
use onecopy_wire::history::Epoch;
use onecopy_wire::lanes::{Route, ServerLane};
use onecopy_wire::map::{Proposal, Volumes};
use onecopy_wire::notes::Note;
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::session::{Reply, ToNode};
use onecopy_wire::{LaneId, ServerId, ShardId, Time, Version};
use rustc_hash::FxHashMap;

use super::credentials::sign;
use super::lane::Shared;
use super::network::End;
use super::witnesses::WITNESSES;
use crate::coverage::Path;
use crate::dice::ms;
use crate::timeline::Host;
use crate::world::World;

const DIAL_GAP: Duration = ms(100);
const DIAL_PATIENCE: Duration = ms(1000);
/// Time for both partners to hear of a new epoch.
const EPOCH_PATIENCE: Duration = ms(3000);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Node,
    Dialling(ServerLane),
    Peer(ServerLane),
}

#[derive(Default)]
pub struct Links {
    roles: FxHashMap<End, Role>,
    peers: BTreeMap<ServerLane, End>,
    /// The partners, and when and how this lane dials each. The lower id dials.
    dialled: BTreeMap<ServerLane, (Time, Route)>,
    /// Since when each link has had a partner of another epoch.
    foreign: BTreeMap<End, Time>,
    /// Since when the lane has had no idle moment.
    saturated: Option<Time>,
    /// When it first found each partner's gate closed.
    knocked: BTreeMap<ServerId, Time>,
}

impl Links {
    pub fn expects(&self, peer: ServerLane) -> bool {
        self.dialled.contains_key(&peer)
    }

    pub fn role(&self, end: End) -> Option<Role> {
        self.roles.get(&end).copied()
    }

    /// Gives `end` a role. A partner's older link is closed.
    pub fn assign(&mut self, world: &mut World, end: End, role: Role) {
        if let Role::Dialling(peer) | Role::Peer(peer) = role {
            if let Some(&older) = self.peers.get(&peer).filter(|&&older| older != end) {
                self.close(world, older);
            }
            self.peers.insert(peer, end);
        }
        self.roles.insert(end, role);
    }

    pub fn close(&mut self, world: &mut World, end: End) {
        if let Some(Role::Dialling(peer) | Role::Peer(peer)) = self.roles.remove(&end) {
            self.peers.remove(&peer);
        }
        world.ledger.note_closed(world.network.host_of(end), end);
        world.close(end);
    }

    /// Forgets every connection without a word to its far end. Returns what they were.
    pub fn lose_all(&mut self) -> Vec<(End, Role)> {
        self.peers.clear();
        self.roles.drain().collect()
    }

    /// Steps take no time here, so chance decides whether the lane is idle before its next tick.
    pub fn draw_saturation(&mut self, world: &mut World, host: Host) {
        let since = self.saturated.unwrap_or(world.clock(host));
        self.saturated = world.dice.chance(world.config.saturation).then_some(since);
    }

    /// The links to hang up, as their partners stay in another epoch.
    pub fn estranged(&mut self, world: &World, host: Host) -> Vec<(ServerLane, End)> {
        let (now, before) = (world.timeline.now(), std::mem::take(&mut self.foreign));
        let mut estranged = Vec::new();
        for (&peer, &end) in &self.peers {
            let theirs = world.machine(world.network.host_of(end.far())).epoch;
            if theirs != world.machine(host).epoch && self.roles[&end] == Role::Peer(peer) {
                let since = before.get(&end).copied().unwrap_or(now);
                self.foreign.insert(end, since);
                estranged.extend((now - since > EPOCH_PATIENCE).then_some((peer, end)));
            }
        }
        estranged
    }

    fn open_link(&self, peer: ServerLane) -> Option<End> {
        self.peers.get(&peer).copied().filter(|end| self.roles[end] == Role::Peer(peer))
    }

    /// Dials the partners that have no link.
    pub fn redial(
        &mut self,
        world: &mut World,
        host: Host,
        me: ServerId,
        hello: impl Fn(Route) -> PartnerHello,
    ) {
        let now = world.timeline.now();
        let is_due =
            |&(peer, &(last, _)): &(&ServerLane, &(Time, Route))| match self.peers.get(peer) {
                None => now - last >= DIAL_GAP,
                Some(end) => self.roles[end] != Role::Peer(*peer) && now - last >= DIAL_PATIENCE,
            };
        let due: Vec<_> = self
            .dialled
            .range(ServerLane::first_of(me)..)
            .filter(is_due)
            .map(|(&peer, &(_, route))| (peer, route))
            .collect();
        for (peer, route) in due {
            self.dialled.insert(peer, (now, route));
            let end = world.dial(host, peer.server.into(), Caller::Server(hello(route)));
            self.assign(world, end, Role::Dialling(peer));
        }
    }
}

/// The network, as one lane sees it.
pub struct ServerWires<'a> {
    pub world: &'a mut World,
    pub shared: &'a mut Shared,
    pub lane: LaneId,
    pub links: &'a mut Links,
}

impl ServerNet for ServerWires<'_> {
    fn to_node(&mut self, conn: ConnId, message: &ToNode<'_>) {
        let end = End::from(conn);
        if self.links.role(end).is_none() {
            return;
        }
        if let ToNode::Reply { addr, reply: Reply::Block { .. }, .. } = message {
            let shard = self.world.sharding.shard_of(*addr);
            self.world.ledger.note_served(
                self.shared.host,
                end,
                self.world.network.caller_at(end),
                shard,
            );
        }
        self.world.send(end, message);
    }

    fn send_proof(&mut self, conn: ConnId, shard: ShardId, version: Version) {
        self.to_node(conn, &ToNode::Proof(shard, sign(shard, version)));
    }

    fn credential_of(&self, conn: ConnId) -> Option<usize> {
        self.links.role(conn.into()).and_then(|_| self.world.credential_at(conn.into()))
    }

    fn end_when_dead(&mut self, conn: ConnId) {
        self.world.end_when_dead(conn.into());
    }

    /// Every simulated node is of this build, whatever version it speaks.
    fn ignores_rollbacks(&self, _: ConnId) -> bool {
        false
    }

    fn is_behind(&mut self, conn: ConnId) -> bool {
        let is_open = self.links.role(conn.into()).is_some();
        is_open && self.world.network.backlog(conn.into()) > self.world.config.backed_up_peer_bytes
    }

    fn close_node(&mut self, conn: ConnId) {
        if self.links.role(conn.into()).is_some() {
            self.links.close(self.world, conn.into());
        }
    }

    fn add_partner(&mut self, server: ServerLane, route: Route) {
        self.links.dialled.insert(server, (Time::ZERO, route));
    }

    fn remove_partner(&mut self, server: ServerLane) {
        self.close_peer(server);
        self.links.dialled.remove(&server);
    }

    fn to_peer(&mut self, server: ServerLane, message: &PeerMessage<'_>) {
        if let Some(end) = self.links.open_link(server) {
            self.world.send(end, message);
        }
    }

    fn is_backed_up(&self, server: ServerLane) -> bool {
        let waiting = self.links.open_link(server).map_or(0, |end| self.world.network.backlog(end));
        let is_full = waiting > self.world.config.backed_up_peer_bytes;
        self.world.coverage.note(Path::BackedUpPartner, is_full)
    }

    /// The first lane counts for all.
    fn bytes_carried(&self) -> [u64; 2] {
        let card = &self.world.machine(self.shared.host).card;
        [card.inbound, card.outbound].map(|it| it.bytes * u64::from(self.lane == LaneId(0)))
    }

    fn last_idle(&self) -> Time {
        self.world.coverage.note(Path::SaturatedLane, self.links.saturated.is_some());
        self.links.saturated.unwrap_or(self.world.clock(self.shared.host))
    }

    fn close_peer(&mut self, server: ServerLane) {
        if let Some(&end) = self.links.peers.get(&server) {
            self.links.close(self.world, end);
        }
    }

    fn report(&mut self, report: Arc<LaneReport>) {
        self.shared.reports.insert(self.lane, report);
    }

    fn propose(&mut self, epoch: Epoch, proposals: &[Proposal]) {
        // Here they leave even if the leader is not heard, as a cut may begin just after it was.
        let (mut held, now) = (Proposals::default(), self.world.clock(self.shared.host));
        held.hold(epoch, proposals, now);
        if !proposals.is_empty() {
            self.world.release_proposals(self.shared.host, &mut held);
        }
        if !self.world.machine(Host::Coordinators).powered {
            let unsent = self.world.coordinators.unsent.entry(self.shared.host).or_default();
            unsent.hold(epoch, proposals, now);
        }
    }

    fn epoch(&self) -> Epoch {
        self.world.machine(self.shared.host).epoch
    }

    fn knock(&mut self, server: ServerId) {
        if self.world.network.has_closed_gate(server.into()) {
            self.links.knocked.entry(server).or_insert(self.world.timeline.now());
        } else {
            self.links.knocked.remove(&server);
        }
    }

    fn is_closed(&self, server: ServerId) -> bool {
        self.links.knocked.get(&server).is_some_and(|&at| self.world.timeline.now() >= at + LATE)
            && self.world.network.has_closed_gate(server.into())
    }

    fn coordinators_due(&self) -> Time {
        self.world.coordinators_due(self.shared.host)
    }

    fn take_volumes(&mut self, volumes: Volumes) {
        self.world.take_volumes(self.shared.host, volumes);
    }

    fn report_health(&mut self, report: Report) {
        self.world.report_health(self.shared.host, report);
    }

    fn has_stored(&self, epoch: Epoch) -> bool {
        self.world.machine(self.shared.host).stalled_bookmark.is_none_or(|it| it == epoch)
    }

    fn ask_lease(&mut self, note: Note) {
        self.shared.outbox.review_ways(note.asked);
        if let Some(due) = self.shared.outbox.pass_lease(note, 0..WITNESSES as u32) {
            self.world.send_notes((self.shared.host, self.shared.me.server), due);
        }
    }

    fn gather_note(&mut self, note: Note) {
        self.shared.outbox.add(note);
    }
}

impl CopyObserver for ServerWires<'_> {
    fn observe(&mut self, event: CopyEvent) {
        self.world.observe(self.shared.host, event);
    }
}

impl From<ConnId> for End {
    fn from(conn: ConnId) -> Self {
        Self(conn.0 as usize)
    }
}

impl From<End> for ConnId {
    fn from(end: End) -> Self {
        Self(end.0 as u64)
    }
}
