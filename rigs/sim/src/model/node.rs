//! The process around a node's lanes, each a production [`Node`] with its part of the buffer pool.
//!
//! Threads drive the lanes apart. So here one may miss a tick, hear of the map after the others, or
//! shed a frame late.

use std::rc::Rc;

use onecopy_node_rules::{AttachmentState, Frames, Node, NodeIo, OpId, Outcome, Shares};
use onecopy_pool::{Budget, Page, Pool, Register};
use onecopy_protocol::copies::LeaseKey;
use onecopy_protocol::timing::REDIAL;
use onecopy_wire::block::mix;
use onecopy_wire::frame::{Caller, Greeting};
use onecopy_wire::inspect::{FramePage, Scope};
use onecopy_wire::lanes::{KnownLanes, ServerLane};
use onecopy_wire::map::{ClusterMap, MapUpdate};
use onecopy_wire::session::{Notice, ToServer};
use onecopy_wire::{BlockAddr, Bytes, NodeId, Time};

use super::engine::Engine;
use super::network::{End, Packet, decode};
use super::node_wires::{Connection, GATEWAY, NodeWires, Outputs, Probe};
use crate::config::NodeLanes;
use crate::stamp::Stamp;
use crate::timeline::Host;
use crate::world::World;

type AnyFrames = dyn Frames<Page = Page>;

/// The chance that one of several lanes is busy when there is something for it.
const BUSY: f64 = 0.15;

struct Lane {
    node: Node<AnyFrames>,
    /// What it hears of at its next tick.
    updates: Vec<Rc<MapUpdate>>,
}

struct Running {
    lanes: Vec<Lane>,
    shares: Shares,
    budget: Budget,
}

pub struct NodeHost {
    host: Host,
    running: Option<Running>,
    outputs: Outputs,
    /// Its id in its next life, if not a new one.
    pub next_id: Option<NodeId>,
    /// It has been found to be a copy of another, and must stop.
    pub is_copy: bool,
}

impl NodeHost {
    pub fn new(index: usize) -> Self {
        Self::on(Host::Node(index))
    }

    fn on(host: Host) -> Self {
        Self { host, running: None, outputs: Outputs::default(), next_id: None, is_copy: false }
    }

    pub fn id(&self) -> Option<NodeId> {
        self.running.as_ref().map(|_| self.outputs.id)
    }

    pub fn engine(&self) -> Option<&Engine> {
        self.outputs.engine.as_ref()
    }

    pub fn engine_mut(&mut self) -> Option<&mut Engine> {
        self.outputs.engine.as_mut()
    }

    pub fn attachment_state(&self) -> Option<AttachmentState> {
        AttachmentState::of_lanes(self.lanes().iter().map(|lane| lane.node.attachment_state()))
    }

    pub fn start(&mut self, world: &mut World) {
        let map = world.coordinators.map().clone();
        self.outputs.id = self.next_id.take().unwrap_or_else(|| NodeId(world.dice.any()));
        let shares = shares_of(self.outputs.id, world.config.node_lanes, &map);
        let (count, blocks, shards) = (shares.count(), world.config.cache_blocks, map.shards.len());
        let (budget, frames) = if self.host < Host::Node(world.config.engines) {
            self.outputs.engine = Some(Engine::default());
            let all = Register::in_lanes(count, blocks.max(1), shards, 0, |_, _| {});
            boxed(all.expect("a small register fits"), Register::budget)
        } else {
            boxed(Pool::in_lanes(count, blocks, shards).expect("a small pool fits"), Pool::budget)
        };
        let lane = |(index, frames)| {
            let place = (shares.clone(), index, KnownLanes::default());
            let node = Node::in_lane(map.clone(), world.config.node, frames, place);
            Lane { node, updates: Vec::new() }
        };
        let lanes = frames.into_iter().enumerate().map(lane).collect();
        self.running = Some(Running { lanes, shares, budget });
    }

    pub fn stop(&mut self) {
        *self = Self::on(self.host);
    }

    pub fn inspect(&self, now: Time, scope: Scope) -> FramePage {
        let Some(Running { lanes, shares, .. }) = &self.running else {
            return FramePage::default();
        };
        shares.inspect(&scope, |lane, scope| lanes[lane].node.inspect(now, scope))
    }

    pub fn has_heard_of(&self, volume: onecopy_wire::VolumeId) -> bool {
        let mut lanes = self.running.iter().flat_map(|it| &it.lanes);
        lanes.all(|it| it.node.volumes().last_id >= volume)
    }

    pub fn resting_leases(&self) -> impl Iterator<Item = LeaseKey> {
        self.running.iter().flat_map(|it| &it.lanes).flat_map(|lane| lane.node.resting_leases())
    }

    pub fn abandon(&mut self, world: &mut World, writes: Vec<OpId>, turns: Vec<OpId>) {
        (self.outputs.abandoned, self.outputs.unwanted) = (writes, turns);
        if self.host != Host::Node(GATEWAY) {
            self.drive_all(world, Node::note_abandoned);
        }
    }

    pub fn take_completed(&mut self) -> Vec<(OpId, Outcome<Page>)> {
        std::mem::take(&mut self.outputs.completed)
    }

    /// Sends the notice of the last eviction again.
    pub fn repeat_notice(&mut self, world: &mut World) {
        let Some((pair, notice, stamp)) = self.outputs.kept_notice else { return };
        if let Some(Connection { end, welcomed: true, .. }) = self.outputs.connections.get(&pair) {
            let block = stamp.map(Stamp::block);
            let bytes = block.as_ref().map(Bytes);
            world.send(*end, &ToServer::Notice(Notice { bytes, ..notice }));
        }
    }

    pub fn open_dials(&self) -> usize {
        self.outputs.connections.values().filter(|it| !it.welcomed).count()
    }

    pub fn open_probes(&self) -> usize {
        self.outputs.probes.len()
    }

    pub fn on_packet(&mut self, world: &mut World, end: End, packet: Packet) {
        if self.outputs.probes.contains_key(&end) {
            return self.on_probe_packet(world, end, packet);
        }
        let from = world.network.host_of(end.far());
        let found = self.outputs.connections.iter_mut().find(|(_, it)| it.end == end);
        let (&(lane, server), connection) = found.expect("its end is open");
        match packet {
            Packet::Frame(bytes) if connection.welcomed => {
                let message = decode(&bytes);
                world.trace(self.host, format_args!("<- {from:?} {message:?}"));
                self.drive_lane(world, lane, |node, io| node.on_message(io, server, message));
            }
            Packet::Frame(bytes) if matches!(decode(&bytes), Greeting::Welcome(..)) => {
                world.trace(self.host, format_args!("connected to {from:?}"));
                connection.welcomed = true;
                self.drive_lane(world, lane, |node, io| node.on_connected(io, server));
            }
            Packet::Frame(bytes) if matches!(decode(&bytes), Greeting::Copy) => {
                world.trace(self.host, format_args!("refused as a copy by {from:?}"));
                self.on_refused_as_copy(world, lane, server);
            }
            Packet::Frame(bytes) if let Greeting::Lanes(table) = decode(&bytes) => {
                world.trace(self.host, format_args!("{from:?} has {table:?}"));
                self.drive_lane(world, lane, |node, io| {
                    io.net.disconnect(server);
                    node.on_lanes(io, server, table.clone());
                });
                self.drive_all(world, |node, io| node.note_lanes(io, server.server, &table));
            }
            _ => {
                world.trace(self.host, format_args!("<- {from:?} closed"));
                self.drive_lane(world, lane, |node, io| {
                    io.net.disconnect(server);
                    node.on_disconnected(io, server);
                });
            }
        }
    }

    fn on_probe_packet(&mut self, world: &mut World, end: End, packet: Packet) {
        let probe = self.outputs.probes.get_mut(&end).expect("it is a probe's end");
        let Probe { pair: (lane, server), way, route, .. } = *probe;
        match packet {
            Packet::Frame(bytes) if matches!(decode(&bytes), Greeting::Welcome(..)) => {
                world.say_hello(world.config.network_delay * 4, end, Caller::Probe(route));
            }
            Packet::Frame(_) => {
                world.trace(self.host, format_args!("a probe is back from s{server}, {way:?}"));
                probe.is_back = true;
                self.drive_lane(world, lane, |node, io| node.on_probed(io, server, way));
            }
            Packet::Closed => {
                self.outputs.probes.remove(&end);
                world.close(end);
            }
        }
    }

    pub fn on_map(&mut self, world: &mut World, update: &Rc<MapUpdate>) {
        for lane in 0..self.lanes().len() {
            match self.running.as_mut().filter(|it| is_busy(it, world)) {
                Some(running) => running.lanes[lane].updates.push(Rc::clone(update)),
                None => self.drive_lane(world, lane, |it, io| it.on_map(io, (**update).clone())),
            }
        }
    }

    pub fn tick(&mut self, world: &mut World) {
        let now = world.timeline.now();
        for (end, _) in self.outputs.probes.extract_if(.., |_, it| now - it.dialled > REDIAL) {
            world.close(end);
        }
        for lane in 0..self.lanes().len() {
            let Some(running) = self.running.as_mut().filter(|it| !is_busy(it, world)) else {
                continue;
            };
            let updates = std::mem::take(&mut running.lanes[lane].updates);
            self.drive_lane(world, lane, |node, io| {
                updates.into_iter().for_each(|update| node.on_map(io, (*update).clone()));
                node.tick(io);
            });
        }
    }

    /// Gives every lane the event.
    pub fn drive_all(
        &mut self,
        world: &mut World,
        mut event: impl FnMut(&mut Node<AnyFrames>, &mut NodeIo<'_, Page>),
    ) {
        (0..self.lanes().len()).for_each(|lane| self.drive_lane(world, lane, &mut event));
    }

    /// Gives it to the block's lane.
    pub fn drive(
        &mut self,
        world: &mut World,
        addr: BlockAddr,
        event: impl FnOnce(&mut Node<AnyFrames>, &mut NodeIo<'_, Page>),
    ) {
        if let Some(running) = &self.running {
            self.drive_lane(world, running.shares.index_of(addr), event);
        }
    }

    fn on_refused_as_copy(&mut self, world: &mut World, lane: usize, server: ServerLane) {
        let (mut rank, mut is_original) = (None, false);
        self.drive_lane(world, lane, |node, io| {
            io.net.disconnect(server);
            rank = Some(node.on_refused_as_copy(io, server));
        });
        self.drive_all(world, |it, _| is_original |= rank.is_some_and(|at| it.has_link_below(at)));
        self.is_copy = !is_original;
    }

    fn drive_lane(
        &mut self,
        world: &mut World,
        lane: usize,
        event: impl FnOnce(&mut Node<AnyFrames>, &mut NodeIo<'_, Page>),
    ) {
        let Some(running) = &mut self.running else { return };
        let (host, now, outputs) = (self.host, world.clock(self.host), &mut self.outputs);
        let io = &mut NodeIo { now, net: &mut NodeWires { host, lane, world, outputs } };
        event(&mut running.lanes[lane].node, io);
        while let Some(lane) = running.budget.debtor().filter(|_| !is_busy(running, world)) {
            let io = &mut NodeIo { now, net: &mut NodeWires { host, lane, world, outputs } };
            running.lanes[lane].node.shed(io);
        }
    }

    fn lanes(&self) -> &[Lane] {
        self.running.as_ref().map_or(&[], |it| &it.lanes)
    }
}

fn is_busy(running: &Running, world: &mut World) -> bool {
    running.lanes.len() > 1 && world.dice.chance(BUSY)
}

/// They go by the id, so that a copy of a node has the same.
fn shares_of(id: NodeId, lanes: NodeLanes, map: &ClusterMap) -> Shares {
    let shards = 0..map.shards.len();
    match (lanes, mix(id.0) % 4) {
        (NodeLanes::One, _) | (NodeLanes::Any, 0) => Shares::new(shards.map(|_| 0)),
        (NodeLanes::ByShard, _) => Shares::new(shards),
        (NodeLanes::Any, count) => Shares::new(shards.map(|it| it % (count as usize + 1))),
    }
}

fn boxed<F: Frames<Page = Page> + 'static>(
    all: Vec<F>,
    budget: fn(&F) -> Budget,
) -> (Budget, Vec<Box<AnyFrames>>) {
    (budget(&all[0]), all.into_iter().map(|frames| Box::new(frames) as _).collect())
}
