//! What the node machine takes from its callers, and needs from the process around it.

use std::time::Duration;

use onecopy_wire::lanes::{Route, ServerLane};
use onecopy_wire::session::{Failure, Placement, SnapshotRead, Source, ToServer};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Time, Version};

use super::{Grant, Setback, Update, Way};
use onecopy_protocol::copies::CopyEvent;

/// The caller's name for an operation. Unique among those not yet completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

/// What a caller wants of a block. Operations on one block take effect in the order submitted.
#[derive(Clone, Debug)]
pub enum Operation<P> {
    /// Reads it, and caches it if the primary grants that.
    Read,
    /// Reads it and leaves its cached copy where it is.
    Scan,
    /// Reads what a snapshot of its volume has of it. It is allowed past the volume's end.
    ReadAt(SnapshotRead),
    /// Takes its grant without its bytes. Only for frames that have no pages.
    Claim,
    /// Waits until no write that has been given up, or whose node has died, can still change a
    /// block of its shard. It is allowed past the volume's end.
    Settle,
    /// Begins an update, after the writes that were submitted before. Ends as [`Outcome::Turn`].
    Turn {
        /// If the caller has met a conflict, how long it had the bytes then.
        last_try: Option<Duration>,
    },
    /// Ends an update that writes nothing. Only [`super::Node::finish_update`] submits it.
    Confirm,
    /// Writes it.
    Write {
        /// The bytes. `None` discards the block, and is allowed past the volume's end.
        page: Option<P>,
        /// Write only if the block is at this version.
        if_version: Option<Version>,
        /// Where the new copy should be.
        placement: Placement,
    },
}

impl<P> Operation<P> {
    /// Whether an engine has the block in a buffer afterwards.
    pub(super) fn fills_buffer(&self) -> bool {
        matches!(self, Self::Read | Self::Claim | Self::Write { placement: Placement::Keep, .. })
    }
}

/// How an operation ended.
#[derive(Clone, Debug)]
pub enum Outcome<P> {
    /// A read or scan got the block.
    Read {
        /// Its bytes.
        page: P,
        /// Its version.
        version: Version,
        /// The tier that answered.
        source: Source,
    },
    /// The claimed block is at this version.
    Claimed(Version),
    /// The shard is settled, and the block is at this version.
    Settled(Version),
    /// The write committed at this version.
    Written(Version),
    /// The conditional write did nothing, as the block was at this version.
    Conflict(Version),
    /// The caller is to work out the block's next bytes, and finish or give up its update.
    Turn {
        /// The bytes so far. They may not have committed, and may never.
        page: P,
        /// Names the update.
        update: Update,
    },
    /// The update wrote nothing, and had read this committed version.
    Unchanged(Version),
    /// See [`Failure`].
    Failed(Failure),
}

/// The node's outputs. None blocks or calls back.
pub trait NodeNet<P> {
    /// Dials a server and says hello with `dial` and `route`. Its welcome is reported as
    /// `on_connected`, its table of lanes as `on_lanes`, and any failure, then or later, as
    /// `on_disconnected`.
    fn connect(&mut self, server: ServerLane, dial: u64, route: Route);
    /// Opens a probe. If it comes back within a handshake's time, that is reported as `on_probed`.
    /// A failure is not reported, as a relay's word is not the server's.
    fn probe(&mut self, server: ServerLane, way: Way, route: Route);
    /// As [`Self::connect`], on a probe that has come back.
    fn connect_by(&mut self, way: Way, server: ServerLane, dial: u64, route: Route);
    /// Closes the probes on which no hello was said.
    fn drop_probes(&mut self, server: ServerLane);
    /// How many of this lane's probes have yet to end.
    fn open_probes(&self) -> usize;
    /// Whether any of the node's lanes has made this dial, and has not given it up.
    fn is_dialling(&self, server: ServerLane, dial: u64) -> bool;
    /// Closes a connection or gives up a dial. No event of it may follow, not even its end.
    fn disconnect(&mut self, server: ServerLane);
    /// From now on the connection ends by itself, if the other machine is gone or out of reach.
    fn end_when_dead(&mut self, server: ServerLane);
    /// Sends to a connected server, in order. It may be held this long to ride with a later message.
    fn send_within(&mut self, server: ServerLane, message: &ToServer<'_>, patience: Duration);
    /// Whether so much is waiting to be sent that evicted bytes should be shed.
    fn is_backed_up(&self, server: ServerLane) -> bool;
    /// Whether the caller of a write has gone. Asked before each send of it, and for each challenge.
    fn is_abandoned(&self, op: OpId) -> bool;
    /// Whether the caller of a write can go without [`super::Node::note_abandoned`] being called.
    fn is_tied(&self, op: OpId) -> bool;
    /// What the connection to a server speaks.
    fn version(&self, server: ServerLane) -> ClusterVersion;
    /// A number from outside the node's memory, so that a restored node does not repeat it.
    fn nonce(&self) -> u32;
    /// Whether nobody waits for a turn any more.
    fn is_unwanted(&self, op: OpId) -> bool;
    /// Ends an operation. Called once for each, possibly while it is being submitted.
    fn complete(&mut self, op: OpId, outcome: Outcome<P>);
    /// Tells the grant of an engine's operation, just before it ends.
    fn granted(&mut self, op: OpId, grant: Grant);
    /// Says why operations are about to fail.
    fn note_setback(&mut self, _: Setback<'_>) {}
    /// Reports a change to a cached copy.
    fn observe(&mut self, event: CopyEvent);
}

impl<P> dyn NodeNet<P> + '_ {
    /// Sends to a connected server, in order.
    pub(crate) fn send(&mut self, server: ServerLane, message: &ToServer<'_>) {
        self.send_within(server, message, Duration::ZERO);
    }
}

/// The world, for the length of one event.
pub struct NodeIo<'a, P> {
    /// Read after the operation was called or the event's bytes arrived.
    pub now: Time,
    /// The network and the callers.
    pub net: &'a mut dyn NodeNet<P>,
}
