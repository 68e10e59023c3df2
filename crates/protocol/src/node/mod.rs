//! A database node's rules. (Signatures only: the bodies follow.)
#![allow(unused_variables)]

mod frames;
mod io;

use std::time::Duration;

pub use frames::{Frame, Frames};
pub use io::{NodeIo, NodeNet, OpId, Operation, Outcome};
use onecopy_wire::inspect::{FramePage, Scope};
use onecopy_wire::map::{ClusterMap, MapUpdate, Volumes};
use onecopy_wire::session::ToNode;
use onecopy_wire::{BlockAddr, ServerId, Time};

use crate::server::Population;

/// A node's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeSettings {
    /// See [`Population`].
    pub population: Population,
    /// How long an operation is retried before it fails.
    pub timeout: Duration,
}

impl Default for NodeSettings {
    fn default() -> Self {
        Self { population: Population::default(), timeout: Duration::from_secs(30) }
    }
}

/// One database node. It dials a server when it first needs it.
pub struct Node<F: Frames>(F);

impl<F: Frames> Node<F> {
    /// Starts with empty `frames`.
    pub fn new(map: ClusterMap, settings: NodeSettings, frames: F) -> Self {
        todo!()
    }
    /// The cache.
    pub fn frames(&self) -> &F {
        &self.0
    }
    /// Copies bytes into a page, for a write.
    pub fn page(&mut self, bytes: &onecopy_wire::Block) -> F::Page {
        self.0.page(bytes)
    }
    /// The newest volumes that it knows.
    pub fn volumes(&self) -> &Volumes {
        todo!()
    }
    /// Starts an operation. The caller bounds how many are outstanding.
    pub fn submit(
        &mut self,
        io: &mut NodeIo<'_, F::Page>,
        op: OpId,
        addr: BlockAddr,
        operation: Operation<F::Page>,
    ) {
        todo!()
    }
    /// Evicts a block now, if it is cached.
    pub fn evict(&mut self, io: &mut NodeIo<'_, F::Page>, addr: BlockAddr) {
        todo!()
    }
    /// A server welcomed the dial.
    pub fn on_connected(&mut self, io: &mut NodeIo<'_, F::Page>, server: ServerId) {
        todo!()
    }
    /// A dial failed or a connection ended.
    pub fn on_disconnected(&mut self, io: &mut NodeIo<'_, F::Page>, server: ServerId) {
        todo!()
    }
    /// A server sent a message.
    pub fn on_message(
        &mut self,
        io: &mut NodeIo<'_, F::Page>,
        server: ServerId,
        message: ToNode<'_>,
    ) {
        todo!()
    }
    /// The coordinators sent part of the map.
    pub fn on_map(&mut self, io: &mut NodeIo<'_, F::Page>, update: MapUpdate) {
        todo!()
    }
    /// Lets time pass. Call it every [`crate::timing::TICK`].
    pub fn tick(&mut self, io: &mut NodeIo<'_, F::Page>) {
        todo!()
    }
    /// Hides every frame, tells the servers, and fails what is outstanding. Flush, then hang up.
    pub fn close(&mut self, io: &mut NodeIo<'_, F::Page>) {
        todo!()
    }
    /// What the frames hold.
    pub fn inspect(&self, now: Time, scope: Scope) -> FramePage {
        todo!()
    }
}
