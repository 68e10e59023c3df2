//! One lane of a server: a production [`Server`], and the handshakes on its connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onecopy_map_rules::runs::Reach;
use onecopy_map_rules::witness::{Groups, Outbox};
use onecopy_server_rules::{Arena, LaneReport, Lies, Ruling, Server, ServerIo, Signer};
use onecopy_wire::frame::{Caller, Greeting, PartnerHello};
use onecopy_wire::lanes::{LaneTable, ServerLane};
use onecopy_wire::map::MapUpdate;
use onecopy_wire::proof::Proof;
use onecopy_wire::session::ToServer;
use onecopy_wire::version::Build;
use onecopy_wire::{LaneId, Member, Time};

use super::credentials::{LIMITED, sign};
use super::disk::SimDisk;
use super::links::{Links, Role, ServerWires};
use super::network::{End, Packet, decode};
use super::witnesses::WITNESSES;
use crate::coverage::Path;
use crate::timeline::{Host, Input, LaneInput};
use crate::trace::Short;
use crate::world::World;

const TIMER_SLACK: Duration = Duration::from_micros(10);

/// What the lanes of one process have in common.
pub struct Shared {
    pub host: Host,
    pub me: Member,
    pub table: LaneTable,
    pub reach: Reach,
    /// The last of each lane.
    pub reports: BTreeMap<LaneId, Arc<LaneReport>>,
    /// Its lanes hear nothing of each other.
    pub is_muted: bool,
    pub outbox: Outbox,
    pub groups: Groups,
}

impl Shared {
    pub fn learn_ways(&mut self, world: &World, update: &MapUpdate) {
        self.groups.learn(update);
        self.outbox.set_ways(world.clock(self.host), self.groups.ways());
    }
}

/// All that a lane acts on.
pub struct Surroundings<'a> {
    pub world: &'a mut World,
    pub disk: &'a mut SimDisk,
    pub shared: &'a mut Shared,
}

pub struct Lane {
    id: LaneId,
    pub server: Server,
    pub links: Links,
    held_hellos: BTreeMap<End, Caller>,
    /// The deadline for which it will be woken.
    alarm: Time,
    /// While its thread does not run, what waits for it.
    pub backlog: Option<Vec<LaneInput>>,
}

impl Lane {
    pub fn start(at: &mut Surroundings<'_>, id: LaneId, arena: Arena) -> Self {
        let map = at.world.coordinators.first_map(at.shared.host).clone();
        let settings = at.world.config.server;
        let (me, table, mut links) = (at.shared.me, at.shared.table.clone(), Links::default());
        let server =
            at.io(id, &mut links, |io| Server::new(io, me, (id, table), &map, settings, arena));
        Self { id, server, links, held_hellos: BTreeMap::new(), alarm: Time::NEVER, backlog: None }
    }

    pub fn has_end(&self, end: End) -> bool {
        self.links.role(end).is_some() || self.held_hellos.contains_key(&end)
    }

    pub fn drive<T>(
        &mut self,
        at: &mut Surroundings<'_>,
        event: impl FnOnce(&mut Server, &mut ServerIo<'_>) -> T,
    ) -> T {
        let ends_round = !at.world.config.has_long_rounds;
        let result = at.io(self.id, &mut self.links, |io| {
            let result = event(&mut self.server, io);
            if ends_round {
                self.server.end_run(io);
            }
            result
        });
        self.use_spare_time(at.world);
        if self.server.deadline() < self.alarm {
            self.alarm = self.server.deadline();
            // Its clock may run slow, or stand still.
            let delay = self.alarm - at.world.clock(at.shared.host) + TIMER_SLACK;
            at.world.wake(at.shared.host, delay, Input::Lane(self.id, LaneInput::Deadline));
        }
        result
    }

    pub fn on_deadline(&mut self, at: &mut Surroundings<'_>) {
        self.alarm = Time::NEVER;
        self.drive(at, Server::on_deadline);
    }

    fn use_spare_time(&mut self, world: &mut World) {
        while self.server.is_compression_due() && world.dice.chance(world.config.spare_time) {
            self.server.compress_next();
            if world.dice.chance(world.config.ram_damage) {
                world.ledger.damaged.extend(self.server.damage_compressed(world.dice.any()));
            }
        }
    }

    pub fn tick(&mut self, at: &mut Surroundings<'_>) {
        for (_, report) in at.shared.reports.iter().filter(|(lane, _)| **lane != self.id) {
            if !at.shared.is_muted && at.world.dice.chance(0.9) {
                self.server.on_report(Arc::clone(report));
            }
        }
        let lies = at.world.machine(at.shared.host).lies;
        self.server.tell_lies(Lies { seed: lies.seed.rotate_left(self.id.0.into()), ..lies });
        self.links.draw_saturation(at.world, at.shared.host);
        for (peer, end) in self.links.estranged(at.world, at.shared.host) {
            at.world.coverage.note(Path::PeerOfOtherEpoch, true);
            self.links.close(at.world, end);
            self.on_closed(at, end, Some(Role::Peer(peer)));
        }
        at.disk.check_bookkeeping(at.world.timeline.now());
        self.server.note_disk(at.disk.queueing(self.id), None);
        self.server.note_wall_clock(at.world.timeline.now());
        self.drive(at, Server::tick);
        while self.server.continue_census() {}
        let Shared { host, me, ref table, .. } = *at.shared;
        let hello = |route| PartnerHello { member: me, table: table.clone(), lane: self.id, route };
        self.links.redial(at.world, host, me.server, hello);
    }

    pub fn on_packet(&mut self, at: &mut Surroundings<'_>, end: End, packet: Packet) {
        let (host, id, from) = (at.shared.host, self.id, at.world.network.host_of(end.far()));
        let role = self.links.role(end);
        let Packet::Frame(bytes) = packet else {
            at.world.trace(host, format_args!("lane {id} <- {from:?} closed"));
            self.links.close(at.world, end);
            self.held_hellos.remove(&end);
            return self.on_closed(at, end, role);
        };
        match role.expect("a caller waits for its greeting") {
            Role::Dialling(peer) => self.on_greeting(at, end, peer, decode(&bytes)),
            Role::Node => {
                let mut message = decode(&bytes);
                at.world.trace(host, format_args!("lane {id} <- {from:?} {message:?}"));
                self.screen(at, end, &mut message);
                self.drive(at, |server, io| server.on_node_message(io, end.into(), message));
            }
            Role::Peer(peer) => {
                let message = decode(&bytes);
                at.world.trace(host, format_args!("lane {id} <- s{peer} {:?}", Short(&message)));
                self.drive(at, |server, io| server.on_peer_message(io, peer, message));
            }
        }
    }

    /// Believes a node with a limited credential only as far as it has a proof.
    fn screen(&mut self, at: &mut Surroundings<'_>, end: End, message: &mut ToServer<'_>) {
        if let ToServer::Report { shard, seen, proof, .. } = message
            && at.world.credential_at(end) == Some(LIMITED)
        {
            let is_signed = |proof: &Proof, _: Signer<'_>| {
                at.world.coverage.note(Path::CheckedProof, *proof == sign(*shard, proof.version))
            };
            at.disk.lane = self.id;
            let claim = (*seen, proof.take());
            *seen = self.server.proved_version(at.disk, (end.into(), *shard), claim, is_signed);
        }
    }

    pub fn on_closed(&mut self, at: &mut Surroundings<'_>, end: End, role: Option<Role>) {
        self.drive(at, |server, io| match role {
            Some(Role::Node) => server.on_node_down(io, end.into()),
            Some(Role::Peer(peer)) => server.on_peer_down(io, peer),
            Some(Role::Dialling(_)) | None => {}
        });
    }

    pub fn on_hello(&mut self, at: &mut Surroundings<'_>, end: End, caller: Caller) {
        if let Caller::Node { node, dial, .. } = caller
            && self.drive(at, |it, io| it.holds_hello(io, end.into(), node, dial))
        {
            self.held_hellos.insert(end, caller);
        } else {
            self.admit(at, end, caller);
        }
    }

    pub fn answer_held_hellos(&mut self, at: &mut Surroundings<'_>) {
        while let Some((conn, ruling)) = self.server.next_ruling() {
            match (self.held_hellos.remove(&conn.into()), ruling) {
                (None, _) => {}
                (Some(caller), Ruling::Reconsider) => self.on_hello(at, conn.into(), caller),
                (Some(caller), Ruling::Late) => self.admit(at, conn.into(), caller),
                (Some(_), Ruling::Copy) => {
                    at.world.send(conn.into(), &Greeting::Copy);
                    self.links.close(at.world, conn.into());
                }
            }
        }
    }

    pub fn note_reach(&mut self, shared: &mut Shared, reach: Reach) {
        shared.reach = shared.reach.max(reach);
        self.server.note_dialled();
    }

    fn on_greeting(&mut self, at: &mut Surroundings<'_>, end: End, peer: ServerLane, it: Greeting) {
        match it {
            Greeting::Welcome(member, _) if self.server.may_link(member, peer.lane) => {
                self.link_up(at, end, peer, member);
            }
            Greeting::Lanes(table) => {
                self.links.close(at.world, end);
                self.drive(at, |server, io| server.on_peer_lanes(io, peer.server, &table));
            }
            _ => self.links.close(at.world, end),
        }
    }

    fn admit(&mut self, at: &mut Surroundings<'_>, end: End, caller: Caller) {
        if let Caller::Server(hello) = &caller
            && !self.may_admit(at, hello)
        {
            return self.links.close(at.world, end);
        }
        let is_node = matches!(caller, Caller::Node { .. });
        self.note_reach(at.shared, if is_node { Reach::Nodes } else { Reach::Others });
        at.world.send(end, &Greeting::Welcome(at.shared.me, Build::THIS));
        match caller {
            Caller::Server(hello) => self.link_up(at, end, hello.origin(), hello.member),
            Caller::Node { node, dial, label, .. } => {
                self.links.assign(at.world, end, Role::Node);
                if !self.drive(at, |it, io| it.on_node_up(io, end.into(), node, dial, &label)) {
                    self.links.close(at.world, end);
                } else if at.world.credential_at(end) == Some(LIMITED) {
                    self.server.limit_grants(end.into(), LIMITED as u32, false);
                }
            }
            _ => unreachable!("no other caller gets to a lane"),
        }
    }

    fn may_admit(&mut self, at: &mut Surroundings<'_>, hello: &PartnerHello) -> bool {
        self.drive(at, |server, io| server.on_peer_lanes(io, hello.member.server, &hello.table))
            && self.links.expects(hello.origin())
            && self.server.may_link(hello.member, hello.lane)
    }

    fn link_up(&mut self, at: &mut Surroundings<'_>, end: End, peer: ServerLane, member: Member) {
        let (id, name) = (self.id, Short(Some(member)));
        at.world.trace(at.shared.host, format_args!("lane {id} linked to {name:?} on s{peer}"));
        self.links.assign(at.world, end, Role::Peer(peer));
        self.drive(at, |server, io| server.on_peer_up(io, member, peer.lane));
    }
}

impl Surroundings<'_> {
    /// The world as a lane sees it, for one event.
    pub fn io<T>(
        &mut self,
        lane: LaneId,
        links: &mut Links,
        event: impl FnOnce(&mut ServerIo<'_>) -> T,
    ) -> T {
        self.disk.lane = lane;
        let now = self.world.clock(self.shared.host);
        let net = &mut ServerWires { world: self.world, shared: self.shared, lane, links };
        let result = event(&mut ServerIo { now, net, disk: self.disk });
        if let Some(due) = self.shared.outbox.take_due(now, 0..WITNESSES as u32) {
            self.world.send_notes((self.shared.host, self.shared.me.server), due);
        }
        result
    }
}
