//! The process around a production [`Node`] and its buffer pool.
//!
//! It can also do what an engine or a queue might: change a page before it is shipped, and deliver
//! a notice a second time, much later.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_pool::{Page, Pool, Register};
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::node::{
    AttachmentState, Frames, Grant, Node, NodeIo, NodeNet, OpId, Outcome,
};
use onecopy_wire::frame::{Caller, Greeting};
use onecopy_wire::inspect::{FramePage, Scope};
use onecopy_wire::lanes::{Route, ServerLane};
use onecopy_wire::session::{Notice, Reason, ToServer};
use onecopy_wire::{Bytes, NodeId, Time};

use super::engine::Engine;
use super::network::{End, Packet, decode};
use crate::dice::ms;
use crate::stamp::Stamp;
use crate::timeline::Host;
use crate::world::World;

type AnyFrames = dyn Frames<Page = Page>;

/// Here a held message holds up those behind it, so it cannot wait as long as it may.
const LAZIEST_SEND: Duration = ms(3);

#[derive(Clone, Copy)]
struct Connection {
    end: End,
    welcomed: bool,
}

#[derive(Default)]
struct Outputs {
    id: NodeId,
    connections: BTreeMap<ServerLane, Connection>,
    completed: Vec<(OpId, Outcome<Page>)>,
    /// The writes whose callers have left.
    abandoned: Vec<OpId>,
    engine: Option<Engine>,
    kept_notice: Option<(ServerLane, Notice<'static>, Option<Stamp>)>,
}

pub struct NodeHost {
    host: Host,
    node: Option<Node<AnyFrames>>,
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
        Self { host, node: None, outputs: Outputs::default(), next_id: None, is_copy: false }
    }

    pub fn id(&self) -> Option<NodeId> {
        self.node.as_ref().map(|_| self.outputs.id)
    }

    pub fn engine(&self) -> Option<&Engine> {
        self.outputs.engine.as_ref()
    }

    pub fn engine_mut(&mut self) -> Option<&mut Engine> {
        self.outputs.engine.as_mut()
    }

    pub fn attachment_state(&self) -> Option<AttachmentState> {
        self.node.as_ref()?.attachment_state()
    }

    pub fn start(&mut self, world: &mut World) {
        let map = world.coordinators.map().clone();
        let (blocks, shards) = (world.config.cache_blocks, map.shards.len());
        let frames: Box<AnyFrames> = if self.host < Host::Node(world.config.engines) {
            self.outputs.engine = Some(Engine::default());
            let register = Register::new(blocks.max(1), shards, 0, |_, _| {});
            Box::new(register.expect("a small register fits"))
        } else {
            Box::new(Pool::new(blocks, shards).expect("a small pool fits"))
        };
        self.node = Some(Node::new(map, world.config.node, frames));
        self.outputs.id = self.next_id.take().unwrap_or_else(|| NodeId(world.dice.any()));
    }

    pub fn stop(&mut self) {
        *self = Self::on(self.host);
    }

    pub fn inspect(&self, now: Time, scope: Scope) -> FramePage {
        self.node.as_ref().map(|node| node.inspect(now, scope)).unwrap_or_default()
    }

    pub fn abandon(&mut self, writes: Vec<OpId>) {
        self.outputs.abandoned = writes;
    }

    pub fn take_completed(&mut self) -> Vec<(OpId, Outcome<Page>)> {
        std::mem::take(&mut self.outputs.completed)
    }

    /// Sends the notice of the last eviction again.
    pub fn repeat_notice(&mut self, world: &mut World) {
        let Some((server, notice, stamp)) = self.outputs.kept_notice else { return };
        if let Some(Connection { end, welcomed: true }) = self.outputs.connections.get(&server) {
            let block = stamp.map(Stamp::block);
            let bytes = block.as_ref().map(Bytes);
            world.send(*end, &ToServer::Notice(Notice { bytes, ..notice }));
        }
    }

    pub fn on_packet(&mut self, world: &mut World, end: End, packet: Packet) {
        let from = world.network.host_of(end.far());
        let found = self.outputs.connections.iter_mut().find(|(_, it)| it.end == end);
        let (&server, connection) = found.expect("its end is open");
        match packet {
            Packet::Frame(bytes) if connection.welcomed => {
                let message = decode(&bytes);
                world.trace(self.host, format_args!("<- {from:?} {message:?}"));
                self.drive(world, |node, io| node.on_message(io, server, message));
            }
            Packet::Frame(bytes) if matches!(decode(&bytes), Greeting::Welcome(_)) => {
                world.trace(self.host, format_args!("connected to {from:?}"));
                connection.welcomed = true;
                self.drive(world, |node, io| node.on_connected(io, server));
            }
            Packet::Frame(bytes) if matches!(decode(&bytes), Greeting::Copy) => {
                world.trace(self.host, format_args!("refused as a copy by {from:?}"));
                let mut is_copy = false;
                self.drive(world, |node, io| {
                    io.net.disconnect(server);
                    let rank = node.on_refused_as_copy(io, server);
                    is_copy = !node.has_link_below(rank);
                });
                self.is_copy = is_copy;
            }
            Packet::Frame(bytes) if let Greeting::Lanes(table) = decode(&bytes) => {
                world.trace(self.host, format_args!("{from:?} has {table:?}"));
                self.drive(world, |node, io| {
                    io.net.disconnect(server);
                    node.on_lanes(io, server, table);
                });
            }
            _ => {
                world.trace(self.host, format_args!("<- {from:?} closed"));
                self.drive(world, |node, io| {
                    io.net.disconnect(server);
                    node.on_disconnected(io, server);
                });
            }
        }
    }

    pub fn drive(
        &mut self,
        world: &mut World,
        event: impl FnOnce(&mut Node<AnyFrames>, &mut NodeIo<'_, Page>),
    ) {
        if let Some(node) = &mut self.node {
            let now = world.clock(self.host);
            let net = &mut NodeWires { host: self.host, world, outputs: &mut self.outputs };
            event(node, &mut NodeIo { now, net });
        }
    }
}

/// The network and the callers, as one node sees them.
struct NodeWires<'a> {
    host: Host,
    world: &'a mut World,
    outputs: &'a mut Outputs,
}

impl NodeWires<'_> {
    fn send_after(&mut self, hold: Duration, server: ServerLane, message: &ToServer<'_>) {
        let connection = self.outputs.connections.get(&server).filter(|it| it.welcomed);
        let end = connection.expect("a node sends only to connected servers").end;
        if let ToServer::Notice(notice @ Notice { reason: Reason::Evicted, .. }) = *message {
            let stamp = notice.bytes.and_then(|bytes| Stamp::of(bytes.0));
            self.outputs.kept_notice = Some((server, Notice { bytes: None, ..notice }, stamp));
            if stamp.is_some() && self.world.dice.chance(self.world.config.dirty_evictions) {
                let dirty = Notice { bytes: Some(Bytes(&Stamp::DIRTY.block())), ..notice };
                return self.world.send_after(hold, end, &ToServer::Notice(dirty));
            }
        }
        self.world.send_after(hold, end, message);
    }
}

impl NodeNet<Page> for NodeWires<'_> {
    fn connect(&mut self, server: ServerLane, dial: u64, route: Route) {
        let caller = Caller::Node { node: self.outputs.id, dial, label: String::new(), route };
        let end = self.world.dial(self.host, server.server.into(), caller);
        let older = self.outputs.connections.insert(server, Connection { end, welcomed: false });
        assert!(older.is_none(), "a node has one connection to a lane at most");
    }

    fn disconnect(&mut self, server: ServerLane) {
        if let Some(connection) = self.outputs.connections.remove(&server) {
            self.world.close(connection.end);
        }
    }

    fn send_within(&mut self, server: ServerLane, message: &ToServer<'_>, patience: Duration) {
        let hold = match patience {
            Duration::ZERO => patience,
            _ => self.world.dice.any_scale(LAZIEST_SEND / 1000..=LAZIEST_SEND),
        };
        self.send_after(hold, server, message);
    }

    fn is_backed_up(&self, server: ServerLane) -> bool {
        let backlog = |connection: &Connection| self.world.network.backlog(connection.end);
        let waiting = self.outputs.connections.get(&server).map_or(0, backlog);
        waiting >= self.world.config.backed_up_bytes
    }

    fn is_abandoned(&self, op: OpId) -> bool {
        self.outputs.abandoned.contains(&op)
    }

    fn complete(&mut self, op: OpId, outcome: Outcome<Page>) {
        self.outputs.completed.push((op, outcome));
    }

    fn granted(&mut self, op: OpId, grant: Grant) {
        self.outputs
            .engine
            .as_mut()
            .expect("only an engine's frames have grants")
            .granted
            .insert(op, grant);
    }

    fn observe(&mut self, event: CopyEvent) {
        self.world.observe(self.host, event);
    }
}
