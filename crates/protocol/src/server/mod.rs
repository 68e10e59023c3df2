//! A storage server's rules. (Signatures only: the bodies follow.)
#![allow(unused_variables)]

mod io;
mod settings;

use std::ops::DerefMut;

pub use io::{ConnId, ServerIo, ServerNet};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::{ClusterMap, MapUpdate};
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::session::ToServer;
use onecopy_wire::{Member, NodeId, ServerId};
pub use settings::{Population, ServerSettings, Sharing};

use crate::disk::{Loaded, Ticket};

/// The memory of storage RAM: a whole number of blocks, possibly none.
pub type Arena = Box<dyn DerefMut<Target = [u8]> + Send>;

/// One storage server.
pub struct Server;

impl Server {
    /// Starts a new incarnation. Everything that the disk holds must be durable.
    pub fn new(
        io: &mut ServerIo<'_>,
        me: Member,
        map: &ClusterMap,
        settings: ServerSettings,
        arena: Arena,
    ) -> Self {
        todo!()
    }
    /// The servers to keep a link with. The lower id dials.
    pub fn partners(&self) -> Vec<ServerId> {
        todo!()
    }
    /// A node said hello. If this returns false, refuse it.
    pub fn on_node_up(
        &mut self,
        io: &mut ServerIo<'_>,
        conn: ConnId,
        node: NodeId,
        dial: u64,
        label: &str,
    ) -> bool {
        todo!()
    }
    /// A node's connection ended.
    pub fn on_node_down(&mut self, io: &mut ServerIo<'_>, conn: ConnId) {
        todo!()
    }
    /// A node sent a message.
    pub fn on_node_message(&mut self, io: &mut ServerIo<'_>, conn: ConnId, message: ToServer<'_>) {
        todo!()
    }
    /// A link's handshake is done. It replaces any older link, of which no event may follow.
    pub fn on_peer_up(&mut self, io: &mut ServerIo<'_>, peer: Member) {
        todo!()
    }
    /// A link that was up has ended.
    pub fn on_peer_down(&mut self, io: &mut ServerIo<'_>, peer: ServerId) {
        todo!()
    }
    /// A partner sent a message.
    pub fn on_peer_message(
        &mut self,
        io: &mut ServerIo<'_>,
        peer: ServerId,
        message: PeerMessage<'_>,
    ) {
        todo!()
    }
    /// The coordinators sent part of the map.
    pub fn on_map(&mut self, io: &mut ServerIo<'_>, update: MapUpdate) {
        todo!()
    }
    /// Every record up to `ticket` is durable.
    pub fn on_durable(&mut self, io: &mut ServerIo<'_>, ticket: Ticket) {
        todo!()
    }
    /// A read of the disk has finished.
    pub fn on_loaded(&mut self, io: &mut ServerIo<'_>, tag: u64, loaded: Loaded<'_>) {
        todo!()
    }
    /// Lets time pass. Call it every [`crate::timing::TICK`].
    pub fn tick(&mut self, io: &mut ServerIo<'_>) {
        todo!()
    }
    /// Answers a tool. The caller fills in the status's `pid`, `cpu_micros` and `device`, and passes
    /// [`Query::Frames`] on to the node's [`Self::connection_of`] itself.
    pub fn inspect(&self, io: &ServerIo<'_>, query: &Query) -> Answer {
        todo!()
    }
    /// A node's connection, if it has one.
    pub fn connection_of(&self, node: NodeId) -> Option<ConnId> {
        todo!()
    }
}
