//! What the server machine needs from the process around it.

use std::sync::Arc;

use onecopy_protocol::copies::CopyEvent;
use onecopy_wire::health::Report;
use onecopy_wire::history::Epoch;
use onecopy_wire::lanes::{Route, ServerLane};
use onecopy_wire::map::{Proposal, Volumes};
use onecopy_wire::notes::Note;
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::session::ToNode;
use onecopy_wire::{ServerId, ShardId, Time, Version};

use crate::disk::Disk;
use crate::lane::siblings::LaneReport;

/// A database node's connection. Never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Hears of every change to a cached copy.
pub trait CopyObserver {
    /// Reports one.
    fn observe(&mut self, event: CopyEvent);
}

/// The server's outputs. None blocks or calls back, and a send on a closed connection is dropped.
///
/// No method has a default, so that the simulator must model each.
pub trait ServerNet: CopyObserver {
    /// Sends to a node, in order.
    fn to_node(&mut self, conn: ConnId, message: &ToNode<'_>);
    /// Sends a node, in the same order, a signed proof that the shard has committed `version`.
    fn send_proof(&mut self, conn: ConnId, shard: ShardId, version: Version);
    /// Closes a node's connection. No event of it may follow, not even its end.
    fn close_node(&mut self, conn: ConnId);
    /// From now on the connection ends by itself, if the other machine is gone or out of reach.
    fn end_when_dead(&mut self, conn: ConnId);
    /// A number that nodes' connections share if their credentials have one name.
    fn credential_of(&self, conn: ConnId) -> Option<usize>;
    /// Whether the node's library is of a release whose handles outlive a rollback.
    fn ignores_rollbacks(&self, conn: ConnId) -> bool;
    /// Whether a node has left so much unread that no more blocks should wait for it.
    fn is_behind(&mut self, conn: ConnId) -> bool;
    /// Keeps a link with this lane of a server from now on. The lower id dials, with `route`.
    fn add_partner(&mut self, peer: ServerLane, route: Route);
    /// Closes a partner's link for good. No event of it may follow.
    fn remove_partner(&mut self, peer: ServerLane);
    /// Sends to a partner, in order.
    fn to_peer(&mut self, peer: ServerLane, message: &PeerMessage<'_>);
    /// Whether so much waits for a partner's link that more writes would hold up its heartbeats.
    fn is_backed_up(&self, peer: ServerLane) -> bool;
    /// How much this lane has received, and sent, since its start.
    fn bytes_carried(&self) -> [u64; 2];
    /// When this lane last had nothing to do.
    fn last_idle(&self) -> Time;
    /// Closes a partner's link, which is then dialled again. No event of the old one may follow.
    fn close_peer(&mut self, peer: ServerLane);
    /// Tries a new connection to a partner, again and again until one is taken.
    fn knock(&mut self, server: ServerId);
    /// Whether the last such try has failed.
    fn is_closed(&self, server: ServerId) -> bool;
    /// Leaves a report for every other lane to take before its next tick, in place of the last.
    fn report(&mut self, report: Arc<LaneReport>);
    /// Tries once to get these to the coordinators, if they are still in `epoch`. The machine repeats
    /// what still matters. The shards' entries, changed or not, come back as a map update.
    fn propose(&mut self, epoch: Epoch, proposals: &[Proposal]);
    /// That of the map which the process follows.
    fn epoch(&self) -> Epoch;
    /// Whether a restart would find that the process has followed `epoch`.
    fn has_stored(&self, epoch: Epoch) -> bool;
    /// Tries once to get this to the coordinators, unless the last is late. Each may answer at once.
    fn ask_lease(&mut self, note: Note);
    /// Tries once with a note that they flush first. It may wait, and join others of this process.
    fn gather_note(&mut self, note: Note);
    /// By when their leader and a majority should next be heard. It is long past if either is missed.
    fn coordinators_due(&self) -> Time;
    /// Has the process record these, as if the coordinators had sent them, and give them to every lane.
    fn take_volumes(&mut self, volumes: Volumes);
    /// Tries once to get this to the leading coordinator, which answers with a judgement.
    fn report_health(&mut self, report: Report);
}

/// The world, for the length of one event.
pub struct ServerIo<'a> {
    /// Read after the event's bytes arrived. With an earlier reading, a process that was paused in
    /// between would answer under a lease that has run out.
    pub now: Time,
    /// The network.
    pub net: &'a mut dyn ServerNet,
    /// The store.
    pub disk: &'a mut dyn Disk,
}
